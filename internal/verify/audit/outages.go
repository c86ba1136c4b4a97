package audit

import (
	"cmp"
	"slices"
)

// period is the half-open range of time [startMs, endMs).
type period struct{ startMs, endMs int64 }

func (f nodeFault) isOutage() bool {
	return !slices.Contains([]string{"disk_slow", "clock_step", "flood", "replace_fog"}, f.Action)
}

func (c *checker) listFaults(tier string, nodes []int) []nodeFault {
	return slices.DeleteFunc(slices.Clone(c.nodeFaults), func(f nodeFault) bool {
		return f.Tier != tier || !slices.Contains(nodes, f.Node) || !f.isOutage()
	})
}

// listOutages returns the periods in which no majority of nodes was reachable.
// With requiresCatchUp, a restarted node counts only from the first instant at
// which a majority of caught-up nodes, or every node, is reachable. An even number of
// nodes may lack one.
func (c *checker) listOutages(tier string, nodes []int, requiresCatchUp bool) (outages []period) {
	faults := c.listFaults(tier, nodes)
	boundariesMs := []int64{neverMs}
	for _, f := range faults {
		boundariesMs = append(boundariesMs, f.StartMs, getTimeOrNever(f.EndMs))
	}
	slices.Sort(boundariesMs)
	boundariesMs = slices.Compact(boundariesMs)
	isBehind := map[int]bool{}
	for index, nowMs := range boundariesMs[:len(boundariesMs)-1] {
		isDown := map[int]bool{}
		for _, f := range faults {
			if f.StartMs <= nowMs && nowMs < getTimeOrNever(f.EndMs) {
				isDown[f.Node] = true
				isBehind[f.Node] = isBehind[f.Node] || requiresCatchUp && f.Action != "pause" && f.Action != "partition"
			}
		}
		servingCount := 0
		for _, node := range nodes {
			if !isDown[node] && !isBehind[node] {
				servingCount++
			}
		}
		if (len(isDown) > 1-len(nodes)%2 || 2*len(isDown) >= len(nodes)) && 2*servingCount <= len(nodes) {
			outages = append(outages, period{nowMs, boundariesMs[index+1]})
			continue
		}
		for _, node := range nodes {
			isBehind[node] = isBehind[node] && isDown[node]
		}
	}
	return outages
}

// listSystemOutages returns the periods in which t lacked its replicas or the center.
func (c *checker) listSystemOutages(t *total) []period {
	centers := make([]int, c.topology.CenterNodes)
	for index := range centers {
		centers[index] = index
	}
	outages := append(c.listOutages("fog", t.neighborhood.Fog, false), c.listOutages("center", centers, true)...)
	slices.SortFunc(outages, func(a, b period) int { return cmp.Compare(a.startMs, b.startMs) })
	return outages
}

// findServiceStart returns the first time from startMs on that is followed by
// durationMs without an outage. The outages are sorted by their start.
func findServiceStart(outages []period, startMs, durationMs int64) int64 {
	for _, outage := range outages {
		if outage.startMs < startMs+durationMs {
			startMs = max(startMs, outage.endMs)
		}
	}
	return startMs
}
