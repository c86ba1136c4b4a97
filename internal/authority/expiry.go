package authority

// A new epoch may begin after the previous roster has expired. Meters keep the readings in between unencrypted, so
// two rosters can still cover them: an extension of the expired one, within the lifetime of its keys, and
// from there a backfill epoch with the new epoch's keys. See journal/bug-expired-roster-cannot-be-extended.md.

import (
	"bytes"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// maxBackfillLength leaves 30 days of the keys' lifetime to the epoch that follows.
const maxBackfillLength = roster.MaxEpochLength - 30*day

// findExtendedExpiry returns the interval to which an amendment extends the previous roster: towards the new epoch,
// as far as the lifetime of its keys allows. It returns 0 for no extension.
func (c *change) findExtendedExpiry() uint32 {
	previous := c.previous
	if previous == nil || previous.IsClosing() || previous.Format != roster.CurrentFormat || c.isAbandoning ||
		c.proposed.IsReset || c.omitsExtension {
		return 0
	}
	if expiry := min(c.spec.FirstInterval, c.getKeyExpiry(previous)); expiry > previous.ExpiryInterval {
		return expiry
	}
	return 0
}

// addRetention returns the interval at which meters erase what ends at interval.
func (r *Review) addRetention(interval uint32) uint32 {
	return min(interval+deployment.RetainedIntervals, r.findErasureInterval(interval))
}

// planExtension omits an extension whose keys the meters may erase before it arrives. It also handles a meter that has
// returned after the expiry, and has signed its unused key from the previous roster for the next epoch too. An
// extension would spend that key, and so start its lifetime.
func (c *change) planExtension() {
	if c.findExtendedExpiry() == 0 {
		return
	}
	expiry := c.previous.ExpiryInterval
	c.omitsExtension = expiry <= c.review.currentInterval && c.review.addRetention(expiry) <= c.spec.FirstInterval
	uploaded, origin := c.indexUploadedKeys(), c.getKeyOrigin(c.previous)
	isRecent := c.spec.FirstInterval <= c.review.addDuration(origin, maxBackfillLength)
	for _, member := range c.previous.Members {
		switch signed, err := identity.ParseEpochKey(uploaded[member.ID]); {
		case err != nil || signed.Key != member.EpochKey:
		case isRecent && !c.isLeaving[member.Key]:
			c.limitKeyLifetime(origin)
		default:
			c.omitsExtension = true
		}
	}
}

// buildGapRosters returns the extension and the backfill epoch, if any, and advances next past them. Ranks depend only
// on the seed and the meter IDs, so a backfill with the seed of next is no additional draw.
func (c *change) buildGapRosters(next *roster.Spec, seed roster.Seed) (rosters roster.Schedule, err error) {
	if expiry := c.findExtendedExpiry(); expiry != 0 {
		extended, err := c.previous.Amend(roster.Amendment{ExpiryInterval: expiry})
		if err != nil {
			return nil, err
		}
		rosters, next.Version = append(rosters, extended), next.Version+1
	}
	if c.backfill == nil {
		return rosters, nil
	}
	spec := *c.backfill
	spec.Epoch, spec.Version = next.Epoch, next.Version
	next.Epoch, next.Version = next.Epoch+1, next.Version+1
	backfill, err := roster.New(spec, bytes.NewReader(seed[:]))
	return append(rosters, backfill), err
}

// planGapRosters covers the time from the expiry of the center's latest roster to the new epoch. It fails if the
// operator has made that too long. It follows selectEpochKeys and checkRules.
func (c *change) planGapRosters() error {
	expired := c.findAppliedRoster()
	if c.epochReason == "" || len(expired.members) == 0 {
		return nil
	}
	c.planExtension()
	current := c.review.currentInterval
	first := max(expired.expiryInterval, c.findExtendedExpiry(), current-min(current, deployment.RetainedIntervals))
	switch limit := c.review.addDuration(first, maxBackfillLength); {
	case first < c.spec.FirstInterval && c.spec.FirstInterval <= limit:
		c.planBackfill(expired, first)
	case !c.proposed.Rotate && current+roster.MinLead <= expired.expiryInterval: // The planner allows no such gap.
	case c.spec.FirstInterval > limit && !c.isPostponed() && !c.proposed.IsReset:
		return fmt.Errorf("its roster expires at %s, and nothing would cover the time until %s; choose an earlier time",
			c.review.formatInterval(expired.expiryInterval), c.review.formatInterval(c.spec.FirstInterval))
	}
	return nil
}

// planBackfill sets c.backfill, unless too few members of expired have a key, or may have a seat.
func (c *change) planBackfill(expired rosterEnd, firstInterval uint32) {
	spec, last := c.spec, c.schedule.FindRoster(max(expired.expiryInterval-1, c.schedule[0].FirstInterval))
	spec.FirstInterval, spec.Members = firstInterval, expired.members
	// The new epoch supersedes it, but a dark meter that still has its readings would refuse an expired roster.
	spec.ExpiryInterval = min(c.spec.ExpiryInterval, c.review.addRetention(c.spec.FirstInterval))
	spec.Scheme, spec.Limits, spec.Newcomers = last.Scheme, last.Limits, c.findBackfillNewcomers(spec.Members)
	leaving := c.selectBackfillKeys(spec.Members)
	if !hasEnoughKeys(spec.Members) {
		return
	}
	// The operator may collect the meters that leave, so they get as few seats as newcomers, unless that is excepted.
	restricted := slices.Clone(spec.Newcomers)
	for slot := range leaving.All() {
		restricted.Add(slot)
	}
	if roster.CanFormCommittee(spec.Members, restricted) {
		spec.Newcomers = restricted
	} else if !c.allowsLeavingHolders(leaving.Count()) {
		c.needsBackfillException = true
		return
	}
	c.backfill = &spec
	c.limitKeyLifetime(spec.FirstInterval)
}

// selectBackfillKeys gives members their keys of the new epoch. Only if those are too few does it add the keys of the
// meters that leave, whose slots it then returns.
func (c *change) selectBackfillKeys(members []roster.Member) (leaving slotset.Set) {
	staying := indexByID(c.spec.Members)
	for slot, member := range members {
		if members[slot].EpochKey = (keys.Public{}); staying[member.ID].Key == member.Key {
			members[slot].EpochKey = staying[member.ID].EpochKey
		}
	}
	if hasEnoughKeys(members) {
		return nil
	}
	uploaded := c.indexUploadedKeys()
	for slot, member := range members {
		if staying[member.ID].Key == member.Key || c.hasUnlinkedDestination(member) {
			continue
		}
		if key, isUsed := c.findEpochKey(member, uploaded[member.ID]); !isUsed {
			members[slot].EpochKey = key
			leaving.Add(slot)
		}
	}
	clearRepeatedKeys(members)
	return leaving
}

// hasUnlinkedDestination reports whether member has joined a neighborhood whose roster adoptBackfillKeys cannot adapt.
func (c *change) hasUnlinkedDestination(member roster.Member) bool {
	current := c.getIdentity(member).Current
	return !c.isLocal(current) &&
		!slices.ContainsFunc(c.linked, func(other *change) bool { return other.isLocal(current) })
}

// adoptBackfillKeys handles the joining meters whose keys are in the backfill of their source. A new epoch shares
// those keys, and their lifetime. An amendment cannot shorten its epoch, so there the meters sign late keys.
func (c *change) adoptBackfillKeys() {
	for _, source := range c.linked {
		if source.backfill == nil {
			continue
		}
		listed := indexByID(source.backfill.Members)
		for slot, member := range c.spec.Members {
			switch {
			case !member.HasEpochKey() || listed[member.ID].EpochKey != member.EpochKey:
			case c.epochReason == "":
				c.spec.Members[slot].EpochKey = keys.Public{}
			default:
				c.limitKeyLifetime(source.backfill.FirstInterval)
			}
		}
	}
}
