package simtest

// This file prints the progress of one seed of a radio case or of a scenario file.

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/sim/multihop"
)

const timelinePeriod = 5 * time.Second

func (c trafficClass) String() string {
	if c.isLinkLocal {
		return c.datagramType.String() + "(link-local)"
	}
	return c.datagramType.String()
}

// scheduleTimeline prints a line for each period in which a datagram was sent, if -timeline is set.
func (s *simulation) scheduleTimeline(start time.Duration) {
	if !*hasTimeline {
		return
	}
	previous, previousHops := map[*traffic]traffic{}, multihop.Stats{}
	var printLine func()
	printLine = func() {
		s.scheduleAfter(timelinePeriod, printLine)
		var counts []string
		for class, counted := range s.network.traffic {
			if old := previous[counted]; *counted != old {
				counts = append(counts, fmt.Sprintf("%s %d/%d", class,
					counted.deliveredCount-old.deliveredCount, counted.offeredCount-old.offeredCount))
			}
		}
		hops, refusedCount := multihop.Stats{}, 0
		for counted := range maps.Values(s.network.traffic) {
			refusedCount, previous[counted] = refusedCount+counted.droppedCount-previous[counted].droppedCount, *counted
		}
		for _, c := range s.network.collectors {
			hops.Add(c.GetStats())
		}
		if hops.AttemptCount < previousHops.AttemptCount { // takeTraffic has reset them
			previousHops = multihop.Stats{}
		}
		if slices.Sort(counts); len(counts) > 0 {
			fmt.Printf("%s | drops: queue %d, retry %d, dark %d; collided %d/%d | delivered/sent: %s\n",
				s.formatProgress(), refusedCount+hops.QueueDropCount-previousHops.QueueDropCount,
				hops.RetryDropCount-previousHops.RetryDropCount,
				hops.DarkDropCount-previousHops.DarkDropCount, hops.CollisionCount-previousHops.CollisionCount,
				hops.AttemptCount-previousHops.AttemptCount, strings.Join(counts, ", "))
		}
		previousHops = hops
	}
	s.scheduleAt(start, printLine)
}

// formatProgress describes the interval that has closed last, the earlier ones that are unsettled, and the link.
func (s *simulation) formatProgress() string {
	closed, leader := max(s.getOpenInterval()-1, firstInterval), s.findFogLeader()
	text := fmt.Sprintf("interval %d %+4.0fs %s %s", closed-firstInterval, (s.now - s.getCloseTime(closed)).Seconds(),
		leader.name, s.formatInterval(closed))
	for interval := closed - 1; interval >= s.getFirstRosterInterval() && interval+4 > closed; interval-- {
		if earlier := s.formatInterval(interval); strings.ContainsAny(earlier, "cF") {
			text += ", " + earlier
		}
	}
	for _, f := range s.fogs {
		if &f.process == leader && f.isRunning && len(f.machine.GetStats().Collectors) > 0 {
			c := f.machine.GetStats().Collectors[0]
			text += fmt.Sprintf(" | window %.0f, %.1f/s, %d ms, round %.0f s",
				c.Window, c.ReportsPerSecond, c.RoundTripMs, c.RoundTime.Seconds())
		}
	}
	return text
}

// formatInterval shows whether each total is collected (c), frozen (F) or settled (S), and the arrived reports.
func (s *simulation) formatInterval(interval uint32) string {
	var liveCount, arrivedCount int
	for _, m := range s.meters {
		if taken := m.readings[interval]; taken != nil && taken.availableAt <= s.now {
			if liveCount++; taken.arrivedAt != 0 {
				arrivedCount++
			}
		}
	}
	states := []byte(strings.Repeat("c", len(s.MeterCounts)))
	for neighborhood := range states {
		if id := (totalID{uint32(neighborhood), interval}); s.history.isSettled(id) {
			states[neighborhood] = 'S'
		} else if s.history.totals[id] != nil {
			states[neighborhood] = 'F'
		}
	}
	return fmt.Sprintf("%s %4d/%d", states, arrivedCount, liveCount)
}
