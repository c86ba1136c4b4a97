package center

// The I/O shell around package segmentkeeper. Publication waits for none of these tasks, and none stops the node.

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/center/segmentkeeper"
	"fogsum.example/fogsum/internal/platform/host"
)

const (
	// sealingPeriod is the delay of each step of a segment. Without a proposal or another change, the
	// keeper looks for work only once in planningPeriod.
	sealingPeriod  = 50 * time.Millisecond
	planningPeriod = 2 * time.Second
	// maxSealingRetryDelay bounds the backoff after a failed step, which may have written a whole segment.
	maxSealingRetryDelay = 5 * time.Minute
	// scrubIntervalCount is the pause between two passes over the files: a day by default.
	scrubIntervalCount = 96
	// maxReservedBytes, or 2% of a smaller disk, is left to the database, without which the node would stop.
	maxReservedBytes = 1 << 30
)

// segmentService holds a node's segments, and runs the tasks that maintain them.
type segmentService struct {
	*node
	host   host.Host
	keeper *segmentkeeper.Keeper
	repair repairState
	recent segmentkeeper.RecentSummaries
	// unlistedCount is the latest result of Keeper.DeleteUnlisted.
	unlistedCount atomic.Uint32
}

// getReader returns the local state machine with its segments. It is current only after a read barrier.
func (n *node) getReader() keyvalue.Reader { return ledger.AttachSegments(n.raft.Reader(), n.segments) }

func newSegmentService(ctx context.Context, n *node, h host.Host) *segmentService {
	s := &segmentService{node: n, host: h}
	s.keeper = &segmentkeeper.Keeper{
		Node: n.config.Node, Timing: n.config.Deployment.Timing, Ledger: n.service.Ledger(),
		Database: n.raft.Reader(), Store: n.segments, Pace: s.newWritePace(ctx),
	}
	if err := n.segments.DeletePartial(); err != nil {
		n.logger.Warn("cannot delete a partial segment", "error", err)
	}
	return s
}

// newWritePace pauses a write during a burst of publication, and ends it before it fills the disk.
func (s *segmentService) newWritePace(ctx context.Context) segment.PaceFunc {
	return segment.NewPace(ctx, func() error {
		s.queryGate.waitUntilOpen(ctx)
		usage, err := s.host.FS.GetDiskUsage(s.config.DataDirectory)
		if reserved := min(usage.TotalBytes/50, maxReservedBytes); err == nil && usage.AvailBytes < reserved {
			return fmt.Errorf("the disk has %d bytes free, and the database needs the last %d", usage.AvailBytes,
				reserved)
		}
		return nil
	})
}

// cleanupInput holds what can make an unlisted file redundant. Its zero value precedes the first cleanup.
type cleanupInput struct {
	isSet               bool
	revision            uint64
	missingSegmentCount uint32
}

// sealHistory runs the keeper until ctx is done.
func (s *segmentService) sealHistory(ctx context.Context) error {
	var nextStep time.Time
	var steppedRevision uint64
	var cleaned cleanupInput
	retryDelay, failureLog := planningPeriod, rate.Sometimes{Interval: time.Minute}
	return runPeriodically(ctx, sealingPeriod, func(ctx context.Context) {
		state := s.getState().GetSegmentState()
		if s.checkCurrent() != nil || state.Revision == steppedRevision && time.Now().Before(nextStep) {
			return
		}
		steppedRevision, nextStep = state.Revision, time.Now().Add(planningPeriod)
		err := s.advanceKeeper(ctx)
		input := cleanupInput{true, state.Revision, s.service.GetStorage(s.config.Node).GetMissingSegmentCount()}
		if (input != cleaned || s.keeper.HasBuilt()) && s.waitForBarrier(ctx) == nil {
			keptCount, deleteErr := s.keeper.DeleteUnlisted()
			s.unlistedCount.Store(uint32(keptCount))
			cleaned, err = input, errors.Join(err, deleteErr)
		}
		if err != nil && ctx.Err() == nil {
			failureLog.Do(func() { s.logger.Error("sealing history failed", "error", err) })
			nextStep, retryDelay = time.Now().Add(retryDelay), min(2*retryDelay, maxSealingRetryDelay)
		} else if retryDelay = planningPeriod; state.Proposal != nil {
			nextStep = time.Now()
		}
	})
}

func (s *segmentService) waitForBarrier(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	return s.raft.ReadBarrier(ctx)
}

func (s *segmentService) advanceKeeper(ctx context.Context) error {
	raftStatus := s.raft.Status()
	role := segmentkeeper.Role{IsLeader: raftStatus.IsLeader, ArchivedSegment: s.archive.getProposedSegment()}
	for _, member := range raftStatus.Members {
		if member.Voter {
			role.Voters = append(role.Voters, member.Node)
		}
	}
	command, err := s.keeper.Advance(role, s.now())
	if command == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	result, err := s.proposeCommand(ctx, command)
	if rejection := ledger.AsRejection(err); rejection != nil && !rejection.IsTransient {
		return err
	} else if err == nil && (command.GetSegment().GetCommit() != nil || command.GetSegment().GetDeleteBefore() > 0) {
		state := result.State.GetSegmentState()
		s.logger.Info("changed the segments", "sealed_before", state.SealedBefore,
			"outcomes_deleted_before", state.OutcomesDeletedBefore,
			"meter_lists_deleted_before", state.MeterListsDeletedBefore)
	}
	return nil // The next step repeats a command that was lost.
}

// summarizeRecent keeps the summaries of the unsealed intervals current until ctx is done.
func (s *segmentService) summarizeRecent(ctx context.Context) error {
	pace := segment.NewPace(ctx, func() error {
		s.queryGate.waitUntilOpen(ctx)
		return nil
	})
	return runPeriodically(ctx, planningPeriod, func(context.Context) {
		for isUpdated := s.checkCurrent() == nil; isUpdated && ctx.Err() == nil; {
			isUpdated, _ = s.recent.Advance(s.getState(), s.raft.Reader(), pace) // A query scans what has no summary.
		}
	})
}

// scrubSegments verifies the files until ctx is done. repairSegments replaces those that are damaged.
func (s *segmentService) scrubSegments(ctx context.Context) error {
	scrub := func(ctx context.Context) {
		s.segments.Scrub(ctx, func() { s.queryGate.waitUntilOpen(ctx) },
			func(err error) { s.logger.Error("the scrub has found a damaged segment", "error", err) })
	}
	scrub(ctx)
	return runPeriodically(ctx, scrubIntervalCount*s.config.Deployment.Timing.Interval, scrub)
}
