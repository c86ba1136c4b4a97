package views

import (
	"fmt"
	"hash/maphash"
	"slices"
)

// Result is the outcome of Check.
type Result struct {
	// StateCount is the number of distinct states, up to permutation of replicas.
	StateCount int
	// Violated is empty if every property holds.
	Violated Property
	// Trace is an execution that ends in the violation.
	Trace []string
}

// frame is one state on the depth-first search stack.
type frame struct {
	fingerprint uint64
	step        step
}

type search struct {
	*Model
	seed    maphash.Seed
	visited map[uint64]struct{}
	stack   []frame
	// buffers holds one reusable transition slice per stack depth.
	buffers [][]transition
}

// Check explores every reachable state depth first, and stops at the first
// violation. States are stored as 64-bit fingerprints, so the probability that
// a collision omits one of n states is below n*n/2^65.
func (m *Model) Check() Result {
	s := &search{Model: m, seed: maphash.MakeSeed(), visited: map[uint64]struct{}{}}
	for _, initial := range m.listInitialStates() {
		_, memberCount := initial.countMembers(0, func(*replica) bool { return true })
		start := step{action: fmt.Sprintf("lead an active view of replicas 0 to %d", memberCount-1)}
		if violated := s.visitState(&initial, start); violated != "" {
			result := Result{StateCount: len(s.visited), Violated: violated}
			for _, entry := range s.stack {
				result.Trace = append(result.Trace, entry.step.String())
			}
			return result
		}
	}
	return Result{StateCount: len(s.visited)}
}

// visitState returns the violated property, and then leaves its trace on the stack.
func (s *search) visitState(current *state, incoming step) Property {
	sorted := *current
	s.sortReplicas(&sorted)
	fingerprint := maphash.Bytes(s.seed, getBytes(&sorted))
	if _, isVisited := s.visited[fingerprint]; isVisited {
		if s.closesFairCycle(fingerprint, incoming) {
			return Liveness
		}
		return ""
	}
	s.visited[fingerprint] = struct{}{}
	depth := len(s.stack)
	s.stack = append(s.stack, frame{fingerprint, incoming})
	if violated := s.findSafetyViolation(current); violated != "" {
		return violated
	}
	if s.isConcluded(current) {
		s.stack = s.stack[:depth]
		return ""
	}
	if depth == len(s.buffers) {
		s.buffers = append(s.buffers, nil)
	}
	transitions := s.appendTransitions(s.buffers[depth][:0], current)
	s.buffers[depth] = transitions
	isFinal := true
	for index := range transitions {
		t := &transitions[index]
		s.sendConfirms(&t.next)
		if s.clearDeadFields(&t.next); t.next == *current {
			continue
		}
		isFinal = isFinal && t.step.isOptional
		if violated := s.visitState(&t.next, t.step); violated != "" {
			return violated
		}
	}
	if isFinal && !s.isValidFinalState(current) {
		return Liveness
	}
	s.stack = s.stack[:depth]
	return ""
}

// closesFairCycle reports whether incoming returns to a state on the stack by
// steps none of which is optional. Without such cycles, every execution with
// finitely many optional steps ends, so liveness is a property of final states.
func (s *search) closesFairCycle(fingerprint uint64, incoming step) bool {
	for _, entry := range slices.Backward(s.stack) {
		if incoming.isOptional || entry.fingerprint == fingerprint {
			return !incoming.isOptional
		}
		incoming = entry.step
	}
	return false
}
