// Package segmentkeeper decides what a center node does about segments: which to build, confirm, commit, fetch and
// delete. It reads no clock, opens no socket and starts no goroutine, so a seeded simulation can run it.
//
// Invariants:
//   - A node confirms a segment only once its own file is synced, and was built from its own database or verified.
//   - It keeps that file for as long as the segment is proposed or in the manifest.
package segmentkeeper

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// minDelay is the number of intervals that always stay in the database, for the status and for most late totals.
const minDelay = 8

// ErrDiverged means that this node's records give another segment than the proposer's.
var ErrDiverged = errors.New("this node's outcomes differ from those of the proposed segment")

// Keeper belongs to one run of one center node. Advance and DeleteUnlisted must not run concurrently.
type Keeper struct {
	Node   uint32
	Timing deployment.Timing
	Ledger *ledger.Ledger
	// Database is the node's state machine, without its segments.
	Database keyvalue.Reader
	Store    *segment.Store
	Pace     segment.PaceFunc
	// Delay, unless nil, replaces the number of intervals for which outcomes and past rosters stay in the database.
	Delay *uint32

	// divergedRevision is that of a proposal which this node cannot build.
	divergedRevision uint64
	// builtDigests has the segments that this node has built as the leader since DeleteUnlisted last ran.
	builtDigests []segment.Digest
	// rostersSealedRevision is the latest at which no roster was due.
	rostersSealedRevision uint64
}

// Role is the node's place in the cluster.
type Role struct {
	IsLeader bool
	Voters   []uint32
}

// getDelay is two hours by default.
func (k *Keeper) getDelay(state *ledger.State) uint32 {
	if k.Delay != nil {
		return *k.Delay
	}
	return max(state.GetSegmentLength(k.Timing)/12, minDelay)
}

// getRosterDelay is the time for which meters and fog nodes keep the reports and copies of an ended epoch.
func (k *Keeper) getRosterDelay(state *ledger.State) uint32 {
	if k.Delay != nil {
		return *k.Delay
	}
	return state.CountRetainedIntervals(k.Timing)
}

// Advance does the node's next step, which may take as long as writing a segment, and returns the command to propose
// for it, or nil. A command may be lost or repeated.
func (k *Keeper) Advance(role Role, now time.Time) (*ledgerpb.Command, error) {
	state := k.Ledger.GetState()
	if !state.HasVersion(clusterversion.V5) {
		return nil, nil
	}
	command, err := k.decide(state, role, now)
	revision := state.GetSegmentState().Revision
	if k.Ledger.GetState().GetSegmentState().Revision != revision {
		return nil, nil // A commit may have removed records during the step.
	} else if errors.Is(err, ErrDiverged) {
		k.divergedRevision = revision
	}
	if command == nil || err != nil {
		return nil, err
	}
	command.Revision = revision
	return &ledgerpb.Command{Kind: &ledgerpb.Command_Segment{Segment: command}}, nil
}

func (k *Keeper) decide(state *ledger.State, role Role, now time.Time) (*ledgerpb.SegmentCommand, error) {
	proposal := state.GetSegmentState().Proposal
	if proposal == nil {
		return k.planNext(state, role, now)
	}
	// Every voter should have a copy. One that is down delays each segment by this long, and no longer.
	timeout, age := time.Duration(max(k.getDelay(state), 1))*k.Timing.Interval, state.GetProposalAge(now)
	if role.IsLeader && age > 2*timeout { // A confirmation this old says little about a disk.
		if command, err := k.planNext(state, role, now); command != nil || err != nil {
			return command, err
		}
	}
	if k.divergedRevision != state.GetSegmentState().Revision {
		// This also rebuilds the file of a node that has lost its disk since its confirmation.
		err := BuildProposed(state, k.Database, k.Store, k.Store, k.Pace)
		if err == nil && !slices.Contains(proposal.ConfirmedNodes, k.Node) {
			return &ledgerpb.SegmentCommand{Kind: &ledgerpb.SegmentCommand_Confirm{Confirm: k.Node}}, k.Store.Sync()
		} else if err != nil && !errors.Is(err, ledger.ErrSegmentUnavailable) {
			return nil, err
		}
	}
	if count := ledger.CountConfirmed(proposal, role.Voters); role.IsLeader &&
		(count == len(role.Voters) || 2*count > len(role.Voters) && age >= timeout) {
		commit := &ledgerpb.CommitSegment{Voters: role.Voters}
		return &ledgerpb.SegmentCommand{Kind: &ledgerpb.SegmentCommand_Commit{Commit: commit}}, nil
	}
	return nil, nil
}

// planNext prefers a deletion, because that needs no space.
func (k *Keeper) planNext(state *ledger.State, role Role, now time.Time) (*ledgerpb.SegmentCommand, error) {
	if !role.IsLeader {
		return nil, nil
	}
	if before, err := state.PlanDeletion(k.Database, k.Timing, now); before > 0 || err != nil {
		return &ledgerpb.SegmentCommand{Kind: &ledgerpb.SegmentCommand_DeleteBefore{DeleteBefore: before}}, err
	}
	end := min(state.Metadata.LatestInterval, k.Timing.IntervalAt(now))
	plan, err := state.PlanSegment(k.Database, state.GetSegmentLength(k.Timing), end-min(end, k.getDelay(state)))
	if plan == nil && err == nil {
		plan, err = k.planReplacement(state, now)
	}
	// That reads a key of every neighborhood, and mostly has another result only after another day is sealed.
	if revision := state.GetSegmentState().Revision; plan == nil && err == nil && revision != k.rostersSealedRevision {
		if plan, err = state.PlanRosterSegment(k.Database, k.getRosterDelay(state)); plan == nil && err == nil {
			k.rostersSealedRevision = revision
		}
	}
	if plan == nil || err != nil {
		return nil, err
	}
	built, err := build(state, ledger.AttachSegments(k.Database, k.Store), plan, k.Store, k.Pace)
	if built != nil {
		k.builtDigests = append(k.builtDigests, segment.Digest(built.Digest))
	}
	if len(built.GetCells())+len(built.GetRosters()) == 0 { // Its outcomes are newer than state.
		return nil, err
	}
	return &ledgerpb.SegmentCommand{Kind: &ledgerpb.SegmentCommand_Propose{Propose: built}}, err
}

func (k *Keeper) planReplacement(state *ledger.State, now time.Time) (*ledgerpb.Segment, error) {
	plans, err := state.PlanReplacements(k.Database, k.Timing, now)
	for _, plan := range plans {
		if k.Store.HasIntact(segment.Digest(plan.Digest)) {
			return plan, err
		}
	}
	return nil, err
}

func build(
	state *ledger.State, reader keyvalue.Reader, plan *ledgerpb.Segment, store *segment.Store, pace segment.PaceFunc,
) (built *ledgerpb.Segment, err error) {
	digest, err := store.Write(func(add segment.AddFunc) (err error) {
		built, err = state.BuildSegment(reader, plan, add)
		return err
	}, pace)
	if err != nil {
		return nil, fmt.Errorf("build the segment of the intervals from %d to %d: %w", plan.From, plan.To, err)
	}
	built.Digest = digest[:]
	return built, nil
}

// BuildProposed writes the proposed segment of state to store, unless that has it. It reads other segments
// from sources.
func BuildProposed(
	state *ledger.State, database keyvalue.Reader, sources ledger.SegmentOpener, store *segment.Store,
	pace segment.PaceFunc,
) error {
	proposed, err := ledger.ReadProposedSegment(database)
	if proposed == nil || store.HasIntact(segment.Digest(proposed.Digest)) {
		return err
	}
	built, err := build(state, ledger.AttachSegments(database, sources), proposed, store, pace)
	if err == nil && !proto.Equal(built, proposed) {
		return fmt.Errorf("%w: the intervals from %d to %d have the digest %x, expected %x",
			ErrDiverged, built.From, built.To, built.Digest, proposed.Digest)
	}
	return err
}

// Inventory compares a node's files with its manifest.
type Inventory struct {
	// Both list the latest intervals first, because those are read most. Missing includes damaged files.
	Intact, Missing []segment.Digest
	IntactBytes     uint64
}

// ReadInventory is safe for concurrent use.
func (k *Keeper) ReadInventory() (inventory Inventory, err error) {
	segments, err := ledger.ListSegments(k.Database)
	for _, listed := range slices.Backward(segments) {
		digest := segment.Digest(listed.Digest)
		if size, isIntact := k.Store.GetIntactSize(digest); isIntact {
			inventory.Intact = append(inventory.Intact, digest)
			inventory.IntactBytes += uint64(size)
		} else {
			inventory.Missing = append(inventory.Missing, digest)
		}
	}
	return inventory, err
}

// HasBuilt reports whether the node has written a file, which may never be proposed, since DeleteUnlisted last ran.
func (k *Keeper) HasBuilt() bool { return len(k.builtDigests) > 0 }

// DeleteUnlisted deletes the files of abandoned proposals, and those that the retention has deleted or replaced.
// It must follow a read barrier, because after a restart the database may lack a proposal that the node has confirmed.
func (k *Keeper) DeleteUnlisted() error {
	// A commit moves a segment in this order too, and only a listed one is fetched.
	digests, listErr := k.Store.ListDigests()
	if k.Ledger.GetState().GetSegmentState().SealedBefore == 0 {
		// The other files may be all that remains of a center that was bootstrapped again by mistake.
		digests = slices.DeleteFunc(digests, func(d segment.Digest) bool { return !slices.Contains(k.builtDigests, d) })
	}
	k.builtDigests = nil
	proposed, proposedErr := ledger.ReadProposedSegment(k.Database)
	segments, err := ledger.ListSegments(k.Database)
	if err = errors.Join(listErr, proposedErr, err); err != nil {
		return err
	}
	isListed := make(map[segment.Digest]bool, len(segments))
	for _, listed := range segments {
		isListed[segment.Digest(listed.Digest)] = true
	}
	for _, digest := range digests {
		if !isListed[digest] && !bytes.Equal(digest[:], proposed.GetDigest()) {
			err = errors.Join(err, k.Store.Delete(digest))
		}
	}
	return err
}
