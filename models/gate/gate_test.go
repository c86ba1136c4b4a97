package gate

import (
	"flag"
	"fmt"
	"slices"
	"testing"
)

var runsLong = flag.Bool("long", false, "also check the configurations that take minutes and gigabytes")

func describeModel(m Model) string {
	return fmt.Sprintf("nodes=%d,terms=%d,restarts=%d,campaigns=%d,change=%+d",
		m.NodeCount, m.MaxTerm, m.MaxRestarts, m.MaxCampaigns, m.Change)
}

func TestGateIsSafe(t *testing.T) {
	models := []Model{
		{NodeCount: 3, MaxTerm: 3, MaxRestarts: 1, MaxCampaigns: 3},
		{NodeCount: 3, MaxTerm: 3, MaxRestarts: 2, MaxCampaigns: 2},
		{NodeCount: 4, MaxTerm: 3, MaxRestarts: 1, MaxCampaigns: 2},
		{NodeCount: 5, MaxTerm: 3, MaxRestarts: 1, MaxCampaigns: 2},
	}
	if *runsLong {
		models = append(models,
			Model{NodeCount: 4, MaxTerm: 3, MaxRestarts: 2, MaxCampaigns: 2},
			Model{NodeCount: 6, MaxTerm: 3, MaxRestarts: 1, MaxCampaigns: 2},
			Model{NodeCount: 4, MaxTerm: 3, MaxRestarts: 1, MaxCampaigns: 2, Change: AddVoter},
			Model{NodeCount: 4, MaxTerm: 3, MaxRestarts: 1, MaxCampaigns: 2, Change: RemoveVoter},
			Model{NodeCount: 3, MaxTerm: 3, MaxRestarts: 3, MaxCampaigns: 2},
			Model{NodeCount: 3, MaxTerm: 4, MaxRestarts: 2, MaxCampaigns: 3},
			Model{NodeCount: 5, MaxTerm: 3, MaxRestarts: 1, MaxCampaigns: 3})
	}
	for _, m := range models {
		t.Run(describeModel(m), func(t *testing.T) {
			t.Parallel()
			result := m.Check()
			t.Logf("%d states", result.StateCount)
			if result.Violated != "" {
				t.Errorf("violated %q: %q", result.Violated, result.Trace)
			}
		})
	}
}

func TestEachWeakeningIsUnsafe(t *testing.T) {
	for _, c := range []struct {
		name  string
		model Model
	}{
		{"NoGate", Model{3, 3, 1, 2, NoGate, NoChange}},
		{"NoFloor", Model{3, 3, 1, 2, NoFloor, NoChange}},
		{"OmitOfOddCount", Model{3, 3, 1, 2, OmitOfOddCount, NoChange}},
		{"NoFence", Model{5, 3, 1, 2, NoFence, NoChange}},
		{"NoPreVoteTerm", Model{5, 2, 1, 3, NoPreVoteTerm, NoChange}},
		{"VoteInFenceTerm", Model{5, 1, 1, 2, VoteInFenceTerm, NoChange}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			result := c.model.Check()
			t.Logf("violated %q after %d states: %q", result.Violated, result.StateCount, result.Trace)
			if result.Violated == "" {
				t.Error("found no violation")
			}
		})
	}
}

// listRoundSteps returns the steps of a gate round of node with peers.
func listRoundSteps(node int, peers ...int) (steps []Step) {
	for _, peer := range peers {
		steps = append(steps, Step{Action: GetReply, Node: node, Peer: peer})
	}
	return append(steps, Step{Action: CompleteRound, Node: node})
}

func listElectionSteps(node int, voters ...int) []Step {
	steps := []Step{{Action: Campaign, Node: node}}
	for _, voter := range voters {
		steps = append(steps, Step{Action: GetVote, Node: node, Peer: voter})
	}
	return steps
}

// listCommitSteps returns the steps in which nodes[0] commits the entry of term on nodes.
func listCommitSteps(term uint8, nodes ...int) (steps []Step) {
	for _, node := range nodes {
		steps = append(steps, Step{Append, node, 0, term, term})
	}
	return append(steps, Step{Action: Commit, Node: nodes[0]})
}

// checkCounterexample replays a trace that a search would take too long to find.
// It starts after nodes 0 to 2 of five have committed an entry, and nodes 0 and 1
// have lost their disks.
func checkCounterexample(t *testing.T, weakening Weakening, steps ...[]Step) {
	t.Helper()
	trace := slices.Concat(
		listElectionSteps(0, 1, 2),
		listCommitSteps(1, 0, 1, 2),
		[]Step{{Action: RollBack, Node: 0}, {Action: RollBack, Node: 1}},
		slices.Concat(steps...))
	checkTrace(t, Model{NodeCount: 5, MaxTerm: 4, MaxRestarts: 3, MaxCampaigns: 3}, weakening, trace)
}

// checkTrace requires that trace loses an entry with weakening, and only with it.
func checkTrace(t *testing.T, m Model, weakening Weakening, trace []Step) {
	t.Helper()
	if violated := m.Replay(trace); violated != "" {
		t.Errorf("the gate violated %q", violated)
	}
	m.Weakening = weakening
	if violated := m.Replay(trace); violated != LeaderCompleteness {
		t.Errorf("the weakened gate violated %q, expected %q", violated, LeaderCompleteness)
	}
}

func TestGatedPeersMustNotCount(t *testing.T) {
	checkCounterexample(t, CountGatedPeers,
		listRoundSteps(1, 2, 3, 4), []Step{{Action: LearnTerm, Node: 3, Term: 1}},
		listRoundSteps(1, 0, 3, 4), listElectionSteps(3, 1, 4))
}

func TestEntryMovesBehindRoundWithoutSessions(t *testing.T) {
	checkCounterexample(t, NoSessions,
		listRoundSteps(0, 2, 3, 4), listRoundSteps(1, 2, 3, 4),
		// Node 1 hears from all but node 2, which holds the only copy.
		[]Step{{Action: PollAll, Node: 1}}, listRoundSteps(1, 0, 3, 4),
		// Node 0 recovers the entry. Node 2 then loses it, and replies.
		listRoundSteps(0, 2, 3, 4), listElectionSteps(2, 0, 3),
		[]Step{{Append, 0, 0, 3, 3}, {Action: RollBack, Node: 2}}, listRoundSteps(1, 2),
		listElectionSteps(3, 1, 4),
	)
}

func TestVoterOfUnconfirmedMembershipMustNotBeOmitted(t *testing.T) {
	round := append([]Step{{Action: OmitVoter, Node: 1, Peer: 0}}, listRoundSteps(1, 2, 3, 4, 5)...)
	m := Model{NodeCount: 6, MaxTerm: 3, MaxRestarts: 2, MaxCampaigns: 3, Change: AddVoter}
	checkTrace(t, m, NoConfirmation, slices.Concat(
		listElectionSteps(0, 1, 2), []Step{{Action: ProposeChange}}, listCommitSteps(1, 0, 1, 2, 3, 4, 5),
		// Node 1 has not applied the change, so three of five commit its entry.
		listElectionSteps(1, 0, 2), listCommitSteps(2, 1, 0, 2),
		[]Step{{Action: RollBack, Node: 1}, {Action: RollBack, Node: 2}},
		[]Step{{Action: AssumeChange, Node: 1}}, round, []Step{{Action: AssumeChange, Node: 1}}, round,
		listElectionSteps(3, 1, 4),
	))
}

func TestVoterMustNotBeOmittedWithAPendingChange(t *testing.T) {
	round := append([]Step{{Action: OmitVoter, Node: 1, Peer: 0}}, listRoundSteps(1, 2, 3)...)
	m := Model{NodeCount: 5, MaxTerm: 3, MaxRestarts: 1, MaxCampaigns: 3, Change: AddVoter}
	checkTrace(t, m, NoPendingCheck, slices.Concat(
		listElectionSteps(0, 1, 2), []Step{{Action: ProposeChange}}, listCommitSteps(1, 0, 1, 2, 3),
		// Only node 0 applies the change, and commits with two of the former four voters.
		[]Step{{Action: ApplyChange}}, listElectionSteps(0, 1, 4), listCommitSteps(2, 0, 1, 4),
		[]Step{{Action: RollBack, Node: 1}}, round, round, listElectionSteps(2, 1, 3),
	))
}

func TestColdStartWithoutOneVoterCommitsAfterGrowthToSix(t *testing.T) {
	m := Model{NodeCount: 6, MaxTerm: 4, MaxRestarts: 5, MaxCampaigns: 3, Change: AddVoter}
	change := []Step{{Action: ProposeChange}}
	trace := slices.Concat(
		listElectionSteps(0, 1, 2), change, listCommitSteps(1, 0, 1, 2, 3), []Step{{Action: ApplyChange}},
		listElectionSteps(0, 1, 2, 3), change, listCommitSteps(2, 0, 1, 2, 3),
		[]Step{{Action: RollBack, Node: 1}, {Action: RollBack, Node: 2}},
		[]Step{{Action: Restart, Node: 3}, {Action: Restart, Node: 4}, {Action: Restart, Node: 5}})
	running := []int{1, 2, 3, 4, 5}
	for _, node := range slices.Repeat(running, 2) {
		assumption := Step{Action: AssumeChange, Node: node}
		trace = append(trace, assumption, assumption, Step{Action: OmitVoter, Node: node, Peer: 0})
		trace = append(trace, listRoundSteps(node, slices.Delete(slices.Clone(running), node-1, node)...)...)
	}
	var s state
	for _, step := range slices.Concat(trace, listElectionSteps(3, 1, 2, 4), listCommitSteps(4, 3, 1, 2, 4)) {
		if !m.applyStep(&s, step) || s.findViolation() != "" {
			t.Fatalf("%q is disabled or violates %q", step, s.findViolation())
		}
	}
}

func TestHalfOfSixVotersLetsAFourthReturn(t *testing.T) {
	m := Model{NodeCount: 6, MaxTerm: 3, MaxRestarts: 1, MaxCampaigns: 2}
	round := append([]Step{{Action: PollHalf, Node: 3}}, listRoundSteps(3, 2, 4, 5)...)
	var s state
	for _, step := range slices.Concat(
		listElectionSteps(0, 1, 2, 3), listCommitSteps(1, 0, 1, 2, 3), []Step{{Action: RollBack, Node: 3}},
		round, round, listElectionSteps(2, 3, 4, 5), listCommitSteps(3, 2, 3, 4, 5),
	) {
		if !m.applyStep(&s, step) || s.findViolation() != "" {
			t.Fatalf("%q is disabled or violates %q", step, s.findViolation())
		}
	}
}
