package gate

import (
	"flag"
	"fmt"
	"slices"
	"testing"
)

var runsLong = flag.Bool("long", false, "also check the configurations that take minutes and gigabytes")

func describeModel(m Model) string {
	return fmt.Sprintf("nodes=%d,terms=%d,restarts=%d,campaigns=%d",
		m.NodeCount, m.MaxTerm, m.MaxRestarts, m.MaxCampaigns)
}

func TestGateIsSafe(t *testing.T) {
	models := []Model{
		{NodeCount: 3, MaxTerm: 3, MaxRestarts: 1, MaxCampaigns: 3},
		{NodeCount: 3, MaxTerm: 3, MaxRestarts: 2, MaxCampaigns: 2},
		{NodeCount: 5, MaxTerm: 3, MaxRestarts: 1, MaxCampaigns: 2},
	}
	if *runsLong {
		models = append(models,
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
		{"NoGate", Model{3, 3, 1, 2, NoGate}},
		{"NoFloor", Model{3, 3, 1, 2, NoFloor}},
		{"NoFence", Model{5, 3, 1, 2, NoFence}},
		{"NoPreVoteTerm", Model{5, 2, 1, 3, NoPreVoteTerm}},
		{"VoteInFenceTerm", Model{5, 1, 1, 2, VoteInFenceTerm}},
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

func listElectionSteps(node, firstVoter, secondVoter int) []Step {
	return []Step{
		{Action: Campaign, Node: node}, {Action: GetVote, Node: node, Peer: firstVoter},
		{Action: GetVote, Node: node, Peer: secondVoter},
	}
}

// checkCounterexample replays a trace that a search would take too long to find.
// It starts after nodes 0 to 2 of five have committed an entry, and nodes 0 and 1
// have lost their disks.
func checkCounterexample(t *testing.T, weakening Weakening, steps ...[]Step) {
	t.Helper()
	trace := slices.Concat(
		listElectionSteps(0, 1, 2),
		[]Step{{Append, 0, 0, 1, 1}, {Append, 1, 0, 1, 1}, {Append, 2, 0, 1, 1}, {Action: Commit}},
		[]Step{{Action: RollBack, Node: 0}, {Action: RollBack, Node: 1}},
		slices.Concat(steps...))
	m := Model{NodeCount: 5, MaxTerm: 4, MaxRestarts: 3, MaxCampaigns: 3}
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
