package ledger

// Invariants:
//   - The retention deletes only from whole segments, and only what is older than the policy in force at that entry.
//   - An age counts from the earliest of the center's time, the latest outcome, and the progress of half of the
//     neighborhoods' meters. So no wrong clock deletes anything.

import (
	"cmp"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

const (
	// MaxSegmentLength is in intervals, and bounds the memory in which a summary is built.
	MaxSegmentLength = 1440
	// maxDefaultSegmentLength is a day of 5-minute intervals.
	maxDefaultSegmentLength = 288
)

// GetSegmentLength returns the number of intervals of a new segment.
func (s *State) GetSegmentLength(timing deployment.Timing) uint32 {
	dayLength := uint32(min(24*time.Hour/timing.Interval, maxDefaultSegmentLength))
	return cmp.Or(s.Metadata.Segments.GetPolicy().GetSegmentLength(),
		max(dayLength-dayLength%outcomeBlockLength, outcomeBlockLength))
}

func (u segmentUpdate) changeHistoryPolicy(policy *rpc.HistoryPolicy) error {
	if policy == nil || !u.HasVersion(clusterversion.V5) {
		return nil
	}
	minRetention := u.CountRetainedIntervals(u.timing) // Fog nodes keep their copies that long anyway.
	for _, retention := range []uint32{policy.MeterListRetention, policy.OutcomeRetention} {
		if retention != 0 && retention < minRetention {
			return Rejectf("a retention is %d intervals, expected at least %d (%s)",
				retention, minRetention, time.Duration(minRetention)*u.timing.Interval)
		}
	}
	if length := policy.SegmentLength; length%outcomeBlockLength != 0 || length > MaxSegmentLength {
		return Rejectf("the segment length is %d intervals, expected a multiple of %d up to %d",
			length, outcomeBlockLength, MaxSegmentLength)
	}
	u.Metadata.Segments = u.GetSegmentState()
	u.Metadata.Segments.Policy = policy
	u.withdrawProposal() // It may delete meter lists that the new policy keeps.
	return nil
}

// findRetentionBound returns the interval below which all are older than retention, or 0 if that is 0.
func (s *State) findRetentionBound(retention uint32, timing deployment.Timing, now time.Time) uint32 {
	if retention == 0 {
		return 0
	}
	current := min(timing.IntervalAt(now), s.Metadata.LatestInterval+1, s.findMedianProgress(timing, now))
	return current - min(current, retention)
}

// findDeletionBound returns the interval below which the outcomes may be deleted. No total there is unsettled.
func (s *State) findDeletionBound(timing deployment.Timing, now time.Time) uint32 {
	bound := s.findRetentionBound(s.Metadata.Segments.GetPolicy().GetOutcomeRetention(), timing, now)
	for _, group := range s.Groups() {
		if bound == 0 {
			break
		} else if group.CountUnsettled(bound) > 0 {
			bound = group.State.SettledBefore
		}
	}
	return bound
}

// PlanDeletion returns the argument of the command delete_before, or 0 if the retention deletes no segment.
func (s *State) PlanDeletion(reader keyvalue.Reader, timing deployment.Timing, now time.Time) (uint32, error) {
	bound, end := s.findDeletionBound(timing, now), uint32(0)
	segments, err := readManifest(reader, s.Metadata.Segments.GetOutcomesDeletedBefore(), bound)
	for _, segment := range segments {
		if segment.To <= bound {
			end = segment.To
		}
	}
	return end, err
}

func (u segmentUpdate) deleteOutcomes(before uint32) error {
	end, err := u.PlanDeletion(u.tx, u.timing, u.now)
	if err != nil {
		return err
	}
	state := u.Metadata.Segments
	segments, err := readManifest(u.tx, state.OutcomesDeletedBefore, before)
	if err != nil {
		return err
	} else if len(segments) == 0 || before > end || segments[len(segments)-1].To != before {
		return Rejectf("delete_before is %d, expected the end of a segment up to %d", before, end)
	}
	for _, segment := range segments {
		state.SealedOutcomeCount -= DecodeCells(segment).Count()
		if segment.FeedUntil > segment.FeedAfter {
			state.FeedDeletedUntil = max(state.FeedDeletedUntil, segment.FeedUntil)
		}
	}
	state.OutcomesDeletedBefore, state.MeterListsDeletedBefore = before, max(state.MeterListsDeletedBefore, before)
	u.deleteRange(makeKey(prefixOutcome), makeOutcomeBound(before))
	u.deleteRange(makeKey(prefixSegment, 1), makeKey(prefixSegment, before+1))
	u.setMessage(makeSegmentKey(before, math.MaxUint64), &ledgerpb.Segment{To: before})
	if state.FeedDeletedUntil > 0 {
		u.deleteRange(makeKey(prefixSealedFeed), makeSealedFeedKey(state.FeedDeletedUntil))
		u.setValue(makeSealedFeedKey(state.FeedDeletedUntil), nil)
	}
	u.withdrawProposal()
	return nil
}

// PlanReplacements returns the argument of BuildSegment for each segment whose meter lists are to be deleted.
func (s *State) PlanReplacements(
	reader keyvalue.Reader, timing deployment.Timing, now time.Time,
) (plans []*ledgerpb.Segment, err error) {
	state := s.GetSegmentState()
	bound := s.findRetentionBound(state.Policy.GetMeterListRetention(), timing, now)
	segments, err := readManifest(reader, state.OutcomesDeletedBefore, bound)
	for _, segment := range segments {
		if segment.To <= bound && !segment.LacksMeterLists {
			segment.LacksMeterLists, plans = true, append(plans, segment)
		}
	}
	return plans, err
}

func (u segmentUpdate) validateReplacement(segment *ledgerpb.Segment) error {
	expected, err := readReplacedSegment(u.tx, segment)
	if err != nil {
		return err
	}
	bound := u.findRetentionBound(u.Metadata.Segments.Policy.GetMeterListRetention(), u.timing, u.now)
	if expected != nil && !isDeleted(expected) && segment.To <= bound {
		if expected.Digest, expected.LacksMeterLists = segment.Digest, true; proto.Equal(segment, expected) {
			return nil
		}
	}
	return Rejectf("no segment of the intervals from %d to %d may lose its meter lists", segment.From, segment.To)
}

// deleteMeterLists clears each field that names a meter. The signed counts and hash stay.
func (r *Record) deleteMeterLists() {
	*r = Record{Outcome: r.Outcome, IsFrozen: r.IsFrozen, LacksMeterLists: true}
}
