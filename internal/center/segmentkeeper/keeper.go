// Package segmentkeeper decides what a center node does about segments: which to build, confirm, commit, fetch and
// delete. It reads no clock, opens no socket and starts no goroutine, so a seeded simulation can run it.
//
// Invariants:
//   - A node confirms a segment only once its own file is synced, and was built from its own database or verified.
//   - It keeps that file for as long as the segment is proposed or in the manifest, and any other file for as long as
//     that has the node's only copy of a record.
//   - In a center with an archive, no record leaves the database before the archive has its segment.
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
	// hasBuilt is set if this node has written a file since DeleteUnlisted last ran.
	hasBuilt bool
	// rostersSealedRevision is the latest at which no roster was due.
	rostersSealedRevision uint64
}

// Role is the node's place in the cluster.
type Role struct {
	IsLeader bool
	Voters   []uint32
	// ArchivedSegment is the digest of the proposed segment that an archive has reported last, or nil.
	ArchivedSegment []byte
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
	count := ledger.CountConfirmed(proposal, role.Voters)
	if !role.IsLeader || count < len(role.Voters) && (2*count <= len(role.Voters) || age < timeout) {
		return nil, nil
	}
	// This wait has no timeout. An archive cannot build a segment from its log, because that needs the center's keys.
	if state.Metadata.Recovery.GetHasArchive() {
		proposed, err := ledger.ReadProposedSegment(k.Database)
		if proposed == nil || !bytes.Equal(proposed.Digest, role.ArchivedSegment) {
			return nil, err
		}
	}
	commit := &ledgerpb.CommitSegment{Voters: role.Voters}
	return &ledgerpb.SegmentCommand{Kind: &ledgerpb.SegmentCommand_Commit{Commit: commit}}, nil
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
	if plan == nil && err == nil {
		plan = state.PlanAuditSegment()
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
	k.hasBuilt = k.hasBuilt || built != nil
	if len(built.GetCells())+len(built.GetRosters()) == 0 && built.GetAudit().GetFirst() == nil {
		// Its outcomes are newer than state.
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
func (k *Keeper) HasBuilt() bool { return k.hasBuilt }

// DeleteUnlisted deletes the files of abandoned proposals, and those that the retention has deleted or replaced. It
// returns the number of unlisted files that it has kept.
// It must follow a read barrier, because after a restart the database may lack a proposal that the node has confirmed.
func (k *Keeper) DeleteUnlisted() (keptCount int, err error) {
	k.hasBuilt = false
	// A commit moves a segment in this order too, and only a listed one is fetched.
	digests, listErr := k.Store.ListDigests()
	proposed, proposedErr := ledger.ReadProposedSegment(k.Database)
	manifest, err := ledger.LoadManifest(k.Database)
	if err = errors.Join(listErr, proposedErr, err); err != nil {
		return 0, err
	}
	digests = slices.DeleteFunc(digests, func(d segment.Digest) bool { return bytes.Equal(d[:], proposed.GetDigest()) })
	return DeleteRedundant(k.Store, digests, manifest, k.Database, k.Pace)
}

// DeleteRedundant deletes those of candidates that manifest does not list, and that ledger.Holdings.IsRedundant
// accepts. It returns the number of the other unlisted ones, which includes unreadable files. database may be nil.
func DeleteRedundant(
	store *segment.Store, candidates []segment.Digest, manifest ledger.Manifest, database keyvalue.Reader,
	pace segment.PaceFunc,
) (keptCount int, err error) {
	holdings := ledger.Holdings{
		Manifest: manifest, Segments: store, Database: database,
		HasFile: func(digest []byte) bool { return store.HasIntact(segment.Digest(digest)) },
	}
	isListed := make(map[string]bool, len(manifest))
	for _, listed := range manifest {
		isListed[string(listed.Digest)] = true
	}
	for _, digest := range candidates {
		if isListed[string(digest[:])] {
			continue
		}
		isRedundant := false
		file, readErr := store.OpenSegment(digest[:])
		if readErr == nil {
			isRedundant, readErr = holdings.IsRedundant(file, pace)
			readErr = errors.Join(readErr, file.Close())
		}
		if readErr == nil && isRedundant {
			err = errors.Join(err, store.Delete(digest))
		} else if keptCount++; !errors.Is(readErr, segment.ErrDamaged) {
			err = errors.Join(err, readErr)
		}
	}
	return keptCount, err
}
