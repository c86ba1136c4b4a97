package consensus

import (
	"context"
	"maps"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/consensus/core"
)

// proposalHoldTime follows the loss of proposals on the way to the leader. The sockets of a killed process close
// one by one, so the election can start later than that loss, and callers would use up their attempts meanwhile.
const proposalHoldTime = 300 * time.Millisecond

// eventLoop is the only user of the core. It never waits for I/O.
type eventLoop struct {
	node *Node
	core *core.Core
	// proposed holds uncommitted proposals by ID.
	proposed map[uint64]*request
	barriers []*request
	tickedAt time.Time
	// No proposal is submitted before heldUntil.
	heldUntil time.Time
}

func (l *eventLoop) run(ctx context.Context) error {
	// A ticker drops the ticks that a stalled process misses, so a pause of this
	// node does not look like a silent leader.
	ticks, expiries := time.Tick(core.TickInterval), time.Tick(time.Second)
	for {
		if err := l.executeOutput(l.core.TakeOutput()); err != nil {
			return err
		}
		proposals := l.node.proposals
		if l.core.IsElecting() || time.Now().Before(l.heldUntil) {
			proposals = nil
		}
		select {
		case <-ctx.Done():
			return ErrStopped
		case <-ticks:
			l.tickCore()
		case <-expiries:
			l.expireRequests()
			l.core.RequestRead() // An idle node must also notice that it cannot reach the leader.
		case event := <-l.node.events:
			event()
		case first := <-proposals:
			l.proposeQueued(first)
		}
		for range len(l.node.events) {
			(<-l.node.events)()
		}
	}
}

func (l *eventLoop) tickCore() {
	now := time.Now()
	if l.core.Tick(); !l.core.GetStatus().HasLeader && !l.tickedAt.IsZero() {
		l.node.leaderlessTime.Add(int64(now.Sub(l.tickedAt)))
	}
	l.tickedAt = now
}

// proposeQueued submits first and the proposals behind it as one message.
func (l *eventLoop) proposeQueued(first *request) {
	requests, commands, size := []*request{first}, [][]byte{first.command}, len(first.command)
	for size < core.MaxMessageBytes && len(l.node.proposals) > 0 {
		r := <-l.node.proposals
		requests, commands, size = append(requests, r), append(commands, r.command),
			size+len(r.command)+proposalOverheadBytes
	}
	firstID, err := l.core.Propose(commands...)
	for i, r := range requests {
		l.trackProposal(r, firstID+uint64(i), err)
	}
}

func (l *eventLoop) trackProposal(r *request, id uint64, err error) {
	if err != nil {
		r.resolve(nil, err)
		return
	}
	r.command, r.id, r.started = nil, id, time.Now()
	l.proposed[id] = r
}

func (l *eventLoop) startBarrier() {
	r := l.node.nextBarrier.Swap(nil)
	r.id, r.started = l.core.RequestRead(), time.Now()
	l.barriers = append(l.barriers, r)
}

// stepSnapshot steps a MsgSnap, and deletes its tables if the core declines it.
func (l *eventLoop) stepSnapshot(m core.Message, tables *stagedTables) {
	l.core.Step(m)
	output := l.core.TakeOutput()
	if !slices.ContainsFunc(output.Writes, func(write core.Write) bool { return write.Snapshot == m.Snapshot }) {
		l.node.peers.goroutines.Go(tables.discard)
	}
	if err := l.executeOutput(output); err != nil {
		l.node.database.fail(err)
	}
}

func (l *eventLoop) executeOutput(output core.Output) error {
	if output.Err != nil {
		return output.Err
	}
	previous, current := l.node.published.Load().status, l.core.GetStatus()
	hasSameLeader := current.HasLeader && previous.HasLeader && current.Term == previous.Term
	if !hasSameLeader {
		l.heldUntil = time.Time{}
	}
	l.publishStatus()
	l.node.peers.updateMembership(l.core.GetMembership())
	for _, m := range output.Messages {
		l.node.peers.send(m)
	}
	for _, write := range output.Writes {
		l.node.writes.push(write)
	}
	for _, batch := range output.Batches {
		l.dispatchBatch(batch)
	}
	if output.ProposalsAborted > 0 {
		pendingCount := len(l.proposed)
		l.abortProposals(func(r *request) bool { return r.id <= output.ProposalsAborted })
		if hasSameLeader && len(l.proposed) < pendingCount {
			l.heldUntil = time.Now().Add(proposalHoldTime)
		}
	}
	l.resolveBarriers(nil, func(r *request) bool { return r.id <= output.ReadsReady })
	l.resolveBarriers(ErrNoLeader, func(r *request) bool { return r.id <= output.ReadsAborted })
	return nil
}

// dispatchBatch passes a batch and its proposals to the applier.
func (l *eventLoop) dispatchBatch(batch core.Batch) {
	requests := make([]*request, len(batch.Commands))
	for i, command := range batch.Commands {
		requests[i] = l.proposed[command.Proposal]
		delete(l.proposed, command.Proposal)
	}
	l.node.applies.push(func() error { return l.node.applyBatch(batch, requests) })
}

func (l *eventLoop) expireRequests() {
	deadline := time.Now().Add(-requestTimeout)
	isExpired := func(r *request) bool { return r.started.Before(deadline) }
	l.abortProposals(isExpired)
	l.resolveBarriers(ErrNoLeader, isExpired)
}

func (l *eventLoop) abortProposals(matches func(*request) bool) {
	maps.DeleteFunc(l.proposed, func(_ uint64, r *request) bool {
		if !matches(r) {
			return false
		}
		r.resolve(nil, ErrOutcomeUnknown)
		return true
	})
}

// resolveBarriers resolves the oldest barriers for as long as they match.
func (l *eventLoop) resolveBarriers(err error, matches func(*request) bool) {
	for len(l.barriers) > 0 && matches(l.barriers[0]) {
		l.barriers[0].resolve(nil, err)
		l.barriers = l.barriers[1:]
	}
}

func (l *eventLoop) publishStatus() {
	current := publishedStatus{l.core.GetStatus(), l.core.GetMembership()}
	if previous := l.node.published.Load(); previous == nil || *previous != current {
		l.node.published.Store(new(current))
	}
}
