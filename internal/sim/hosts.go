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
	case len(h.Meter) > len(s.ListNeighborhoods()):
		return fmt.Errorf("--meter-hosts has %d hosts, expected at most one for each of the %d neighborhoods",
			len(h.Meter), len(s.ListNeighborhoods()))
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

// listOwnNeighborhoods gives each meter host a non-empty contiguous range, with
// about equal numbers of meters.
func (h *Hosts) listOwnNeighborhoods(s *scenario.Scenario) []scenario.Neighborhood {
	remaining := s.ListNeighborhoods()
	for index, name := range h.Meter {
		laterHostCount := len(h.Meter) - index - 1
		endMeter := remaining[0].FirstMeter + (s.CountMeters()-remaining[0].FirstMeter)/(laterHostCount+1)
		count := 1
		for count < len(remaining)-laterHostCount && remaining[count].FirstMeter < endMeter {
			count++
		}
		if name == h.Self {
			return remaining[:count]
		}
		remaining = remaining[count:]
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
