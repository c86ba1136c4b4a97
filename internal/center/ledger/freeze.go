package ledger

// Invariants:
//   - A frozen set is enrolled in the epoch in force, and meets its limits.
//   - Nothing is frozen or settled earlier than the skew tolerance before the
//     interval's close, by the center's time.

import (
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// findClosedRoster returns the roster in force for an interval that has closed. It may have expired.
func (u *update) findClosedRoster(group *Group, interval uint32) (*RosterSummary, *rpc.Result) {
	switch current := group.FindRoster(interval); {
	case current == nil || current.IsClosing():
		return nil, Failf(rpc.Code_CODE_INVALID, "no roster is in force for interval %d", interval)
	case !u.hasElapsed(interval, 0):
		return nil, u.failTooEarly(interval, "close")
	default:
		return current, nil
	}
}

// checkEnrolled fails unless slots, which belong to epoch, are enrolled in current for interval.
func checkEnrolled(current *RosterSummary, interval, epoch uint32, slots slotset.Set) *rpc.Result {
	if epoch != uint32(current.Epoch) {
		return Failf(rpc.Code_CODE_INVALID, "epoch is %d, expected %d for interval %d", epoch, current.Epoch, interval)
	}
	enrolled := current.Enrolled(interval)
	for slot := range slots.Subtract(enrolled).All() {
		return Failf(rpc.Code_CODE_INVALID, "slot %d is not enrolled for interval %d", slot, interval)
	}
	return nil
}

func (u *update) freezeInterval(group *Group, request *rpc.Freeze) *rpc.Result {
	interval, included := request.Interval, trimSlots(request.Included)
	if group.State.IsDecided(interval) {
		return nil
	}
	current, failure := u.findClosedRoster(group, interval)
	if failure != nil {
		return failure
	}
	if failure := checkEnrolled(current, interval, request.Epoch, included); failure != nil {
		return failure
	}
	includedCount, enrolledCount := included.Count(), current.Enrolled(interval).Count()
	switch {
	case !current.Covers(interval):
		return Failf(rpc.Code_CODE_INVALID, "the roster expired before interval %d", interval)
	case !current.Limits.Permit(includedCount, enrolledCount):
		return Failf(rpc.Code_CODE_INVALID, "included has %d of %d enrolled meters, expected at least %d",
			includedCount, enrolledCount, current.Limits.CountRequired(enrolledCount))
	case included.Intersects(current.KeylessSlots):
		return Failf(rpc.Code_CODE_INVALID, "included has a slot without an epoch key")
	case len(request.Aggregate) == 0:
		return Failf(rpc.Code_CODE_INVALID, "aggregate is empty")
	case includedCount < enrolledCount && !u.hasElapsed(interval, u.ApplyMeshTiming(group, u.timing).Cutoff):
		return u.failTooEarly(interval, "cutoff")
	case u.awaitsImport(interval):
		return Failf(rpc.Code_CODE_TOO_EARLY, "interval %d may be imported after the restore", interval)
	case includedCount < enrolledCount && interval < group.InDoubtBefore:
		return Failf(rpc.Code_CODE_TOO_EARLY, "included has %d of %d enrolled meters, expected all: an earlier "+
			"release may have acked a missing report for interval %d", includedCount, enrolledCount, interval)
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
	u.deleteCount(group, interval)
	group.raisePassed(interval)
	u.storeGroup(group)
	return nil
}

// hasElapsed reports whether delay may have passed since the close of interval on
// a fog node's clock.
func (u *update) hasElapsed(interval uint32, delay time.Duration) bool {
	return !u.now.Add(u.timing.SkewTolerance()).Before(u.timing.CloseTime(interval).Add(delay))
}

func (u *update) failTooEarly(interval uint32, event string) *rpc.Result {
	return Failf(rpc.Code_CODE_TOO_EARLY, "the %s of interval %d has not passed at %s",
		event, interval, u.now.UTC().Format(time.RFC3339))
}

func (u *update) settleFrozen(group *Group, caller *rpc.Member, request *ledgerpb.Settle) *rpc.Result {
	switch {
	case group.State.IsSettled(request.Interval):
		return nil
	case !group.State.IsFrozen(request.Interval):
		return Failf(rpc.Code_CODE_NOT_FOUND, "interval %d is not frozen", request.Interval)
	case request.DecryptionFailed:
		return Failf(rpc.Code_CODE_UNDECODABLE, "unmasked does not decrypt to a total of the frozen set of interval %d",
			request.Interval)
	case len(request.Record) == 0:
		return Failf(rpc.Code_CODE_TOO_EARLY, "interval %d was not decrypted: repeat the operation", request.Interval)
	}
	record, err := parseRecord(group.Number, request.Interval, request.Record)
	if err != nil {
		return Failf(rpc.Code_CODE_INVALID, "%v", err)
	}
	// A total proves itself by decrypting, but any replica can send bytes that do not.
	if record.Status != outcome.Published && checkFence(u.GetMesh(group.Mesh), caller, request.Fence) != nil {
		return Failf(rpc.Code_CODE_UNDECODABLE, "unmasked does not decrypt, and only the leader under the current "+
			"fence may withhold interval %d", request.Interval)
	}
	if record.Status == outcome.Published {
		group.advanceResync(request.Interval)
	}
	if record.Status != outcome.Published && group.IsHeld(request.Interval) {
		u.abandonInterval(group, request.Interval)
	} else {
		u.storeOutcome(group, request.Interval, request.Record)
	}
	u.storeGroup(group)
	return nil
}

// ReadFrozen is the function ReadFrozen for g. It reads the latest set from memory.
func (g *Group) ReadFrozen(reader keyvalue.Reader, interval uint32) (*rpc.Frozen, error) {
	if g.latestFrozen != nil && g.latestFrozen.Interval == interval {
		return proto.CloneOf(g.latestFrozen), nil
	}
	return ReadFrozen(reader, g.Number, interval)
}

// ReadFrozen returns the frozen set of a decided interval, without authorizations.
// The aggregate is empty once the interval is settled.
func ReadFrozen(reader keyvalue.Reader, neighborhood, interval uint32) (*rpc.Frozen, error) {
	frozen := &rpc.Frozen{Interval: interval}
	// Settling replaces the first record with the second atomically, so reading in
	// this order finds one of them.
	if found, err := readMessage(reader, makeKey(prefixFrozen, neighborhood, interval), frozen); found || err != nil {
		return frozen, err
	}
	record, err := ReadRecord(reader, neighborhood, interval)
	if record != nil && record.LacksMeterLists {
		return frozen, ErrDeleted
	} else if record != nil {
		frozen.Epoch, frozen.RosterVersion = record.Epoch, record.RosterVersion
		if record.IsFrozen {
			frozen.Included = record.Slots
		}
	}
	return frozen, err
}
