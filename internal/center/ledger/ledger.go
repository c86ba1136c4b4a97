// Package ledger is the center's replicated state machine: fog nodes, rosters,
// meshes, frozen sets and outcomes.
//
// Invariants:
//   - Apply is a function of the state and the command. It reads no clock, and
//     no command makes it panic or fail, short of a storage error or a command
//     of a later release. It fails on a node whose files contradict the log.
//   - A rejected command changes nothing.
//   - An interval is frozen at most once and settled at most once, and an outcome
//     record is never rewritten.
//   - A State returned by GetState is immutable, and every record that it implies
//     is readable from the store.
package ledger

import (
	"fmt"
	"sync/atomic"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// Ledger implements consensus.StateMachine.
type Ledger struct {
	// ForEach runs the reads of Reload, whose reader must permit its concurrency. The default is RunInOrder.
	ForEach ForEachFunc

	signer outcome.Signer
	// applied includes commands whose transaction is not yet readable.
	applied   *State
	committed atomic.Pointer[committedState]
}

// ForEachFunc calls run for each index below count, possibly in parallel, and returns when all calls have.
type ForEachFunc func(count int, run func(index int))

// RunInOrder is the ForEachFunc without goroutines.
func RunInOrder(count int, run func(index int)) {
	for index := range count {
		run(index)
	}
}

type committedState struct {
	state *State
	// superseded is closed when a later state is committed.
	superseded chan struct{}
}

// Result is what Apply returns for every command.
type Result struct {
	// Rejection, if not nil, says why the command changed nothing.
	Rejection *Rejection
	// State is the state after the command, unless it was rejected.
	State *State
	// Exchange has one result for each write of an Exchange command. It lacks the
	// assignment and the frozen sets.
	Exchange *rpc.ExchangeResponse
	// Count is the number of rosters stored, or of intervals expired, held or
	// imported.
	Count int
	// Additions is the part of an operator's change that Restoration.LaterChanges takes.
	Additions *rpc.ApplyRequest
	// Moves lists the moves that a Repair has applied.
	Moves []*ledgerpb.ReplicaMove
	// RevokedTokens lists the tokens that a restore found in its backup.
	RevokedTokens []*rpc.Token
}

// UnwrapResult converts what Apply returned into a Result, or into its Rejection.
func UnwrapResult(applied any) (*Result, error) {
	result := applied.(*Result)
	if result.Rejection != nil {
		return nil, result.Rejection
	}
	return result, nil
}

// Rejection is the error of a request that is invalid in the current state.
type Rejection struct {
	Message string
	// IsTransient is true if the same request may succeed later.
	IsTransient bool
	// requiredVersion, unless zero, is the cluster version for whose lack the request is invalid.
	requiredVersion clusterversion.Version
}

func (r *Rejection) Error() string { return r.Message }

// Rejectf returns a permanent Rejection with a formatted message.
func Rejectf(format string, arguments ...any) error {
	return &Rejection{Message: fmt.Sprintf(format, arguments...)}
}

// New returns an empty ledger, which signs withheld outcomes with signer.
func New(signer outcome.Signer) *Ledger {
	l := &Ledger{ForEach: RunInOrder, signer: signer, applied: newState()}
	l.committed.Store(&committedState{state: newState(), superseded: make(chan struct{})})
	return l
}

// GetState returns the latest committed state. It is safe for concurrent use.
func (l *Ledger) GetState() *State { return l.committed.Load().state }

// WatchState returns GetState, and a channel that is closed when it is superseded.
func (l *Ledger) WatchState() (*State, <-chan struct{}) {
	committed := l.committed.Load()
	return committed.state, committed.superseded
}

// Apply implements consensus.StateMachine. The result is a *Result.
func (l *Ledger) Apply(tx keyvalue.Transaction, index uint64, entry []byte) (any, error) {
	if len(entry) > 0 && clusterversion.Version(entry[0]) > clusterversion.Latest {
		// Skipping an entry that upgraded nodes apply would make this copy diverge.
		return nil, fmt.Errorf("log entry %d has format version %d, expected %d: upgrade this node",
			index, entry[0], clusterversion.Latest)
	}
	if len(entry) > 0 && uint32(entry[0]) > l.applied.Metadata.FormatVersion {
		convert := func(u *update) error { return migration{u}.convertRecords(uint32(entry[0])) }
		if _, err := l.runUpdate(tx, convert); err != nil {
			return nil, fmt.Errorf("convert the ledger at log entry %d: %w", index, err)
		}
	}
	apply := (*update).applyEntry
	if !l.applied.HasVersion(clusterversion.Oldest) {
		apply = func(u *update, entry []byte) error { return migration{u}.replayEntry(entry) }
	}
	result, err := l.runUpdate(tx, func(u *update) error { return apply(u, entry) })
	if rejection := AsRejection(err); rejection != nil {
		return &Result{Rejection: rejection}, nil
	}
	if err != nil {
		return nil, fmt.Errorf("apply log entry %d: %w", index, err)
	}
	return result, nil
}

func (l *Ledger) newUpdate(tx keyvalue.Transaction) *update {
	return &update{
		State: l.applied.clone(), original: l.applied, tx: tx, signer: l.signer, timing: l.signer.Deployment.Timing,
	}
}

// runUpdate keeps the effects of run, unless it fails.
func (l *Ledger) runUpdate(tx keyvalue.Transaction, run func(*update) error) (*Result, error) {
	u := l.newUpdate(tx)
	if err := run(u); err != nil {
		return nil, err
	}
	if err := u.flushWrites(); err != nil {
		return nil, err
	}
	result := u.result
	l.applied, result.State = u.cloneTrees(), u.State
	return &result, nil
}

// Committed reports that the writes of all applied commands are readable.
func (l *Ledger) Committed(index uint64) { l.PrepareCommit(index)() }

// PrepareCommit implements consensus.StateMachine.
func (l *Ledger) PrepareCommit(uint64) (publish func()) {
	// Readers see the format of the cluster version even before the log has converted the records. If
	// this fails, so does that conversion, which reports the error.
	u := l.newUpdate(nil)
	if (migration{u}).convertRecords(uint32(u.GetVersion())) != nil {
		return func() {}
	}
	next := &committedState{state: u.State, superseded: make(chan struct{})}
	return func() { close(l.committed.Swap(next).superseded) }
}

// Reload implements consensus.StateMachine. It reads no outcome, so its duration
// does not depend on the length of the history.
func (l *Ledger) Reload(reader keyvalue.Reader) error {
	state, err := loadState(reader, l.ForEach)
	if err != nil {
		return fmt.Errorf("load ledger: %w", err)
	}
	if err := checkDeployment(l.signer.Deployment, state.Metadata); err != nil {
		return err
	}
	for _, group := range state.Groups() {
		if err := checkCenterKeys(l.signer.Deployment, group); err != nil {
			return err
		}
	}
	l.applied = state
	l.Committed(0)
	return nil
}
