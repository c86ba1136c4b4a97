package checker

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

const (
	closeMs    = 1_000_000
	intervalMs = 900_000
	cutoffMs   = 45_000
	deadlineMs = 120_000
)

func offsetTime(milliseconds int64) *int64 { return new(closeMs + milliseconds) }

// fixture is the record of one total.
type fixture struct {
	topology                         record.Topology
	readings                         []record.Reading
	totals, provisional, otherTotals []record.Total
	faults                           []record.Fault
	meterFaults                      []record.MeterFault
	endMs                            int64
}

// newFixture returns a correct record in which meter i reads i-3 Wh and sends it
// i ms after the close, and the total is published 2 s after the close.
func newFixture(id string, meterCount int) *fixture {
	f := &fixture{topology: record.Topology{
		IntervalCloseMs: []int64{closeMs}, CutoffMs: cutoffMs, DeadlineMs: deadlineMs, CenterNodes: 3,
		IntervalMs:    intervalMs,
		Neighborhoods: []record.Neighborhood{{ID: id, MeterCount: meterCount, Fog: []int{0, 1, 2}, SpareHolders: 4}},
	}}
	total := record.Total{
		Neighborhood: id, ObservedMs: closeMs + 2000, Status: record.StatusPublished, TotalWh: new(int64),
	}
	for index := range int64(meterCount) {
		reading := record.Reading{
			Neighborhood: id, Meter: fmt.Sprint("m", index), Wh: index - 3, FirstSentMs: offsetTime(index),
			AckedMs: offsetTime(index + 40),
		}
		f.readings, total.Included = append(f.readings, reading), append(total.Included, reading.Meter)
		*total.TotalWh += reading.Wh
	}
	f.totals = []record.Total{total}
	return f
}

// excludeMeters removes the last count meters from the total, which then waits for the cutoff.
func (f *fixture) excludeMeters(count int) {
	total := &f.totals[0]
	total.Included, total.ObservedMs = total.Included[:len(total.Included)-count], closeMs+cutoffMs
	for _, reading := range f.readings[len(total.Included):] {
		*total.TotalWh -= reading.Wh
	}
}

// silenceMeters turns the last count meters into dropouts.
func (f *fixture) silenceMeters(count int) {
	f.excludeMeters(count)
	f.readings = f.readings[:len(f.readings)-count]
}

// withholdProvisionally adds a provisional row, and returns it.
func (f *fixture) withholdProvisionally() *record.Total {
	f.provisional = []record.Total{{
		Neighborhood: f.topology.Neighborhoods[0].ID, ObservedMs: closeMs + 110_000, Status: record.StatusWithheld,
		Reason: reasonDropout,
	}}
	return &f.provisional[0]
}

// leaveWithheld has silentCount dropouts, and only a provisional outcome, which it returns.
func (f *fixture) leaveWithheld(silentCount int) *record.Total {
	f.silenceMeters(silentCount)
	f.totals = nil
	return f.withholdProvisionally()
}

// returnMeters makes 51 readings available only at returnMs, in a fault that the record lists.
func (f *fixture) returnMeters(returnMs int64) {
	for index := range 51 {
		f.readings[index].FirstSentMs, f.readings[index].AckedMs = offsetTime(returnMs), nil
	}
	f.meterFaults = []record.MeterFault{
		{Action: scenario.MetersDark, Neighborhood: "n0", MeterCount: 51, EndMs: offsetTime(returnMs)},
	}
	f.totals[0].ObservedMs, f.endMs = closeMs+returnMs+20_000, closeMs+returnMs+2*deadlineMs
}

// withholdTotal makes the final outcome a withheld one.
func (f *fixture) withholdTotal(reason string) {
	f.totals[0] = record.Total{
		Neighborhood: f.totals[0].Neighborhood, ObservedMs: closeMs + 110_000, Status: record.StatusWithheld,
		Reason: reason,
	}
}

// observeAgain adds a copy of the first observation, and returns it.
func (f *fixture) observeAgain() *record.Total {
	total := f.totals[0]
	total.TotalWh, total.ObservedMs = new(*total.TotalWh), closeMs+500_000
	f.totals = append(f.totals, total)
	return &f.totals[len(f.totals)-1]
}

func (f *fixture) delayTotal() { f.totals[0].ObservedMs = closeMs + deadlineMs + 1 }

func (f *fixture) killNodes(tier scenario.Tier, disk scenario.Disk, startMs int64, endMs *int64, nodes ...int) {
	for _, node := range nodes {
		f.faults = append(f.faults, record.Fault{
			Action: scenario.Kill, Tier: tier, Node: node, Disk: disk, StartMs: closeMs + startMs, EndMs: endMs,
		})
	}
}

func (f *fixture) writeRecord(t *testing.T, compress bool) string {
	t.Helper()
	directory := t.TempDir()
	if err := errors.Join(
		record.WriteJSON(directory, record.TopologyFile, f.topology),
		record.WriteLines(directory, record.MetersFile, compress, f.readings),
		record.WriteLines(directory, record.TotalsFile, compress, f.totals),
		record.WriteJSON(directory, record.UsageFile, record.Usage{EndMs: f.endMs}),
		record.WriteLines(directory, record.ProvisionalFile, compress, f.provisional),
		record.WriteLines(directory, record.OtherTotalsFile, compress, f.otherTotals),
		record.WriteLines(directory, record.FaultsFile, compress, f.faults),
		record.WriteLines(directory, record.MeterFaultsFile, compress, f.meterFaults),
	); err != nil {
		t.Fatal(err)
	}
	return directory
}

func checkRecords(t *testing.T, externalFaults []record.Fault, directories ...string) *Report {
	t.Helper()
	report, err := Check(directories, externalFaults)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func coldStartCenter(nodeCount, returningCount int) func(*fixture) {
	return func(f *fixture) {
		f.delayTotal()
		f.topology.CenterNodes = nodeCount
		nodes := []int{0, 1, 2, 3, 4, 5}[:nodeCount]
		f.killNodes(scenario.TierCenter, scenario.DiskKeep, -20_000, offsetTime(-19_000), nodes[:returningCount]...)
		f.killNodes(scenario.TierCenter, scenario.DiskKeep, -20_000, nil, nodes[returningCount:]...)
	}
}

func loseReceiptedReport(emptiedNodes ...int) func(*fixture) {
	return func(f *fixture) {
		f.excludeMeters(1)
		f.readings[499].ReceiptedMs, f.readings[499].AckedMs = offsetTime(600), nil
		f.killNodes(scenario.TierFog, scenario.DiskEmpty, 1000, offsetTime(2000), emptiedNodes...)
	}
}

func TestViolations(t *testing.T) {
	const fog, center, keep = scenario.TierFog, scenario.TierCenter, scenario.DiskKeep
	runViolationTests(t, []violationTest{
		{"correct record", func(f *fixture) { f.observeAgain() }, nil},
		{"total off by 1 Wh", func(f *fixture) { *f.totals[0].TotalWh++ }, []string{WrongTotal}},
		{"meter of 0 Wh counted twice", func(f *fixture) {
			f.totals[0].Included = append(f.totals[0].Included, "m3")
		}, []string{DuplicateMeter}},
		{"unknown meter included", func(f *fixture) {
			f.totals[0].Included = append(f.totals[0].Included, "x")
		}, []string{UnsentReading}},
		{"unsent reading included", func(f *fixture) {
			f.readings[3].FirstSentMs, f.readings[3].AckedMs = nil, nil
		}, []string{UnsentReading}},
		{"total changes", func(f *fixture) { *f.observeAgain().TotalWh++ }, []string{WrongTotal, ChangedOutcome}},
		{"list changes under an equal total", func(f *fixture) {
			f.readings[3].AckedMs = nil
			again := f.observeAgain()
			again.Included = slices.Delete(slices.Clone(again.Included), 3, 4)
		}, []string{ChangedOutcome}},
		{"total that is withheld for good is published later", func(f *fixture) {
			f.observeAgain()
			f.withholdTotal("dropout")
		}, []string{ChangedOutcome, WithheldEarly}},
		{"a center forgets the outcome", func(f *fixture) {
			*f.observeAgain() = record.Total{Neighborhood: "n0", Status: record.StatusPending}
		}, []string{ChangedOutcome}},
		{"acked reading left out", func(f *fixture) { f.excludeMeters(1) }, []string{AckedReadingMissing}},
		{"unacked reading left out", func(f *fixture) { f.excludeMeters(1); f.readings[499].AckedMs = nil }, nil},
		{"450 of 500 published", func(f *fixture) { f.silenceMeters(50) }, nil},
		{"449 of 500 published", func(f *fixture) { f.silenceMeters(51) }, []string{BelowPrivacyFloor}},
		{"449 of 500 withheld", func(f *fixture) { f.leaveWithheld(51) }, nil},
		{"450 of 500 withheld", func(f *fixture) { f.leaveWithheld(50) }, []string{LostTotal}},
		{"450 of 500 withheld, and published after the deadline", func(f *fixture) {
			f.silenceMeters(50)
			f.withholdProvisionally()
			f.delayTotal()
		}, []string{LateOutcome}},
		{"withheld, and published after a return", func(f *fixture) {
			f.returnMeters(300_000)
			f.withholdProvisionally()
		}, nil},
		{"pending until a return", func(f *fixture) { f.returnMeters(300_000) }, []string{LateOutcome}},
		{"pending at the deadline after a return just before it", func(f *fixture) {
			f.returnMeters(110_000)
		}, []string{LateOutcome}},
		{"not published after a return", func(f *fixture) {
			f.returnMeters(300_000)
			f.leaveWithheld(0)
		}, []string{LostTotal}},
		{"withheld because meters went dark with their readings", func(f *fixture) {
			f.leaveWithheld(0)
			f.meterFaults = []record.MeterFault{
				{Action: scenario.MetersDark, Neighborhood: "n0", MeterCount: 51, StartMs: closeMs + 1},
			}
		}, nil},
		{"withheld provisionally after it was published", func(f *fixture) {
			f.withholdProvisionally()
		}, []string{ChangedOutcome}},
		{"withheld provisionally as undecodable", func(f *fixture) {
			f.leaveWithheld(51).Reason = reasonUndecodable
		}, []string{WronglyWithheld}},
		{"never withheld", func(f *fixture) { f.silenceMeters(51); f.totals = nil }, []string{NeverSettled}},
		{"5 of 5 published", func(f *fixture) { *f = *newFixture("n0", 5) }, nil},
		{"4 of 4 published", func(f *fixture) { *f = *newFixture("n0", 4) }, []string{BelowPrivacyFloor}},
		{"provisional total disclosed", func(f *fixture) {
			f.leaveWithheld(51).TotalWh = new(int64(9))
		}, []string{BelowPrivacyFloor}},
		{"withheld total disclosed", func(f *fixture) {
			f.withholdTotal(reasonUndecodable)
			f.totals[0].TotalWh = new(int64(9))
		}, []string{BelowPrivacyFloor, WronglyWithheld}},
		{"published at the deadline", func(f *fixture) { f.totals[0].ObservedMs = closeMs + deadlineMs }, nil},
		{"published late", (*fixture).delayTotal, []string{LateOutcome}},
		{"withheld late", func(f *fixture) {
			f.leaveWithheld(51).ObservedMs = closeMs + deadlineMs + 1
		}, []string{LateOutcome}},
		{"withheld late with every holder dark", func(f *fixture) {
			f.leaveWithheld(51).ObservedMs = closeMs + deadlineMs + 1
			f.meterFaults = []record.MeterFault{
				{Action: scenario.MetersDark, Neighborhood: "n0", MeterCount: 51, Holders: []int{0, 1, 2, 3, 4}},
			}
		}, []string{LateOutcome}},
		{"late with one replica down", func(f *fixture) {
			f.delayTotal()
			f.killNodes(fog, keep, 0, nil, 1, 3, 4)
		}, []string{LateOutcome}},
		{"late with two replicas down in turn", func(f *fixture) {
			f.delayTotal()
			f.killNodes(fog, keep, 0, offsetTime(1000), 0)
			f.killNodes(fog, keep, 9000, offsetTime(10_000), 1)
		}, []string{LateOutcome}},
		{"late with two replicas down at once", func(f *fixture) {
			f.delayTotal()
			f.killNodes(fog, keep, 0, offsetTime(9000), 0, 1)
		}, nil},
		{"late with one center node down", func(f *fixture) {
			f.delayTotal()
			f.killNodes(center, keep, 0, nil, 0)
		}, []string{LateOutcome}},
		{"late without a center quorum", func(f *fixture) {
			f.delayTotal()
			f.killNodes(center, keep, 0, offsetTime(9000), 0, 1)
		}, nil},
		{"late with all spare holders dark", func(f *fixture) {
			f.delayTotal()
			f.meterFaults = []record.MeterFault{
				{Action: scenario.MetersDark, Neighborhood: "n0", MeterCount: 4, Holders: []int{0, 1, 2, 3}},
			}
		}, []string{LateOutcome}},
		{"late below the threshold of holders", func(f *fixture) {
			f.delayTotal()
			f.meterFaults = []record.MeterFault{
				{Action: scenario.MetersDark, Neighborhood: "n0", MeterCount: 5, Holders: []int{0, 1, 2, 3, 4}},
			}
		}, nil},
		{"pending without a fault", func(f *fixture) { f.totals = nil }, []string{LostTotal}},
		{"pending after the outage healed", func(f *fixture) {
			f.totals = nil
			f.killNodes(fog, keep, 0, offsetTime(300_000), 0, 1)
		}, []string{LostTotal}},
		{"pending in a permanent outage", func(f *fixture) {
			f.totals = nil
			f.killNodes(fog, keep, 0, nil, 0, 1)
		}, nil},
		{"withheld because of an outage", func(f *fixture) {
			f.leaveWithheld(0)
			f.killNodes(fog, keep, 0, offsetTime(99_000), 0, 1, 2)
		}, []string{LostTotal}},
		{"data lost with all disks", func(f *fixture) {
			f.withholdTotal("data_lost")
			f.killNodes(fog, scenario.DiskEmpty, 0, offsetTime(9000), 0, 1, 2)
		}, []string{WronglyWithheld}},
		{"late after a power cut that one replica did not survive", func(f *fixture) {
			f.delayTotal()
			f.killNodes(fog, keep, -9000, nil, 0)
			f.killNodes(fog, keep, -9000, offsetTime(-8000), 1, 2)
		}, []string{LateOutcome}},
		{"late after a cold start of 4 of 5 center nodes", coldStartCenter(5, 4), nil},
		{"late after a cold start of 5 of 6 center nodes", coldStartCenter(6, 5), []string{LateOutcome}},
		{"late after a cold start of 4 of 6 center nodes", coldStartCenter(6, 4), nil},
		{"late after a cold start of 3 of 4 center nodes", coldStartCenter(4, 3), []string{LateOutcome}},
		{"receipted report lost with one disk", loseReceiptedReport(0), []string{ReceiptedReadingMissing}},
		{"receipted report lost with two disks", loseReceiptedReport(0, 1), nil},
		{"undecodable without a corrupt report", func(f *fixture) {
			f.withholdTotal(reasonUndecodable)
		}, []string{WronglyWithheld}},
		{"undecodable with a corrupt report", func(f *fixture) {
			f.withholdTotal(reasonUndecodable)
			f.meterFaults = []record.MeterFault{{Action: scenario.CorruptReports, Neighborhood: "n0", MeterCount: 1}}
		}, nil},
	})
}

type violationTest struct {
	name     string
	mutate   func(*fixture)
	expected []string
}

func runViolationTests(t *testing.T, tests []violationTest) {
	t.Helper()
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture("n0", 500)
			test.mutate(f)
			summary := checkRecords(t, nil, f.writeRecord(t, false)).Summary
			var kinds []string
			for _, violation := range summary.FirstViolations {
				kinds = append(kinds, violation.Kind)
			}
			if !slices.Equal(kinds, test.expected) || summary.Violations != len(test.expected) {
				t.Errorf("violations are %+v, expected kinds %v", summary.FirstViolations, test.expected)
			}
		})
	}
}

func TestUnexpectedExitIsAViolation(t *testing.T) {
	const exit = "fog-1: exit status 2"
	directories := []string{newFixture("n0", 5).writeRecord(t, false), newFixture("n1", 5).writeRecord(t, false)}
	err := record.WriteJSON(directories[1], record.UsageFile, record.Usage{UnexpectedExits: []string{exit}})
	if err != nil {
		t.Fatal(err)
	}
	expected := []record.Violation{{Kind: NodeExited, Detail: exit}}
	if summary := checkRecords(t, nil, directories...).Summary; summary.Violations != 1 ||
		!cmp.Equal(summary.FirstViolations, expected) {
		t.Errorf("violations are %+v, expected %+v", summary.FirstViolations, expected)
	}
}

func TestAddedLatencyRunsFromTheReadyTime(t *testing.T) {
	for _, test := range []struct {
		name            string
		mutate          func(*fixture)
		expectedReadyMs int64
	}{
		{"last meter has sent", func(*fixture) {}, 499},
		{"last reading is available before its turn", func(f *fixture) {
			f.readings[0].AvailableMs, f.readings[0].FirstSentMs = offsetTime(900), offsetTime(70_000)
		}, 900},
		{"cutoff with a dropout", func(f *fixture) { f.silenceMeters(1) }, cutoffMs},
		{"cutoff with a straggler", func(f *fixture) { f.readings[0].FirstSentMs = offsetTime(70_000) }, cutoffMs},
		{"floor met after the cutoff", func(f *fixture) {
			f.silenceMeters(50)
			f.readings[0].FirstSentMs = offsetTime(70_000)
		}, 70_000},
	} {
		f := newFixture("n0", 500)
		test.mutate(f)
		f.totals[0].ObservedMs = closeMs + 100_000
		summary := checkRecords(t, nil, f.writeRecord(t, false)).Summary
		if summary.AddedMaxMs != 100_000-test.expectedReadyMs || summary.PublishMaxMs != 100_000 ||
			summary.AckP50Ms != 40 {
			t.Errorf("%s: figures are %+v, expected a ready time of %d ms",
				test.name, summary.Figures, test.expectedReadyMs)
		}
	}
}

func TestLiveIncludedFractionIgnoresStragglers(t *testing.T) {
	f := newFixture("n0", 101)
	f.excludeMeters(5)
	f.readings[0].AvailableMs = offsetTime(cutoffMs + 1)
	if fraction := checkRecords(t, nil, f.writeRecord(t, false)).Summary.LiveIncludedFraction; fraction != 0.95 {
		t.Errorf("live_included_fraction is %g, expected 0.95", fraction)
	}
}

func TestSummaryCountsTheStateAtTheEndOfTheRun(t *testing.T) {
	late, withheld, frozen := newFixture("n0", 500), newFixture("n1", 500), newFixture("n2", 500)
	late.returnMeters(300_000)
	late.withholdProvisionally()
	withheld.leaveWithheld(51)
	frozen.leaveWithheld(51).IsPendingAgain = true
	summary := checkRecords(t, nil,
		late.writeRecord(t, false), withheld.writeRecord(t, true), frozen.writeRecord(t, false)).Summary
	if summary.Published != 1 || summary.PublishedLate != 1 || summary.Withheld != 1 || summary.Pending != 1 ||
		summary.WithheldReasons[reasonDropout] != 1 {
		t.Errorf("summary is %+v, expected one total each as published late, dropout and pending", summary)
	}
}

func TestMergedRecords(t *testing.T) {
	published, pending := newFixture("n0", 20), newFixture("n1", 20)
	pending.totals = nil
	directories := []string{published.writeRecord(t, true), pending.writeRecord(t, false)}
	full := checkRecords(t, nil, directories...).Summary
	if full.OnTimeFraction != 0.5 || full.PublishP50Ms != 2000 || full.PublishMaxMs != 2*deadlineMs ||
		full.Violations != 1 {
		t.Errorf("summary is %+v, expected the unpublished total to be late and to rank slowest", full)
	}

	results := checkRecords(t, nil, directories[0]).Results
	published.topology.ResultsOnly, published.readings, published.totals = true, nil, nil
	directories[0] = published.writeRecord(t, false)
	if err := record.WriteLines(directories[0], record.ResultsFile, true, results); err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(full, checkRecords(t, nil, directories...).Summary); difference != "" {
		t.Errorf("results give another summary than the full record:\n%s", difference)
	}

	pending.killNodes(scenario.TierFog, scenario.DiskKeep, 5000, nil, 0, 1)
	if summary := checkRecords(t, pending.faults, directories...).Summary; summary.Eligible != 0 ||
		summary.Violations != 0 {
		t.Errorf("summary is %+v, expected the external outage to leave no eligible total", summary)
	}
	if _, err := Check([]string{directories[1], directories[1]}, nil); err == nil ||
		!strings.Contains(err.Error(), `"n1" appears twice`) {
		t.Errorf("error for a repeated record is %v", err)
	}
}

func TestMalformedRecordNamesFileAndLine(t *testing.T) {
	for line, expected := range map[string]string{
		`{"neighborhood":"n0"`:                       "unexpected end",
		`{"neighborhood":"n9","status":"withheld"}`:  `neighborhood "n9"`,
		`{"neighborhood":"n0","interval":-1}`:        "interval -1",
		`{"neighborhood":"n0","status":"final"}`:     `status is "final"`,
		`{"neighborhood":"n0","status":"published"}`: "total_wh is missing",
	} {
		directory := newFixture("n0", 5).writeRecord(t, false)
		if err := os.WriteFile(filepath.Join(directory, record.TotalsFile), []byte("\n"+line+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Check([]string{directory}, nil); err == nil ||
			!strings.Contains(err.Error(), "totals.jsonl: line 2") || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %s is %v, expected line 2 and %q", line, err, expected)
		}
	}
}
