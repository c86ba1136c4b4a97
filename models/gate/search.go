package gate

import (
	"cmp"
	"hash/maphash"
	"slices"
)

// Result is the outcome of Check.
type Result struct {
	// StateCount is the number of states visited, after symmetry reduction.
	StateCount int
	// Violated is the property that Trace violates, or empty.
	Violated string
	Trace    []Step
}

type search struct {
	model   Model
	steps   []Step
	seed    maphash.Seed
	visited map[uint64]struct{}
	trace   []Step
}

// Check explores every reachable state, and stops at the first violation. It
// stores 64-bit fingerprints, of which n collide with probability n*n/2^65.
func (m Model) Check() Result {
	s := search{model: m, steps: m.listSteps(), seed: maphash.MakeSeed(), visited: map[uint64]struct{}{}}
	violated := s.exploreState(state{})
	return Result{len(s.visited), violated, m.shortenTrace(s.trace, violated)}
}

func (s *search) exploreState(current state) (violated string) {
	if violated := current.findViolation(); violated != "" {
		return violated
	}
	next := current
	for _, step := range s.steps {
		if !s.model.applyStep(&next, step) || next == current {
			continue
		}
		s.model.clearDeadState(&next)
		fingerprint := maphash.Comparable(s.seed, s.model.sortNodes(&next))
		if _, isVisited := s.visited[fingerprint]; !isVisited {
			s.visited[fingerprint] = struct{}{}
			s.trace = append(s.trace, step)
			if violated := s.exploreState(next); violated != "" {
				return violated
			}
			s.trace = s.trace[:len(s.trace)-1]
		}
		next = current
	}
	return ""
}

// clearDeadState erases what cannot affect a property once no campaign is left.
func (m Model) clearDeadState(s *state) {
	if s.campaignCount < m.MaxCampaigns || s.findViolation() != "" {
		return
	}
	if m.countNodes(s, func(n *node) bool { return n.role != follower }) == 0 {
		*s = state{campaignCount: m.MaxCampaigns}
		return
	}
	var contestedTerms bitSet
	for i := range s.nodes {
		if s.nodes[i].role == candidate {
			contestedTerms |= 1 << s.nodes[i].term
		}
	}
	for i := range s.nodes {
		s.nodes[i].voted = s.nodes[i].voted && contestedTerms.contains(int(s.nodes[i].term))
	}
}

// sortNodes returns a permutation of s that most symmetric states share.
func (m Model) sortNodes(s *state) state {
	var keys [maxNodeCount]uint64
	for i := range m.NodeCount {
		key := s.nodes[i].computeSortKey()
		keys[i] += key << 32
		for peer := range m.NodeCount {
			if s.nodes[i].replies.contains(peer) {
				keys[peer] += key
			}
		}
	}
	order := [maxNodeCount]int{0, 1, 2, 3, 4, 5}
	slices.SortFunc(order[:m.countPermanentVoters()], func(a, b int) int { return cmp.Compare(keys[a], keys[b]) })
	sorted := *s
	for i, source := range order {
		sorted.nodes[i] = s.nodes[source]
		sorted.nodes[i].replies = 0
		for j, peer := range order {
			if s.nodes[source].replies.contains(peer) {
				sorted.nodes[i].replies |= 1 << j
			}
		}
	}
	return sorted
}

// computeSortKey packs the fields that do not depend on node numbers.
func (n *node) computeSortKey() (key uint64) {
	for _, field := range [...]uint8{
		uint8(n.phase), uint8(n.role), n.term, n.peakTerm, n.log.findLastTerm(), n.fenceTerm, n.floor, n.highestReply,
		uint8(n.applied + n.roundStage),
	} {
		key = key*termLimit + uint64(field)
	}
	for _, flag := range [...]bool{n.voted, n.rolledBack, n.pollsAll, n.omitsVoter} {
		if key *= 2; flag {
			key++
		}
	}
	return key
}

// Replay executes the enabled steps of trace, and returns the first property
// that they violate, or "".
func (m Model) Replay(trace []Step) (violated string) {
	var s state
	for _, step := range trace {
		if m.applyStep(&s, step); s.findViolation() != "" {
			break
		}
	}
	return s.findViolation()
}

// shortenTrace removes each step that the violation does not need.
func (m Model) shortenTrace(trace []Step, violated string) []Step {
	for i := len(trace) - 1; i >= 0; i-- {
		if shorter := slices.Delete(slices.Clone(trace), i, i+1); m.Replay(shorter) == violated {
			trace, i = shorter, len(shorter)
		}
	}
	return trace
}
