package authority_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const labelledCount = 330

// labelFixture has m-0 to m-329 in "n", without labels. stated overrides the capabilities of a meter.
type labelFixture struct {
	*fixture
	stated map[string]wire.Capabilities
}

func newLabelFixture(t *testing.T) labelFixture {
	t.Parallel()
	f := labelFixture{newEmptyFixture(t), map[string]wire.Capabilities{}}
	f.applyChanges(repeatRow(labelledCount, "add,m-%d,n,,f,s0")...)
	f.standingExceptions = []string{"draws:n", "holders:n"}
	f.fleet.FetchCapabilities = func(id string) (map[string]wire.Capabilities, error) {
		stated := map[string]wire.Capabilities{}
		for _, member := range f.findRoster(id).Members {
			if stated[member.ID] = wire.CapabilityBase | wire.CapabilitySubtotals; f.hasOverride(member.ID) {
				stated[member.ID] = f.stated[member.ID]
			}
		}
		return stated, nil
	}
	return f
}

func (f labelFixture) hasOverride(id string) bool {
	_, isListed := f.stated[id]
	return isListed
}

// planExport plans a sync of the present members, whose cells in columns are getCells(slot).
func (f labelFixture) planExport(columns string, getCells func(slot int) string) *enrollment.Plan {
	content := "meter,neighborhood," + columns + "\n"
	for slot, member := range f.findRoster("n").ListRemainingMembers() {
		content += fmt.Sprintf("%s,n,%s\n", member.ID, getCells(slot))
	}
	export := schemetest.Must(inventory.ReadExport(f.writeFile(content), ""))
	plan, _, err := enrollment.PlanSync(f.fleet, export, nil, 0, f.advanceOptions())
	f.getProposal(plan, err)
	return plan
}

func cyclePhases(slot int) string { return []string{"L1", "l2", "Phase 3"}[slot%3] }

func (f labelFixture) enablePhases() (diff string) {
	return f.applyProposal(f.planExport("phase", cyclePhases).Proposal)
}

func (f labelFixture) requireLabels(epoch uint16, expected string, labelByID map[string]string) {
	f.Helper()
	r := f.findRoster("n")
	if r.Epoch != epoch || r.Partition.String() != expected {
		f.Fatalf("epoch %d has %q, expected epoch %d with %q", r.Epoch, r.Partition, epoch, expected)
	}
	for id, label := range labelByID {
		if actual := r.GetLabels().ByID[id]; actual != label {
			f.Errorf("meter %s has label %q, expected %q", id, actual, label)
		}
	}
}

func TestLabelsFollowSwapsRelabellingAndRenewals(t *testing.T) {
	f := newLabelFixture(t)
	diff := f.enablePhases()
	f.requireText(diff, `with new or changed labels, none of which may have a fifth of idle meters: 1 ("n")`)
	f.requireText(diff, `phase "C": 110 meters`)
	f.requireLabels(2, "phase A, B, C", map[string]string{"m-0": "A", "m-4": "B"})
	if f.keepQueue(); len(f.fleet.Queue.RemoveApplied(f.fleet.Rosters)) > 0 ||
		len(f.planExport("phase", cyclePhases).Proposal.Rosters) > 0 {
		t.Error("the applied labels are proposed again")
	}
	f.keepQueue()

	f.applyChanges("swap,new-4,,m-4")
	f.requireLabels(2, "phase A, B, C", map[string]string{"new-4": "B"})

	file := schemetest.Must(inventory.ReadChanges(f.writeFile("action,meter,phase\nlabel,m-0,blue\n"), ""))
	diff = f.applyProposal(f.getProposal(enrollment.PlanChanges(f.fleet, file, f.advanceOptions())))
	f.requireText(diff, `~ "m-0": phase "A" -> "C"`)
	f.requireLabels(3, "phase A, B, C", map[string]string{"m-0": "C", "new-4": "B"})

	f.applyProposal(f.proposeRotation("n"))
	f.requireLabels(4, "phase A, B, C", map[string]string{"m-0": "C", "m-3": "A"})

	f.options.LabelKind = new(partition.None)
	f.requireText(f.enablePhases(), "Neighborhoods whose subtotals end: 1")
	f.requireLabels(5, "none", nil)
}

func TestPlannerSaysWhyANeighborhoodGetsNoSubtotals(t *testing.T) {
	f := newLabelFixture(t)
	requireReason := func(expected, columns string, getCells func(int) string) {
		t.Helper()
		plan := f.planExport(columns, getCells)
		if f.requireText(plan.Warnings, expected); len(plan.Proposal.Rosters) > 0 {
			t.Errorf("%s: the proposal has %v", expected, plan.Proposal.Rosters[0].Labels)
		}
	}
	requireReason(`phase "C" has 66 established meters of 330, expected at least 100`, "phase",
		func(slot int) string { return string("AABBC"[slot%5]) })
	requireReason("220 of 330 meters have several phases", "phase",
		func(slot int) string { return []string{"A", "ABC", "3-phase"}[slot%3] })
	requireReason(`row 2: phase is "X"`, "phase", func(slot int) string { return string("XAB"[slot%3]) })
	requireReason("tariff_class has 4 values", "tariff", func(slot int) string { return fmt.Sprint("t", slot%4) })
	for _, stated := range []wire.Capabilities{0, wire.CapabilityBase} {
		f.stated["m-7"] = stated
		requireReason(`the firmware of "m-7" lacks them (such meters: 1)`, "phase", cyclePhases)
	}
	clear(f.stated)
	f.fleet.ClusterVersion = clusterversion.V4
	requireReason("run fogsum upgrade finalize", "phase", cyclePhases)
}

func TestTariffClassesServeIfPhasesCannot(t *testing.T) {
	f := newLabelFixture(t)
	plan := f.planExport("Phase,Tariff Class", func(slot int) string {
		if slot == 0 {
			return "ABC,"
		}
		return "ABC," + []string{"flat", "Time of use", "time  of USE"}[slot%3]
	})
	f.requireText(plan.Warnings, `meter "m-0" has no tariff_class, and is counted under "Time of use"`)
	f.applyProposal(plan.Proposal)
	f.requireLabels(2, "tariff_class Time of use, flat", map[string]string{"m-2": "Time of use"})
}

func TestNewNeighborhoodNeedsAStatementOfItsFirmware(t *testing.T) {
	f := newLabelFixture(t)
	content := "meter,neighborhood,feeder,substation,phase,public_key\n"
	for index := range 200 {
		content += fmt.Sprintf("x-%d,x,f,s0,%c,%s\n", index, "RS"[index%2], deriveKey("x", index).Public())
	}
	file := schemetest.Must(inventory.ReadChanges(f.writeFile(content), ""))
	plan := schemetest.Must(enrollment.PlanChanges(f.fleet, file, f.advanceOptions()))
	f.requireText(plan.Warnings, "pass --subtotals phase")
	f.options.LabelKind = new(partition.Phase)
	stated := schemetest.Must(enrollment.PlanChanges(f.fleet, file, f.advanceOptions()))
	if plan.Proposal.Rosters[0].Labels != nil || len(stated.Proposal.Rosters[0].Labels.GetLabels()) != 2 {
		t.Error("expected labels only with the option")
	}
}

func TestRotationEndsSubtotalsForAMeterWithoutThem(t *testing.T) {
	f := newLabelFixture(t)
	f.enablePhases()
	f.stated["m-7"] = 0 // It has never been in contact.
	f.applyProposal(f.proposeRotation("n"))
	f.requireLabels(3, "phase A, B, C", nil)
	f.stated["m-7"] = wire.CapabilityBase
	f.applyProposal(f.proposeRotation("n"))
	f.requireLabels(4, "none", nil)
}

// The planner cannot see who is a newcomer, so only the authority ends these subtotals.
func TestNewcomersDoNotCountForALabel(t *testing.T) {
	f := newLabelFixture(t)
	f.enablePhases()
	var swaps []string
	for slot := 0; len(swaps) < 11; slot += 3 {
		swaps = append(swaps, fmt.Sprintf("swap,new-%d,,m-%[1]d", slot))
	}
	f.applyChanges(swaps[:10]...)
	f.requireLabels(3, "phase A, B, C", nil)
	signed, diff := f.requireSignature(f.proposeChanges(swaps[10]))
	f.requireText(diff, `under the rule groups: 1 (in "n", phase "A" has 99 established meters of 330`)
	f.applySigned(signed)
	f.requireLabels(4, "none", nil)
}

func TestAuthoritySignsNoSmallOrPartialLabels(t *testing.T) {
	f := newLabelFixture(t)
	for expected, alter := range map[string]func(labels []*enrollmentpb.LabelChange_Label){
		`phase "A" has 5 established`: func(labels []*enrollmentpb.LabelChange_Label) {
			labels[1].MeterIds = slices.Concat(labels[1].MeterIds, labels[0].MeterIds[5:])
		},
		`meter "m-0" has no phase`: func(labels []*enrollmentpb.LabelChange_Label) {
			labels[0].MeterIds = labels[0].MeterIds[1:]
		},
		"is not printable": func(labels []*enrollmentpb.LabelChange_Label) { labels[0].Name = "A\n" },
	} {
		proposal := f.planExport("phase", cyclePhases).Proposal
		alter(proposal.Rosters[0].Labels.Labels)
		if signed, diff := f.requireSignature(proposal); len(signed.Rosters) > 0 || !strings.Contains(diff, expected) {
			t.Errorf("%d rosters are signed, expected none and %q in: %.500s", len(signed.Rosters), expected, diff)
		}
	}
}
