package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/operator/placement"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Topology is the center's list of fog nodes and neighborhoods.
type Topology struct {
	FogNodes      []*rpc.FogNodeStatus
	Neighborhoods []*rpc.NeighborhoodStatus
}

// FetchTopology reads the topology from the center.
func (c *Client) FetchTopology(ctx context.Context) (Topology, error) {
	neighborhoods, err := callUnary(ctx, c, rpc.AdminClient.ListNeighborhoods, &rpc.ListNeighborhoodsRequest{})
	if err != nil {
		return Topology{}, err
	}
	nodes, err := callUnary(ctx, c, rpc.AdminClient.ListFogNodes, &rpc.ListFogNodesRequest{})
	return Topology{FogNodes: nodes.GetNodes(), Neighborhoods: neighborhoods.Neighborhoods}, err
}

// findFogNode returns nil if the center does not know node.
func (t Topology) findFogNode(node uint32) *rpc.FogNodeStatus {
	for _, status := range t.FogNodes {
		if status.Node.Node == node {
			return status
		}
	}
	return nil
}

// MapSubstations returns the fog node of each substation. During a replacement
// that is the new node, which has the higher number.
func (t Topology) MapSubstations() map[string]uint32 {
	nodeByName := map[string]uint32{}
	for _, status := range t.FogNodes {
		nodeByName[status.Node.Name] = max(nodeByName[status.Node.Name], status.Node.Node)
	}
	return nodeByName
}

// Unplaced is a new or changed neighborhood that has too few replicas.
type Unplaced struct {
	Neighborhood             *rpc.Neighborhood
	MeterCount, ReplicaCount int
}

// PlaceReplicas appends the missing replicas to each of unplaced. It avoids
// excludedNodes and nodes that are down. It returns a warning if a single
// failure domain can stop a neighborhood.
func (t Topology) PlaceReplicas(unplaced []Unplaced, excludedNodes ...uint32) (warnings []string, err error) {
	// Before the first neighborhood exists, no node needs to have started.
	isInService := len(t.Neighborhoods) > 0
	var nodes []placement.Node
	domainByNode := map[uint32]string{}
	for _, status := range t.FogNodes {
		number := status.Node.Node
		isExcluded := slices.Contains(excludedNodes, number) || isInService && describeFogState(status) != fogStateUp
		nodes = append(nodes, placement.Node{
			Number: number, FailureDomain: status.Node.FailureDomain, IsExcluded: isExcluded,
		})
		domainByNode[number] = status.Node.FailureDomain
	}
	var groups []*placement.Group
	isUnplaced := map[uint32]bool{}
	for _, u := range unplaced {
		groups = append(groups, &placement.Group{
			MeterCount: u.MeterCount, Replicas: u.Neighborhood.Replicas, ReplicaCount: u.ReplicaCount,
		})
		isUnplaced[u.Neighborhood.Number] = true
	}
	for _, status := range t.Neighborhoods {
		if !isUnplaced[status.Neighborhood.Number] {
			groups = append(groups, &placement.Group{
				MeterCount: int(status.EnrolledCount), Replicas: status.Neighborhood.Replicas,
			})
		}
	}
	if err := placement.Complete(nodes, groups); err != nil {
		return nil, err
	}
	var exposedDomains []string
	exposedIDs := map[string][]string{}
	for index, u := range unplaced {
		u.Neighborhood.Replicas = groups[index].Replicas
		var domains []string
		for _, node := range u.Neighborhood.Replicas {
			domains = append(domains, domainByNode[node])
		}
		if domain, found := placement.FindMajorityDomain(domains); found {
			if exposedIDs[domain] == nil {
				exposedDomains = append(exposedDomains, domain)
			}
			exposedIDs[domain] = append(exposedIDs[domain], u.Neighborhood.Id)
		}
	}
	for _, domain := range exposedDomains {
		warnings = append(warnings,
			fmt.Sprintf("too few failure domains: an outage of %q would delay the totals of %d "+
				"neighborhoods, such as %q",
				domain, len(exposedIDs[domain]), exposedIDs[domain][0]))
	}
	return warnings, nil
}

const fogStateUp = "up"

// describeFogState judges a node by its views, so one without neighborhoods
// counts as up from its first start on.
func describeFogState(status *rpc.FogNodeStatus) string {
	switch {
	case status.Lost:
		return "lost"
	case status.Incarnation == 0:
		return "not started"
	case status.MemberCount >= status.ReplicaCount:
		return fogStateUp
	case status.MemberCount == 0:
		return "down"
	}
	return "degraded"
}

// listActiveMembers returns the members of a group's view, if that is active.
func listActiveMembers(state *rpc.GroupState) (nodes []uint32) {
	if state.GetView().GetNumber() == state.GetLastActiveView().GetNumber() {
		for _, member := range state.GetView().GetMembers() {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

func newFogIdentity(node uint32) pki.Identity { return pki.Identity{Role: pki.RoleFog, Node: node} }

func newCenterIdentity(node uint32) pki.Identity {
	return pki.Identity{Role: pki.RoleCenter, Node: node}
}

func formatFogNodes(nodes []uint32) string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = newFogIdentity(node).String()
	}
	return strings.Join(names, " ")
}

// UpdateNeighborhood sets a neighborhood's feeder, substation and number of
// replicas. A zero value leaves its field unchanged.
func (c *Client) UpdateNeighborhood(
	ctx context.Context, id, feeder, substation string, replicaCount int,
) (warnings []string, err error) {
	topology, err := c.FetchTopology(ctx)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(topology.Neighborhoods, func(status *rpc.NeighborhoodStatus) bool {
		return status.Neighborhood.Id == id
	})
	if index < 0 {
		return nil, fmt.Errorf("neighborhood %q does not exist", id)
	}
	n := topology.Neighborhoods[index].Neighborhood
	if replicaCount == 0 {
		replicaCount = len(n.Replicas)
	}
	if feeder != "" {
		n.Feeder = feeder
	}
	if substation != "" {
		primary, ok := topology.MapSubstations()[substation]
		if !ok {
			return nil, fmt.Errorf("substation %q has no fog node", substation)
		}
		n.Replicas = slices.Insert(slices.DeleteFunc(n.Replicas, func(node uint32) bool {
			return node == primary
		}), 0, primary)
	}
	n.Replicas = n.Replicas[:min(len(n.Replicas), replicaCount)]
	if warnings, err = topology.PlaceReplicas([]Unplaced{
		{n, int(topology.Neighborhoods[index].EnrolledCount), replicaCount},
	}); err != nil {
		return nil, err
	}
	return warnings, c.applyPlacement(ctx, topology, []*rpc.Neighborhood{n})
}

// routeDelay is the number of intervals in which meters learn a route: one to be
// told of it in an ack, one to fetch it, and one to spare.
const routeDelay = 3

// applyPlacement stores neighborhoods, whose previous replicas are in topology.
func (c *Client) applyPlacement(ctx context.Context, topology Topology, neighborhoods []*rpc.Neighborhood) error {
	if id := topology.findUnroutable(neighborhoods, c.Deployment.Timing.IntervalAt(time.Now())); id != "" &&
		!c.ForcesPlacement {
		return fmt.Errorf("neighborhood %q would keep no replica that its meters know; wait %s after its previous "+
			"change, or pass --force and give its meters a new route file",
			id, routeDelay*c.Deployment.Timing.Interval)
	}
	return c.Apply(ctx, &rpc.ApplyRequest{Neighborhoods: neighborhoods})
}

// findUnroutable returns the ID of one of changed whose replicas are all too
// recent for meters to know at interval, or "".
func (t Topology) findUnroutable(changed []*rpc.Neighborhood, interval uint32) string {
	knownReplicas := map[uint32][]uint32{}
	for _, status := range t.Neighborhoods {
		for index, since := range status.ReplicaSince {
			if number := status.Neighborhood.Number; since+routeDelay <= interval {
				knownReplicas[number] = append(knownReplicas[number], status.State.Replicas[index])
			}
		}
	}
	for _, n := range changed {
		if !slices.ContainsFunc(n.Replicas, func(node uint32) bool {
			return slices.Contains(knownReplicas[n.Number], node)
		}) {
			return n.Id
		}
	}
	return ""
}
