package ledger

// A next key is stored under its meter's slot in the latest roster, and is current
// while its epoch follows that roster's. A late key is stored in its roster.

import (
	"encoding/binary"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// storeEpochKey stores a key whose signature the proposer has verified.
func (u *update) storeEpochKey(group *Group, request *rpc.StoreEpochKey) (*rpc.Result, error) {
	signed, err := identity.ParseEpochKey(request.GetSignedKey())
	if err != nil || signed.Neighborhood != group.Number {
		return Failf(rpc.Code_CODE_INVALID, "meter %x did not sign a valid epoch key for neighborhood %d",
			request.GetMeterKey(), group.Number), nil //nolint:nilerr // The operation fails, and not the command.
	}
	summary, latest := group.FindEpoch(uint32(signed.Epoch)), group.GetLatestRoster()
	if latest != nil && signed.Epoch == latest.Epoch+1 {
		summary = latest
	}
	switch slot, err := u.findMeter(summary, request.MeterKey); {
	case err != nil:
		return nil, err
	case slot < 0:
		return Failf(rpc.Code_CODE_NOT_FOUND, "meter %x needs no key for epoch %d", request.MeterKey, signed.Epoch), nil
	case summary.Epoch == signed.Epoch:
		return u.storeLateKey(group, summary, roster.LateKey{Slot: slot, Key: signed.Key, Signature: signed.Signature})
	default:
		u.setValue(makeKey(prefixNextKey, group.Number, uint32(slot)), request.SignedKey)
		return &rpc.Result{}, nil
	}
}

func (u *update) storeLateKey(group *Group, summary *RosterSummary, late roster.LateKey) (*rpc.Result, error) {
	switch r, err := u.readRoster(summary); {
	case err != nil:
		return nil, err
	case !r.CanReport(late.Slot):
		next := u.storeRoster(r.AddLateKeys(late))
		u.rosterCache.slots.replaceSummary(summary, next)
		group = group.clone()
		group.Rosters[slices.Index(group.Rosters, summary)] = next
		group.ConfigVersion++
		u.storeGroup(group)
	case r.GetEpochKey(late.Slot) != late.Key:
		return Failf(rpc.Code_CODE_INVALID, "slot %d of epoch %d has another key", late.Slot, r.Epoch), nil
	}
	return &rpc.Result{}, nil
}

// FindSlot returns the slot of the member of r with key, or -1.
func FindSlot(r *roster.Roster, key keys.Public) int {
	for slot := range r.Members {
		if r.Members[slot].Key == key {
			return slot
		}
	}
	return -1
}

// ReadNextKeyRosters returns, in ascending order, the rosters under which the current next keys were uploaded. The
// cancellation of a closure needs those of the last open epoch, and of any that the closure has superseded.
func (g *Group) ReadNextKeyRosters(reader keyvalue.Reader) (rosters []*roster.Roster, err error) {
	summary := g.FindRoster(g.LimitToOpen(math.MaxUint32) - 1)
	if summary == nil {
		return nil, nil
	}
	open, err := summary.Read(reader)
	if err != nil {
		return nil, err
	}
	if rosters = append(rosters, open); g.GetLatestRoster().Epoch-open.Epoch > 1 {
		err = scanRosters(reader, g.Number, func(r *roster.Roster) {
			if r.Epoch > open.Epoch && !r.IsClosing() {
				rosters = append(rosters, r)
			}
		})
	}
	return rosters, err
}

// ScanNextKeys calls visit for each member of latest that has uploaded a
// key for the next epoch. A legacy key counts as none, so its meter uploads it again.
func ScanNextKeys(reader keyvalue.Reader, latest *roster.Roster, visit func(slot int, key identity.EpochKey)) error {
	lower := makeKey(prefixNextKey, latest.Neighborhood, 0)
	upper := makeKey(prefixNextKey, latest.Neighborhood, uint32(len(latest.Members)))
	return scanRange(reader, lower, upper, func(key, value []byte) error {
		slot := int(binary.BigEndian.Uint32(key[len(key)-4:]))
		signed, err := identity.ParseEpochKey(value)
		if err == nil && signed.Epoch == latest.Epoch+1 && !signed.IsLegacy {
			visit(slot, signed)
		}
		return err
	})
}
