package ledger

// An upgrade stops every node, and each drops the log entries that it has applied. What
// remains is the end of the log, which a crash or the loss of the quorum left unapplied.
// Another node may have applied it under the earlier release, so it is applied here only if
// it has exactly that effect. Otherwise the node does not start. See journal/ledger-migration.md.

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// IsOutdated implements consensus.Upgrader.
func (*Ledger) IsOutdated(entry []byte) bool {
	return len(entry) > 0 && entry[0] > 0 && entry[0] < formatVersion
}

// CheckOutdated implements consensus.Upgrader.
func (l *Ledger) CheckOutdated(entry []byte) error {
	var command ledgerpb.Command
	format, storedFormat := uint32(entry[0]), l.applied.Metadata.FormatVersion
	switch {
	case format < storedFormat || proto.Unmarshal(entry[1:], &command) != nil:
		// Every release rejects it.
	case format == 1 && command.Kind == nil &&
		!l.applied.hasUnpublishable(l.signer.Deployment.Timing, time.UnixMilli(command.NowUnixMs)):
		// Each node of format 1 logged its clock every 2 s, which had no other effect than expiry.
	case format == 2 && storedFormat == 2 && command.GetExchange().GetIncarnation() != 0 &&
		!slices.ContainsFunc(command.GetExchange().Writes, hasChangedRules):
	default:
		return fmt.Errorf("it has ledger format %d, and only the release that wrote it can apply it", format)
	}
	return nil
}

// hasChangedRules reports whether this release cannot give write the effect that it had in format 2.
func hasChangedRules(write *ledgerpb.Write) bool {
	switch write.Kind.(type) {
	case *ledgerpb.Write_Lead, *ledgerpb.Write_Freeze, *ledgerpb.Write_Withhold, *ledgerpb.Write_Settle,
		*ledgerpb.Write_StoreEpochKey:
		return false
	}
	return true
}

// applyFormat2Withholding gives write its effect if format 2 has a rule of its own for it, and
// reports whether it has. There, a dropout and a lapsed roster were final, and a Settle had no fence.
func (u *update) applyFormat2Withholding(group *Group, caller *rpc.Member, write *ledgerpb.Write) bool {
	mesh, request := u.GetMesh(group.Mesh), write.GetWithhold()
	if settle := write.GetSettle(); settle != nil && group.State.IsFrozen(settle.Interval) && len(settle.Record) > 0 {
		u.storeOutcome(group, settle.Interval, settle.Record)
		u.storeGroup(group)
		return true
	}
	if freeze := write.GetFreeze(); freeze != nil {
		request = &ledgerpb.Format2Withhold{Interval: freeze.Interval, Fence: freeze.Fence}
	}
	if request == nil || checkFence(mesh, caller, request.Fence) != nil || group.State.IsDecided(request.Interval) {
		return false
	}
	interval, reported, reason := request.Interval, slotset.Set(request.Reported), outcome.ReasonDropout
	timing := u.ApplyMeshTiming(group, u.timing)
	switch r, failure := u.findClosedRoster(group, interval); {
	case failure != nil:
		return false
	case !r.Covers(interval):
		reason, reported = outcome.ReasonExpired, nil
	case write.GetWithhold() == nil || checkEnrolled(group, r, interval, request.Epoch, reported) != nil ||
		r.Limits.Permit(reported.Count(), group.FindEnrolled(r, interval).Count()) ||
		!u.hasElapsed(interval, timing.Deadline-(timing.Deadline-timing.Cutoff)/10):
		return false
	case reported.Count() < r.Limits.MinIncluded:
		reason = outcome.ReasonTooFewMeters
	}
	u.storeWithheld(group, interval, reason, reported, false)
	group.PassedBefore = max(group.PassedBefore, interval+1)
	u.storeGroup(group)
	return true
}

// hasUnpublishable reports whether an overdue interval lacks a roster, or meters have evicted it.
func (s *State) hasUnpublishable(timing deployment.Timing, now time.Time) bool {
	overdueBefore := timing.IntervalAt(now.Add(-timing.Deadline))
	for _, group := range s.Groups() {
		if _, found := group.findExpired(overdueBefore); found {
			return true
		}
		for interval := group.State.SettledBefore; len(group.Rosters) > 0 && interval < overdueBefore; interval++ {
			if r := group.FindRoster(interval); r != nil && !r.Covers(interval) && !group.State.IsSettled(interval) {
				return true
			}
		}
	}
	return false
}
