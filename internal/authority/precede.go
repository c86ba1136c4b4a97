package authority

// A proposed roster lists the members at its effective interval. If meters are
// scheduled to join or leave later, the proposal precedes that change: its difference
// becomes an amendment, and the scheduled change stays. Only a cancellation
// supersedes a scheduled change, so no proposal drops one by accident.

import (
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

func (c *change) isClosing() bool { return len(c.spec.Members) == 0 }

// rebaseOnSchedule handles a proposal that must keep a later change: it sets added and
// removed as of the effective interval, and finalMembers as of the last change.
func (c *change) rebaseOnSchedule() error {
	c.isPreceding = !c.proposed.CancelsScheduled && c.schedule.FindNextChange(c.spec.FirstInterval) != 0
	current := c.schedule.ListMembers(c.spec.FirstInterval)
	if !c.isPreceding {
		// A cancellation can bring a scheduled removal forward, which the rules must see.
		current = append(current, roster.SubtractMembers(c.listLaterRemovals(), current)...)
		c.removed = append(c.removed, roster.SubtractMembers(current, slices.Concat(c.spec.Members, c.removed))...)
		return nil
	}
	remaining := c.previous.ListRemainingMembers()
	c.added = roster.SubtractMembers(c.spec.Members, current)
	c.removed = roster.SubtractMembers(current, c.spec.Members)
	c.finalMembers = append(roster.SubtractMembers(remaining, slices.Concat(c.removed, c.added)), c.added...)
	return c.checkRenamedMeters()
}

// listLaterRemovals returns the meters that are signed to leave after the first interval. They may not have joined
// yet, and a replacement may have cleared the schedule.
func (c *change) listLaterRemovals() (members []roster.Member) {
	for _, step := range c.history.Steps {
		for _, member := range roster.SubtractMembers(decodeMembers(step.Removed), members) {
			if c.findLocalEnrollment(member.Key).GetUntilInterval() > c.spec.FirstInterval {
				members = append(members, member)
			}
		}
	}
	return members
}

// indexPendingRemovals returns, by neighborhood, the keys whose enrollment ends at currentInterval or later.
func (r *Review) indexPendingRemovals() map[uint32][]keys.Public {
	index := map[uint32][]keys.Public{}
	for _, meter := range r.authority.Identities {
		for _, enrollment := range []*enrollmentpb.MeterEnrollment{meter.Current, meter.Former} {
			if enrollment.GetUntilInterval() >= max(r.currentInterval, 1) {
				index[enrollment.Neighborhood] = append(index[enrollment.Neighborhood], keys.Public(meter.Key))
			}
		}
	}
	return index
}

// findSupersededRemovals returns the keys whose signed removal the change replaces: a later one, or a closure at
// firstInterval, which has not passed RuleHolders. The registry has them even if no step does, as in an archive of
// version 3, but it has no meter IDs.
func (c *change) findSupersededRemovals() map[keys.Public]bool {
	isSuperseded := map[keys.Public]bool{}
	if c.isPreceding || c.previous == nil {
		return isSuperseded
	}
	replacesClosure := c.previous.IsClosing() && !c.isClosing()
	for _, key := range c.review.getPendingRemovals()[c.spec.Neighborhood] {
		until := c.findLocalEnrollment(key).GetUntilInterval()
		if until > c.firstInterval || until == c.firstInterval && replacesClosure {
			isSuperseded[key] = true
		}
	}
	return isSuperseded
}

// findLocalEnrollment returns the last enrollment of a registered key in this neighborhood, or nil.
func (c *change) findLocalEnrollment(key keys.Public) *enrollmentpb.MeterEnrollment {
	meter := c.review.authority.registry[key]
	for _, enrollment := range []*enrollmentpb.MeterEnrollment{meter.Current, meter.Former} {
		if c.isLocal(enrollment) {
			return enrollment
		}
	}
	return nil
}

// listScheduledMemberships returns the archive's members at the first interval, and after each later change.
func (c *change) listScheduledMemberships() [][]roster.Member {
	first := c.spec.FirstInterval
	memberships := [][]roster.Member{c.schedule.ListMembers(first)}
	for next := c.schedule.FindNextChange(first); next != 0; next = c.schedule.FindNextChange(next) {
		memberships = append(memberships, c.schedule.ListMembers(next))
	}
	return memberships
}

// checkRenamedMeters fails if the key of a removed meter is scheduled to have another ID. An amendment removes only
// the old ID, so the meter would leave and return, and no rule would see either.
func (c *change) checkRenamedMeters() error {
	removedIDs := map[keys.Public]string{}
	for _, member := range c.removed {
		removedIDs[member.Key] = member.ID
	}
	for _, member := range slices.Concat(c.listScheduledMemberships()...) {
		if id, isRemoved := removedIDs[member.Key]; isRemoved && id != member.ID {
			return fmt.Errorf("meter %q cannot leave: its key is scheduled to join as %q; pass --cancel-scheduled",
				id, member.ID)
		}
	}
	return nil
}

// listCarriedRemovals returns the scheduled changes as amendments of the epoch that replaces abandoned rosters.
// It returns nil, so that the epoch follows them, unless they are only removals, and few enough for any committee.
func (c *change) listCarriedRemovals() (removals []roster.Amendment) {
	if !c.isAbandoning || !c.isPreceding || c.previous.IsClosing() || c.schedule.FindRoster(c.firstInterval) == nil {
		return nil
	}
	memberCount, removedCount := len(c.spec.Members), 0
	for interval := c.schedule.FindNextChange(c.firstInterval); interval != 0; {
		before, after := c.schedule.ListMembers(interval-1), c.schedule.ListMembers(interval)
		if len(roster.SubtractMembers(after, before)) > 0 || interval >= c.spec.ExpiryInterval {
			return nil
		}
		removal := roster.Amendment{Interval: interval}
		for _, member := range roster.SubtractMembers(before, slices.Concat(after, c.removed)) {
			removal.Remove, removedCount = append(removal.Remove, member.ID), removedCount+1
		}
		removals, interval = append(removals, removal), c.schedule.FindNextChange(interval)
	}
	if !roster.CanAnyEpochLose(memberCount, removedCount) {
		return nil
	}
	return removals
}

func (c *change) describeConflict() error {
	return fmt.Errorf("the change needs a new epoch (%s), which would cancel the one scheduled for %s; "+
		"choose a later time, or pass --cancel-scheduled",
		c.epochReason, c.review.formatInterval(c.schedule.FindNextChange(c.spec.FirstInterval)))
}

// checkInterim applies the rules for size and peers to what the change makes of current, which is one of the scheduled
// memberships. It ignores a membership that current does not keep either, such as that of a scheduled merge.
func (c *change) checkInterim(current []roster.Member) {
	staying := roster.SubtractMembers(current, c.removed)
	members := append(roster.SubtractMembers(staying, c.added), c.added...)
	if !c.violatesRule(RuleSize) {
		c.checkSize(members)
	}
	joinVersions := map[roster.Member]uint32{}
	for _, member := range current {
		if enrollment := c.findLocalEnrollment(member.Key); enrollment != nil {
			joinVersions[member] = enrollment.JoinVersion
		}
	}
	for _, membership := range c.history.Memberships {
		countCommon := func(members []roster.Member) (count int) {
			for _, member := range members {
				if version, isKnown := joinVersions[member]; isKnown && version <= membership.Version {
					count++
				}
			}
			return count
		}
		if hasEnoughCommonPeers(membership, countCommon(current), len(current)) &&
			c.reportLostPeers(membership, countCommon(staying), len(members)) {
			return
		}
	}
}
