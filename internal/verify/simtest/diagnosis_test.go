package simtest

import (
	"bytes"
	"flag"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

var diagnosisSeedCount = flag.Int("diagnosis-seeds", 1, "number of seeds of each test of diagnosis")

// The kinds of a meter's stored records, from its state format.
const (
	meterSecretKind  = 13
	holderSecretKind = 14
	offsetsKind      = 15

	// The faults last for faultyIntervalCount intervals, and then are repaired.
	faultyIntervalCount, repairedIntervalCount = 4, 2
)

// diagnosisCase has faults in neighborhood 0. In each faulty interval another 5% of all meters
// are dark, and the leader crashes during the first diagnosis.
type diagnosisCase struct {
	name string
	plan Plan
	// The numbers of meters, and of holders, with each fault.
	keyCount, ciphertextCount, offsetsCount int
	padCount, responseCount                 int
	maxLostCount                            int
}

func useDiagnosisTiming(p *Plan) { p.Timing = deployment.DefaultTiming() }

func useOneNeighborhood(id scheme.ID, meterCount int) func(*Plan) {
	return func(p *Plan) { p.Scheme, p.MeterCounts = id, []int{meterCount} }
}

var (
	uncappedPlan = newMeshPlan(0, useDiagnosisTiming, useLongBurst, useOneNeighborhood(scheme.ElGamal, 500))
	paillierPlan = newMeshPlan(0, useDiagnosisTiming, useLongBurst, useOneNeighborhood(scheme.Paillier, 250))
	narrowPlan   = newMeshPlan(100, useDiagnosisTiming)
	labelledPlan = newMeshPlan(0, useDiagnosisTiming, useLongBurst, useOneNeighborhood(scheme.ElGamal, 450),
		useSubtotals)
	reactivePlan = newMeshPlan(0, useDiagnosisTiming, useLongBurst, useOneNeighborhood(scheme.ElGamal, 250),
		useReactive)

	diagnosisCases = []diagnosisCase{
		{name: "meters", plan: uncappedPlan, keyCount: 4, ciphertextCount: 3, offsetsCount: 3, maxLostCount: 1},
		{name: "meters-paillier", plan: paillierPlan, keyCount: 10, maxLostCount: 1},
		{name: "meters-100kbps", plan: narrowPlan, keyCount: 4, ciphertextCount: 3, offsetsCount: 3, maxLostCount: 1},
		{name: "keys-100kbps", plan: narrowPlan, keyCount: 10, maxLostCount: 1},
		{name: "holders", plan: uncappedPlan, padCount: 10, responseCount: 10},
		{name: "holders-paillier", plan: paillierPlan, padCount: 10, responseCount: 10},
		{
			name: "meters-subtotals", plan: labelledPlan, keyCount: 4, ciphertextCount: 3, offsetsCount: 3,
			maxLostCount: 1,
		},
		{name: "holders-subtotals", plan: labelledPlan, padCount: 5, responseCount: 5},
		{
			name: "meters-reactive", plan: reactivePlan, keyCount: 2, ciphertextCount: 3, offsetsCount: 2,
			maxLostCount: 1,
		},
		{name: "holders-reactive", plan: reactivePlan, padCount: 5, responseCount: 5},
		{name: "holders-100kbps", plan: narrowPlan, padCount: 10, responseCount: 10},
	}
)

// diagnosisRun is one seed of a diagnosisCase. Meter k of neighborhood 0 has slot k.
type diagnosisRun struct {
	*simulation
	diagnosisCase
	t                                    *testing.T
	keys, ciphertexts, offsets           slotset.Set
	pads, responses                      slotset.Set
	isRepaired                           bool
	responseCountAtCrash, diagnosisCount int
	// responseCountAtEnd is the length of the first diagnosis, once a run has shown it to end before the crash.
	responseCountAtEnd int
}

func TestDiagnosis(t *testing.T) {
	for _, c := range diagnosisCases {
		getTemplate := sync.OnceValue(c.buildTemplate)
		runDiagnosisSeeds(t, c.name, c.plan, faultyIntervalCount+repairedIntervalCount+1,
			func(t *testing.T, s *simulation) {
				plan, first := s.Plan, &diagnosisRun{simulation: s, diagnosisCase: c, t: t}
				if first.runIntervals(getTemplate()); first.responseCountAtEnd == 0 {
					return
				}
				t.Log("the crash followed the diagnosis, so the seed runs again with an earlier one")
				second := &diagnosisRun{
					simulation: newTestSimulation(plan), diagnosisCase: c, t: t,
					responseCountAtEnd: first.responseCountAtEnd,
				}
				result := second.catchViolation(func() { second.runIntervals(getTemplate()) })
				if result.Violation != nil {
					t.Error(result.Violation)
				}
			})
	}
}

func runDiagnosisSeeds(t *testing.T, name string, plan Plan, intervalCount int, run func(*testing.T, *simulation)) {
	plan.HasScriptedOutage, plan.SkipsReceiptChecks, plan.IntervalCount = true, true, intervalCount
	for plan.Seed = *firstSeed; plan.Seed < *firstSeed+uint64(*diagnosisSeedCount); plan.Seed++ {
		seeded := plan
		t.Run(fmt.Sprint(name, "/", plan.Seed), func(t *testing.T) {
			t.Parallel()
			s := newTestSimulation(seeded)
			if result := s.catchViolation(func() { run(t, s) }); result.Violation != nil {
				t.Error(result.Violation)
			}
		})
	}
}

// buildTemplate runs key setup, in which the first offsetsCount meters upload damaged offsets.
func (c diagnosisCase) buildTemplate() *simulation {
	s := newSimulation(newIdealPlan(c.plan), nil)
	rewriteBodies(s, func(header wire.Header, body []byte) {
		if header.Type == wire.TypeOffsets && header.Neighborhood == 0 && int(header.Slot) < c.offsetsCount {
			flipScalars(requireValue(wire.ParseOffsets(body)).Payload, int(header.Slot))
		}
	})
	s.runKeySetup()
	s.runUntil(s.now + time.Second)
	return s
}

// flipScalars flips one bit in each 32 bytes. The bits differ, or the errors could cancel in a sum.
func flipScalars(value []byte, position int) {
	for scalar := range slices.Chunk(value, 32) {
		scalar[16+position%15] ^= 1 << (position % 8)
		position++
	}
}

func (r *diagnosisRun) drawFaults() {
	drawSlots := func(candidates *[]int, count int) slotset.Set {
		r.random.Shuffle(len(*candidates), reflect.Swapper(*candidates))
		drawn := slotset.New((*candidates)[:count]...)
		*candidates = (*candidates)[count:]
		return drawn
	}
	meters := slices.Collect(schemetest.NewSlotRange(r.offsetsCount, r.MeterCounts[0]).All())
	holders := slices.Clone(r.operator.neighborhoods[0].roster.Committee)
	r.offsets, r.keys = slotset.NewFull(r.offsetsCount), drawSlots(&meters, r.keyCount)
	r.ciphertexts = drawSlots(&meters, r.ciphertextCount)
	r.pads, r.responses = drawSlots(&holders, r.padCount), drawSlots(&holders, r.responseCount)
	// A diagnosis has two responses from each live meter, and then at least two from each correct holder.
	r.responseCountAtCrash = 1 + r.random.IntN(2*r.MeterCounts[0]*9/10+2*44+20*r.keyCount)
	if r.responseCountAtEnd > 0 {
		r.responseCountAtCrash = 1 + r.responseCountAtCrash%r.responseCountAtEnd
	}
}

// toggleStoredFaults damages the meters' storage, or repairs it.
func (r *diagnosisRun) toggleStoredFaults() {
	toggle := func(slots slotset.Set, kind uint64, selectBytes func([]byte) []byte) {
		for slot := range slots.All() {
			storage := r.meters[slot].config.Storage
			key := storage.List(kind<<56, (kind+1)<<56-1)[0]
			value := slices.Clone(storage.Get(key))
			flipScalars(selectBytes(value), slot)
			requireNoError(storage.Commit(meter.Entry{Key: key, Value: value}))
			r.meters[slot].markFaulty()
		}
	}
	toggle(r.keys, meterSecretKind, func(state []byte) []byte { return state[:32] })
	toggle(r.pads, holderSecretKind, func(state []byte) []byte { return state[32:] })
	toggle(r.offsets, offsetsKind, func(offsets []byte) []byte { return offsets })
}

func (r *diagnosisRun) interceptBody(header wire.Header, body []byte) {
	switch slot := int(header.Slot); {
	case header.Neighborhood != 0 || r.isRepaired:
	case header.Type == wire.TypeReport && r.ciphertexts.Contains(slot):
		corruptValue(r.Scheme, requireValue(wire.ParseReport(body)).Payload, true)
	case header.Type == wire.TypeShareResponse && r.responses.Contains(slot):
		corruptValue(r.Scheme, requireValue(wire.ParseShareResponse(body)).Value, true)
	case header.Type == wire.TypeDiagnosisResponse:
		if r.diagnosisCount++; r.diagnosisCount == r.responseCountAtCrash {
			r.scheduleAfter(0, func() { killProcess(r.findFogLeader()) })
		}
	}
}

// ensureCrashByPublication kills the leader if the first total's publication has ended the diagnosis before
// responseCountAtCrash.
func (r *diagnosisRun) ensureCrashByPublication() {
	if r.maxLostCount == 0 && r.diagnosisCount > 0 && r.diagnosisCount < r.responseCountAtCrash &&
		r.responseCountAtEnd == 0 && r.history.isSettled(totalID{0, firstInterval}) {
		r.responseCountAtCrash, r.responseCountAtEnd = r.diagnosisCount, r.diagnosisCount
		killProcess(r.findFogLeader())
	}
}

// disconnectMeters spares the holders if only 44 of them are correct.
func (r *diagnosisRun) disconnectMeters() {
	for _, n := range r.operator.neighborhoods {
		slots := slices.DeleteFunc(r.random.Perm(len(n.meters)), func(slot int) bool {
			return r.padCount > 0 && slices.Contains(n.roster.Committee, slot)
		})
		for _, slot := range slots[:len(n.meters)/20] {
			r.applyFault(MeterDark, &n.meters[slot].process, r.Timing.Interval)
		}
	}
}

func (s *simulation) getDiagnosis() *rpc.Diagnosis {
	return s.history.state.GetGroup(0).State.FindDiagnosis(s.operator.neighborhoods[0].roster.Epoch)
}

func (r *diagnosisRun) startWithFaults(template *simulation) {
	if r.restoreCluster(template); len(r.LabelCounts) > 0 && r.operator.neighborhoods[0].roster.LabelCount == 0 {
		r.t.Fatal("the template's roster has no labels, expected those of the plan")
	} else if len(r.HasReactive) > 0 && !r.operator.neighborhoods[0].roster.HasReactive {
		r.t.Fatal("the template's roster has no reactive energy, expected that of the plan")
	}
	r.drawFaults()
	r.toggleStoredFaults()
	rewriteBodies(r.simulation, r.interceptBody)
}

func (r *diagnosisRun) runIntervals(template *simulation) {
	r.startWithFaults(template)
	faulty, wrong := slotset.Unite(r.keys, r.ciphertexts, r.offsets), slotset.Unite(r.pads, r.responses)
	for index := range uint32(faultyIntervalCount + repairedIntervalCount + 1) {
		for end := r.getCloseTime(firstInterval+index) - 5*time.Second; r.now < end; {
			r.runUntil(min(r.now+time.Second, end))
			r.ensureCrashByPublication()
			if d := r.getDiagnosis(); len(d.ListQuarantined().Subtract(faulty)) > 0 ||
				len(slotset.Set(d.GetWrongHolders()).Subtract(wrong)) > 0 {
				r.t.Fatalf("a healthy meter is quarantined or counts as a wrong holder at %s: %v", r.now, d)
			}
		}
		switch {
		case index < faultyIntervalCount-1:
			r.disconnectMeters()
		case index == faultyIntervalCount:
			r.checkNamed(faulty, wrong)
			r.isRepaired = true
			r.toggleStoredFaults()
		}
	}
	r.checkNamed(nil, nil)
	if r.diagnosisCount < r.responseCountAtCrash {
		r.t.Errorf("the leader has not crashed: %d diagnosis responses, expected %d",
			r.diagnosisCount, r.responseCountAtCrash)
	}
	r.checkTotals()
}

func (r *diagnosisRun) checkNamed(quarantined, wrongHolders slotset.Set) {
	list := func(set slotset.Set) []int { return slices.Collect(set.All()) }
	if d := r.getDiagnosis(); !bytes.Equal(d.ListQuarantined(), quarantined) ||
		!bytes.Equal(d.GetWrongHolders(), wrongHolders) {
		r.t.Errorf("quarantined meters are %v and wrong holders %v, expected %v and %v",
			list(d.ListQuarantined()), list(d.GetWrongHolders()), list(quarantined), list(wrongHolders))
	}
}

// checkTotals exempts only the first total of neighborhood 0 from the deadline. With faulty meters on a narrow link,
// the second may read withheld by then, and has twice that time to test those that were dark for the first.
func (r *diagnosisRun) checkTotals() {
	const end = firstInterval + faultyIntervalCount + repairedIntervalCount
	var lostCount, otherCount int
	var summary []string
	for _, id := range r.listTotalIDs(end) {
		if !r.history.isSettled(id) {
			r.t.Fatalf("%s is pending", id)
		}
		record := r.history.totals[id].record
		delay := time.UnixMilli(record.SettledUnixMs).Sub(r.Timing.CloseTime(id.interval))
		if record.Status != outcome.Published {
			lostCount++
		}
		if id.neighborhood == 0 {
			summary = append(summary,
				fmt.Sprintf("%s %d at %.0f s", record.Status, record.Slots.Count(), delay.Seconds()))
		} else {
			otherCount += record.Slots.Count()
		}
		maxDelay := r.Timing.Deadline
		if w := r.history.withholdings[id]; id == (totalID{0, firstInterval + 1}) && r.keyCount > 0 &&
			r.Mesh.BitsPerSecond > 0 && w != nil && w.firstAt <= r.getCloseTime(id.interval)+maxDelay {
			maxDelay *= 2
		}
		if id != (totalID{0, firstInterval}) && record.Status == outcome.Published && delay > maxDelay {
			r.t.Errorf("%s took %s", id, delay)
		}
	}
	r.t.Logf("%d lost: %s; %d readings in the other neighborhoods", lostCount, strings.Join(summary, ", "), otherCount)
	if lostCount > r.maxLostCount {
		r.t.Errorf("%d totals are lost, expected at most %d", lostCount, r.maxLostCount)
	}
}

func TestQuarantineCarriesOverToTheNextEpoch(t *testing.T) {
	t.Parallel()
	const faultySlot, intervalCount = 3, rotationLeadIntervals + 2
	plan := NewFaultFreePlan(1)
	plan.Timing, plan.MeterCounts, plan.IntervalCount = shortTiming, []int{12}, intervalCount
	s := newTestSimulation(plan)
	rewriteBodies(s, func(header wire.Header, body []byte) {
		if header.Type == wire.TypeReport && header.Slot == faultySlot {
			corruptValue(plan.Scheme, requireValue(wire.ParseReport(body)).Payload, true)
		}
	})
	s.scheduleAt(s.getCloseTime(firstInterval+2), func() { rotateAllEpochs(s, 0) })
	requireNoViolation(t, s)
	expectUndecodable(t, s.history.totals[totalID{0, firstInterval}].record)
	var record *ledger.Record
	for offset := uint32(1); offset < intervalCount; offset++ {
		if record = s.history.totals[totalID{0, firstInterval + offset}].record; record.Status != outcome.Published {
			t.Errorf("interval %d of epoch %d is %s, expected published", offset, record.Epoch, record.Status)
		}
	}
	if record.Epoch != 2 {
		t.Errorf("the last total has epoch %d, expected 2", record.Epoch)
	}
}
