// Package memnode runs the production consensus core and a state machine on an
// in-memory disk, for deterministic simulations. It starts no goroutine. The
// caller delivers messages and ticks, and decides when each fsync completes.
package memnode

import (
	"maps"
	"slices"

	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/center/keyvalue/keyvaluetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Disk is what survives a crash. To crash a node, discard it and Open its Disk again.
type Disk struct {
	state core.State
	// store is replaced, never modified.
	store *keyvaluetest.MemoryStore
}

// NewDisk returns an empty disk.
func NewDisk() *Disk { return &Disk{store: keyvaluetest.NewMemoryStore()} }

// Bootstrap returns the disk of a founding member of a cluster of nodes.
func Bootstrap(nodes []uint32) *Disk { return Restore(keyvaluetest.NewMemoryStore(), 1, 1, nodes) }

// Restore returns the disk of the first member of a new cluster of nodes, whose state machine is store at index.
func Restore(store *keyvaluetest.MemoryStore, cluster, index uint64, nodes []uint32) *Disk {
	addresses := map[uint32]string{}
	for _, node := range nodes {
		addresses[node] = ""
	}
	d := &Disk{store: store}
	d.resetLog(core.NewInitialCheckpoint(cluster, index, addresses))
	return d
}

// IsEmpty reports whether the disk has no state machine.
func (d *Disk) IsEmpty() bool { return d.state.Applied.GetIndex() == 0 }

// Clone returns an independent copy, which can later be opened as an old disk.
func (d *Disk) Clone() *Disk {
	clone := *d
	clone.state.Entries = slices.Clone(d.state.Entries)
	return &clone
}

func (d *Disk) resetLog(checkpoint *rpc.RaftCheckpoint) {
	d.state = core.State{Applied: checkpoint, Compacted: core.Position{Term: checkpoint.Term, Index: checkpoint.Index}}
}

func (d *Disk) writeLog(write core.Write) {
	s := &d.state
	s.HardState = write.HardState
	if len(write.Entries) > 0 {
		s.Entries = append(s.Entries[:write.Entries[0].GetIndex()-s.Compacted.Index-1], write.Entries...)
	}
	if write.Compact.Index > 0 {
		s.Entries, s.Compacted = s.Entries[write.Compact.Index-s.Compacted.Index:], write.Compact
	}
}

// Node is a running center node. Call Flush after any other method.
type Node struct {
	core    *core.Core
	disk    *Disk
	machine consensus.StateMachine
	// store and applied are ahead of the disk's until the next write completes.
	store     *keyvaluetest.MemoryStore
	applied   *rpc.RaftCheckpoint
	writes    []core.Write
	proposals map[uint64]func(any, error)
	reads     map[uint64]func(any, error)
}

// Open starts a node on disk. config.Seed must differ at each start.
func Open(config core.Config, disk *Disk, machine consensus.StateMachine) (*Node, error) {
	c, err := core.New(config, disk.state)
	if err != nil {
		return nil, err
	}
	n := &Node{
		core: c, disk: disk, machine: machine, store: disk.store.Clone(), applied: disk.state.Applied,
		proposals: map[uint64]func(any, error){}, reads: map[uint64]func(any, error){},
	}
	return n, machine.Reload(n.store)
}

// Tick advances the node's timers by core.TickInterval.
func (n *Node) Tick() { n.core.Tick() }

// Step delivers a message from another node's Flush.
func (n *Node) Step(m core.Message) { n.core.Step(m) }

// ReportDisconnect reports that the connection from peer has closed.
func (n *Node) ReportDisconnect(peer uint32) { n.core.ReportDisconnect(peer) }

// GetStatus returns the node's status.
func (n *Node) GetStatus() core.Status { return n.core.GetStatus() }

// GetMembership returns the latest membership that the node knows, or nil.
func (n *Node) GetMembership() *rpc.RaftMembership { return n.core.GetMembership() }

// Reader returns the local state machine.
func (n *Node) Reader() consensus.Reader { return n.store }

// CopyState returns a snapshot of the local state machine, and the index of its last entry.
func (n *Node) CopyState() (*keyvaluetest.MemoryStore, uint64) {
	return n.store.Clone(), n.applied.GetIndex()
}

// Propose submits command. Unless it returns an error, a later Flush calls done
// at most once. It never does if the proposal is lost on its way to the leader.
func (n *Node) Propose(command []byte, done func(result any, err error)) error {
	id, err := n.core.Propose(command)
	if err == nil {
		n.proposals[id] = done
	}
	return err
}

// ProposeChange submits a membership change, whose effect GetMembership shows.
func (n *Node) ProposeChange(change *rpc.RaftMemberChange) error {
	_, err := n.core.ProposeChange(change)
	return err
}

// ReadBarrier makes a later Flush call done, with nil once Reader is current.
func (n *Node) ReadBarrier(done func(err error)) {
	n.reads[n.core.RequestRead()] = func(_ any, err error) { done(err) }
}

// NeedsSync reports whether any write is waiting for Sync.
func (n *Node) NeedsSync() bool { return len(n.writes) > 0 }

// Sync makes the pending writes durable. A crash before it loses them.
func (n *Node) Sync() error {
	for _, write := range n.writes {
		if snapshot := write.Snapshot; snapshot != nil {
			n.disk.resetLog(snapshot.Checkpoint)
			*n.store, n.applied = *snapshot.Data.(*keyvaluetest.MemoryStore).Clone(), snapshot.Checkpoint
			if err := n.machine.Reload(n.store); err != nil {
				return err
			}
			n.machine.PrepareCommit(n.applied.Index)()
		}
		n.disk.writeLog(write)
		n.disk.store, n.disk.state.Applied = n.store.Clone(), n.applied
		n.core.CompleteWrite()
	}
	n.writes = nil
	return nil
}

// Flush applies committed commands, runs the callbacks of finished requests, and
// returns the messages to deliver. A callback may make requests, but not call Flush.
func (n *Node) Flush() (messages []core.Message, err error) {
	for {
		output := n.core.TakeOutput()
		if output.Err != nil {
			return nil, output.Err
		}
		for _, m := range output.Messages {
			if m.NeedsSnapshot() {
				m.Snapshot = &core.Snapshot{Checkpoint: n.applied, Data: n.store.Clone()}
				n.core.ReportSnapshot(m.To, true)
			}
			messages = append(messages, m)
		}
		n.writes = append(n.writes, output.Writes...)
		for _, batch := range output.Batches {
			if err := n.applyBatch(batch); err != nil {
				return nil, err
			}
		}
		resolveRequests(n.proposals, output.ProposalsAborted, core.ErrOutcomeUnknown)
		resolveRequests(n.reads, output.ReadsReady, nil)
		resolveRequests(n.reads, output.ReadsAborted, core.ErrNoLeader)
		if len(output.Batches) == 0 && max(output.ProposalsAborted, output.ReadsReady, output.ReadsAborted) == 0 {
			return messages, nil
		}
	}
}

func (n *Node) applyBatch(batch core.Batch) error {
	results, err := consensus.ApplyCommands(n.machine, n.store, batch.Commands)
	if err != nil {
		return err
	}
	n.applied = batch.Checkpoint
	n.machine.PrepareCommit(n.applied.Index)()
	n.core.CompleteBatch()
	for i, command := range batch.Commands {
		if done := n.proposals[command.Proposal]; done != nil {
			delete(n.proposals, command.Proposal)
			done(results[i], nil)
		}
	}
	return nil
}

// resolveRequests passes err to each request with an ID up to lastID, in order.
func resolveRequests(requests map[uint64]func(any, error), lastID uint64, err error) {
	if lastID == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(requests)) {
		if done := requests[id]; id <= lastID {
			delete(requests, id)
			done(nil, err)
		}
	}
}
