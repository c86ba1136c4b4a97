package leadership

import (
	"fmt"
	"slices"

	fog "fogsum.example/fogsum/internal/fog/leadership"
)

// The properties of takeovers in a partition that lasts.
const (
	NoAlternation      Property = "no_alternation"
	ServedMesh         Property = "served_mesh"
	NoNeedlessTakeover Property = "no_needless_takeover"
)

// The weakenings of the takeover rule.
const (
	ForgetOwnShortfall   Weakening = "forget_own_shortfall"
	AssumeMetersHeard    Weakening = "assume_meters_heard"
	IgnoreMeters         Weakening = "ignore_meters"
	IgnoreLeaderReports  Weakening = "ignore_leader_reports"
	PreferNoIncumbent    Weakening = "prefer_no_incumbent"
	FailBackInAPartition Weakening = "fail_back_in_a_partition"
)

// TakeoverModel applies the fog nodes' own Fitness in every partition of one mesh, with the takeovers in every order.
type TakeoverModel struct {
	// The meters form GroupCount groups, each of which a replica hears or not. Group k has 2^k meters, so that a set
	// of groups is also its number of meters. Any missing group puts a total below its floor.
	ReplicaCount, GroupCount int
	// HasEarlierPartition lets each replica start with any shortfall.
	HasEarlierPartition bool
	Weakening           Weakening
}

// topology is a partition. A crashed replica is one without links and without the center.
type topology struct {
	// links holds the replicas that each one reaches, with itself.
	links     [maxReplicaCount]bitSet
	hasCenter bitSet
	// heard holds the groups of meters that each replica exchanges datagrams with.
	heard [maxReplicaCount]bitSet
}

// hasRoute allows for one replica that forwards.
func (t *topology) hasRoute(a, b int) bool { return t.links[a]&t.links[b] != 0 }

type takeoverState struct {
	leader uint8
	// isMeasured means that the leader has had the time to report its shortfall.
	isMeasured bool
	// shortfalls holds the groups that were missing in the last status that each replica has had from a leader.
	shortfalls [maxReplicaCount]bitSet
}

// takeoverSearch is a depth-first search of the states of one topology.
type takeoverSearch struct {
	TakeoverModel
	topology
	isFinished map[takeoverState]bool
	path       []takeoverState
	result     Result
}

func (m *takeoverSearch) listAllGroups() bitSet { return 1<<m.GroupCount - 1 }

func (m *takeoverSearch) hasMajority(node int) bool {
	return 2*m.links[node].countElements() > m.ReplicaCount
}

// listUnserved returns the groups that node would lack as the leader.
func (m *takeoverSearch) listUnserved(node int) bitSet {
	unserved := m.listAllGroups()
	for gateway := range m.ReplicaCount {
		if m.hasRoute(node, gateway) {
			unserved &^= m.heard[gateway]
		}
	}
	return unserved
}

// sendStatus gives the leader's shortfall to the replicas that it reaches.
func (m *takeoverSearch) sendStatus(s takeoverState, shortfall bitSet) takeoverState {
	for node := range m.ReplicaCount {
		if m.links[s.leader].contains(node) {
			s.shortfalls[node] = shortfall
		}
	}
	return s
}

// isFitter is Follower.observeMesh, once the heartbeats and the center have shown node all that they can.
func (m *takeoverSearch) isFitter(s takeoverState, node int) bool {
	leader := int(s.leader)
	isFailback := node == 0 && m.links[node].contains(leader) &&
		(m.links[node]|m.links[leader] == m.links[node] || m.Weakening == FailBackInAPartition)
	own := fog.Fitness{
		IsAvailable: m.hasCenter.contains(node), HasMajority: m.hasMajority(node), IsPreferred: isFailback,
	}
	other := fog.Fitness{IsAvailable: m.hasCenter.contains(leader), IsPreferred: !isFailback}
	if m.Weakening == PreferNoIncumbent {
		own.IsPreferred, other.IsPreferred = true, false
	}
	if other.HasMajority = m.hasMajority(leader); !m.links[node].contains(leader) {
		other.HasMajority = 2*(m.links[node]&^m.links[leader]).countElements() <= m.ReplicaCount
	}
	if m.hasRoute(node, leader) {
		return own.IsAvailable && own.Exceeds(other)
	}
	missing := s.shortfalls[leader]
	heardMissing := missing & m.heard[node]
	sideCount := int(s.shortfalls[node] &^ heardMissing)
	switch m.Weakening {
	case ForgetOwnShortfall:
		sideCount = 0
	case IgnoreMeters:
		missing, sideCount = 0, 0
	case IgnoreLeaderReports:
		other.IsAvailable = false
	default:
	}
	other.MissingCount = int(missing)
	own.MissingCount = fog.EstimateMissingCount(int(missing), sideCount,
		heardMissing != 0 || m.Weakening == AssumeMetersHeard)
	return own.IsAvailable && own.Exceeds(other)
}

func (m *takeoverSearch) listSuccessors(s takeoverState) (successors []takeoverState) {
	if !s.isMeasured && m.hasCenter.contains(int(s.leader)) {
		next := m.sendStatus(s, m.listUnserved(int(s.leader)))
		next.isMeasured = true
		successors = append(successors, next)
	}
	for node := range m.ReplicaCount {
		if node != int(s.leader) && m.isFitter(s, node) {
			next := takeoverState{leader: uint8(node), shortfalls: s.shortfalls}
			successors = append(successors, m.sendStatus(next, 0))
		}
	}
	return successors
}

// isServed reports whether the leader of a final state has the center if any replica does, and every meter if a replica
// with the center hears them all.
func (m *takeoverSearch) isServed(s takeoverState) bool {
	for node := range m.ReplicaCount {
		if !m.hasCenter.contains(node) {
			continue
		}
		// A replica takes a meter for unreachable until it hears it, and hears none that the leader serves.
		isComplete := m.heard[node] == m.listAllGroups() && !m.HasEarlierPartition
		if !m.hasCenter.contains(int(s.leader)) || isComplete && m.listUnserved(int(s.leader)) != 0 {
			return false
		}
	}
	return true
}

// isNeedless reports whether node replaces a leader that has the center and a majority, although it is not the primary
// and hears no meter that the leader lacks.
func (m *takeoverSearch) isNeedless(leader, node int) bool {
	return node != leader && node != 0 && m.hasCenter.contains(leader) && m.hasMajority(leader) &&
		m.listUnserved(leader)&m.heard[node] == 0
}

func (m *takeoverSearch) visitState(s takeoverState) (violated Property) {
	if m.isFinished[s] {
		return ""
	}
	isCycle := slices.Contains(m.path, s)
	if m.path = append(m.path, s); isCycle {
		return NoAlternation
	}
	m.result.StateCount++
	successors := m.listSuccessors(s)
	if len(successors) == 0 && !m.isServed(s) {
		return ServedMesh
	}
	for _, next := range successors {
		if violated = m.visitState(next); violated != "" {
			return violated
		} else if m.isNeedless(int(s.leader), int(next.leader)) {
			m.path = append(m.path, next)
			return NoNeedlessTakeover
		}
	}
	m.path, m.isFinished[s] = m.path[:len(m.path)-1], true
	return ""
}

// takeBits removes the lowest count bits from number.
func takeBits(number *int, count int) (taken bitSet) {
	taken = bitSet(*number & (1<<count - 1))
	*number >>= count
	return taken
}

func (m *takeoverSearch) setTopology(number int) {
	m.topology = topology{}
	for node := range m.ReplicaCount {
		m.links[node] = takeBits(&number, node) | 1<<node
		for other := range node {
			if m.links[node].contains(other) {
				m.links[other] |= 1 << node
			}
		}
		m.heard[node] = takeBits(&number, m.GroupCount)
	}
	m.hasCenter = takeBits(&number, m.ReplicaCount)
}

func (m *takeoverSearch) listInitialStates() (states []takeoverState) {
	shortfallBitCount := 0
	if m.HasEarlierPartition {
		shortfallBitCount = m.GroupCount
	}
	for combination := range 1 << (shortfallBitCount * m.ReplicaCount) {
		var s takeoverState
		for node := range m.ReplicaCount {
			s.shortfalls[node] = takeBits(&combination, shortfallBitCount)
		}
		for s.leader = range uint8(m.ReplicaCount) {
			states = append(states, m.sendStatus(s, 0))
		}
	}
	return states
}

// Check explores every partition from every leader, and stops at the first violation.
func (m TakeoverModel) Check() Result {
	search, n := takeoverSearch{TakeoverModel: m, isFinished: map[takeoverState]bool{}}, m.ReplicaCount
	for number := range 1 << (n*(n-1)/2 + n*m.GroupCount + n) {
		search.setTopology(number)
		clear(search.isFinished)
		for _, s := range search.listInitialStates() {
			if search.result.Violated = search.visitState(s); search.result.Violated != "" {
				search.result.Trace = search.describePath()
				return search.result
			}
		}
	}
	return search.result
}

func (m *takeoverSearch) describePath() (trace []string) {
	for node := range m.ReplicaCount {
		trace = append(trace, fmt.Sprintf("replica %d: links %05b, center %t, heard groups %02b",
			node, m.links[node], m.hasCenter.contains(node), m.heard[node]))
	}
	for _, s := range m.path {
		trace = append(trace, fmt.Sprintf("replica %d leads: measured %t, shortfalls %v",
			s.leader, s.isMeasured, s.shortfalls[:m.ReplicaCount]))
	}
	return trace
}
