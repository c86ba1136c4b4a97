package leadership

import (
	"fmt"
	"hash/maphash"
	"slices"
)

// Result is the outcome of Check.
type Result struct {
	StateCount int
	// Violated is empty if every property holds. Trace is then empty too, and is
	// otherwise a shortest execution that violates it.
	Violated Property
	Trace    []string
}

type action struct {
	name  string
	apply func(*state)
}

func (m Model) listActions() []action {
	actions := []action{
		{"the interval closes", func(s *state) { s.isClosed = true }},
		{"the center is restored", m.restoreCenter},
		{"the center expires the interval", m.expireInterval},
	}
	addEach := func(count int, format string, apply func(*state, int)) {
		for index := range count {
			actions = append(actions, action{fmt.Sprintf(format, index), func(s *state) { apply(s, index) }})
		}
	}
	addEach(m.ReplicaCount, "replica %d leads the next term", func(s *state, node int) {
		// Nothing distinguishes the replicas before the first term.
		if node == 0 || s.termCount > 0 || s.restartCount > 0 {
			m.grantLeadership(s, node)
		}
	})
	addEach(m.ReplicaCount, "replica %d restarts", m.restartReplica)
	addEach(m.ReplicaCount, "replica %d restarts without its disk", m.loseDisk)
	addEach(m.ReplicaCount, "replica %d fsyncs", m.syncDisk)
	addEach(m.TermCount, "term %d receives the report", m.receiveReport)
	addEach(m.TermCount, "term %d proposes a freeze", m.proposeFreeze)
	addEach(m.TermCount, "the center stores a count of term %d", m.storeCount)
	addEach(m.TermCount, "the center commits the proposal of term %d", m.commitProposal)
	for node := range m.ReplicaCount {
		addMessage := func(text string, apply func(s *state, index, node int)) {
			addEach(m.TermCount, fmt.Sprintf("replica %d %s term %%d", node, text),
				func(s *state, index int) { apply(s, index, node) })
		}
		addMessage("answers the Sync of", m.answerSync)
		addMessage("has its reply merged by", m.mergeReply)
		addMessage("stores the report for", m.acceptAppend)
	}
	return actions
}

// runEagerActions takes the steps that disable no other step and only add to what the
// properties require. Taking them at once therefore hides no violation.
func (m Model) runEagerActions(s *state) {
	for index := range int(s.termCount) {
		t := &s.terms[index]
		m.acceptAppend(s, index, int(t.leader))
		for node := range m.ReplicaCount {
			m.confirmAppend(s, index, node)
		}
		m.sendReceipt(s, index)
		if t.stored &^= t.confirmed; s.isReceipted {
			t.stored, t.confirmed = 0, 0
		}
	}
	m.sendAck(s)
}

// edge says how the search first reached a state: from which, and by which action.
type edge struct{ parent, action uint32 }

// Check explores every reachable state breadth first, and stops at the first violation.
// It stores 64-bit fingerprints, of which n collide with probability n*n/2^65.
func (m Model) Check() Result {
	actions, seed := m.listActions(), maphash.MakeSeed()
	visited := map[uint64]struct{}{maphash.Comparable(seed, state{}): {}}
	// States are numbered in the order of edges, which is also that of the queue.
	edges, queue, next := []edge{{}}, []state{{}}, new(state)
	for number := uint32(0); len(queue) > 0; number, queue = number+1, queue[1:] {
		for index, a := range actions {
			*next = queue[0]
			if a.apply(next); *next == queue[0] {
				continue
			}
			m.runEagerActions(next)
			fingerprint := maphash.Comparable(seed, *next)
			if _, isVisited := visited[fingerprint]; isVisited {
				continue
			}
			visited[fingerprint] = struct{}{}
			edges, queue = append(edges, edge{number, uint32(index)}), append(queue, *next)
			if violated := m.findViolation(next); violated != "" {
				return Result{len(edges), violated, traceLastState(edges, actions)}
			}
		}
	}
	return Result{StateCount: len(edges)}
}

func traceLastState(edges []edge, actions []action) (trace []string) {
	for number := uint32(len(edges) - 1); number != 0; number = edges[number].parent {
		trace = append(trace, actions[edges[number].action].name)
	}
	slices.Reverse(trace)
	return trace
}
