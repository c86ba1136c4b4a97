package simtest

// These tests add one meter with damaged reports to each kind of link, at its documented capacity.

import (
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/sim/scenario"
	"fogsum.example/fogsum/internal/verify/knownbug"
	"fogsum.example/fogsum/meter"
)

var faultyMeterCasePattern = flag.String("faulty-meter-case",
	"nat-multihop-250/(5|15)m|relays-(50|1000)/5m|multihop-150/5m|channel/5m|cellular/5m",
	"regular expression for the whole case names of TestFaultyMeterCostsOneTotalOnEveryLink")

// faultyMeterCase has a calm interval. From the next one on, a meter of neighborhood 0 damages its reports. It is
// repaired for the last two intervals, and is then on probation.
type faultyMeterCase struct {
	name string
	plan Plan
	// maxDiagnosisTime bounds the time from the close of the spoiled total until its neighborhood has caught up.
	maxDiagnosisTime time.Duration
}

func newRelayPlan(phyKbps int, meterCounts ...int) Plan {
	plan := newTreeCase("", newMultihopPlan(phyKbps, 1), nil, 0).plan
	plan.MeterCounts = meterCounts
	return plan
}

var faultyMeterCases = []faultyMeterCase{
	{"nat-multihop-250", newMultihopPlan(150, 250, useNAT), 20 * time.Minute},
	{"nat-multihop-300", newMultihopPlan(150, 300, useNAT), 35 * time.Minute},
	{"multihop-50", newMultihopPlan(50, 125), 20 * time.Minute},
	{"multihop-150", newMultihopPlan(150, 400), 20 * time.Minute},
	{"multihop-300", newMultihopPlan(300, 800), 20 * time.Minute},
	{"multihop-paillier", newMultihopPlan(150, 130, usePaillier), 20 * time.Minute},
	{"collectors", newMultihopPlan(150, 2000, useFiveCollectors), 20 * time.Minute},
	{"relays-50", newRelayPlan(50, 500), 35 * time.Minute},
	{"relays-1000", newRelayPlan(150, 500, 500), 15 * time.Minute},
	{"relays-2000", newRelayPlan(150, 2000), 60 * time.Minute},
	{"relays-4000", newRelayPlan(150, slices.Repeat([]int{500}, 8)...), 30 * time.Minute},
	{"relays-300", newRelayPlan(300, 500, 500, 500, 500), 15 * time.Minute},
	{"relays-mixed", newMultihopPlan(150, 400, useMixedRelays), 20 * time.Minute},
	{"channel", newMeshPlan(100), 10 * time.Minute},
	{"channel-nat", newMeshPlan(100, useMeters(1000), useNAT), 15 * time.Minute},
	{"congested-cell", newMeshPlan(250, useCongestedCell), 15 * time.Minute},
	{"cellular", newMeshPlan(0, useCellular), 5 * time.Minute},
	{"lossy", newMeshPlan(0, useLossyLink), 10 * time.Minute},
	{"wide-jitter", newMeshPlan(0, useWideJitter), 10 * time.Minute},
	{"fast", newMeshPlan(0, useFastLink), 2 * time.Minute},
}

// damageReports makes m damage each of its reports from now on.
func (s *simulation) damageReports(m *meterNode) {
	s.network.damagingMeter = m
	s.network.interceptDatagram = func(sender *meterNode, datagram *meter.Datagram) {
		if sender == m {
			s.damageDatagram(m, datagram, scenario.CorruptReports)
		}
	}
}

func TestFaultyMeterCostsOneTotalOnEveryLink(t *testing.T) {
	pattern := regexp.MustCompile("^(" + *faultyMeterCasePattern + ")$")
	for _, c := range faultyMeterCases {
		for _, minutes := range []int{5, 15} {
			c.plan.Timing.Interval = time.Duration(minutes) * time.Minute
			c.plan.LinkLimitTime = c.plan.Timing.Interval - linkLimitLead
			if name := fmt.Sprintf("%s/%dm", c.name, minutes); pattern.MatchString(name) {
				runDiagnosisSeeds(t, name, c.plan, 100, c.checkRun)
			}
		}
	}
}

func (c faultyMeterCase) checkRun(t *testing.T, s *simulation) {
	spoiled := totalID{0, firstInterval + 1}
	r := &radioRun{simulation: s, radioCase: radioCase{plan: c.plan}}
	s.restoreCluster(loadTemplate(c.plan))
	for _, m := range s.meters {
		m.markImpaired(permanent) // A late total is a result, and does not end the run.
	}
	s.scheduleTimeline(s.getCloseTime(firstInterval))
	s.runUntil(s.getCloseTime(spoiled.interval) - linkLimitLead)
	faulty := drawElement(s.random, s.operator.neighborhoods[0].meters...)
	s.damageReports(faulty)
	recoveredAt := s.getCloseTime(spoiled.interval) + c.maxDiagnosisTime
	repairInterval := spoiled.interval + uint32(c.maxDiagnosisTime/s.Timing.Interval) + 2
	s.runUntil(s.getCloseTime(repairInterval) - linkLimitLead)
	if count := s.getDiagnosis().ListQuarantined().Count(); count != 1 {
		t.Errorf("%d meters are quarantined, expected 1", count)
	}
	s.network.interceptDatagram = func(*meterNode, *meter.Datagram) {}
	end := repairInterval + 2
	s.runUntil(s.getCloseTime(end) - linkLimitLead)

	var delays []string
	var slowestOther time.Duration
	for _, id := range s.listTotalIDs(end) {
		if id.interval == firstInterval {
			continue
		} else if !s.history.isSettled(id) {
			t.Errorf("%s has no final outcome", id)
			continue
		}
		total, deadline := s.history.totals[id], s.getCloseTime(id.interval)+s.Timing.Deadline
		delay := total.settledAt - s.getCloseTime(id.interval)
		if id.neighborhood == 0 {
			delays = append(delays, fmt.Sprintf("%.0f", delay.Seconds()))
		} else {
			slowestOther = max(slowestOther, delay)
		}
		// Only a total that has read withheld by its deadline may wait for the diagnosis.
		if w := s.history.withholdings[id]; id.neighborhood == 0 && w != nil && w.firstAt <= deadline {
			deadline = max(deadline, recoveredAt)
		}
		if total.settledAt > deadline {
			t.Errorf("%s is settled %s after its close, which is %s late", id, delay, total.settledAt-deadline)
		}
		if id == spoiled {
			expectUndecodable(t, total.record)
		} else if total.record.Status != outcome.Published {
			t.Errorf("%s is %s (%s), expected published", id, total.record.Status, total.record.Reason)
		} else {
			result := r.measureTotal(id, true)
			result.omitted = slices.DeleteFunc(result.omitted, func(name string) bool { return name == faulty.name })
			if result.isShort() {
				t.Errorf("%s omits the healthy meters %v", id, result.omitted)
			}
		}
	}
	if last := s.history.totals[totalID{0, end - 1}]; last == nil || !slices.Contains(last.meters, faulty) {
		t.Errorf("the last total lacks %s, which has been repaired", faulty.name)
	}
	t.Logf("its totals take %s s, and the slowest of another neighborhood %.0f s",
		strings.Join(delays, ", "), slowestOther.Seconds())
}

func TestProbationOnASharedMeshBehindANATDelaysNoTotal(t *testing.T) {
	plan := newMultihopPlan(150, 100, useNAT)
	plan.MeterCounts, plan.Timing.Interval = []int{100, 100}, 15*time.Minute
	plan.LinkLimitTime = plan.Timing.Interval - linkLimitLead
	runDiagnosisSeeds(t, "seed", plan, 100, func(t *testing.T, s *simulation) {
		s.restoreCluster(loadTemplate(plan))
		s.scheduleTimeline(s.getCloseTime(firstInterval))
		for _, m := range s.meters {
			m.markImpaired(permanent) // A late total is a result, and does not end the run.
		}
		s.runUntil(s.getCloseTime(firstInterval+1) - linkLimitLead)
		s.damageReports(s.operator.neighborhoods[0].meters[0])
		for _, m := range s.operator.neighborhoods[1].meters[:2] {
			s.applyFault(MeterDark, &m.process, 10*s.Timing.Interval)
		}
		s.runUntil(s.getCloseTime(firstInterval+2) - linkLimitLead)
		s.network.interceptDatagram = func(*meterNode, *meter.Datagram) {}
		id := totalID{0, firstInterval + 5}
		s.runUntil(s.getCloseTime(id.interval+1) - linkLimitLead)
		knownbug.Expect(t, "probation-delays-nat-totals", "is settled .* after its close", func() error {
			if !s.history.isSettled(id) {
				return fmt.Errorf("%s has no final outcome", id)
			} else if delay := s.history.totals[id].settledAt - s.getCloseTime(id.interval); delay > s.Timing.Deadline {
				return fmt.Errorf("%s is settled %s after its close, expected at most %s", id, delay, s.Timing.Deadline)
			}
			return nil
		})
	})
}
