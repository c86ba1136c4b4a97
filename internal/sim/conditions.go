package sim

import (
	"slices"

	"fogsum.example/fogsum/internal/sim/scenario"
	"fogsum.example/fogsum/internal/sim/simnode"
)

// updateConditions changes the injector's state, and sends each local node the
// clock, network and disk conditions that follow from it.
func (i *injector) updateConditions(change func()) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	change()
	if i.run.fleet != nil {
		i.run.fleet.SetUnreachableNodes(listUnreachableFogNodes(i.active))
	}
	for _, p := range i.run.launcher.ListProcesses() {
		conditions := computeConditions(p.Node, i.active, &i.run.plan)
		conditions.ClockOffset += i.clockOffset + i.run.Scenario.DrawNodeSkew(p.Node)
		conditions.Profiling = i.isProfiling
		p.SetConditions(conditions)
	}
}

func computeConditions(node scenario.Node, faults []*nodeFault, p *plan) simnode.Conditions {
	conditions := simnode.Conditions{Links: map[string]simnode.Blockage{}}
	blockLinks := func(remotes []scenario.Node, added simnode.Blockage) {
		for _, remote := range remotes {
			address := p.getRPCAddress(remote)
			conditions.Links[address] = mergeBlockages(conditions.Links[address], added)
		}
	}
	for _, fault := range faults {
		if slices.Contains(fault.peers, node) {
			blockLinks(fault.targets, simnode.Blockage{Send: !fault.OneWay, Receive: true})
		}
		if !slices.Contains(fault.targets, node) {
			continue
		}
		targetBlockage := simnode.Blockage{Send: true, Receive: !fault.OneWay}
		blockLinks(fault.peers, targetBlockage)
		if slices.Contains(fault.From, scenario.TierMeters) {
			conditions.MeterLink = mergeBlockages(conditions.MeterLink, targetBlockage)
		}
		conditions.DiskFull = conditions.DiskFull || fault.Action == scenario.DiskFull
		conditions.SyncDelay += fault.Delay
		conditions.ClockOffset += fault.Offset
	}
	return conditions
}

// listUnreachableFogNodes returns the fog nodes that receive nothing from meters.
func listUnreachableFogNodes(faults []*nodeFault) map[uint32]bool {
	nodes := map[uint32]bool{}
	for _, fault := range faults {
		if fault.Action == scenario.Kill || fault.Action == scenario.Pause ||
			slices.Contains(fault.From, scenario.TierMeters) && !fault.OneWay {
			for _, node := range fault.Fog {
				nodes[uint32(node)] = true
			}
		}
	}
	return nodes
}

func mergeBlockages(a, b simnode.Blockage) simnode.Blockage {
	return simnode.Blockage{Send: a.Send || b.Send, Receive: a.Receive || b.Receive}
}

// listLiveCenters returns the center nodes that no active fault stops or cuts
// off from the other center nodes.
func (i *injector) listLiveCenters() (nodes []int) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for index := range i.run.Scenario.CenterNodes {
		if !slices.ContainsFunc(i.active, func(fault *nodeFault) bool {
			isOutage := slices.Contains([]scenario.Action{
				scenario.Kill, scenario.Pause, scenario.DiskFull,
			}, fault.Action) ||
				slices.Contains(fault.From, scenario.TierCenter)
			return isOutage && slices.Contains(fault.targets, scenario.Node{Tier: scenario.TierCenter, Index: index})
		}) {
			nodes = append(nodes, index)
		}
	}
	return nodes
}
