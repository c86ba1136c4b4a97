package service

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// groupIndex maps neighborhood IDs and names to groups.
type groupIndex map[string]*ledger.Group

func indexGroups(state *ledger.State) groupIndex {
	index := make(groupIndex)
	for _, group := range state.Groups() {
		for _, name := range group.ListNames() {
			index[name] = group
		}
	}
	return index
}

func (i groupIndex) findGroup(id string) (*ledger.Group, error) {
	if group := i[id]; group != nil {
		return group, nil
	}
	return nil, ledger.Rejectf("neighborhood %q does not exist", id)
}

// ListFogNodes returns the fog nodes in ascending order.
func (s *Service) ListFogNodes() []*rpc.FogNodeStatus {
	state := s.ledger.GetState()
	var nodes []*rpc.FogNodeStatus
	for node, record := range state.FogNodes() {
		status := &rpc.FogNodeStatus{
			Node: record.Definition, Incarnation: record.Incarnation, Version: record.Version,
		}
		status.LastContactUnixMs, status.Silent = s.getLastContact(node), s.isSilent(node)
		for _, group := range state.ListAssignedGroups(node) {
			status.ReplicaCount++
			if index := slices.Index(state.ListCurrentMembers(state.GetMesh(group.Mesh)), node); index >= 0 &&
				!status.Silent {
				status.MemberCount++
				if index == 0 {
					status.LeaderCount++
				}
			}
		}
		nodes = append(nodes, status)
	}
	return nodes
}

// ListMeshes returns the meshes in ascending order.
func (s *Service) ListMeshes(reader keyvalue.Reader, now time.Time) (list []*rpc.MeshStatus) {
	state := s.ledger.GetState()
	for number := range state.Meshes() {
		status := s.describeMesh(state, number)
		status.Collectors = s.describeCollectors(reader, state, status.Mesh, now)
		list = append(list, status)
	}
	return list
}

func (s *Service) describeMesh(state *ledger.State, number uint32) *rpc.MeshStatus {
	mesh := state.GetMesh(number)
	status := &rpc.MeshStatus{
		Mesh: mesh.Definition, Members: s.listLiveMembers(state, number), Fence: mesh.Fence,
		MeterCount: uint32(state.CountMeshMeters(number)),
	}
	for _, group := range state.ListMeshGroups(number) {
		if !isFinished(group) {
			status.NeighborhoodCount++
		}
	}
	return status
}

// isFinished reports whether group is closed and all its intervals have outcomes, so that it needs no replica.
func isFinished(group *ledger.Group) bool {
	closing := group.GetClosingInterval()
	return closing != 0 && group.CountUnsettled(closing) == 0 && !group.HasOpenHold()
}

// ListNeighborhoods returns the neighborhoods in ascending order, without routes.
func (s *Service) ListNeighborhoods(now time.Time) []*rpc.NeighborhoodStatus {
	state, timing := s.ledger.GetState(), s.config.Deployment.Timing
	var list []*rpc.NeighborhoodStatus
	for number, group := range state.Groups() {
		siteChanges := state.ListSiteChanges(group)
		feeder := site.BuildHistory(siteChanges).FindSite(timing.IntervalAt(now)).Feeder
		status := &rpc.NeighborhoodStatus{
			Neighborhood: &rpc.Neighborhood{
				Number: number, Id: group.Id, Feeder: feeder, Replicas: group.Replicas, Mesh: group.Mesh,
			},
			EarliestChange: state.FindEarliestChange(group, timing, now),
			ReplicaSince:   group.ListReplicaSince(), SiteChanges: siteChanges,
			ClosingInterval: group.GetClosingInterval(), PassedBefore: group.PassedBefore,
		}
		if latest := group.GetLatestRoster(); latest != nil {
			interval := max(timing.IntervalAt(now), group.Rosters[0].FirstInterval)
			status.Epoch, status.RosterVersion = uint32(latest.Epoch), uint32(latest.Version)
			status.ExpiryInterval, status.HasIntervals = latest.ExpiryInterval, group.HasIntervals()
			status.EnrolledCount = uint32(group.FindRoster(interval).Enrolled(interval).Count())
		}
		list = append(list, status)
	}
	return list
}

// AddRoutes gives each of list, which is from ListNeighborhoods, its signed route.
func (s *Service) AddRoutes(list []*rpc.NeighborhoodStatus) error {
	state := s.ledger.GetState() // No neighborhood is ever deleted.
	return s.runEach(len(list), func(index int) (err error) {
		group := state.GetGroup(list[index].Neighborhood.Number)
		list[index].Route, _, err = s.signRoute(state, group, group)
		return err
	})
}

// ListRosters returns the rosters of the unsettled intervals of each neighborhood in ids.
// If ids is empty, it covers all neighborhoods.
func (s *Service) ListRosters(ids []string) (ledger.RosterSummaries, error) {
	state := s.ledger.GetState()
	if len(ids) == 0 {
		for _, group := range state.Groups() {
			ids = append(ids, group.Id)
		}
	}
	groups := indexGroups(state)
	var rosters ledger.RosterSummaries
	for _, id := range ids {
		group, err := groups.findGroup(id)
		if err != nil {
			return nil, err
		}
		rosters = append(rosters, group.ListUnsettledRosters()...)
	}
	return rosters, nil
}
