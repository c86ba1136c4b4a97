package core

import "go.etcd.io/raft/v3"

const (
	readRetryTicks = 10
	// readTimeoutTicks of waiting for the leader show that the node cannot serve, even if heartbeats arrive.
	readTimeoutTicks = 60
)

// reads batches read barriers: one ReadIndex request is in flight, and it
// covers every read whose ID is at most the one in its context.
type reads struct {
	// lastID is the latest read, and answeredID the latest one that has a read
	// index or was aborted.
	lastID, answeredID uint64
	inflight           bool
	inflightTicks      int
	// unapplied wait for the state machine.
	unapplied []indexedRead
	caughtUp  bool
	// waitTicks have passed since a read completed or none waited for the leader.
	waitTicks int
}

type indexedRead struct{ id, index, term uint64 }

// RequestRead starts a read barrier and returns its ID. Once Output.ReadsReady
// reaches the ID, the state machine has every command committed before this call.
func (c *Core) RequestRead() uint64 {
	c.reads.lastID++
	return c.reads.lastID
}

// startRead reports whether it has passed a request to the library.
func (c *Core) startRead() bool {
	r := &c.reads
	if !r.caughtUp && c.hasLeader() && r.lastID == r.answeredID && len(r.unapplied) == 0 {
		c.RequestRead()
	}
	if r.inflight || r.lastID == r.answeredID || c.IsElecting() {
		return false
	}
	if !c.hasLeader() {
		c.abortReads()
		return false
	}
	r.inflight, r.inflightTicks = true, 0
	c.raft.ReadIndex(c.encodeEnvelope(r.lastID, nil))
	return true
}

func (c *Core) abortReads() {
	r := &c.reads
	r.answeredID, r.unapplied = r.lastID, nil
	c.output.ReadsAborted = r.lastID
}

func (c *Core) tickReads() {
	r := &c.reads
	if r.inflightTicks++; r.inflightTicks >= readRetryTicks {
		r.inflight = false
	}
	if r.waitTicks++; !c.isWaitingForLeader() {
		r.waitTicks = 0
	} else if r.waitTicks >= readTimeoutTicks && r.caughtUp {
		r.caughtUp = false
		c.logger.Warn("this node is not ready, because the leader has not answered a read; check the connections "+
			"from this node to its peers", "timeout", readTimeoutTicks*TickInterval)
	}
	if c.hasLeader() || c.IsElecting() {
		return
	}
	if r.caughtUp = false; len(r.unapplied) > 0 {
		c.abortReads()
	}
}

// isWaitingForLeader reports whether the oldest read lacks its index, or the entries up to that.
func (c *Core) isWaitingForLeader() bool {
	r := &c.reads
	if len(r.unapplied) > 0 {
		return r.unapplied[0].index > c.hardState.GetCommit()
	}
	return r.lastID != r.answeredID
}

func (c *Core) handleReadState(state raft.ReadState) {
	r := &c.reads
	id, _, err := c.decodeEnvelope(state.RequestCtx)
	if err != nil || id <= r.answeredID {
		return
	}
	r.answeredID, r.inflight = id, false
	r.unapplied = append(r.unapplied, indexedRead{id, state.Index, c.election.term})
	c.releaseReads()
}

// releaseReads also waits for an entry of the leader's term. The library omits
// that for a single voter, whose commit index may be stale after a restart.
func (c *Core) releaseReads() {
	r, applied := &c.reads, c.log.applied
	for len(r.unapplied) > 0 && r.unapplied[0].index <= applied.GetIndex() && r.unapplied[0].term <= applied.GetTerm() {
		c.output.ReadsReady, r.caughtUp, r.waitTicks = r.unapplied[0].id, true, 0
		r.unapplied = r.unapplied[1:]
	}
}
