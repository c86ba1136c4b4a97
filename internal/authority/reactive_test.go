package authority_test

import (
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// newReactiveFixture is newLabelFixture with meters that measure reactive energy.
func newReactiveFixture(t *testing.T) labelFixture {
	f := newLabelFixture(t)
	for _, member := range f.findRoster("n").Members {
		f.stated[member.ID] = wire.CapabilityBase | wire.CapabilitySubtotals | wire.CapabilityReactive
	}
	return f
}

// rotateWithReactive applies a rotation of "n" that asks for hasReactive.
func (f labelFixture) rotateWithReactive(hasReactive bool) (warnings []string, diff string) {
	options := f.advanceOptions()
	options.Reactive = &hasReactive
	plan, err := enrollment.PlanRotation(f.fleet, []string{"n"}, options)
	diff = f.applyProposal(f.getProposal(plan, err))
	return plan.Warnings, diff
}

func (f labelFixture) requireReactive(epoch uint16, expected bool) {
	f.Helper()
	if r := f.findRoster("n"); r.Epoch != epoch || r.HasReactive != expected {
		f.Fatalf("epoch %d has reactive energy %t, expected epoch %d with %t", r.Epoch, r.HasReactive, epoch, expected)
	}
	if f.keepQueue(); len(f.fleet.Queue.RemoveApplied(f.fleet.Rosters)) > 0 {
		f.Fatalf("the applied change still waits: %v", f.fleet.Queue)
	}
}

func TestReactiveEnergyLastsUntilItIsEnded(t *testing.T) {
	f := newReactiveFixture(t)
	_, diff := f.rotateWithReactive(true)
	f.requireText(diff, `whose reactive energy begins, in which all meters must measure it: 1 ("n")`)
	f.requireReactive(2, true)

	f.requireText(f.enablePhases(), "with reactive energy")
	f.requireReactive(3, true)
	f.requireLabels(3, "phase A, B, C", nil)

	f.stated["new-4"] = 0
	f.applyChanges("swap,new-4,,m-4")
	f.requireReactive(3, true)

	_, diff = f.rotateWithReactive(false)
	f.requireText(diff, `Neighborhoods whose reactive energy ends: 1 ("n")`)
	f.requireReactive(4, false)
	f.requireLabels(4, "phase A, B, C", nil)
}

func TestMeterWithoutReactiveEnergyEndsItWithTheNextRoster(t *testing.T) {
	f := newReactiveFixture(t)
	f.rotateWithReactive(true)
	f.stated["m-7"] = wire.CapabilityBase | wire.CapabilitySubtotals
	f.applyChanges("retire,m-4")
	f.requireReactive(3, false)
}

func TestPlannerSaysWhyANeighborhoodGetsNoReactiveEnergy(t *testing.T) {
	for name, test := range map[string]struct {
		alter    func(labelFixture)
		expected string
	}{
		"no measurement": {
			func(f labelFixture) { f.stated["m-7"] = wire.CapabilityBase | wire.CapabilitySubtotals },
			`"m-7" lacks the capability reactive (such meters: 1)`,
		},
		"earlier firmware": {func(f labelFixture) { f.stated["m-7"] = 0 }, `"m-7" lacks the capability reactive`},
		"scheme": {
			func(f labelFixture) { f.options.Scheme = new(scheme.Paillier) }, "the scheme is paillier",
		},
		"cluster version": {
			func(f labelFixture) { f.fleet.ClusterVersion = clusterversion.V4 }, "run fogsum upgrade finalize",
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newReactiveFixture(t)
			test.alter(f)
			warnings, _ := f.rotateWithReactive(true)
			f.requireText(warnings, test.expected)
			f.requireReactive(2, false)
		})
	}
}

// The readings of the gap may lack reactive energy unless the expired roster asked for it.
func TestBackfillHasReactiveEnergyOnlyIfBothEpochsDo(t *testing.T) {
	f := newReactiveFixture(t)
	for _, step := range []struct{ isReactive, expected bool }{{true, false}, {true, true}, {false, false}} {
		expired := f.findRoster("n")
		f.now = f.now.AddDate(0, 0, 47)
		f.rotateWithReactive(step.isReactive)
		backfill := f.findSchedule("n").FindRoster(f.options.PlannedInterval - 1)
		if backfill.Epoch != expired.Epoch+1 || backfill.HasReactive != step.expected {
			t.Errorf("%+v: epoch %d has reactive energy %t, expected the backfill %d", step, backfill.Epoch,
				backfill.HasReactive, expired.Epoch+1)
		}
		if latest := f.findRoster("n"); latest.Epoch != expired.Epoch+2 || latest.HasReactive != step.isReactive {
			t.Errorf("%+v: the latest epoch is %d, with reactive energy %t", step, latest.Epoch, latest.HasReactive)
		}
	}
}
