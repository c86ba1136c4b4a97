package checker

import (
	"cmp"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// period is a closed range of Unix milliseconds.
type period struct{ startMs, endMs int64 }

func (p period) overlaps(other period) bool {
	return p.startMs <= other.endMs && other.startMs <= p.endMs
}

// outage is a period in which a node was unreachable.
type outage struct {
	period
	restarted, diskDamaged bool
}

func (o outage) contains(instantMs int64) bool { return o.startMs <= instantMs && instantMs < o.endMs }

func (o outage) getStartIn(window period) int64 { return max(o.startMs, window.startMs) }

// faultHistory answers which nodes and share holders were available when.
type faultHistory struct {
	outages      map[scenario.Node][]outage
	centers      []scenario.Node
	replacements []record.Fault
	meterFaults  map[string][]record.MeterFault
}

// reachableActions degrade a node that still counts as reachable. Every other
// action, one from outside the simulator included, is an outage.
var reachableActions = []scenario.Action{scenario.DiskSlow, scenario.ClockStep, scenario.Flood, scenario.ReplaceFog}

func newFaultHistory(r *run) (*faultHistory, error) {
	h := &faultHistory{outages: map[scenario.Node][]outage{}, meterFaults: map[string][]record.MeterFault{}}
	for index := range r.topology.CenterNodes {
		h.centers = append(h.centers, scenario.Node{Tier: scenario.TierCenter, Index: index})
	}
	slices.SortStableFunc(r.faults, func(a, b record.Fault) int { return cmp.Compare(a.StartMs, b.StartMs) })
	for _, fault := range r.faults {
		if fault.Tier != scenario.TierFog && fault.Tier != scenario.TierCenter {
			return nil, fmt.Errorf("the fault with start_ms %d has tier %q, expected fog or center",
				fault.StartMs, fault.Tier)
		}
		if fault.Replacement != nil {
			h.replacements = append(h.replacements, fault)
		}
		if slices.Contains(reachableActions, fault.Action) {
			continue
		}
		node := scenario.Node{Tier: fault.Tier, Index: fault.Node}
		added := outage{
			period:      period{fault.StartMs, getTime(fault.EndMs)},
			restarted:   fault.Action != scenario.Pause && fault.Action != scenario.Partition,
			diskDamaged: fault.Disk != "" && fault.Disk != scenario.DiskKeep,
		}
		// Each host records the same fault with slightly different times.
		if known := h.outages[node]; len(known) > 0 {
			if last := &known[len(known)-1]; last.overlaps(added.period) && last.restarted == added.restarted &&
				last.diskDamaged == added.diskDamaged {
				last.endMs = max(last.endMs, added.endMs)
				continue
			}
		}
		h.outages[node] = append(h.outages[node], added)
	}
	for _, fault := range r.meterFaults {
		h.meterFaults[fault.Neighborhood] = append(h.meterFaults[fault.Neighborhood], fault)
	}
	return h, nil
}

// listReplicas returns a neighborhood's fog replicas at timeMs.
func (h *faultHistory) listReplicas(neighborhood *record.Neighborhood, timeMs int64) []scenario.Node {
	indexes := slices.Clone(neighborhood.Fog)
	for _, fault := range h.replacements {
		if position := slices.Index(indexes, fault.Node); position >= 0 && fault.StartMs <= timeMs &&
			!slices.Contains(indexes, *fault.Replacement) {
			indexes[position] = *fault.Replacement
		}
	}
	return scenario.ListFogNodes(indexes)
}

// countNodes counts the members of group with an outage that matches.
func (h *faultHistory) countNodes(group []scenario.Node, matches func(outage) bool) (count int) {
	for _, node := range group {
		if slices.ContainsFunc(h.outages[node], matches) {
			count++
		}
	}
	return count
}

// hasMajority reports whether a majority of group was reachable at every
// instant of window.
func (h *faultHistory) hasMajority(group []scenario.Node, window period) bool {
	// The number of unreachable nodes peaks at the start of an outage.
	return h.countNodes(group, func(o outage) bool {
		return o.overlaps(window) &&
			2*h.countNodes(group, func(other outage) bool { return other.contains(o.getStartIn(window)) }) >= len(group)
	}) == 0
}

// awaitsAbsentCenter reports whether, during window, a majority of the center needed nodes
// that had restarted in the absence of others. Those cannot rule out that their disks were
// rolled back until they hear every node or, in a center of even size, all but one.
func (h *faultHistory) awaitsAbsentCenter(window period) bool {
	toleratedCount := 1 - len(h.centers)%2
	return h.countNodes(h.centers, func(absence outage) bool {
		absentCount := h.countNodes(h.centers, func(o outage) bool { return o.contains(absence.getStartIn(window)) })
		behindCount := h.countNodes(h.centers, func(o outage) bool {
			return o.contains(absence.getStartIn(window)) ||
				o.restarted && o.overlaps(absence.period) && o.startMs <= window.endMs
		})
		return absence.overlaps(window) && absentCount > toleratedCount && 2*behindCount >= len(h.centers)
	}) > 0
}

// hasServers reports whether a majority of the replicas, and a caught-up majority of
// the center, were reachable throughout window. That suffices to withhold a total.
func (h *faultHistory) hasServers(neighborhood *record.Neighborhood, window period) bool {
	return h.hasMajority(h.listReplicas(neighborhood, window.startMs), window) &&
		h.hasMajority(h.centers, window) && !h.awaitsAbsentCenter(window)
}

// canPublish reports whether, besides the servers, a threshold of share holders was reachable.
func (h *faultHistory) canPublish(neighborhood *record.Neighborhood, window period) bool {
	return h.hasServers(neighborhood, window) && h.hasThreshold(neighborhood, window)
}

func (h *faultHistory) hasThreshold(neighborhood *record.Neighborhood, window period) bool {
	countHolders := func(actions ...scenario.Action) int {
		holders := map[int]bool{}
		for _, fault := range h.listMeterFaults(neighborhood, window, actions...) {
			for _, holder := range fault.Holders {
				holders[holder] = true
			}
		}
		return len(holders)
	}
	darkCount := countHolders(scenario.DisconnectingActions...)
	wrongCount := countHolders(scenario.WrongHolders)
	// Among wrong holders, one more than the threshold must be correct.
	return darkCount+wrongCount+min(wrongCount, 1) <= neighborhood.SpareHolders
}

func (h *faultHistory) listMeterFaults(
	neighborhood *record.Neighborhood, window period, actions ...scenario.Action,
) (faults []record.MeterFault) {
	for _, fault := range h.meterFaults[neighborhood.ID] {
		if slices.Contains(actions, fault.Action) && fault.MeterCount > 0 &&
			window.overlaps(period{fault.StartMs, getTime(fault.EndMs)}) {
			faults = append(faults, fault)
		}
	}
	return faults
}

// areReceiptsDurable reports whether a receipted report must survive window. A receipt rests on
// some majority of the disks, and a leader merges another, so they may share only one.
func (h *faultHistory) areReceiptsDurable(replicas []scenario.Node, window period) bool {
	damagedCount := h.countNodes(replicas, func(o outage) bool { return o.diskDamaged && o.overlaps(window) })
	affectedCount := h.countNodes(replicas, func(o outage) bool { return o.overlaps(window) })
	return h.hasMajority(replicas, window) && (damagedCount == 0 || 2*affectedCount < len(replicas))
}
