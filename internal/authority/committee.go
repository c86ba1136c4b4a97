package authority

// The operator collects retired meters, and supplies the new ones. It may have the
// keys of both, so neither kind may hold many seats of a committee that is in use.

import (
	"cmp"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// erasureDelay is how long after a roster's expiry a meter keeps its secrets.
const erasureDelay = 7 * day

// foreignEpoch marks a committee of another neighborhood. No roster has that epoch.
const foreignEpoch = 0

// recordCommittees adds the committee of each of rosters to history, or extends its expiry.
func (r *Review) recordCommittees(history *enrollmentpb.NeighborhoodHistory, rosters roster.Schedule) {
	for _, signed := range rosters {
		index := slices.IndexFunc(history.Committees, func(committee *enrollmentpb.Committee) bool {
			return committee.Epoch == uint32(signed.Epoch)
		})
		if index >= 0 {
			committee := history.Committees[index]
			committee.ExpiryInterval = max(committee.ExpiryInterval, r.findCommitteeExpiry(signed))
			if len(committee.EpochKeys) == 0 { // An archive of version 3 lacks them.
				committee.EpochKeys = r.newCommittee(signed).EpochKeys
			}
		} else if !signed.IsClosing() {
			history.Committees = append(history.Committees, r.newCommittee(signed))
		}
	}
}

// findCommitteeExpiry returns the end of the lifetime of the keys in signed. However early that roster expires, an
// extension or a later epoch that lists the same keys can keep them in the holders until then.
func (r *Review) findCommitteeExpiry(signed *roster.Roster) uint32 {
	return max(signed.ExpiryInterval, r.addDuration(signed.FirstInterval, roster.MaxEpochLength))
}

func (r *Review) newCommittee(signed *roster.Roster) *enrollmentpb.Committee {
	committee := &enrollmentpb.Committee{Epoch: uint32(signed.Epoch), ExpiryInterval: r.findCommitteeExpiry(signed)}
	for _, slot := range signed.Committee {
		committee.HolderKeys = append(committee.HolderKeys, signed.Members[slot].Key[:]...)
		committee.EpochKeys = append(committee.EpochKeys, signed.Members[slot].EpochKey[:]...)
	}
	return committee
}

// recordBackfillCommittees adds the committee of a source's backfill, with foreignEpoch, if enough of its keys are
// here to expose it.
func (c *change) recordBackfillCommittees() {
	for _, source := range c.linked {
		if source.backfill == nil {
			continue
		}
		backfill, listedKeys := source.rosters.FindRoster(source.backfill.FirstInterval), c.next.ListEpochKeys()
		sharedSlots := slices.DeleteFunc(slices.Clone(backfill.Committee), func(slot int) bool {
			return !slices.Contains(listedKeys, backfill.Members[slot].EpochKey)
		})
		if len(sharedSlots) >= roster.ComputeExposureLimit(backfill.CommitteeSize) {
			committee := c.review.newCommittee(backfill)
			committee.Epoch = foreignEpoch
			c.history.Committees = append(c.history.Committees, committee)
		}
	}
}

func describeEpoch(committee *enrollmentpb.Committee) string {
	if committee.Epoch == foreignEpoch {
		return "another neighborhood's backfill"
	}
	return fmt.Sprint("epoch ", committee.Epoch)
}

// findErasureInterval returns the interval from which no meter has the secrets of a roster that expires at expiry.
func (r *Review) findErasureInterval(expiry uint32) uint32 {
	return r.addDuration(expiry, erasureDelay)
}

// recordReturnedHolders marks the joining holders whose removal precedes their return. The operator may have
// collected them meanwhile, so they still count as lost.
func (c *change) recordReturnedHolders() {
	for _, member := range c.joining {
		if last := c.findLocalEnrollment(member.Key); last != nil && last.UntilInterval >= c.firstInterval {
			continue
		}
		for _, committee := range c.history.Committees {
			if slices.Contains(roster.ParseKeys(committee.HolderKeys), member.Key) {
				committee.ReturnedKeys = append(committee.ReturnedKeys, member.Key[:]...)
			}
		}
	}
}

// extendAbandonedCommittees keeps the committees of unapplied epochs for as long as their replacement, which may list
// the same keys. A holder that installs only the replacement counts their lifetime from there.
func (c *change) extendAbandonedCommittees() {
	expiry := c.review.addDuration(c.firstInterval, roster.MaxEpochLength)
	for _, committee := range c.history.Committees {
		if c.isAbandoning && !c.isClosing() && committee.Epoch > c.history.UsedEpoch {
			c.extendCommittee(committee, expiry)
		}
	}
}

// extendRelistedCommittees keeps each committee for the lifetime of a new epoch that lists one of its keys. A holder
// that gets its roster only after the expiry signs the unused key again. It follows every limitKeyLifetime.
func (c *change) extendRelistedCommittees() {
	if c.epochReason == "" {
		return
	}
	isListed := map[keys.Public]bool{}
	for _, member := range c.spec.Members {
		isListed[member.EpochKey] = member.HasEpochKey()
	}
	expiry := c.review.addDuration(cmp.Or(c.keyOrigin, c.firstInterval), roster.MaxEpochLength)
	c.review.recordCommittees(c.history, c.schedule) // An unused key outlasts the erasure that advanceHistory assumes.
	for _, committee := range c.history.Committees {
		if slices.ContainsFunc(roster.ParseKeys(committee.EpochKeys), func(k keys.Public) bool { return isListed[k] }) {
			c.extendCommittee(committee, expiry)
		}
	}
}

// extendCommittee raises the expiry of committee, and checks the scheduled removals that relied on the earlier one.
func (c *change) extendCommittee(committee *enrollmentpb.Committee, expiry uint32) {
	if expiry <= committee.ExpiryInterval {
		return
	}
	firstUnchecked := max(c.review.findErasureInterval(committee.ExpiryInterval), c.firstInterval+1)
	committee.ExpiryInterval = expiry
	c.checkCommittee(committee, c.finalMembers, func(key keys.Public) bool {
		return c.findRemovalInterval(key) >= firstUnchecked
	})
}

// checkHolders counts the holders that a committee has lost over all proposals. A new epoch
// is no remedy: the operator can withhold it, and has recorded the traffic of the old one.
func (c *change) checkHolders(staying []roster.Member) {
	if len(c.isLeaving) == 0 {
		return
	}
	for _, committee := range c.history.Committees {
		c.checkCommittee(committee, staying, func(key keys.Public) bool { return c.isLeaving[key] })
	}
}

// checkCommittee reports too many holders that leave before the erasure of committee, if isAffected holds for one.
func (c *change) checkCommittee(
	committee *enrollmentpb.Committee, staying []roster.Member, isAffected func(keys.Public) bool,
) {
	isStaying := map[keys.Public]bool{}
	for _, member := range staying {
		isStaying[member.Key] = true
	}
	holders, returned := roster.ParseKeys(committee.HolderKeys), roster.ParseKeys(committee.ReturnedKeys)
	size, erasure := len(holders), c.review.findErasureInterval(committee.ExpiryInterval)
	removed := slices.DeleteFunc(holders, func(key keys.Public) bool {
		return (isStaying[key] || c.findRemovalInterval(key) >= erasure) && !slices.Contains(returned, key)
	})
	if limit := roster.ComputeExposureLimit(size); len(removed) >= limit && c.firstInterval < erasure &&
		slices.ContainsFunc(removed, isAffected) && !c.violatesRule(RuleHolders) {
		c.report(RuleHolders, "%d of the %d share holders of %s would have left, expected under %d until %s",
			len(removed), size, describeEpoch(committee), limit, c.review.formatInterval(erasure))
	}
}

// findRemovalInterval returns the interval at which a registered key leaves this neighborhood, or 0 if none is known.
func (c *change) findRemovalInterval(key keys.Public) uint32 {
	if c.isLeaving[key] {
		return c.firstInterval
	}
	return c.findLocalEnrollment(key).GetUntilInterval()
}

// checkClosure stands in for the rules for peers and holders, which a closure breaks for every
// home: a meter that never gets it keeps reporting, among meters that the operator has collected.
func (c *change) checkClosure() {
	if c.previous == nil {
		c.report(RuleClosure, "the center has a roster for it, but this archive has none")
	} else if c.previous.IsClosing() && (c.isDiscarding || c.firstInterval == c.previous.FirstInterval) {
		return // It repeats a closure that has passed this rule.
	}
	if erasure := c.review.findErasureInterval(c.history.LiveUntilInterval); c.firstInterval < erasure {
		c.report(RuleClosure, "meters that leave: %d, whose rosters and secrets can be used until %s",
			len(c.removed), c.review.formatInterval(erasure))
	}
}

// checkLeavingHolders reports whether leavingCount meters may hold any seats of a backfill epoch from firstInterval.
// That needs the exception for losing a committee. Without it the totals are lost, which violates RuleGap.
func (c *change) checkLeavingHolders(leavingCount int, firstInterval uint32) bool {
	rule := RuleHolders
	if c.isClosing() {
		rule = RuleClosure
	}
	switch {
	case c.violatesRule(rule):
	case slices.Contains(c.review.decisions.Exceptions, Exception{rule, c.spec.NeighborhoodID}):
		c.report(rule, "meters that leave, and may hold seats in the backfill epoch: %d", leavingCount)
	default:
		c.report(RuleGap, "loses the totals from %s to %s; the exception %s keeps them, but leaves their keys in "+
			"meters that leave", c.review.formatInterval(firstInterval), c.review.formatInterval(c.firstInterval), rule)
	}
	return c.violatesRule(rule)
}

// findNewcomers returns the slots of members that have joined within peerWindow.
func (c *change) findNewcomers(members []roster.Member) (newcomers slotset.Set) {
	if len(c.history.Memberships) == 0 {
		return nil
	}
	for slot, member := range members {
		meter := c.getIdentity(member)
		if !c.isContinuing(meter) || meter.Current.JoinVersion > c.history.Memberships[0].Version {
			newcomers.Add(slot)
		}
	}
	return newcomers
}

// findBackfillNewcomers is findNewcomers for the members of an earlier roster, which may have left since.
func (c *change) findBackfillNewcomers(members []roster.Member) (newcomers slotset.Set) {
	for slot, member := range members {
		meter := c.getIdentity(member)
		if len(c.history.Memberships) > 0 && !slices.ContainsFunc(
			[]*enrollmentpb.MeterEnrollment{meter.Current, meter.Former}, func(e *enrollmentpb.MeterEnrollment) bool {
				return c.isLocal(e) && e.JoinVersion <= c.history.Memberships[0].Version
			}) {
			newcomers.Add(slot)
		}
	}
	return newcomers
}

// hasTooManyDraws reports whether another draw would exceed the limit. Drawing
// again gains nothing while every established meter has a seat.
func (c *change) hasTooManyDraws() bool {
	return len(c.history.Draws) >= maxDrawCount && len(c.spec.Members) > roster.MaxCommitteeSize
}

// wouldThinCommittee reports whether an amendment would leave r with too few holders.
func (c *change) wouldThinCommittee(r *roster.Roster) bool {
	holderCount, removed := 0, indexByID(c.removed)
	for _, slot := range r.Committee {
		if _, isRemoved := removed[r.Members[slot].ID]; !isRemoved && r.Members[slot].Until == 0 {
			holderCount++
		}
	}
	return r.IsCommitteeThin(holderCount)
}
