package admin

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/platform/placement"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Unplaced is a neighborhood that joins the mesh of a substation. Its first replica is
// that substation's fog node.
type Unplaced struct {
	Neighborhood *rpc.Neighborhood
	// ReplicaCount applies only if the substation has no mesh yet.
	MeterCount, ReplicaCount int
}

// meshChange is the working copy of a new or changed mesh.
type meshChange struct {
	*rpc.MeshStatus
	// replicaCount is the length to which placeMeshes extends the replicas.
	replicaCount int
}

func newMeshChange(status *rpc.MeshStatus) meshChange {
	return meshChange{proto.CloneOf(status), len(status.Mesh.Replicas)}
}

// PlaceReplicas gives each of unplaced its substation's mesh, or else the replicas
// with which the center creates that mesh. It returns the warnings of placeMeshes.
func (t Topology) PlaceReplicas(unplaced []Unplaced) (warnings []string, err error) {
	var changes []meshChange
	changeByPrimary := map[uint32]meshChange{}
	for _, u := range unplaced {
		primary := t.findFogNode(u.Neighborhood.Replicas[0]).GetNode()
		change, exists := changeByPrimary[primary.Node]
		if !exists {
			mesh := &rpc.Mesh{Name: primary.Name, Radio: primary.Radio, Replicas: u.Neighborhood.Replicas}
			change = meshChange{&rpc.MeshStatus{Mesh: mesh}, u.ReplicaCount}
			if existing := t.findNamedMesh(primary.Name); existing != nil {
				change = newMeshChange(existing)
			}
			changes, changeByPrimary[primary.Node] = append(changes, change), change
		}
		change.MeterCount += uint32(u.MeterCount)
		change.NeighborhoodCount++
	}
	warnings, err = t.placeMeshes(changes)
	for _, u := range unplaced {
		mesh := changeByPrimary[u.Neighborhood.Replicas[0]].Mesh
		u.Neighborhood.Mesh, u.Neighborhood.Replicas = mesh.Number, mesh.Replicas
	}
	return warnings, err
}

// placeMeshes appends the missing replicas to each of changes, from the nodes that are
// up. It warns of meshes that depend on one failure domain.
func (t Topology) placeMeshes(changes []meshChange) (warnings []string, err error) {
	// Before the first neighborhood exists, no node needs to have started.
	isInService := len(t.Neighborhoods) > 0
	var nodes []placement.Node
	for _, status := range t.FogNodes {
		nodes = append(nodes, placement.Node{
			Number: status.Node.Node, FailureDomain: status.Node.FailureDomain,
			IsExcluded: status == t.draining || isInService && describeFogState(status) != fogStateUp,
		})
	}
	var groups []*placement.Group
	isChanged := map[uint32]bool{}
	for _, change := range changes {
		groups = append(groups, &placement.Group{
			MeterCount: int(change.MeterCount), Replicas: change.Mesh.Replicas, ReplicaCount: change.replicaCount,
		})
		isChanged[change.Mesh.Number] = true
	}
	for _, status := range t.Meshes {
		if !isChanged[status.Mesh.Number] {
			groups = append(groups, &placement.Group{
				MeterCount: int(status.MeterCount), Replicas: status.Mesh.Replicas,
			})
		}
	}
	if err := placement.AddMissingReplicas(nodes, groups); err != nil {
		return nil, err
	}
	for index, change := range changes {
		change.Mesh.Replicas = groups[index].Replicas
	}
	return describeSharedDomains(nodes, changes), nil
}

func describeSharedDomains(nodes []placement.Node, changes []meshChange) (warnings []string) {
	domainByNode, namesByDomain := map[uint32]string{}, map[string][]string{}
	for _, node := range nodes {
		domainByNode[node.Number] = node.FailureDomain
	}
	for _, change := range changes {
		var domains []string
		for _, node := range change.Mesh.Replicas {
			domains = append(domains, domainByNode[node])
		}
		if domain, found := placement.FindMajorityDomain(domains); found {
			namesByDomain[domain] = append(namesByDomain[domain], change.Mesh.Name)
		}
	}
	for _, domain := range slices.Sorted(maps.Keys(namesByDomain)) {
		warnings = append(warnings, fmt.Sprintf(
			"too few failure domains: an outage of %q would leave %d meshes, such as %q, without a "+
				"majority of replicas",
			domain, len(namesByDomain[domain]), namesByDomain[domain][0]))
	}
	return warnings
}

// checkRoutable fails if the meters of a neighborhood could no longer learn a route from replicas.
func (c *Client) checkRoutable(topology Topology, status *rpc.NeighborhoodStatus, replicas []uint32) error {
	if c.ForcesPlacement || topology.isRoutable(status, replicas, c.Deployment.Timing.IntervalAt(time.Now())) {
		return nil
	}
	if status.PassedBefore == 0 {
		return fmt.Errorf("neighborhood %q would keep no running replica that its meters know: they have not "+
			"reported yet, so they may have only their first route; keep one of its first replicas until they "+
			"report (fogsum mesh set --nodes), or pass --force and give its meters a new route file",
			status.Neighborhood.Id)
	}
	return fmt.Errorf("neighborhood %q would keep no running replica that its meters know, which takes %s of "+
		"reports; keep one of its older replicas (fogsum mesh set --nodes), or pass --force and give its meters a "+
		"new route file", status.Neighborhood.Id, deployment.RouteDelayIntervals*c.Deployment.Timing.Interval)
}

// isRoutable reports whether replicas has a node that the meters know at interval. If any of the
// known nodes runs, replicas must have one that does.
func (t Topology) isRoutable(status *rpc.NeighborhoodStatus, replicas []uint32, interval uint32) bool {
	passedBefore := status.PassedBefore
	if status.ClosingInterval != 0 && interval >= status.ClosingInterval {
		passedBefore = interval // No report will advance it.
	}
	var known []uint32
	for index, since := range status.ReplicaSince {
		if rpc.IsReplicaKnown(since, passedBefore, interval) {
			known = append(known, status.Neighborhood.Replicas[index])
		}
	}
	members := t.findMesh(status.Neighborhood.Mesh).GetMembers()
	for _, hasFailed := range []func(node uint32) bool{
		func(node uint32) bool { return t.findFogNode(node).GetSilent() },
		// A leader notices a failure before the center does.
		func(node uint32) bool { return !slices.Contains(members, node) },
	} {
		if running := slices.DeleteFunc(slices.Clone(known), hasFailed); len(running) > 0 {
			known = running
		}
	}
	return slices.ContainsFunc(known, func(node uint32) bool { return slices.Contains(replicas, node) })
}
