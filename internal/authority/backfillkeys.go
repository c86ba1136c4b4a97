package authority

// A meter has one unused key. If it moves out of an expired neighborhood, the backfill epoch lists that key, and the
// meter signs a late key in its destination. See journal/bug-backfill-spends-moved-key.md.

import (
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// selectBackfillKeys gives members their keys of the new epoch, and moving meters their uploaded ones. Only if the
// former are too few does it add the keys of retired meters.
func (c *change) selectBackfillKeys(members []roster.Member) {
	staying := indexByID(c.spec.Members)
	for slot, member := range members {
		if members[slot].EpochKey = (keys.Public{}); staying[member.ID].Key == member.Key {
			members[slot].EpochKey = staying[member.ID].EpochKey
		}
	}
	needsAllKeys, uploaded, isMoving := !hasEnoughKeys(members), c.indexUploadedKeys(), map[keys.Public]bool{}
	for _, destination := range c.linked {
		for _, member := range destination.joining {
			isMoving[member.Key] = true
		}
	}
	for slot, member := range members {
		if staying[member.ID].Key == member.Key || c.hasUnlinkedDestination(member) ||
			!needsAllKeys && !isMoving[member.Key] {
			continue
		}
		key, isUsed := c.findEpochKey(member, uploaded[member.ID])
		if isUsed && !c.isKeyUnusedAtCenter(uploaded[member.ID]) || key == (keys.Public{}) {
			key = c.reuseUnappliedKey(member)
		}
		members[slot].EpochKey = key
	}
	clearRepeatedKeys(members)
}

// findLeavingCandidates returns the slots of the members that have an epoch key, and leave with the new epoch or by a
// removal that it carries.
func (c *change) findLeavingCandidates(members []roster.Member) (leaving slotset.Set) {
	staying := indexByID(c.finalMembers)
	for slot, member := range members {
		if member.HasEpochKey() && staying[member.ID].Key != member.Key {
			leaving.Add(slot)
		}
	}
	return leaving
}

// isKeyUnusedAtCenter reports whether only a reset counts the uploaded key as used, because it builds on rosters that
// the center lacks. A rotation would accept that key.
func (c *change) isKeyUnusedAtCenter(uploaded []byte) bool {
	signed, err := identity.ParseEpochKey(uploaded)
	return err == nil && c.proposed.IsReset && signed.Neighborhood == c.spec.Neighborhood &&
		uint32(signed.Epoch) > c.review.advanceHistory(signed.Neighborhood, c.claimedVersion).UsedEpoch
}

// reuseUnappliedKey returns, for a reset, the key of member in either side of a move that the center lacks, and keeps
// its lifetime. It returns zero if there is none. A reset counts that move as applied, and so its keys as used.
func (c *change) reuseUnappliedKey(member roster.Member) keys.Public {
	for _, side := range slices.Concat([]*change{c}, c.linked) {
		last := side.findLastOpenRoster()
		slot := slices.IndexFunc(last.Members, func(m roster.Member) bool {
			return m.Key == member.Key && m.HasEpochKey() && m.Until == 0
		})
		if origin := side.getKeyOrigin(last); side.proposed.IsReset && uint32(last.Version) > side.claimedVersion &&
			slot >= 0 && c.spec.FirstInterval < c.review.addDuration(origin, roster.MaxEpochLength) {
			c.limitKeyLifetime(origin)
			return last.Members[slot].EpochKey
		}
	}
	return keys.Public{}
}

// hasUnlinkedDestination reports whether member has joined a neighborhood whose roster adoptBackfillKeys cannot adapt.
func (c *change) hasUnlinkedDestination(member roster.Member) bool {
	current := c.getIdentity(member).Current
	return !c.isLocal(current) &&
		!slices.ContainsFunc(c.linked, func(other *change) bool { return other.isLocal(current) })
}

// adoptBackfillKeys removes the keys that the backfill of a source lists. If a new epoch needs them, it fails, because
// some firmware shares no key between neighborhoods. It shares them, and their lifetime, only where no renewal of the
// source can come first: in a reset, a cancellation, or a move that is already signed.
func (c *change) adoptBackfillKeys() error {
	for _, source := range c.linked {
		if source.backfill == nil {
			continue
		}
		listed, joining := indexByID(source.backfill.Members), indexByID(c.joining)
		unshared, isNewMove := slices.Clone(c.spec.Members), false
		for slot, member := range unshared {
			if member.HasEpochKey() && listed[member.ID].EpochKey == member.EpochKey {
				unshared[slot].EpochKey, isNewMove = keys.Public{}, isNewMove || joining[member.ID].Key == member.Key
			}
		}
		switch {
		case c.epochReason == "" || hasEnoughKeys(unshared):
			copy(c.spec.Members, unshared)
		case isNewMove && !c.proposed.IsReset && !c.proposed.CancelsScheduled:
			return fmt.Errorf("the meters from %q need their epoch keys for the time since its roster's expiry; "+
				"rotate %[1]q first", source.spec.NeighborhoodID)
		case !slices.Equal(unshared, c.spec.Members):
			c.limitKeyLifetime(source.backfill.FirstInterval)
		}
	}
	return nil
}
