package simtest

// This file formats the traffic of a radio case, as means over its seeds.

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/sim/multihop"
)

type trafficSum struct {
	periodCount int
	duration    time.Duration
	classes     map[string]traffic
	hops        multihop.Stats
}

func sumTraffic(periods []trafficPeriod) trafficSum {
	sum := trafficSum{periodCount: len(periods), classes: map[string]traffic{}}
	for _, period := range periods {
		sum.duration += period.duration
		sum.hops.Add(period.hops)
		for class, counted := range period.classes {
			row := sum.classes[class.String()]
			row.offeredCount += counted.offeredCount
			row.offeredBytes += counted.offeredBytes
			row.deliveredCount += counted.deliveredCount
			row.carriedAirtime += counted.carriedAirtime
			row.firstAirtime += counted.firstAirtime
			sum.hops.QueueDropCount += counted.droppedCount
			sum.classes[class.String()] = row
		}
	}
	return sum
}

func (s trafficSum) computeMeanSeconds(sum time.Duration) float64 {
	return sum.Seconds() / float64(s.periodCount)
}

// formatLine gives the number and the airtime of the datagrams of each class, and the drops.
func (s trafficSum) formatLine() string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(s.classes)) {
		row := s.classes[name]
		parts = append(parts, fmt.Sprintf("%s %d (%.1f s)", name, row.offeredCount/s.periodCount,
			s.computeMeanSeconds(row.carriedAirtime)))
	}
	return fmt.Sprintf("%s | drops: queue %d, retry %d, dark %d; collided %d%%", strings.Join(parts, ", "),
		s.hops.QueueDropCount/s.periodCount, s.hops.RetryDropCount/s.periodCount, s.hops.DarkDropCount/s.periodCount,
		100*s.hops.CollisionCount/max(s.hops.AttemptCount, 1))
}

func (s trafficSum) formatTable(title string) string {
	table := fmt.Sprintf("\n%-44s %9s %9s %10s %10s %10s",
		fmt.Sprintf("%s (%.1f s)", title, s.computeMeanSeconds(s.duration)),
		"sent", "delivered", "bytes", "airtime_s", "first_s")
	for _, name := range slices.Sorted(maps.Keys(s.classes)) {
		row := s.classes[name]
		table += fmt.Sprintf("\n  %-42s %9d %9d %10d %10.1f %10.1f", name, row.offeredCount/s.periodCount,
			row.deliveredCount/s.periodCount, row.offeredBytes/s.periodCount, s.computeMeanSeconds(row.carriedAirtime),
			s.computeMeanSeconds(row.firstAirtime))
	}
	return table
}
