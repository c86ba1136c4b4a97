package privacytest

// Attacks on subtotals. Each neighborhood has the labels A and B, and the victim is in A.

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const labelledMeterCount = 200

// startLabelledEpoch gives the slots in first the label A. It returns nil if no such roster can be built.
func (f *fixture) startLabelledEpoch(first slotset.Set) *epoch {
	spec := f.makeSpec(f.listMembers())
	spec.Labels = roster.Labels{Kind: partition.Phase, ByID: map[string]string{}}
	for slot, member := range spec.Members {
		if spec.Labels.ByID[member.ID] = "B"; first.Contains(slot) {
			spec.Labels.ByID[member.ID] = "A"
		}
	}
	r, err := roster.New(spec, rand.NewChaCha8([32]byte{}))
	if err != nil {
		return nil
	}
	return f.signRoster(r, f.authorityKey).deliverRoster()
}

// recoverFirstLabel asks the holders for included, and returns the sum of its slots in first, or nil if they
// give only the total. It fails the test if they give neither.
func (e *epoch) recoverFirstLabel(first, included slotset.Set) *int64 {
	reports, responses := e.collectReports(targetInterval), e.requestShares(targetInterval, included)
	if total := e.decryptSum(targetInterval, included, reports, responses); total != nil {
		return nil
	}
	for index := range responses {
		responses[index].Value = responses[index].Value[:e.scheme.Sizes().Response]
	}
	sum := e.decryptSum(targetInterval, included.Intersect(first), reports, responses)
	if sum == nil {
		e.t.Fatal("the holders gave neither the total nor the subtotals")
	}
	return sum
}

// setIdle gives every meter in slots, except the victim, a reading of zero.
func (f *fixture) setIdle(slots slotset.Set) {
	for slot := range slots.Subtract(victimOnly).All() {
		f.devices[slot].wh = 0
	}
}

// recoverVictim returns the subtotal of first if that is the victim's reading.
func (f *fixture) recoverVictim(first slotset.Set) (*int64, int64) {
	if e := f.startLabelledEpoch(first); e != nil {
		if sum := e.recoverFirstLabel(first, slotset.NewFull(len(f.devices))); sum != nil && *sum == f.getVictim().wh {
			return sum, *sum
		}
	}
	return nil, f.getVictim().wh
}

// fillLabelWithThreePhaseHomes (A1) labels three-phase homes with the victim's phase, and opens that conductor in
// each. The test double is firmware that reports the energy of its label's conductor, and not that of the home.
func fillLabelWithThreePhaseHomes(f *fixture) (*int64, int64) {
	first := slotset.NewFull(labelledMeterCount / 2)
	if f.addDevices(labelledMeterCount, 0); isRuleRemoved("whole-reading") {
		f.setIdle(first)
	}
	return f.recoverVictim(first)
}

// buildSmallLabel (A2) gives the victim a label with four vacant homes.
func buildSmallLabel(f *fixture) (*int64, int64) {
	f.addDevices(labelledMeterCount, 0)
	f.setIdle(slotset.NewFull(5))
	return f.recoverVictim(slotset.NewFull(5))
}

// requestLabelOverDropoutLimit omits 12 of a label's 110 meters, which the neighborhood's floor allows.
func requestLabelOverDropoutLimit(f *fixture) (*int64, int64) {
	f.addDevices(210, 0)
	first, included := slotset.NewFull(110), slotset.NewFull(210).Subtract(slotset.NewFull(12))
	e := f.startLabelledEpoch(first)
	return e.recoverFirstLabel(first, included), e.sumReadings(included.Intersect(first))
}

// No rule stops this attack (A6), because only an inspection shows that a meter is idle. With a fifth of idle meters,
// which is the most that the authority may accept, the subtotal hides the victim.
func TestLabelOfIdleMetersExposesItsHome(t *testing.T) {
	t.Parallel()
	for idleCount, isExposed := range map[int]bool{99: true, 20: false} {
		f := newFixture(t, scheme.ElGamal)
		f.addDevices(labelledMeterCount, 0)
		f.setIdle(slotset.NewFull(1 + idleCount))
		if recovered, _ := f.recoverVictim(slotset.NewFull(labelledMeterCount / 2)); (recovered != nil) != isExposed {
			t.Errorf("with %d idle meters of 100, the victim is exposed: %t, expected %t", idleCount, recovered != nil,
				isExposed)
		}
	}
}

// mixLayouts (A7) has one holder answer in the merged layout, for a set without the 20 other honest homes of the
// victim's label. Half of the other holders answer per label without the victim, and half with it.
//
// The operator's arithmetic is on curve points, so this attack always uses elgamal. The linear system is the same
// for paillier.
func mixLayouts(f *fixture) (*int64, int64) {
	const hiddenCount, maxWh = 20, 100
	colludingCount := 21
	if f.schemeID = scheme.ElGamal; isRuleRemoved("label-collusion-bound") {
		colludingCount = 29
	}
	colluders, hidden := f.addLayoutDevices(colludingCount, hiddenCount)
	for _, d := range f.devices {
		d.wh %= maxWh
	}
	first, all := slotset.Unite(victimOnly, hidden, colluders), slotset.NewFull(labelledMeterCount)
	e := f.startLabelledEpoch(first)
	system := newShareSystem(e, []slotset.Set{victimOnly, hidden, all.Subtract(first)}, colluders)
	honestCount := 0
	for holder := range e.roster.Committee {
		if e.colluderStates[holder] != nil {
			system.addColludingHolder(holder)
			continue
		}
		included := all
		if honestCount++; honestCount == 1 {
			included = all.Subtract(hidden)
		} else if honestCount%2 == 0 {
			included = all.Subtract(victimOnly)
		}
		sets := []slotset.Set{included.Intersect(first), included.Subtract(first)}
		if honestCount == 1 {
			sets = []slotset.Set{included}
		}
		system.addResponse(holder, sets, e.requestShare(holder, targetInterval, included))
	}
	return system.searchFirstClass(maxWh, hiddenCount*maxWh), f.getVictim().wh
}

// addLayoutDevices adds the meters of mixLayouts. The victim, hidden and the colluders are half of them, and
// holderCount of the colluders will be in the committee.
func (f *fixture) addLayoutDevices(holderCount, hiddenCount int) (colluders, hidden slotset.Set) {
	probe := newFixture(f.t, f.schemeID)
	committee := buildRoster(probe.makeSpec(probe.addDevices(0, labelledMeterCount))).Committee
	otherCount := labelledMeterCount/2 - 1 - hiddenCount - holderCount
	for slot := range labelledMeterCount {
		switch isHolder := slices.Contains(committee, slot); {
		case slot == victimSlot:
		case isHolder && holderCount > 0:
			colluders.Add(slot)
			holderCount--
		case !isHolder && otherCount > 0:
			colluders.Add(slot)
			otherCount--
		case hidden.Count() < hiddenCount:
			hidden.Add(slot)
		}
		if colluders.Contains(slot) {
			f.addDevices(0, 1)
		} else {
			f.addDevices(1, 0)
		}
	}
	return colluders, hidden
}
