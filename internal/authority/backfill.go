package authority

// A new epoch may begin after the center's roster has expired. Meters keep the readings in between unencrypted, so a
// backfill epoch can still cover them. It has the expired roster's members and the new epoch's keys.
//
// Invariant: the operator may name any signed roster as the center's, so a backfill lists no retired meter, and
// differs from the new epoch by at most a tenth unless it continues the last signed roster or has an exception.

import (
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// getRetention returns the number of intervals for which meters keep a reading.
func (r *Review) getRetention() uint32 { return r.deployment.Timing.CountErasureIntervals() }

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
	isClaimed := expired == c.center && expired != c.previous
	// The readings of the gap may lack reactive energy, unless the expired roster asked for it.
	if spec.HasReactive = spec.HasReactive && expired.HasReactive; !isClaimed {
		spec.Scheme, spec.Limits = expired.Scheme, expired.Limits
	}
	if spec.Members = slices.DeleteFunc(expired.ListRemainingMembers(), c.hasRetired); len(spec.Members) == 0 {
		if isClaimed && spec.FirstInterval < c.previous.FirstInterval && expired.Version < c.previous.Version {
			c.report(RuleGap, "loses the totals from %s, whose meters are retired",
				r.formatInterval(spec.FirstInterval))
		}
		return
	}
	leaving := c.selectBackfillKeys(spec.Members)
	if !hasEnoughKeys(spec.Members) {
		return
	}
	if doubt := c.describeDoubt(spec.Members); isClaimed && doubt != "" &&
		!c.requireException(RuleBackfill, doubt, spec.FirstInterval) {
		return
	}
	// The operator may collect the meters that leave, so they get as few seats as newcomers, unless that is excepted.
	spec.Newcomers = c.findBackfillNewcomers(spec.Members)
	restricted, rule := slotset.New(slices.Concat(leaving, slices.Collect(spec.Newcomers.All()))...), RuleHolders
	if c.isClosing() {
		rule = RuleClosure
	}
	if roster.CanFormCommittee(spec.Members, restricted) {
		spec.Newcomers = restricted
	} else if !c.requireException(rule, fmt.Sprintf("%d meters leave with the keys of the backfill epoch",
		len(leaving)), spec.FirstInterval) {
		return
	}
	spec.Labels = selectBackfillLabels(expired, &spec)
	c.backfill = &spec
}

func (c *change) hasRetired(member roster.Member) bool {
	current := c.getIdentity(member).GetCurrent()
	return current == nil || current.UntilInterval != 0 && current.UntilInterval <= c.review.currentInterval
}

// describeDoubt returns how members, which are from a roster that the operator has named, could isolate a home, or "".
// Meters that moved long ago could otherwise surround the homes here again with each proposal.
func (c *change) describeDoubt(members []roster.Member) string {
	r, others := c.review, roster.SubtractMembers(members, c.members)
	stayingCount := len(members) - len(others)
	if stayingCount < roster.CountRequiredKeys(max(len(members), len(c.members))) {
		return fmt.Sprintf("only %d meters are among both the %d of the backfill and the %d of the new epoch",
			stayingCount, len(members), len(c.members))
	}
	for _, member := range others {
		if local := c.findLocalEnrollment(member.Key); local == nil ||
			local.UntilInterval != 0 && r.addDuration(local.UntilInterval, enrollmentpb.MaxLead) < r.currentInterval {
			return fmt.Sprintf("the backfill lists meter %q, which left over 90 days ago or has moved again", member.ID)
		}
	}
	return ""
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

// requireException reports whether c has the backfill from firstInterval, despite risk, which violates rule. If
// neither the reviewer nor another violation asks for that exception, the totals are lost, which violates RuleGap.
func (c *change) requireException(rule Rule, risk string, firstInterval uint32) bool {
	if c.violatesRule(rule) || slices.Contains(c.review.decisions.Exceptions,
		Exception{rule, c.proposed.NeighborhoodId}) {
		c.report(rule, "%s", risk)
		return true
	}
	c.report(RuleGap, "loses the totals from %s to %s; the exception %s keeps them, but %s",
		c.review.formatInterval(firstInterval), c.review.formatInterval(c.firstInterval), rule, risk)
	return false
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
