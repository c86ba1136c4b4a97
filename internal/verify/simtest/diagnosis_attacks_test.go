package simtest

import (
	"bytes"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const attackIntervalCount = 5

// rangeAttack has meters of neighborhood 0 add 2^50 Wh to their reports, and otherwise follow the protocol.
type rangeAttack struct {
	name          string
	plan          Plan
	attackerCount int
	// isIntermittent means that every second report is correct.
	isIntermittent bool
	// hasStorm means that the same 8% of the meters are dark in the first three intervals, and
	// that the leader crashes during the diagnosis.
	hasStorm bool
	// isCollectorDown means that the dark meters are instead those of one collector.
	isCollectorDown bool
}

// useFullInterval keeps the cutoff of the link.
func useFullInterval(p *Plan) { p.Timing.Interval = 15 * time.Minute }

var rangeAttacks = []rangeAttack{
	{name: "calm", plan: uncappedPlan, attackerCount: 1},
	{name: "calm-paillier", plan: paillierPlan, attackerCount: 1},
	{name: "intermittent", plan: newMultihopPlan(150, 200, useFullInterval), attackerCount: 3, isIntermittent: true},
	{name: "storm", plan: newMultihopPlan(150, 400, useFullInterval), attackerCount: 1, hasStorm: true},
	{
		name: "storm-paillier", plan: newMultihopPlan(150, 130, useFullInterval, usePaillier), attackerCount: 1,
		hasStorm: true,
	},
	{
		name: "collector-down", attackerCount: 1, hasStorm: true, isCollectorDown: true,
		plan: newMultihopPlan(150, 200, useFullInterval, func(p *Plan) { p.Mesh.Multihop.Collectors = 12 }),
	},
}

func TestReadingOutOfRangeCostsOneTotal(t *testing.T) {
	for _, a := range rangeAttacks {
		getTemplate := sync.OnceValue(diagnosisCase{plan: a.plan}.buildTemplate)
		runDiagnosisSeeds(t, a.name, a.plan, attackIntervalCount+1, func(t *testing.T, s *simulation) {
			s.restoreCluster(getTemplate())
			a.runIntervals(t, s)
		})
	}
}

func (a rangeAttack) runIntervals(t *testing.T, s *simulation) {
	n := s.operator.neighborhoods[0]
	slots, params := s.random.Perm(len(n.meters)), n.roster.SchemeParams(s.deployment)
	attackers := slotset.New(slots[:a.attackerCount]...)
	seed := centerlink.DeriveScaleSeed(s.centerSecrets.Agreement, params.Context)
	responseCountAtCrash := -1
	if a.hasStorm {
		responseCountAtCrash = 1 + s.random.IntN(2*len(slots))
		s.runUntil(s.getCloseTime(firstInterval) - 5*time.Second)
		for _, slot := range a.selectDarkSlots(n.meters, slots) {
			s.applyFault(MeterDark, &n.meters[slot].process, 3*s.Timing.Interval-time.Minute)
		}
	}
	rewriteBodies(s, func(header wire.Header, body []byte) {
		if header.Type == wire.TypeDiagnosisResponse {
			if responseCountAtCrash--; responseCountAtCrash == 0 {
				s.scheduleAfter(0, func() { killProcess(s.findFogLeader()) })
			}
		} else if header.Type == wire.TypeReport && attackers.Contains(int(header.Slot)) {
			report := requireValue(wire.ParseReport(body))
			if !a.isIntermittent || (report.Interval-firstInterval)%2 == 0 {
				copy(report.Payload, schemetest.AddReading(&params, seed, report.Payload, big.NewInt(1<<50)))
			}
		}
	})
	closeTime := s.getCloseTime(firstInterval)
	for !bytes.Equal(s.getDiagnosis().GetFailed(), attackers) && s.now < closeTime+s.Timing.Interval {
		s.runUntil(s.now + time.Second)
	}
	t.Logf("named at %.0f s", (s.now - closeTime).Seconds())
	for index := range uint32(attackIntervalCount) {
		s.runUntil(s.getCloseTime(firstInterval+index+1) - 5*time.Second)
		expected := attackers
		if a.isIntermittent && index%2 == 1 {
			expected = nil
		}
		if actual := s.getDiagnosis().ListQuarantined(); !bytes.Equal(actual, expected) {
			t.Errorf("interval %d: quarantined slots are %v, expected %v",
				index, slices.Collect(actual.All()), slices.Collect(expected.All()))
		}
	}
	if responseCountAtCrash > 0 {
		t.Error("the leader has not crashed")
	}
	expectLostCount(t, s, 1)
}

// selectDarkSlots spares the attackers, which are the first of slots.
func (a rangeAttack) selectDarkSlots(meters []*meterNode, slots []int) []int {
	if !a.isCollectorDown {
		return slots[a.attackerCount:][:len(slots)*8/100]
	}
	spared := meters[slots[0]].collector
	index := slices.IndexFunc(slots, func(slot int) bool { return meters[slot].collector != spared })
	collector := meters[slots[index]].collector
	return slices.DeleteFunc(slices.Clone(slots), func(slot int) bool { return meters[slot].collector != collector })
}

// expectLostCount requires that the first lostCount totals are undecodable, and that the others are
// published. Those after the first must meet the deadline.
func expectLostCount(t *testing.T, s *simulation, lostCount uint32) {
	t.Helper()
	var summary []string
	for index := range uint32(attackIntervalCount) {
		id := totalID{0, firstInterval + index}
		if !s.history.isSettled(id) {
			t.Fatalf("%s is pending", id)
		}
		record := s.history.totals[id].record
		delay := time.UnixMilli(record.SettledUnixMs).Sub(s.Timing.CloseTime(id.interval))
		summary = append(summary, fmt.Sprintf("%s %d at %.0f s", record.Status, record.Slots.Count(), delay.Seconds()))
		if delay > s.Timing.Interval {
			t.Errorf("%s took %s, expected an outcome before the next close", id, delay)
		}
		if index < lostCount {
			expectUndecodable(t, record)
		} else if record.Status != outcome.Published || index > 0 && delay > s.Timing.Deadline {
			t.Errorf("%s is %s after %s, expected published by the deadline", id, record.Status, delay)
		}
	}
	t.Log(strings.Join(summary, ", "))
}

var smallDiagnosisPlan = newMeshPlan(0, useDiagnosisTiming, useLongBurst, useOneNeighborhood(scheme.ElGamal, 100))

// encodeRepairedOffsets returns a record of release 511d4af with the same offsets for each slot.
func encodeRepairedOffsets(slotCount int, offsets []byte) *rpc.Diagnosis {
	record := new(rpc.Diagnosis)
	for slot := range uint32(slotCount) {
		// The field had the number and type of Diagnosis.suspects.
		repaired := &rpc.RepairedOffsets{Slot: slot}
		repaired.ProtoReflect().SetUnknown(requireValue(proto.Marshal(&rpc.Diagnosis{Suspects: offsets})))
		record.RepairedOffsets = append(record.RepairedOffsets, repaired)
	}
	return record
}

// The faulty leader writes its record instead of its first freeze, and crashes.
func TestFaultyLeadersRecordCostsNoTotal(t *testing.T) {
	meterCount := smallDiagnosisPlan.MeterCounts[0]
	all := slotset.NewFull(meterCount)
	getTemplate := sync.OnceValue(diagnosisCase{plan: smallDiagnosisPlan}.buildTemplate)
	for name, record := range map[string]*rpc.Diagnosis{
		"malformed-offsets": encodeRepairedOffsets(meterCount, []byte{0}),
		"wrong-offsets":     encodeRepairedOffsets(15, bytes.Repeat([]byte{1}, 21*32)),
		"every-set": {
			Suspects: all, Failed: all, StaleOffsets: all, WrongHolders: all, Probation: all,
			ProbationIntervals: 1 << 31,
		},
	} {
		runDiagnosisSeeds(t, name, smallDiagnosisPlan, attackIntervalCount+1, func(t *testing.T, s *simulation) {
			s.restoreCluster(getTemplate())
			s.network.interceptExchange = func(request *rpc.ExchangeRequest) {
				for _, operation := range request.Operations {
					if freeze := operation.GetFreeze(); freeze != nil {
						write := &rpc.SetDiagnosis{Fence: freeze.Fence, Diagnosis: proto.CloneOf(record)}
						write.Diagnosis.Epoch = freeze.Epoch
						operation.Kind = &rpc.Operation_SetDiagnosis{SetDiagnosis: write}
					}
				}
			}
			for s.getDiagnosis() == nil {
				if s.runUntil(s.now + 10*time.Millisecond); s.now > s.getCloseTime(firstInterval+1) {
					t.Fatal("the center has not stored the record")
				}
			}
			killProcess(s.findFogLeader())
			s.network.interceptExchange = func(*rpc.ExchangeRequest) {}
			s.runUntil(s.getCloseTime(firstInterval+attackIntervalCount) - 5*time.Second)
			expectLostCount(t, s, 0)
			if d := s.getDiagnosis(); len(d.ListSlots().Subtract(d.Probation)) > 0 || len(d.RepairedOffsets) > 0 {
				t.Errorf("the record is still %v", d)
			}
		})
	}
}

// The fog has stored wrong offsets for 60 of 100 meters, and the leader changes after their repair.
func TestWrongStoredOffsetsCostOneTotal(t *testing.T) {
	const staleCount = 60
	getTemplate := sync.OnceValue(diagnosisCase{plan: smallDiagnosisPlan, offsetsCount: staleCount}.buildTemplate)
	runDiagnosisSeeds(t, "seed", smallDiagnosisPlan, attackIntervalCount+1, func(t *testing.T, s *simulation) {
		s.restoreCluster(getTemplate())
		rewriteBodies(s, func(wire.Header, []byte) {}) // The checks expect a faulty participant.
		s.runUntil(s.getCloseTime(firstInterval+3) - time.Minute)
		killProcess(s.findFogLeader())
		s.runUntil(s.getCloseTime(firstInterval+attackIntervalCount) - 5*time.Second)
		expectLostCount(t, s, 1)
		d := s.getDiagnosis()
		if !bytes.Equal(d.StaleOffsets, slotset.NewFull(staleCount)) || len(d.ListQuarantined()) > 0 {
			t.Errorf("the record is %v, expected stale offsets in %d slots and no quarantine", d, staleCount)
		}
	})
}
