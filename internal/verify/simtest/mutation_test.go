package simtest

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/verify/overlaytest"
)

var areMutationsEnabled = flag.Bool("mutations", false,
	"search the seeds for a violation under each mutation, which takes minutes")

// mutation removes one rule from a copy of a production source file.
type mutation struct {
	name string
	// path is relative to the internal directory.
	path                  string
	original, replacement string
	expected              Property
}

var mutations = []mutation{
	{
		"ack_at_majority", "fog/replica/ingest.go",
		"l.isReplicated(l.acks[count].position, l.acks[count].write)",
		`l.isDurable(l.acks[count].write) && l.hasMajority(func(node uint32) bool {
			s := l.findSession(node)
			return node == l.node.Node || s != nil && s.isMember && s.durablePosition >= l.acks[count].position
		})`,
		DurableAcks,
	},
	{
		"confirm_in_older_view", "fog/replica/follower.go",
		"func (g *group) handleAppend(p *peer, message *rpc.Append) {",
		`func (g *group) handleAppend(p *peer, message *rpc.Append) {
			if message.View < g.adoptedView && g.records.PutEncoded(message.Records) == nil {
				confirm := &rpc.Confirm{View: message.View, Session: message.Session, Sequence: message.Sequence}
				g.send(p, &rpc.GroupMessage{Kind: &rpc.GroupMessage_Confirm{Confirm: confirm}})
				return
			}`,
		DurableAcks,
	},
	{
		"freeze_in_older_view", "center/ledger/freeze.go",
		"failure := checkActiveLeader(group, caller, request.GetView())",
		`failure := checkActiveLeader(group, caller, request.GetView())
		if request.GetView() < group.State.View.GetNumber() { failure = nil }`,
		DurableAcks,
	},
	{
		"omit_frozen_intervals", "fog/replica/group.go",
		"g.isSettled(interval) || slices.Contains(g.state.Frozen, interval)",
		"g.isSettled(interval) || g.leader != nil && g.leader.includedSets[interval] != nil",
		DurableAcks,
	},
	{
		"trust_one_restarted_disk", "center/ledger/views.go",
		"return areAllPresent && isAnyIntact",
		"_ = areAllPresent; return isAnyIntact",
		DurableAcks,
	},
	{
		"trust_restarted_majority", "center/ledger/views.go",
		"return areAllPresent && isAnyIntact",
		"return (areAllPresent || 2*len(ListAbsentMembers(earlier, view)) < len(earlier.Members)) && isAnyIntact",
		DurableAcks,
	},
	{
		"remove_restart_gate", "center/consensus/core/gate.go",
		"c.startRound(0)",
		"c.gate.phase = phaseOpen",
		Finality,
	},

	// The remaining mutations show that the other checks can fail.
	{
		"ack_before_fsync", "fog/replica/disk.go",
		"return write <= n.disk.syncedCount",
		"return true",
		DurableAcks,
	},
	{
		"withhold_during_outage", "fog/replica/service.go",
		"func (g *group) isInService() bool {",
		"func (g *group) isInService() bool { return true }; func (g *group) _() bool {",
		JustifiedWithholding,
	},
	{
		"never_replace_leader", "fog/replica/election.go",
		"func (g *group) proposeTakeover() {",
		"func (g *group) proposeTakeover() { if g.state.View != nil { return }",
		Liveness,
	},
	{
		"wait_for_leader_restart", "fog/replica/election.go",
		"func (g *group) proposeTakeover() {",
		"func (g *group) proposeTakeover() { if g.state.View != nil && g.adoptedLeader != g.node.Node { return }",
		Freshness,
	},
	{
		"loosen_dropout_limit", "protocol/roster/limits.go",
		"l.MaxMissingPermille/1000",
		"l.MaxMissingPermille/500",
		PrivacyFloor,
	},
	{
		"clip_negative_totals", "center/service/prepare.go",
		"outcome.Published, totalWh",
		"outcome.Published, max(totalWh, 0)",
		Exactness,
	},
}

// writeOverlay returns the path of a file for the -overlay flag of go test.
func (m mutation) writeOverlay(t *testing.T) string {
	sourcePath := requireValue(filepath.Abs(filepath.Join("..", "..", m.path)))
	source := string(requireValue(os.ReadFile(sourcePath)))
	if count := strings.Count(source, m.original); count != 1 {
		t.Fatalf("%s contains %q %d times, expected once: update the mutation", m.path, m.original, count)
	}
	return overlaytest.WriteOverlay(t, map[string]string{
		sourcePath: strings.Replace(source, m.original, m.replacement, 1),
	})
}

func TestEachMutationIsDetected(t *testing.T) {
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			overlayPath := m.writeOverlay(t)
			if !*areMutationsEnabled {
				t.Skip("the mutation still applies; searching the seeds requires -mutations")
			}
			output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off",
				"-timeout=0",
				".", "-run=^TestSeeds$", "-seeds=10000", "-stop-at="+string(m.expected)).CombinedOutput()
			detection := regexp.MustCompile(`seed (\d+): ` + string(m.expected) +
				` .*`).FindStringSubmatch(string(output))
			if detection == nil {
				t.Fatalf("no seed violated %s; go test returned %v:\n%.2000s", m.expected, err, output)
			}
			t.Log(detection[0])
			if violation := Run(DrawPlan(requireValue(strconv.ParseUint(detection[1], 10, 64))),
				nil).Violation; violation != nil {
				t.Errorf("that seed also fails without the mutation: %v", violation)
			}
		})
	}
}
