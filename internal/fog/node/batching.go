package node

// At a fog node's usual load a wake-up costs as much as ten reports, so work that can wait shares one
// (journal/fog-cpu.md).

import (
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
)

const minReadDelay = 2 * time.Millisecond

// scheduleRead reports whether datagrams can wait for the next Step, and makes that early enough. While they
// are rare, each is read as it arrives.
func (n *Node) scheduleRead() (canWait bool) {
	hasNewDatagrams := n.hasNewDatagrams
	if n.hasNewDatagrams = false; n.canDatagramsWait() {
		return true
	}
	readAt := n.host.Timer.Now + n.getReadDelay()
	if hasNewDatagrams {
		n.host.Timer.WakeBy(readAt)
	}
	return n.host.Timer.WakeAt <= readAt
}

// getReadDelay follows the most urgent mesh that this node leads.
func (n *Node) getReadDelay() time.Duration {
	delay := wakeup.Never
	for _, m := range n.meshes {
		if l := m.leader; l != nil {
			delay = min(delay, max(l.mesh.GetReadDelay(), minReadDelay))
		}
	}
	if delay == wakeup.Never {
		return minReadDelay
	}
	return delay
}

// canDatagramsWait reports whether no total would be delayed by leaving datagrams
// unread until the next heartbeat.
func (n *Node) canDatagramsWait() bool {
	return n.isCollecting() && !n.hasLeader((*leader).awaitsDatagram) && !n.gateway.AwaitsAnswers()
}
