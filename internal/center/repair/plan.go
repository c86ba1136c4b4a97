// Package repair gives the replicas of failed fog nodes to live ones, and returns them later. It does no I/O.
//
// Plan is a pure function of a Snapshot. The Controller observes the fog nodes, builds the snapshots, and turns each
// plan into a command for the ledger. See journal/self-repair.md.
package repair

import (
	"cmp"
	"slices"

	"fogsum.example/fogsum/internal/platform/placement"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	// A plan moves one mesh in meshesPerMove, or minMoveCount of them. Each move makes every replica of the mesh
	// fetch its configs, and every meter its route.
	meshesPerMove, minMoveCount = 200, 4
	// capacityFactor bounds the meters of a substitute, as a multiple of the most that the operator gives any node.
	capacityFactor = 2
)

// NodeState is what the center has observed of a fog node.
type NodeState uint8

// The states, from the worst to the best.
const (
	// Failed means Silent for the whole failure delay.
	Failed NodeState = iota
	// Failing means that the node will be Failed within a few rounds.
	Failing
	// Silent means that no center node has had a recent request.
	Silent
	// Live is the opposite of Silent.
	Live
	// Stable means Live, without a restart, for the whole failure delay.
	Stable
)

// Node is a fog node.
type Node struct {
	Number        uint32
	FailureDomain string
	State         NodeState
	// IsSuspended means that the node neither loses nor gains a replica.
	IsSuspended bool
}

// Mesh is a mesh with meters.
type Mesh struct {
	Definition *rpc.Mesh
	MeterCount int
	// Members has the leader, and the replicas that have its records. It is empty unless the leader is live.
	Members []uint32
	// KnownReplicas are those that the meters of every neighborhood have had the time to learn.
	KnownReplicas []uint32
	// ListRendezvousNodes returns the nodes that the meters ask when no replica answers.
	ListRendezvousNodes func(*rpc.Mesh) []uint32
	// HasReported is false while the meters may have nothing but their route files.
	HasReported bool
	// HasReportedSinceChange means that they have also reported since the newest replica joined.
	HasReportedSinceChange bool
	// IsIdle means that no total of the mesh is between its close and its deadline.
	IsIdle bool
}

// Snapshot is the input of Plan. Every node that Meshes names is in Nodes.
type Snapshot struct {
	Nodes  []Node
	Meshes []Mesh
}

// Move gives a mesh other replicas.
type Move struct {
	Previous *rpc.Mesh
	Replicas []uint32
}

type planner struct {
	nodes    map[uint32]Node
	fleet    *placement.Fleet
	capacity int
}

// Plan returns the next moves, the most urgent first, and the meshes with a failed replica that no node can take.
// It takes time in the order of (nodes + meshes) * log(nodes + meshes).
func Plan(snapshot Snapshot) (moves []Move, blocked []*rpc.Mesh) {
	p, maxMoveCount := newPlanner(snapshot), max(len(snapshot.Meshes)/meshesPerMove, minMoveCount)
	for _, m := range p.sortByUrgency(snapshot.Meshes) {
		replicas, isBlocked := p.replaceFailed(m)
		if isBlocked {
			blocked = append(blocked, m.Definition)
		}
		if slices.Equal(replicas, m.Definition.Replicas) {
			replicas = p.returnHome(m)
		}
		// A move restarts the leader's collection, unless there is no leader, or no meter reaches it.
		isDue := m.IsIdle || len(m.Members) == 0 || p.isStranded(m)
		if !slices.Equal(replicas, m.Definition.Replicas) && isDue && len(moves) < maxMoveCount {
			home := m.Definition.ListHomeReplicas()
			for _, node := range rpc.SubtractNodes(replicas, slices.Concat(home, m.Definition.Replicas)) {
				p.fleet.AddLoad(node, m.MeterCount)
			}
			moves = append(moves, Move{m.Definition, sortByPreference(replicas, home)})
		}
	}
	return moves, blocked
}

// newPlanner counts a mesh as load of its home replicas too, which leaves room for its return.
func newPlanner(snapshot Snapshot) *planner {
	p, candidates := &planner{nodes: make(map[uint32]Node)}, make([]placement.Node, len(snapshot.Nodes))
	for index, node := range snapshot.Nodes {
		p.nodes[node.Number] = node
		candidates[index] = placement.Node{
			Number: node.Number, FailureDomain: node.FailureDomain, IsExcluded: !p.isAvailable(node.Number),
		}
	}
	p.fleet = placement.NewFleet(candidates)
	homeLoads := make(map[uint32]int)
	for _, m := range snapshot.Meshes {
		home := m.Definition.ListHomeReplicas()
		for _, node := range home {
			homeLoads[node] += m.MeterCount
			p.capacity = max(p.capacity, capacityFactor*homeLoads[node])
		}
		for _, node := range slices.Concat(home, rpc.SubtractNodes(m.Definition.Replicas, home)) {
			p.fleet.AddLoad(node, m.MeterCount)
		}
	}
	return p
}

func (p *planner) isLive(node uint32) bool { return p.nodes[node].State >= Live }

func (p *planner) isAvailable(node uint32) bool { return p.isLive(node) && !p.nodes[node].IsSuspended }

func (p *planner) hasLiveKnownReplica(m *Mesh) bool {
	return slices.ContainsFunc(m.KnownReplicas, p.isLive)
}

// isStranded reports whether the meters of m may know no replica that is live.
func (p *planner) isStranded(m *Mesh) bool {
	return !p.hasLiveKnownReplica(m) && !m.HasReportedSinceChange
}

func selectNodes(nodes []uint32, isSelected func(node uint32) bool) []uint32 {
	return slices.DeleteFunc(slices.Clone(nodes), func(node uint32) bool { return !isSelected(node) })
}

// sortByUrgency returns the meshes that may need a move: the stranded ones first, and then by their silent replicas.
func (p *planner) sortByUrgency(meshes []Mesh) (sorted []*Mesh) {
	urgencies := make(map[*Mesh]int)
	for index := range meshes {
		m := &meshes[index]
		replicas := m.Definition.Replicas
		if urgencies[m] = len(replicas) - len(selectNodes(replicas, p.isLive)); p.isStranded(m) {
			urgencies[m] += len(replicas)
		}
		if urgencies[m] > 0 || len(m.Definition.HomeReplicas) > 0 {
			sorted = append(sorted, m)
		}
	}
	slices.SortStableFunc(sorted, func(a, b *Mesh) int {
		return cmp.Or(urgencies[b]-urgencies[a], b.MeterCount-a.MeterCount)
	})
	return sorted
}

// replaceFailed returns the replicas of m with a substitute for each failed one, or with that one if isBlocked.
// A node that only the center has lost still serves the leader, and stays.
func (p *planner) replaceFailed(m *Mesh) (replicas []uint32, isBlocked bool) {
	failed := selectNodes(m.Definition.Replicas, func(node uint32) bool {
		return p.nodes[node].State == Failed && !p.nodes[node].IsSuspended && !slices.Contains(m.Members, node)
	})
	// Nodes that have stopped together leave in one move, although their last requests had different times.
	awaitsOther := slices.ContainsFunc(m.Definition.Replicas, func(node uint32) bool {
		return p.nodes[node].State == Failing
	})
	if len(failed) == 0 || awaitsOther || !m.HasReported && !p.hasLiveKnownReplica(m) {
		return m.Definition.Replicas, false
	}
	request := placement.Request{
		Replicas: rpc.SubtractNodes(m.Definition.Replicas, failed), Failed: failed, MaxLoad: p.capacity - m.MeterCount,
	}
	if !p.hasLiveKnownReplica(m) {
		// As a replica, a rendezvous node answers every meter. Otherwise it answers two a second.
		request.Preferred = m.ListRendezvousNodes(m.Definition)
	}
	for index := range failed {
		home := selectNodes(rpc.SubtractNodes(m.Definition.HomeReplicas, request.Replicas), p.isAvailable)
		if len(home) > 0 {
			request.Replicas = append(request.Replicas, home[0])
		} else if node, found := p.fleet.ChooseNode(request); found {
			request.Replicas = append(request.Replicas, node)
		} else if index == 0 {
			return m.Definition.Replicas, true
		} else {
			// The last ones are substitutes, which no meter has known for longer than the others.
			return append(request.Replicas, failed[:len(failed)-index]...), true
		}
	}
	return request.Replicas, false
}

// returnHome returns the replicas of m with the home replicas that may replace their substitutes now.
func (p *planner) returnHome(m *Mesh) []uint32 {
	replicas, home := m.Definition.Replicas, m.Definition.ListHomeReplicas()
	for _, node := range selectNodes(rpc.SubtractNodes(home, replicas), p.isAvailable) {
		leaving, found := p.chooseLeaving(rpc.SubtractNodes(replicas, home), node)
		staying := rpc.SubtractNodes(replicas, []uint32{leaving})
		switch {
		case !found:
		case p.isStranded(m):
			// The meters may know only the home replicas, or some may have just learned the substitutes.
			if !p.isLive(leaving) || slices.ContainsFunc(rpc.SubtractNodes(staying, home), p.isLive) {
				replicas = append(staying, node)
			}
		case p.nodes[node].State == Stable && p.canServe(m, staying):
			return append(staying, node)
		}
	}
	return replicas
}

// chooseLeaving returns the substitute that returning replaces: one that is silent, or else one of its failure domain.
func (p *planner) chooseLeaving(substitutes []uint32, returning uint32) (_ uint32, found bool) {
	substitutes = selectNodes(substitutes, func(node uint32) bool { return !p.nodes[node].IsSuspended })
	for _, isChosen := range []func(node uint32) bool{
		func(node uint32) bool { return !p.isLive(node) },
		func(node uint32) bool { return p.nodes[node].FailureDomain == p.nodes[returning].FailureDomain },
		func(uint32) bool { return true },
	} {
		if chosen := selectNodes(substitutes, isChosen); len(chosen) > 0 {
			return chosen[len(chosen)-1], true
		}
	}
	return 0, false
}

// canServe reports whether staying has a live node, and each such node has the leader's records and is known.
// Successive returns are therefore deployment.RouteDelayIntervals apart.
func (p *planner) canServe(m *Mesh, staying []uint32) bool {
	live := selectNodes(staying, p.isLive)
	return len(live) > 0 && len(rpc.SubtractNodes(live, m.Members))+len(rpc.SubtractNodes(live, m.KnownReplicas)) == 0
}

// sortByPreference puts the home replicas first, in their order, because the meters may not know a substitute yet.
func sortByPreference(replicas, home []uint32) []uint32 {
	present := selectNodes(home, func(node uint32) bool { return slices.Contains(replicas, node) })
	return append(present, rpc.SubtractNodes(replicas, home)...)
}
