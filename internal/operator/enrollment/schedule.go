package enrollment

// This file plans around the changes that are signed and applied, but not yet in force.

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
)

// PlanCancellation proposes a new epoch for each of the named neighborhoods, which keeps
// the meters that it has just before the effective interval, and so supersedes every
// later join, removal and closure.
func PlanCancellation(fleet *Fleet, names []string, options Options) (*Plan, error) {
	options.CancelsScheduled = true
	p := newPlanner(fleet, options)
	for _, name := range names {
		n, err := p.findEnrolled(name)
		if err != nil {
			return nil, err
		}
		if n.isChanged = true; n.nextChange == 0 {
			return nil, fmt.Errorf("neighborhood %q has no change of meters scheduled for %s or later",
				name, p.formatInterval(options.EffectiveInterval))
		}
	}
	return p.buildPlan()
}

// indexScheduledJoins maps the ID of each meter that is scheduled to join a neighborhood to it.
func (p *planner) indexScheduledJoins() map[string]*neighborhood {
	destinations := map[string]*neighborhood{}
	for _, n := range p.neighborhoods {
		if n.nextChange != 0 {
			for _, member := range roster.SubtractMembers(n.previous.ListRemainingMembers(), p.listBaseMembers(n)) {
				destinations[member.ID] = n
			}
		}
	}
	return destinations
}

// indexLaterNeighborhoods is indexScheduledJoins with each neighborhood that a meter joins and leaves again.
func (p *planner) indexLaterNeighborhoods() map[string][]*neighborhood {
	destinations := map[string][]*neighborhood{}
	for _, id := range slices.Sorted(maps.Keys(p.neighborhoods)) {
		n := p.neighborhoods[id]
		for interval := n.nextChange; interval != 0; interval = n.schedule.FindNextChange(interval) {
			after, before := n.schedule.ListMembers(interval), n.schedule.ListMembers(interval-1)
			for _, member := range roster.SubtractMembers(after, before) {
				destinations[member.ID] = append(destinations[member.ID], n)
			}
		}
	}
	return destinations
}

// cancelScheduled supersedes the scheduled changes of each changed neighborhood. It
// follows scheduled moves: cancelling one side only would retire or duplicate a meter.
func (p *planner) cancelScheduled() (warnings []string) {
	destinations, linked := p.indexLaterNeighborhoods(), map[*neighborhood][]*neighborhood{}
	var queue []*neighborhood
	for _, id := range slices.Sorted(maps.Keys(p.neighborhoods)) {
		n := p.neighborhoods[id]
		if n.nextChange == 0 {
			continue
		}
		for _, member := range p.listBaseMembers(n) {
			for _, destination := range destinations[member.ID] {
				linked[n], linked[destination] = append(linked[n], destination), append(linked[destination], n)
			}
		}
		if n.isChanged || n.isRotated {
			queue = append(queue, n)
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		if n := queue[0]; n.nextChange != 0 {
			warnings = append(warnings, fmt.Sprintf("neighborhood %q: this cancels the changes scheduled from %s on",
				n.Id, p.formatInterval(n.nextChange)))
			n.isRotated, n.nextChange, queue = true, 0, append(queue, linked[n]...)
		}
	}
	return warnings
}

// checkSchedule refuses a roster for n that would contradict a scheduled join, or
// leave a gap after the current roster.
func (p *planner) checkSchedule(n *neighborhood, scheduledJoins map[string]*neighborhood) error {
	if n.previous == nil {
		return p.checkScheduledJoins(n, scheduledJoins)
	}
	switch current := n.schedule.FindRoster(p.EffectiveInterval); {
	case current == nil || n.isRotated:
	case current.IsClosing() && (n.hasIntervals || current != n.schedule[0]):
		return fmt.Errorf("it is closed from %s", p.formatInterval(current.FirstInterval))
	case !current.IsClosing() && n.earliestChange != 0 && n.earliestChange <= current.ExpiryInterval &&
		current.ExpiryInterval < p.EffectiveInterval:
		return fmt.Errorf("its roster expires at %s; choose an earlier time, or propose the change after the next "+
			"rotation", p.formatInterval(current.ExpiryInterval))
	}
	return p.checkScheduledJoins(n, scheduledJoins)
}

func (p *planner) checkScheduledJoins(n *neighborhood, scheduledJoins map[string]*neighborhood) error {
	if len(scheduledJoins) == 0 || !n.isChanged {
		return nil
	}
	base := p.listBaseMembers(n)
	for _, member := range slices.Concat(roster.SubtractMembers(base, n.members),
		roster.SubtractMembers(n.members, base)) {
		if destination := scheduledJoins[member.ID]; destination != nil {
			members := destination.previous.Members
			slot := slices.IndexFunc(members, func(m roster.Member) bool { return m.ID == member.ID })
			return fmt.Errorf("meter %q is scheduled to join %q at %s; first retire it from that time, or cancel "+
				"the change (fogsum roster cancel)", member.ID, destination.Id, p.formatInterval(members[slot].From))
		}
	}
	return nil
}

// delayRotation moves the rotation of n to firstInterval, which follows its scheduled changes.
func (p *planner) delayRotation(n *neighborhood, firstInterval uint32) {
	n.delayIntervalCount, n.nextChange = firstInterval-p.EffectiveInterval, 0
	n.members = n.schedule.ListMembers(firstInterval)
}

func (p *planner) formatInterval(interval uint32) string {
	return p.Deployment.Timing.StartTime(interval).Format(time.RFC3339)
}
