package ledger

// An upgrade stops every node, and each drops the log entries that it has applied. What
// remains is the end of the log, which a crash or the loss of the quorum left unapplied.
// Another node may have applied it under the earlier release, so it is applied here only if
// it has exactly that effect. Otherwise the node does not start. See journal/ledger-migration.md.

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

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
	if format < storedFormat || proto.Unmarshal(entry[1:], &command) != nil {
		return nil // Every release rejects it.
	}
	exchange := command.GetExchange()
	if format != storedFormat || exchange.GetIncarnation() == 0 ||
		slices.ContainsFunc(exchange.Writes, func(write *ledgerpb.Write) bool {
			return !l.applied.canApplyOutdated(exchange.Node, write)
		}) {
		return fmt.Errorf("it has ledger format %d, and only the release that wrote it can apply it", format)
	}
	return nil
}

// canApplyOutdated reports whether this release gives a write of node the effect that it had
// in the format of s. The last entry of an idle center is nearly always a Settle.
func (s *State) canApplyOutdated(node uint32, write *ledgerpb.Write) bool {
	if s.Metadata.FormatVersion == 1 {
		group := s.GetAssignedGroup(node, write.Neighborhood)
		return write.GetSettle() != nil && group != nil && !group.hasFormat1Doubt
	}
	switch write.Kind.(type) {
	case *ledgerpb.Write_Lead, *ledgerpb.Write_Freeze, *ledgerpb.Write_Withhold, *ledgerpb.Write_Settle,
		*ledgerpb.Write_StoreEpochKey:
		return true
	}
	return false
}

// applyOutdatedWrite applies write if an earlier format has a rule of its own for it, and
// reports whether it has. There, a dropout and a lapsed roster were final, and a Settle had no fence.
func (u *update) applyOutdatedWrite(group *Group, caller *rpc.Member, write *ledgerpb.Write) bool {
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
