package ledger

// Invariants:
//   - A frozen set is enrolled in the epoch in force, and meets its limits.
//   - Nothing is frozen or settled earlier than the skew tolerance before the
//     interval's close, by the proposer's clock.

import (
	"bytes"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// proposal is what rpc.Freeze and rpc.Withhold have in common.
type proposal interface {
	GetView() uint64
	GetFence() uint64
	GetInterval() uint32
	GetEpoch() uint32
	GetAckHorizon() uint32
}

// decideInterval makes the checks that Freeze and Withhold share, and calls decide
// with the roster in force if the proposal is the one to decide its interval.
func (u *update) decideInterval(
	group *Group, caller *rpc.Member, request proposal, slots slotset.Set, decide func(*roster.Roster) *rpc.Result,
) *rpc.Result {
	failure := checkActiveLeader(group, caller, request.GetView())
	if request.GetFence() != 0 {
		failure = checkFence(u.GetMesh(group.Mesh), caller, request.GetFence())
		group.State.Doubts, group.LostBefore = nil, 0
	}
	if failure != nil {
		return failure
	}
	interval := request.GetInterval()
	isRaised := u.raiseHorizon(group, request.GetAckHorizon())
	current := group.FindRoster(interval)
	switch doubt := group.FindDoubt(interval); {
	case group.IsDecided(interval):
		if !isRaised {
			return nil
		}
	case current == nil:
		return Failf(rpc.Code_CODE_INVALID, "no roster is in force for interval %d", interval)
	case !u.hasElapsed(interval, 0):
		return u.failTooEarly(interval, "close")
	case interval < group.LostBefore:
		u.storeWithheld(group, interval, outcome.ReasonDataLost, nil, false)
	case doubt != nil:
		return Failf(rpc.Code_CODE_IN_DOUBT, "view %d may have acked reports up to interval %d",
			doubt.View.GetNumber(), doubt.AckHorizon)
	case !current.Covers(interval):
		u.storeWithheld(group, interval, outcome.ReasonExpired, nil, false)
	case request.GetEpoch() != uint32(current.Epoch):
		return Failf(rpc.Code_CODE_INVALID, "epoch is %d, expected %d for interval %d",
			request.GetEpoch(), current.Epoch, interval)
	default:
		enrolled := group.FindEnrolled(current, interval)
		for slot := range slots.All() {
			if !enrolled.Contains(slot) {
				return Failf(rpc.Code_CODE_INVALID, "slot %d is not enrolled for interval %d", slot, interval)
			}
		}
		if failure := decide(current); failure != nil {
			return failure
		}
	}
	if u.Metadata.FormatVersion > 1 && group.IsDecided(interval) {
		group.PassedBefore = max(group.PassedBefore, interval+1)
	}
	u.storeGroup(group)
	return nil
}

func (u *update) freezeInterval(group *Group, caller *rpc.Member, request *rpc.Freeze) *rpc.Result {
	interval, included := request.Interval, slotset.Set(bytes.TrimRight(request.Included, "\x00"))
	return u.decideInterval(group, caller, request, included, func(current *roster.Roster) *rpc.Result {
		switch includedCount, enrolledCount := included.Count(), group.FindEnrolled(current, interval).Count(); {
		case !current.Limits.Permit(includedCount, enrolledCount):
			return Failf(rpc.Code_CODE_INVALID, "included has %d of %d enrolled meters, expected at least %d",
				includedCount, enrolledCount, current.Limits.CountRequired(enrolledCount))
		case slices.ContainsFunc(group.findKeylessSlots(current), included.Contains):
			return Failf(rpc.Code_CODE_INVALID, "included has a slot without an epoch key")
		case len(request.Aggregate) == 0:
			return Failf(rpc.Code_CODE_INVALID, "aggregate is empty")
		case includedCount < enrolledCount && !u.hasElapsed(interval, u.ApplyMeshTiming(group, u.timing).Cutoff):
			return u.failTooEarly(interval, "cutoff")
		}
		group.State.Frozen = insertSorted(group.State.Frozen, interval)
		group.latestFrozen = &rpc.Frozen{
			Interval:      interval,
			Epoch:         request.Epoch,
			RosterVersion: group.findRosterVersion(interval),
			Included:      included,
			Aggregate:     request.Aggregate,
		}
		u.setMessage(makeKey(prefixFrozen, group.Number, interval), group.latestFrozen)
		return nil
	})
}

func (u *update) withholdInterval(group *Group, caller *rpc.Member, request *rpc.Withhold) *rpc.Result {
	interval, reported := request.Interval, slotset.Set(request.Reported)
	return u.decideInterval(group, caller, request, reported, func(current *roster.Roster) *rpc.Result {
		reason := outcome.ReasonDropout
		switch reportedCount, enrolledCount := reported.Count(), group.FindEnrolled(current, interval).Count(); {
		case current.Limits.Permit(reportedCount, enrolledCount):
			return Failf(rpc.Code_CODE_INVALID, "reported has %d of %d enrolled meters, which meets the limits",
				reportedCount, enrolledCount)
		case !u.hasElapsed(interval, u.ApplyMeshTiming(group, u.timing).WithholdDelay()):
			return u.failTooEarly(interval, "withhold delay")
		case reportedCount < current.Limits.MinIncluded:
			reason = outcome.ReasonTooFewMeters
		}
		u.storeWithheld(group, interval, reason, reported, false)
		return nil
	})
}

// hasElapsed reports whether delay may have passed since the close of interval on
// a fog node's clock.
func (u *update) hasElapsed(interval uint32, delay time.Duration) bool {
	return !u.now.Add(u.getSkewTolerance()).Before(u.timing.CloseTime(interval).Add(delay))
}

func (u *update) failTooEarly(interval uint32, event string) *rpc.Result {
	return Failf(rpc.Code_CODE_TOO_EARLY, "the %s of interval %d has not passed at %s",
		event, interval, u.now.UTC().Format(time.RFC3339))
}

func (u *update) settleFrozen(group *Group, request *ledgerpb.Settle) *rpc.Result {
	switch {
	case group.IsSettled(request.Interval):
		return nil
	case !group.IsFrozen(request.Interval):
		return Failf(rpc.Code_CODE_NOT_FOUND, "interval %d is not frozen", request.Interval)
	case request.DecryptionFailed:
		return Failf(rpc.Code_CODE_UNDECODABLE, "unmasked does not decrypt to a total of the frozen set of interval %d",
			request.Interval)
	case len(request.Record) == 0:
		return Failf(rpc.Code_CODE_TOO_EARLY, "interval %d was not decrypted: repeat the operation", request.Interval)
	}
	if _, err := parseRecord(group.Number, request.Interval, request.Record); err != nil {
		return Failf(rpc.Code_CODE_INVALID, "%v", err)
	}
	u.storeOutcome(group, request.Interval, request.Record)
	u.storeGroup(group)
	return nil
}

// ReadFrozen is the function ReadFrozen for g. It reads the latest set from memory.
func (g *Group) ReadFrozen(reader consensus.Reader, interval uint32) (*rpc.Frozen, error) {
	if g.latestFrozen != nil && g.latestFrozen.Interval == interval {
		return g.latestFrozen.CloneVT(), nil
	}
	return ReadFrozen(reader, g.Number, interval)
}

// ReadFrozen returns the frozen set of a decided interval, without authorizations.
// The aggregate is empty once the interval is settled.
func ReadFrozen(reader consensus.Reader, neighborhood, interval uint32) (*rpc.Frozen, error) {
	frozen := &rpc.Frozen{Interval: interval}
	// Settling replaces the first record with the second atomically, so reading in
	// this order finds one of them.
	if found, err := readMessage(reader, makeKey(prefixFrozen, neighborhood, interval), frozen); found || err != nil {
		return frozen, err
	}
	record, err := ReadRecord(reader, neighborhood, interval)
	if record != nil {
		frozen.Epoch, frozen.RosterVersion = record.Epoch, record.RosterVersion
		if record.IsFrozen {
			frozen.Included = record.Slots
		}
	}
	return frozen, err
}
