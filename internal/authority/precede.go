package authority

// A proposed roster lists the members at its effective interval. If meters are
// scheduled to join or leave later, the proposal precedes that change: its difference
// becomes an amendment, and the scheduled change stays. Only a cancellation
// supersedes a scheduled change, so no proposal drops one by accident.

import (
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/protocol/roster"
)

func (c *change) isClosing() bool { return len(c.spec.Members) == 0 }

// rebaseOnSchedule handles a proposal that must keep a later change: it sets added and
// removed as of the effective interval, and finalMembers as of the last change.
func (c *change) rebaseOnSchedule() {
	c.isPreceding = !c.proposed.CancelsScheduled && c.schedule.FindNextChange(c.spec.FirstInterval) != 0
	current := c.schedule.ListMembers(c.spec.FirstInterval)
	if !c.isPreceding {
		// A cancellation can bring a scheduled removal forward, which the rules must see.
		c.removed = append(c.removed, roster.SubtractMembers(current, slices.Concat(c.spec.Members, c.removed))...)
		return
	}
	remaining := c.previous.ListRemainingMembers()
	c.added = roster.SubtractMembers(c.spec.Members, current)
	c.removed = roster.SubtractMembers(current, c.spec.Members)
	c.finalMembers = append(roster.SubtractMembers(remaining, slices.Concat(c.removed, c.added)), c.added...)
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

// checkInterim applies the rules for size and peers to the members until the scheduled
// change. It ignores a membership that the current members do not keep either, such
// as that of a scheduled merge.
func (c *change) checkInterim() {
	c.checkSize(c.spec.Members)
	current := c.schedule.ListMembers(c.spec.FirstInterval)
	joinVersions := map[roster.Member]uint32{}
	for _, member := range current {
		if meter := c.getIdentity(member); c.isLocal(meter.Current) {
			joinVersions[member] = meter.Current.JoinVersion
		} else if c.isLocal(meter.Former) {
			joinVersions[member] = meter.Former.JoinVersion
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
		if count := countCommon(current); hasEnoughCommonPeers(membership, count, len(current)) &&
			c.reportLostPeers(membership, count-countCommon(c.removed), len(c.spec.Members)) {
			return
		}
	}
}
