package authority_test

// A home keeps its label through swaps, undos and files of any size.

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// planLabelRows takes rows of action, meter, neighborhood, replaces and phase.
func (f labelFixture) planLabelRows(rows ...string) (*enrollment.Plan, error) {
	content := "public_key,action,meter,neighborhood,replaces,phase\n"
	for _, row := range rows {
		id := strings.Split(row, ",")[1]
		if strings.HasPrefix(row, "swap") {
			content += f.registerMeter(id)
		} else {
			content += deriveKey("add", id).Public().String()
		}
		content += "," + row + "\n"
	}
	return enrollment.PlanChanges(f.fleet, schemetest.Must(inventory.ReadChanges(f.writeFile(content), "")),
		f.advanceOptions())
}

func (f labelFixture) proposeLabelRows(rows ...string) *enrollmentpb.RosterProposal {
	f.Helper()
	defer f.keepQueue()
	return f.getProposal(f.planLabelRows(rows...))
}

func TestPhaseLetterNeedsTheStoredNaming(t *testing.T) {
	f := newLabelFixture(t)
	plan := f.planExport("phase", func(slot int) string { return string("RYB"[slot%3]) })
	f.applyProposal(plan.Proposal)
	_, err := f.planLabelRows("swap,new,,m-0,B")
	f.requireText(err, `phase "B" is ambiguous`)
	directory := f.TempDir()
	f.requireSuccess(plan.StorePhaseNaming(directory))
	f.fleet.PhaseNaming = schemetest.Must(enrollment.ReadPhaseNaming(directory))
	f.applyProposal(f.proposeLabelRows("swap,new,,m-0,B"))
	f.requireLabels(2, "phase A, B, C", map[string]string{"m-2": "C", "new": "C"})
}

func TestSwapsInAnExportKeepTheLabelsOfTheirHomes(t *testing.T) {
	for _, cell := range []string{"ABC", ""} {
		t.Run(cell, func(t *testing.T) {
			f := newLabelFixture(t)
			var rows []string
			for index := range labelledCount {
				phase := cyclePhases(index)
				if index < 30 {
					phase = cell
				}
				rows = append(rows, fmt.Sprintf("m-%d,n,%s,", index, phase))
			}
			applyExport := func() map[string]string {
				path := f.writeFile("meter,neighborhood,phase,public_key\n" + strings.Join(rows, "\n"))
				plan, _, err := enrollment.PlanSync(f.fleet, schemetest.Must(inventory.ReadExport(path, "")), nil, 0,
					f.advanceOptions())
				f.applyProposal(f.getProposal(plan, err))
				return f.findRoster("n").GetLabels().ByID
			}
			initial := applyExport()
			for index := range 5 {
				id := fmt.Sprint("new-", index)
				rows[index] = fmt.Sprintf("%s,n,%s,%s", id, cell, f.registerMeter(id))
				if actual, expected := applyExport()[id], initial[fmt.Sprint("m-", index)]; actual != expected {
					t.Errorf("%s has the label %q, expected %q", id, actual, expected)
				}
			}
		})
	}
}

func TestSwapTakesTheLabelOfAnEarlierRow(t *testing.T) {
	f := newLabelFixture(t)
	f.enablePhases()
	f.applyProposal(f.proposeLabelRows("label,m-0,,,L3", "swap,a,,m-0,", "swap,b,,m-1,", "swap,c,,b,", "retire,m-3"))
	f.requireLabels(2, "phase A, B, C", map[string]string{"a": "C", "c": "B"})
}

func TestUndoneRetirementKeepsItsLabel(t *testing.T) {
	f := newLabelFixture(t)
	f.enablePhases()
	f.extraLead = day
	f.applyProposal(f.proposeLabelRows("retire,m-2", "retire,m-5"))
	f.applyProposal(f.proposeLabelRows("add,m-2,n", "add,m-5,n"), "retired:n")
	f.requireLabels(3, "phase A, B, C", map[string]string{"m-2": "C", "m-5": "C"})
}

func TestInverseOfASignedLabelChangeWaits(t *testing.T) {
	for _, mistakenKind := range []*partition.Kind{nil, new(partition.None)} {
		t.Run(fmt.Sprint(mistakenKind == nil), func(t *testing.T) {
			f := newLabelFixture(t)
			f.enablePhases()
			f.options.LabelKind = mistakenKind
			mistaken, _ := f.requireSignature(f.proposeLabelRows("label,m-0,,,L2"))
			f.options.LabelKind, f.now = nil, f.now.Add(-2*time.Hour)
			f.planExport("phase", cyclePhases)
			f.keepQueue()
			f.applySigned(mistaken)
			f.applyProposal(f.planRenewal(0).Proposal)
			f.requireLabels(4, "phase A, B, C", map[string]string{"m-0": "A"})
			if queue := f.fleet.Queue.RemoveApplied(f.fleet.Rosters); len(queue) > 0 {
				t.Errorf("the queue is %v, expected nothing", queue)
			}
		})
	}
}

// The mistaken epoch replaces the only one that has the retired meter's label.
func TestInverseOfASignedRetirementKeepsItsLabel(t *testing.T) {
	f := newLabelFixture(t)
	f.extraLead = day
	f.enablePhases()
	f.extraLead = 12 * time.Hour
	mistaken, _ := f.requireSignature(f.proposeLabelRows("retire,m-3", "label,m-0,,,L2"))
	f.proposeLabelRows("add,m-3,n", "label,m-0,,,L1")
	f.applySigned(mistaken)
	f.applyProposal(f.planRenewal(0).Proposal)
	f.requireLabels(4, "phase A, B, C", map[string]string{"m-0": "A", "m-3": "A"})
}

func TestUndoneMergeKeepsSubtotalsAndReactiveEnergy(t *testing.T) {
	f := newLabelFixture(t)
	f.enablePhases()
	f.applyChanges(repeatRow(50, "add,o-%d,other,,f,s0")...)
	for _, id := range slices.Concat(repeatRow(labelledCount, "m-%d"), repeatRow(50, "o-%d")) {
		f.stated[id] = wire.CapabilityBase | wire.CapabilitySubtotals | wire.CapabilityReactive
	}
	f.options.Reactive = new(true)
	f.applyProposal(f.proposeRotation("n"))
	f.options.Reactive, f.extraLead = nil, day
	f.standingExceptions = []string{"closure:n", "draws:n", "holders:n", "holders:other", "move:n", "move:other",
		"peers:n", "peers:other"}
	f.applyProposal(f.proposeMerge("other", "n"))
	f.extraLead = 0
	f.applyProposal(f.proposeLabelRows(repeatRow(labelledCount, "move,m-%d,n")...))
	f.requireLabels(5, "phase A, B, C", map[string]string{"m-0": "A", "m-2": "C"})
	if !f.findRoster("n").HasReactive {
		t.Error("the reactive energy has ended")
	}
}

func TestUndoneMoveKeepsSubtotalsAtTheNextChange(t *testing.T) {
	f := newLabelFixture(t)
	f.enablePhases()
	f.applyChanges(repeatRow(50, "add,o-%d,other,,f,s0")...)
	f.extraLead = day
	f.standingExceptions = []string{"draws:n", "holders:n", "holders:other", "move:n", "move:other", "peers:other"}
	f.applyProposal(f.proposeLabelRows(repeatRow(30, "move,m-%d,other")...))
	f.extraLead = 0
	f.applyProposal(f.proposeLabelRows(repeatRow(30, "move,m-%d,n")...))
	f.applyProposal(f.proposeLabelRows("retire,m-99,"))
	if labels := f.findRoster("n").Partition.String(); labels != "phase A, B, C" {
		t.Errorf("the labels are %q, expected the three phases", labels)
	}
}

// endSubtotalsBySwaps leaves phase A with 99 established meters.
func (f labelFixture) endSubtotalsBySwaps() {
	f.enablePhases()
	var swaps []string
	for index := range 11 {
		swaps = append(swaps, fmt.Sprintf("swap,new-%d,,m-%[1]d,", 3*index))
	}
	signed, _ := f.requireSignature(f.proposeLabelRows(swaps...))
	f.applySigned(signed)
	f.requireLabels(3, "none", nil)
}

func (f labelFixture) planExportOfSwappedMeters() *enrollment.Plan {
	members := f.findRoster("n").ListRemainingMembers()
	return f.planExport("phase", func(slot int) string {
		_, number, _ := strings.Cut(members[slot].ID, "-")
		return cyclePhases(schemetest.Must(strconv.Atoi(number)))
	})
}

func TestLabelsThatTheRuleRefusesLeaveTheQueue(t *testing.T) {
	f := newLabelFixture(t)
	f.endSubtotalsBySwaps()
	if queue := f.fleet.Queue.RemoveApplied(f.fleet.Rosters); len(queue) > 0 {
		t.Errorf("the queue is %v, expected nothing", queue)
	}
	f.enableCheck(filepath.Join(f.authorityPath, "archive"))
	plan := f.planExportOfSwappedMeters()
	if f.requireText(plan.Warnings, "99 established meters"); len(plan.Queue)+plan.RosterCount > 0 {
		t.Errorf("the plan has %d rosters and the queue %v, expected neither", plan.RosterCount, plan.Queue)
	}
}

func TestRefusedLabelsLeaveTheQueueWithoutTheArchive(t *testing.T) {
	f := newLabelFixture(t)
	f.endSubtotalsBySwaps()
	f.enableCheck("")
	plan := f.planExportOfSwappedMeters()
	f.applyProposal(plan.Proposal)
	knownbug.Expect(t, "refused-labels-stay-queued", "stay in the queue", func() error {
		if len(plan.Queue.RemoveApplied(f.fleet.Rosters)) > 0 {
			return errors.New("the refused labels stay in the queue")
		}
		return nil
	})
}
