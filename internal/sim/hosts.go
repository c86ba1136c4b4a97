package sim

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"fogsum.example/fogsum/internal/sim/loopback"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// Hosts spreads a run over several machines. A host has every role in whose
// list its name appears. The zero value runs everything on loopback.
type Hosts struct {
	Center, Fog, Meter []string
	// Self is this host's name in the lists.
	Self string
	// Listen is the IPv4 address on which sockets are opened. If it is empty,
	// it is that of Self.
	Listen string
	// Each host uses consecutive ports from BasePort.
	BasePort uint16
	// Secret authenticates the hosts to each other.
	Secret string
}

func (h *Hosts) isZero() bool { return h.Self == "" && len(h.listAll()) == 0 }

func newLoopbackHosts() Hosts {
	names := []string{loopback.Address.String()}
	return Hosts{Center: names, Fog: names, Meter: names, Self: names[0]}
}

func (h *Hosts) listAll() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(h.Center, h.Fog, h.Meter))))
}

func (h *Hosts) validate(s *scenario.Scenario) error {
	switch {
	case len(h.Center) == 0 || len(h.Fog) == 0 || len(h.Meter) == 0:
		return errors.New("--center-hosts, --fog-hosts and --meter-hosts must be given together with --host")
	case !slices.Contains(h.listAll(), h.Self):
		return fmt.Errorf("--host is %q, which is in none of the host lists", h.Self)
	case len(slices.Compact(slices.Sorted(slices.Values(h.Meter)))) != len(h.Meter):
		return errors.New("--meter-hosts names a host twice")
	case len(h.Meter) > len(groupNeighborhoods(s)):
		return fmt.Errorf("--meter-hosts has %d hosts, expected at most %d: a neighborhood, and a mesh with "+
			"a bandwidth or hops, runs on one host", len(h.Meter), len(groupNeighborhoods(s)))
	}
	return nil
}

// getNodeHost assigns nodes round-robin, which puts adjacent fog nodes, and so
// the replicas of a neighborhood, on different hosts.
func (h *Hosts) getNodeHost(node scenario.Node) string {
	if node.Tier == scenario.TierCenter {
		return h.Center[node.Index%len(h.Center)]
	}
	return h.Fog[node.Index%len(h.Fog)]
}

// groupNeighborhoods returns the sets of neighborhoods that must run on one meter host:
// those of a mesh, if they share its airtime.
func groupNeighborhoods(s *scenario.Scenario) (groups [][]scenario.Neighborhood) {
	if !s.Radio.HasSharedMedium() {
		return slices.Collect(slices.Chunk(s.ListNeighborhoods(), 1))
	}
	groups = make([][]scenario.Neighborhood, s.FogNodes)
	for _, n := range s.ListNeighborhoods() {
		groups[n.Fog[0]] = append(groups[n.Fog[0]], n)
	}
	return slices.DeleteFunc(groups, func(group []scenario.Neighborhood) bool { return group == nil })
}

// listOwnNeighborhoods gives each meter host at least one group, and about equal numbers of meters.
func (h *Hosts) listOwnNeighborhoods(s *scenario.Scenario) []scenario.Neighborhood {
	groups, remainingMeterCount := groupNeighborhoods(s), s.CountMeters()
	for index, name := range h.Meter {
		laterHostCount := len(h.Meter) - index - 1
		laterMeterCount := remainingMeterCount - remainingMeterCount/(laterHostCount+1)
		var share []scenario.Neighborhood
		for ; share == nil || len(groups) > laterHostCount &&
			remainingMeterCount > laterMeterCount; groups = groups[1:] {
			for _, n := range groups[0] {
				share, remainingMeterCount = append(share, n), remainingMeterCount-n.MeterCount
			}
		}
		if name == h.Self {
			slices.SortFunc(share, func(a, b scenario.Neighborhood) int { return a.Number - b.Number })
			return share
		}
	}
	return nil
}

func resolveHost(name string) (netip.Addr, error) {
	resolved, err := net.ResolveIPAddr("ip4", name)
	if err != nil {
		return netip.Addr{}, fmt.Errorf("host %q: %w", name, err)
	}
	return netip.ParseAddr(resolved.IP.String())
}

// listNodes returns every node of a scenario, the center nodes first.
func listNodes(s *scenario.Scenario) (nodes []scenario.Node) {
	for index := range s.CenterNodes {
		nodes = append(nodes, scenario.Node{Tier: scenario.TierCenter, Index: index})
	}
	for index := range s.CountFogProcesses() {
		nodes = append(nodes, scenario.Node{Tier: scenario.TierFog, Index: index})
	}
	return nodes
}
