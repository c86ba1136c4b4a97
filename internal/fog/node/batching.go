package node

import "time"

const (
	// batchesPerRemainingTime keeps a batch well short of the time by which its total can be complete.
	batchesPerRemainingTime = 3
	// readsPerTimeout makes the batching of awaited datagrams add about 1% to a round trip.
	readsPerTimeout = 64
	minReadDelay    = 2 * time.Millisecond
)

// getReadDelay follows the fastest radio of which this node is the leader.
func (n *Node) getReadDelay() time.Duration {
	timeout := never
	for _, m := range n.meshes {
		if m.leader != nil {
			timeout = min(timeout, m.leader.collection.GetTimeout())
		}
	}
	if timeout == never {
		return minReadDelay
	}
	return max(timeout/readsPerTimeout, minReadDelay)
}

// getBatchPeriod returns the period of a collecting leader's heartbeats, replication and writes.
// It is long while reports arrive by themselves, at a rate at which no total will be complete
// soon: a successor would then still have time to request what this node had not replicated.
func (l *leader) getBatchPeriod() time.Duration {
	n, period := l.node, l.timing.RadioTimeout()
	if l.collection.HasNAT || l.awaitsDisks() || l.awaitsDatagram() {
		return n.tuning.heartbeat
	}
	for _, t := range l.totals {
		elapsed := n.now - t.GetCloseTime()
		remaining := time.Duration(0)
		if reportedCount := t.GetReported().Count(); reportedCount > 0 {
			remaining = elapsed * time.Duration(t.CountMissing()) / time.Duration(reportedCount)
		}
		period = min(period, remaining/batchesPerRemainingTime)
	}
	return max(period, n.tuning.heartbeat)
}

// scheduleFlush ends the open batch within the period of m.
func (m *mesh) scheduleFlush() {
	if m.isCollecting() {
		m.node.scheduleFlush(m.heartbeatPeriod)
	} else {
		m.node.scheduleFlush(m.node.tuning.heartbeat)
	}
}

func (m *mesh) isCollecting() bool { return m.leader != nil && m.leader.isCollecting() }
