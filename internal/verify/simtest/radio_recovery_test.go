package simtest

// These tests cover meshes that their own meters overload.

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/meter"
)

// newNATMeshPlan has 1,500 meters on five border routers of 150 kbit/s behind one NAT.
func newNATMeshPlan(modifiers ...func(*Plan)) Plan {
	return newMultihopPlan(150, 1500, append([]func(*Plan){useFiveCollectors, useNAT, func(p *Plan) {
		p.MeterCounts, p.DropoutPermille, p.Backhaul.BaseDelay = []int{700, 400, 400}, 5, 150*time.Millisecond
	}}, modifiers...)...)
}

// newActivationPlan has 1,800 meters on two border routers of 200 kbit/s, of which 85% relay. Their firmware keeps its
// port, and does not call SetLocalAddress.
func newActivationPlan(modifiers ...func(*Plan)) Plan {
	return newMultihopPlan(200, 1800, append([]func(*Plan){useRelays, keepPorts, hideAddresses, func(p *Plan) {
		p.MeterCounts, p.Backhaul.BaseDelay = []int{1000, 400, 400}, 50*time.Millisecond
		p.Mesh.Multihop.Collectors, p.Mesh.Multihop.NonRelayFraction = 2, 0.15
	}}, modifiers...)...)
}

// startSmallStorm darkens 5% of the meters, takes a fifth of the rate for 45 s, and kills the leader at 60 s.
func startSmallStorm(s *simulation, closeTime time.Duration) {
	s.scheduleAt(closeTime-20*time.Second, func() {
		for _, m := range s.drawMeters(5) {
			s.applyFault(MeterDark, &m.process, permanent)
		}
	})
	s.scheduleRateFactor(closeTime, 0.8)
	s.scheduleRateFactor(closeTime+45*time.Second, 1)
	s.scheduleAt(closeTime+60*time.Second, func() { killProcess(s.findFogLeader()) })
}

// activateFirmware switches every radio off from 12 to 37 s after the close, and then restarts the meters, which have
// kept taking readings. The leader is down from 40 to 100 s.
func activateFirmware(s *simulation, closeTime time.Duration) {
	const duration = 25 * time.Second
	for _, m := range s.meters {
		s.scheduleAt(closeTime+12*time.Second, func() { s.applyFault(MeterDark, &m.process, duration) })
		s.scheduleAt(closeTime+12*time.Second+duration, func() { s.applyFault(MeterReboot, &m.process, 0) })
	}
	s.scheduleAt(closeTime+40*time.Second, func() { s.findFogLeader().crashFor(time.Minute) })
}

// startCenterOutage stops every center node before the second close, until a random time after the seventh.
func startCenterOutage(s *simulation, _ time.Duration) {
	s.scheduleAt(s.getCloseTime(firstInterval+1)-time.Minute, func() {
		duration := time.Minute + 5*s.Timing.Interval + drawDuration(s.random, s.Timing.Interval)
		s.counts["outage_end_ms"] = int((s.now + duration).Milliseconds())
		for _, c := range s.centers {
			c.crashFor(duration)
		}
	})
}

// recoveryCases may miss the deadline, which TestRadio reports. TestOverloadedMeshesRecover requires less of them.
var recoveryCases = []radioCase{
	{name: "nat-mesh", plan: newNATMeshPlan(), faults: []radioFault{startSmallStorm}, hasOwnKeySetup: true},
	{name: "nat-mesh-calm", plan: newNATMeshPlan(), hasOwnKeySetup: true},
	{name: "nat-multihop", plan: newMultihopPlan(150, 300, useNAT, useIntervalCount(3)), faults: storm},
	{
		name: "nat-multihop-first", plan: newMultihopPlan(150, 300, useNAT, useFirstInterval), faults: storm,
		hasOwnKeySetup: true,
	},
	{name: "nat-multihop-overload", plan: newMultihopPlan(150, 700, useNAT, useRealIntervals(2))},
	{
		name: "nat-multihop-overload-5m", plan: newMultihopPlan(150, 700, useNAT, useIntervalCount(8), useDropouts),
		faults: storm, outcomeTimeout: time.Hour,
	},
	{
		name: "nat-channel-overload", outcomeTimeout: time.Hour,
		plan: newMeshPlan(15, useMeters(500), useNAT, useRealIntervals(6), useDropouts),
	},
	{
		name: "nat-cell-backlog", plan: newMeshPlan(125, useCongestedCell, useMeters(1500), useIntervalCount(10)),
		faults: []radioFault{startCenterOutage}, lateIntervalCount: 7,
	},
	{name: "activation", plan: newActivationPlan(), faults: []radioFault{activateFirmware}, hasOwnKeySetup: true},
	{
		name: "activation-multihop", plan: newMultihopPlan(150, 400, keepPorts, hideAddresses),
		faults: []radioFault{activateFirmware},
	},
	{
		name: "activation-relays", plan: newMultihopPlan(150, 1000, useRelays, hideAddresses),
		faults: []radioFault{activateFirmware},
	},
	{name: "activation-nat", plan: newMultihopPlan(150, 200, useNAT), faults: []radioFault{activateFirmware}},
}

func useIntervalCount(count int) func(*Plan) { return func(p *Plan) { p.IntervalCount = count } }

// requireRecovery requires that every total is published with 99.5% of the live meters, and the last ones within two
// intervals. Behind a NAT, a late total with a dark meter waits for the next burst.
func (c radioCase) requireRecovery(t *testing.T, seed uint64) {
	t.Helper()
	c.outcomeTimeout = 2 * c.plan.Timing.Interval
	m, _ := c.measureSeed(seed)
	for _, failure := range m.failures {
		if !strings.Contains(failure, "is published after") {
			t.Error(failure)
		}
	}
	liveCount, omittedCount := 0, 0
	for _, total := range append(m.first, m.current...) {
		liveCount, omittedCount = liveCount+total.liveCount, omittedCount+len(total.omitted)
	}
	if 200*omittedCount > liveCount {
		t.Errorf("the totals omit %d of %d live meters, expected at most 0.5%%", omittedCount, liveCount)
	}
}

func TestOverloadedMeshesRecover(t *testing.T) {
	if testing.Short() {
		t.Skip("each case takes up to 10 s")
	}
	for _, c := range recoveryCases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			c.requireRecovery(t, *firstSeed)
		})
	}
}

// 700 meters need twice the time that the deadline leaves. After the first collapse the mesh must keep up with its
// intervals, also in a storm in which its leader is killed, and each meter must get its outcomes without polls.
func TestOverloadedMeshBehindANATKeepsUp(t *testing.T) {
	const settlingCount = 4
	c := radioCase{
		plan:   newMultihopPlan(150, 700, useNAT, useIntervalCount(8), useDropouts),
		faults: []radioFault{disconnectStormMeters, killLeaderInBurst}, outcomeTimeout: 20 * time.Minute,
	}
	runForSeeds(t, "multihop", 2, func(t *testing.T, seeded Plan) {
		m, result := c.measureSeed(seeded.Seed)
		for _, total := range append(m.first, m.current...) {
			maxDelay := c.plan.Timing.Interval
			offset := int(total.interval - firstInterval)
			if offset < settlingCount || offset == c.plan.IntervalCount-1 {
				maxDelay *= 3
			}
			if !total.isPublished || total.isShort() || total.delay > maxDelay {
				t.Errorf("%s omits %d meters after %s, expected at most 0.5%% and %s",
					total.totalID, len(total.omitted), total.delay, maxDelay)
			}
		}
		if maxCount := c.plan.MeterCounts[0]; result.Violation != nil || m.unansweredCount > maxCount {
			t.Errorf("%d readings have no final ack with violation %v, expected at most %d",
				m.unansweredCount, result.Violation, maxCount)
		}
	})
}

// Half of the meters return at new ports. About one total in ten is late, but none may lack meters.
func TestRestartOfAMultihopMeshOmitsNoMeter(t *testing.T) {
	c := radioCase{plan: newMultihopPlan(150, 400), faults: reboot}
	runForSeeds(t, "multihop", 8, func(t *testing.T, seeded Plan) { c.requireRecovery(t, seeded.Seed) })
}

// The link needs nearly all of each interval for its current totals, so the backlog drains over several.
func TestRelaysWithAnIntervalBelowTheDeadlineDrainTheirBacklog(t *testing.T) {
	t.Parallel()
	c := newRelayOutageCase(100 * time.Second)
	c.plan.IntervalCount = 9
	c.requireRecovery(t, *firstSeed)
}

// Until a meter has the new route it sends each report once, so the fog must keep asking for a lost one.
func TestSettingNATOmitsNoMeter(t *testing.T) {
	for _, offset := range []time.Duration{-10 * time.Second, 5 * time.Second} {
		runForSeeds(t, fmt.Sprint(offset), 2, func(t *testing.T, seeded Plan) {
			plan := NewFaultFreePlan(seeded.Seed)
			plan.Timing, plan.MeterCounts, plan.IntervalCount = longTiming, []int{20}, 6
			plan.HasScriptedFailure = true
			s := newTestSimulation(plan)
			lastLostInterval := uint32(0)
			s.network.interceptDatagram = func(m *meterNode, datagram *meter.Datagram) {
				if m.index == 0 && datagram.IsReport && datagram.Interval > lastLostInterval {
					lastLostInterval, datagram.Data = datagram.Interval, nil
				}
			}
			s.scheduleAt(s.getCloseTime(firstInterval+1)+offset, func() {
				definition := s.operator.meshes[0].definition
				definition.Radio = &rpc.Radio{Nat: true}
				s.submitChange(&rpc.ApplyRequest{Meshes: []*rpc.Mesh{definition}}, requireNoError)
			})
			requireAllPublished(t, s)
			requireIncludedFraction(t, s, 1)
		})
	}
}

func useDropouts(p *Plan) { p.DropoutPermille = 5 }
