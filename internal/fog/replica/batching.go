package replica

import "time"

// batching gives the work between a report and its ack one cycle per linger: read
// the socket, write and sync once, then send one envelope to each peer. At a fog
// node's usual load a wake-up costs far more than a report (journal/fog-cpu.md).
type batching struct {
	flushAt     time.Duration
	lastFlushAt time.Duration
	// hasTraffic means that a datagram has arrived since the last flush.
	hasTraffic bool
	// awaitsEnvelopes means that the last flush has not sent its envelopes yet.
	awaitsEnvelopes bool
	// relaysSharesUntil is the time until which a leader awaits responses to
	// share requests that this node relayed.
	relaysSharesUntil time.Duration
}

// scheduleFlush adds the pending work to the next cycle. An idle node starts one at once.
func (n *Node) scheduleFlush() {
	b := &n.batching
	b.flushAt = min(b.flushAt, max(n.now, b.lastFlushAt+n.tuning.linger))
}

func (n *Node) isFlushDue() bool {
	return n.now >= n.batching.flushAt || n.state.ChangeSize() >= flushSize
}

// flush passes the batched records to the followers' sessions and to the disk.
func (n *Node) flush() {
	for _, g := range n.unflushed {
		if g.leader != nil {
			g.leader.replicateBatch()
		}
	}
	b := &n.batching
	n.unflushed, n.disk.writeRequested = n.unflushed[:0], true
	b.flushAt, b.lastFlushAt, b.awaitsEnvelopes = never, n.now, true
	if b.hasTraffic {
		b.hasTraffic = false
		n.scheduleFlush()
	}
}

// canDatagramsWait reports whether a cycle is scheduled, and no total would be
// delayed by leaving datagrams unread until then.
func (n *Node) canDatagramsWait() bool {
	return n.batching.flushAt != never && !n.activity.awaitsDatagram && n.now >= n.batching.relaysSharesUntil
}

// endCycle reports, once for each flush, that its write is durable.
func (n *Node) endCycle() bool {
	ended := n.batching.awaitsEnvelopes && n.disk.issuedCount == n.disk.syncedCount || n.disk.hasJustSynced
	if n.disk.hasJustSynced = false; ended {
		n.batching.awaitsEnvelopes = false
	}
	return ended
}
