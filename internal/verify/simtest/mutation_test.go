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
		"ack_before_the_outcome", "fog/ack/receipts.go",
		"reply.interval, reply.status)",
		"reply.interval, map[bool]wire.Status{false: reply.status, true: wire.StatusIncluded}[reply.interval != 0])",
		DurableAcks,
	},
	{
		"ack_an_excluded_report", "fog/ack/outcomes.go",
		"status.ForSlot(included, m.Slot)",
		"status.ForSlot(slotset.NewFull(8*len(included)), m.Slot)",
		DurableAcks,
	},
	{
		"receipt_without_a_majority", "fog/replication/group.go",
		"return f.hasBatch(batch) })",
		"return true })",
		DurableReceipts,
	},
	{
		"receipt_before_fsync", "fog/replication/log.go",
		"return s.durable",
		"return s.stored",
		DurableReceipts,
	},
	{
		"freeze_without_a_merge", "fog/replication/group.go",
		"g.putRecords(reply.Records, p.Node, g.mergeRecord)",
		"g.putRecords(nil, p.Node, g.mergeRecord)",
		DurableReceipts,
	},
	{
		"freeze_under_an_old_fence", "center/ledger/exchange.go",
		"kind.Freeze.Fence); result == nil",
		"kind.Freeze.Fence); result == nil || kind.Freeze.Fence < u.GetMesh(group.Mesh).Fence",
		DurableReceipts,
	},
	{
		"ignore_meter_clocks", "fog/link/clock.go",
		"return c.median",
		"return origin",
		NoEarlyDecision,
	},
	{
		"expire_by_server_clocks", "center/ledger/expiry.go",
		"min(overdueBefore, max(group.getExpiryProgress(), medianPassed))",
		"overdueBefore+0*medianPassed",
		NoEarlyDecision,
	},
	{
		"trust_one_center_clock", "center/clock/clock.go",
		"time.UnixMilli(findMedian(votes))",
		"time.UnixMilli(votes[0])",
		Freshness,
	},
	{
		"ignore_the_backhaul_round_trip", "fog/peer/peer.go",
		"p.tolerance + 3*p.roundTrip/2",
		"p.tolerance / 20",
		StableLeader,
	},
	{
		"remove_restart_gate", "center/consensus/core/gate.go",
		"c.startRound(0)",
		"c.gate.phase = phaseOpen",
		Finality,
	},
	{
		"count_an_unsent_report", "fog/total/advance.go",
		"Counted: slices.Clone(t.reported)",
		"Counted: slotset.Unite(slices.Clone(t.reported), slotset.New(0))",
		JustifiedWithholding,
	},
	{
		"never_withhold", "fog/total/count.go",
		"func (t *Total) needsCount() bool {",
		"func (t *Total) needsCount() bool { if t != nil { return false }",
		Freshness,
	},
	{
		"never_resume_a_total", "fog/total/state.go",
		"eventReportAdded: Requesting, ",
		"",
		NoFailure, // The total's invariant fails before the total is lost.
	},
	{
		"ignore_the_reports_of_a_suspended_total", "fog/total/reports.go",
		"report := t.getStoredReport(arrival.Slot)",
		"if t.state == Suspended { return false, nil }; report := t.getStoredReport(arrival.Slot)",
		NoLostTotal,
	},
	{
		"ignore_one_meter", "fog/settlement/reports.go",
		"case s.mesh.IsBeforeAcceptWindow(report.Interval) ||",
		"case m.Slot == 9 || s.mesh.IsBeforeAcceptWindow(report.Interval) ||",
		Inclusion,
	},
	{
		"never_replace_a_leader", "fog/leadership/follower.go",
		"func (f *Follower) Advance() {",
		"func (f *Follower) Advance() { if f.mesh.State.Fence > 0 { return }",
		Freshness,
	},
	{
		"never_ack_a_report", "fog/ack/outcomes.go",
		"return wire.StatusIncluded, result.included, true",
		"return wire.StatusPending, nil, true",
		Liveness,
	},
	{
		"wait_for_the_leader_to_restart", "fog/leadership/follower.go",
		"f.updateWatch(leader); leader == nil {",
		"f.updateWatch(leader); leader != nil { o.Leader = o.Self }; if true {",
		Freshness,
	},
	{
		"loosen_dropout_limit", "protocol/roster/limits.go",
		"l.MaxMissingPermille/1000",
		"l.MaxMissingPermille/500",
		PrivacyFloor,
	},
	{
		"clip_negative_totals", "center/service/subtotals.go",
		"o.TotalWh += sumWh",
		"o.TotalWh += max(sumWh, 0)",
		Exactness,
	},
	{
		"propose_the_latest_version", "center/ledger/version.go",
		"if command.GetFinalize() != nil {",
		"if command.GetFinalize() != nil || command.GetExchange() != nil {",
		NoFailure,
	},
	{
		"finalize_without_a_center_node", "center/service/versions.go",
		"if member.Latest == 0 {",
		"if member.Latest == 0 { continue } else if false {",
		NoFailure,
	},
}

// writeOverlay returns the path of a file for the -overlay flag of go test.
func (m mutation) writeOverlay(t *testing.T) string {
	sourcePath := requireValue(filepath.Abs(filepath.Join("..", "..", m.path)))
	content, err := os.ReadFile(sourcePath)
	if err != nil {
		t.Fatalf("%v: update the mutation", err)
	}
	source := string(content)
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
			detection := regexp.MustCompile(`seed (\d+) \(.*?\): ` + string(m.expected) +
				` .*`).FindStringSubmatch(string(output))
			if detection == nil {
				t.Fatalf("no seed violated %s; go test returned %v:\n%.2000s", m.expected, err, output)
			}
			t.Log(detection[0])
			violation := Run(drawSeedPlan(requireValue(strconv.ParseUint(detection[1], 10, 64))), nil).Violation
			if violation != nil {
				t.Errorf("that seed also fails without the mutation: %v", violation)
			}
		})
	}
}
