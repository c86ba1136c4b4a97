package authority

// A new epoch may begin after the previous roster has expired. Meters keep the readings in between unencrypted, so
// two rosters can still cover them: an extension of the expired one, within the lifetime of its keys, and
// from there a backfill epoch with the new epoch's keys. See journal/bug-expired-roster-cannot-be-extended.md.

import (
	"bytes"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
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
	// checkClosure and checkHolders let meters leave from the erasure on, which an extension would postpone.
	c.omitsExtension = len(c.isLeaving) > 0 && c.review.findErasureInterval(expiry) <= c.spec.FirstInterval ||
		expiry <= c.review.currentInterval && c.review.addRetention(expiry) <= c.spec.FirstInterval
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
	case c.spec.FirstInterval > limit && !c.isPostponed() && !c.resetsUnknownVersion():
		return fmt.Errorf("its roster expires at %s, and nothing would cover the time until %s; choose an earlier time",
			c.review.formatInterval(expired.expiryInterval), c.review.formatInterval(c.spec.FirstInterval))
	}
	return nil
}

// planBackfill sets c.backfill, unless too few members of expired have a key, or may have a seat.
func (c *change) planBackfill(expired rosterEnd, firstInterval uint32) {
	spec, last := c.spec, c.schedule.FindRoster(max(expired.expiryInterval-1, c.schedule[0].FirstInterval))
	spec.FirstInterval, spec.Members = firstInterval, expired.members
	spec.Scheme, spec.Limits, spec.Newcomers = last.Scheme, last.Limits, c.findBackfillNewcomers(spec.Members)
	c.selectBackfillKeys(spec.Members)
	if !hasEnoughKeys(spec.Members) {
		return
	}
	// The operator may collect the meters that leave, so they get as few seats as newcomers, unless that is excepted.
	leaving, restricted := c.findLeavingCandidates(spec.Members), slices.Clone(spec.Newcomers)
	for slot := range leaving.All() {
		restricted.Add(slot)
	}
	if roster.CanFormCommittee(spec.Members, restricted) {
		spec.Newcomers = restricted
	} else if !c.checkLeavingHolders(leaving.Count(), firstInterval) {
		return
	}
	// The new epoch supersedes it, but a dark meter that still has its readings would refuse an expired roster.
	spec.ExpiryInterval = min(c.spec.ExpiryInterval, c.review.addRetention(c.spec.FirstInterval))
	c.backfill = &spec
	c.limitKeyLifetime(spec.FirstInterval)
}
