package authority

// A new epoch may begin after the center's roster has expired. Meters keep the readings in between unencrypted, so a
// backfill epoch can still cover them. It has the expired roster's members and the new epoch's keys.

import (
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// getRetention returns the number of intervals for which meters keep a reading.
func (r *Review) getRetention() uint32 {
	return min(deployment.RetainedIntervals, uint32(erasureDelay/r.deployment.Timing.Interval))
}

// planBackfill sets c.backfill, unless there is no gap, or too few members have a key or may have a seat. It follows
// selectEpochKeys and checkRules.
func (c *change) planBackfill() {
	r, expired := c.review, c.center
	// A closure that c undoes, and a forged roster, stand in place of the last open one.
	if c.proposed.BaseVersion > 0 && (expired == nil || expired == c.previous) {
		expired = c.findLastOpenRoster()
	}
	if c.epoch == nil || expired == nil || expired.IsClosing() {
		return
	}
	spec := *c.epoch
	spec.FirstInterval = max(expired.ExpiryInterval, r.currentInterval-min(r.currentInterval, r.getRetention()))
	if spec.FirstInterval >= c.epoch.FirstInterval {
		return
	}
	spec.Scheme, spec.Limits, spec.Members = expired.Scheme, expired.Limits, expired.ListRemainingMembers()
	// The operator may have the keys of retired meters. Without them, over half of the members must remain.
	present := slices.DeleteFunc(slices.Clone(spec.Members), c.hasRetired)
	listsRetired := 2*len(present) <= len(spec.Members)
	if !listsRetired {
		spec.Members = present
	}
	leaving := c.selectBackfillKeys(spec.Members)
	if !hasEnoughKeys(spec.Members) {
		return
	}
	// The operator may collect the meters that leave, so they get as few seats as newcomers, unless that is excepted.
	spec.Newcomers = c.findBackfillNewcomers(spec.Members)
	restricted := slotset.New(slices.Concat(leaving, slices.Collect(spec.Newcomers.All()))...)
	if !listsRetired && roster.CanFormCommittee(spec.Members, restricted) {
		spec.Newcomers = restricted
	} else if !c.checkLeavingHolders(len(leaving), spec.FirstInterval) {
		return
	}
	c.checkOldMoves(spec.Members)
	c.backfill = &spec
}

// hasRetired reports whether a member of an earlier roster is neither here nor in the neighborhood that it moved to.
func (c *change) hasRetired(member roster.Member) bool {
	if c.findLocalEnrollment(member.Key) == nil {
		return true
	}
	until := c.getIdentity(member).Current.UntilInterval
	return until != 0 && until <= c.review.currentInterval
}

// checkOldMoves keeps the operator from returning moved meters for ever, by naming the same old roster again.
func (c *change) checkOldMoves(members []roster.Member) {
	r := c.review
	c.reportMembers(RuleMove, slices.DeleteFunc(slices.Clone(members), func(member roster.Member) bool {
		until := c.findLocalEnrollment(member.Key).GetUntilInterval()
		return until == 0 || r.addDuration(until, enrollmentpb.MaxLead) >= r.currentInterval
	}), "that left over 90 days ago, and that the backfill lists")
}

// selectBackfillKeys gives members their keys of the new epoch, and moving meters their uploaded ones. Only if those
// are too few does it add the keys of meters that retire. It returns the slots that have a key and leave.
func (c *change) selectBackfillKeys(members []roster.Member) (leavingSlots []int) {
	staying := roster.IndexByID(c.epoch.Members)
	for slot, member := range members {
		if members[slot].EpochKey = (keys.Public{}); staying[member.ID].Key == member.Key {
			members[slot].EpochKey = staying[member.ID].EpochKey
		}
	}
	needsAllKeys, isMoving := !hasEnoughKeys(members), map[keys.Public]bool{}
	for _, destination := range c.linked {
		for _, member := range destination.members {
			isMoving[member.Key] = true
		}
	}
	for slot, offered := range c.listOfferedKeys(members) {
		if member := members[slot]; staying[member.ID].Key != member.Key && (needsAllKeys || isMoving[member.Key]) &&
			offered.key != (keys.Public{}) && c.acceptKey(offered) {
			members[slot].EpochKey, leavingSlots = offered.key, append(leavingSlots, slot)
		}
	}
	clearRepeatedKeys(members)
	return leavingSlots
}

// finishBackfill keeps the lifetime of the keys in c.backfill, here and in the destinations of its meters. An amendment
// cannot shorten its epoch, so there the meter signs a late key instead. It changes the linked changes.
func (c *change) finishBackfill() {
	if c.backfill == nil {
		return
	}
	listed := roster.IndexByID(c.backfill.Members)
	isShared := func(member roster.Member) bool {
		return member.HasEpochKey() && listed[member.ID].EpochKey == member.EpochKey
	}
	for _, other := range c.linked {
		if other.epoch != nil && slices.ContainsFunc(other.epoch.Members, isShared) {
			other.limitKeyLifetime(c.backfill.FirstInterval)
		}
		for index := 0; other.amendment != nil && index < len(other.amendment.Add); index++ {
			if member := &other.amendment.Add[index]; isShared(*member) {
				member.EpochKey = keys.Public{}
			}
		}
	}
	c.limitKeyLifetime(c.backfill.FirstInterval)
	// The new epoch supersedes it, but a dark meter that still has its readings would refuse an expired roster.
	c.backfill.ExpiryInterval = min(c.epoch.ExpiryInterval, c.epoch.FirstInterval+c.review.getRetention())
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
	case slices.Contains(c.review.decisions.Exceptions, Exception{rule, c.proposed.NeighborhoodId}):
		c.report(rule, "meters that leave, and may hold seats in the backfill epoch: %d", leavingCount)
	default:
		c.report(RuleGap, "loses the totals from %s to %s; the exception %s keeps them, but leaves their keys in "+
			"meters that leave", c.review.formatInterval(firstInterval), c.review.formatInterval(c.firstInterval), rule)
	}
	return c.violatesRule(rule)
}

// findBackfillNewcomers is findNewcomers for the members of an earlier roster, which may have left since.
func (c *change) findBackfillNewcomers(members []roster.Member) (newcomers slotset.Set) {
	for slot, member := range members {
		if local := c.findLocalEnrollment(member.Key); len(c.history.Memberships) > 0 &&
			(local == nil || local.JoinVersion > c.history.Memberships[0].Version) {
			newcomers.Add(slot)
		}
	}
	return newcomers
}
