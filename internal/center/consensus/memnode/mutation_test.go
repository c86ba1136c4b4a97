package memnode

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/verify/overlaytest"
)

// TestScenariosDetectEachRemovedRule compiles the core without one rule, and
// requires a scenario to fail for the expected reason.
func TestScenariosDetectEachRemovedRule(t *testing.T) {
	const lostEntry = "two histories were committed|a read saw index"
	for _, mutation := range []struct {
		name, file string
		// replacements alternates original and mutated text.
		replacements          []string
		scenario, expectedLog string
	}{
		{
			"plain library", "gate.go", []string{"c.startRound(0)", "c.gate.phase = phaseOpen"},
			"TestRollbackOfBareMajorityMember", lostEntry,
		},
		{
			"no floor", "gate.go", []string{"g.phase, g.floor = phaseCatchUp, floor", "g.phase = phaseCatchUp"},
			"TestRollbackOfBareMajorityMember/nodes=3", lostEntry,
		},
		{
			"gated peers count", "gate.go", []string{"if reply.Open {", "if member.Node != c.node {"},
			"TestRollbackOfBareMajorityMember", lostEntry,
		},
		{"no fence", "gate.go", []string{
			"c.raiseTerm(poll.MinTerm)", "if from == c.node { c.raiseTerm(poll.MinTerm) }",
			"Term: c.log.hardState.GetTerm()", "Term: max(poll.MinTerm, c.log.hardState.GetTerm())",
		}, "TestAcknowledgmentOutlivesItsDisk", lostEntry},
		{
			"no pre-vote term", "core.go", []string{"c.raiseTerm(max(m.GetTerm(), 1) - 1)", ""},
			"TestVoteOutlivesItsDisk", "after it had voted in term",
		},
		{
			"no repeated poll", "gate.go", []string{"g.phase == phaseOpen || c.hasLeader()", "g.phase >= phaseCatchUp"},
			"TestUnreachableFloorIsLowered", "no progress",
		},
		{
			"odd size omits a voter", "gate.go", []string{"voterCount%2 == 0 &&", ""},
			"TestRollbackOfBareMajorityMember", lostEntry,
		},
		{
			"fewer than half are open", "gate.go", []string{"requiredOpenCount--", "requiredOpenCount -= 2"},
			"TestRestartWithFewerThanHalfOfTheVotersWaits", lostEntry,
		},
		{
			"no confirmation", "gate.go", []string{"membership.Confirmed &&", ""},
			"TestColdStartJustAfterGrowthWaitsForAllVoters", lostEntry,
		},
		{
			"no pending change", "gate.go", []string{"reply.PendingChangeIndex > membership.Index", "false"},
			"TestColdStartWithAPendingChangeWaitsForAllVoters", lostEntry,
		},
	} {
		t.Run(mutation.name, func(t *testing.T) {
			t.Parallel()
			path, source := mutateSource(t, mutation.file, mutation.replacements)
			overlay := overlaytest.WriteOverlay(t, map[string]string{path: source})
			output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-run",
				mutation.scenario, ".").CombinedOutput()
			if err == nil || !regexp.MustCompile(mutation.expectedLog).Match(output) {
				t.Errorf("%s did not fail with %q:\n%s", mutation.scenario, mutation.expectedLog, output)
			}
		})
	}
}

// mutateSource returns the absolute path and the mutated content of a file of package core.
func mutateSource(t *testing.T, file string, replacements []string) (path, source string) {
	t.Helper()
	path, err := filepath.Abs(filepath.Join("..", "core", file))
	if err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for i := 0; i < len(replacements); i += 2 {
		if count := strings.Count(string(content), replacements[i]); count != 1 {
			t.Fatalf("%s contains %q %d times, expected once", file, replacements[i], count)
		}
	}
	return path, strings.NewReplacer(replacements...).Replace(string(content))
}
