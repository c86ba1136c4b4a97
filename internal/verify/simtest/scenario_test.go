package simtest

// This file runs the scenario files of `fogsum sim run` in virtual time. Their records go to the checker of that
// command, and must meet the same expectations. The checks after every step apply as well.

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/sim"
	"fogsum.example/fogsum/internal/sim/checker"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

const (
	scenarioDirectory = "../../../scenarios"
	// Key setup must end within setupDeadlineCount deadlines. One interval of readings without faults follows it, in
	// which the meters confirm their rosters as those of a running deployment have.
	setupDeadlineCount = 3
)

// The files in testdata/accelerated have the deadlines of 5 to 24 s that real processes cannot meet on a busy host.
// They bound what does not scale with the timing, such as an election.
func TestScenarios(t *testing.T) {
	for _, directory := range []string{
		scenarioDirectory + "/faults", scenarioDirectory + "/links", scenarioDirectory + "/long",
		"testdata/accelerated",
	} {
		paths := requireValue(filepath.Glob(directory + "/*.yaml"))
		if len(paths) == 0 {
			t.Fatalf("%s has no scenario", directory)
		}
		for _, path := range paths {
			t.Run(filepath.Base(directory)+"/"+strings.TrimSuffix(filepath.Base(path), ".yaml"), func(t *testing.T) {
				t.Parallel()
				loaded := requireValue(scenario.Load(path))
				summary := runScenario(t, loaded)
				var text strings.Builder
				sim.PrintSummary(&text, summary)
				if err := sim.CheckSummary(summary, loaded.Expect); err != nil {
					t.Fatalf("%v\n%s", err, &text)
				}
				if strings.HasPrefix(filepath.Base(path), "fog-") && summary.Eligible != summary.Published {
					t.Errorf("expect.max_added covers %d of %d totals, expected all",
						summary.Eligible, summary.Published)
				}
				t.Logf("slowest total: %d ms after its close, %d ms added; %.2f%% of live meters included",
					summary.PublishMaxMs, summary.AddedMaxMs, 100*summary.LiveIncludedFraction)
			})
		}
	}
}

// scenarioRun is a simulation whose topology, readings and faults come from a scenario.
type scenarioRun struct {
	*simulation
	scenario *scenario.Scenario
	// lastEvent is the last close, or the end of the last fault that heals.
	lastEvent time.Duration
	// senderFaults holds the active faults that alter what a meter sends.
	senderFaults map[*meterNode][]*scenario.Fault
	nodeFaults   []record.Fault
	meterFaults  []record.MeterFault
}

func runScenario(t *testing.T, loaded *scenario.Scenario) *record.Summary {
	t.Helper()
	r := &scenarioRun{
		simulation: newTestSimulation(buildScenarioPlan(loaded)), scenario: loaded,
		senderFaults: map[*meterNode][]*scenario.Fault{},
	}
	directory := t.TempDir()
	if violation := r.catchViolation(func() { r.runIntervals(directory) }).Violation; violation != nil {
		t.Fatal(violation)
	}
	return &requireValue(checker.Check([]string{directory}, nil)).Summary
}

func getSetupTimeout(s *scenario.Scenario) time.Duration {
	return startUpDuration + setupDeadlineCount*s.Timing.Deadline
}

func buildScenarioPlan(s *scenario.Scenario) Plan {
	p := NewFaultFreePlan(uint64(s.Seed) + *firstSeed)
	p.Timing, p.Scheme = s.Timing, requireValue(scheme.ParseID(cmp.Or(s.Scheme, scheme.Default.String())))
	p.ReplicaCount, p.FogCount, p.CenterCount = s.Replicas, s.FogNodes, s.CenterNodes
	p.MeshCount, p.MeterCounts = 0, nil
	for _, n := range s.ListNeighborhoods() {
		p.MeterCounts, p.MeshCount = append(p.MeterCounts, n.MeterCount), max(p.MeshCount, n.GetMeshNumber())
	}
	for _, n := range s.ListNeighborhoods() {
		if n.Fog[0] != n.Number%p.MeshCount {
			panic(fmt.Sprintf("%s has the primary %d, which a Plan cannot express", n.ID, n.Fog[0]))
		}
	}
	p.SetupIntervalCount = int(getSetupTimeout(s) / s.Timing.Interval)
	// The links lose nothing after IntervalCount, which must therefore lie beyond the run.
	p.IntervalCount, p.HasScriptedOutage = p.SetupIntervalCount+1+s.Intervals+int(time.Hour/s.Timing.Interval), true
	p.MaxClockSkew, p.MaxMeterClockSkew, p.KeepsPorts, p.SkipsReceiptChecks = s.NodeClockSkew, s.ClockSkew, true, true
	link := s.Radio
	p.Radio = newUniformLink(link.Delay, link.Jitter, int(math.Round(100*link.Loss)))
	p.Backhaul.BaseDelay, p.CenterSites = s.Backhaul.RoundTrip/2, s.CenterSites
	p.Mesh = MeshLink{
		BitsPerSecond: int(1000 * link.BandwidthKbps), FrameOverheadBytes: link.FrameOverheadBytes, Queue: link.Queue,
		Duplicate: link.Duplicate, NATTimeout: link.NATTimeout,
	}
	if link.Multihop != nil {
		p.Mesh.Multihop = *link.Multihop
	}
	if !link.CapSetup {
		p.LinkLimitTime = time.Duration(p.SetupIntervalCount+2)*s.Timing.Interval - s.ClockSkew
	}
	return p
}

// getInterval returns the deployment's number of the scenario's interval at offset.
func (r *scenarioRun) getInterval(offset int) uint32 {
	return r.getFirstRosterInterval() + uint32(1+offset)
}

// runIntervals writes its record to directory.
func (r *scenarioRun) runIntervals(directory string) {
	r.provisionServers()
	r.runUntil(r.now + startUpDuration)
	r.prepareMeters(r.meters)
	r.installAllMeters()
	r.scheduleReads()
	firstClose := r.getCloseTime(r.getInterval(0))
	r.lastEvent = r.getCloseTime(r.getInterval(r.scenario.Intervals - 1))
	r.scheduleScenarioFaults(r.now, firstClose)
	for offset := -1; offset < r.scenario.Intervals; offset++ {
		r.scheduleAt(r.getCloseTime(r.getInterval(offset))-r.scenario.ClockSkew, func() { r.takeReadings(offset) })
	}
	for slices.ContainsFunc(r.meters, func(m *meterNode) bool { return !m.isRunning || !m.machine.IsSetUp() }) {
		if r.runUntil(r.now + time.Second); r.now >= getSetupTimeout(r.scenario) {
			r.failf(Liveness, "%d of %d meters have finished key setup", r.counts["meter/set_up"], len(r.meters))
		}
	}
	setupLeaderCount := r.counts["leaderships"]
	isPending := func(id totalID) bool { return !r.history.isSettled(id) }
	for ids := r.listScenarioTotals(); slices.ContainsFunc(ids, isPending) && r.now < r.lastEvent+2*r.Timing.Deadline; {
		r.runUntil(r.now + time.Second)
	}
	r.writeRecord(directory, r.counts["leaderships"]-setupLeaderCount)
	r.runUntil(r.now + r.Timing.Interval) // The last acks are checked as they are sent.
}

// prepareMeters gives meters the scenario's clocks, and leaves their readings to takeReadings.
func (r *scenarioRun) prepareMeters(meters []*meterNode) {
	for _, m := range meters {
		m.clockSkew, m.isSourceStalled = r.scenario.DrawMeterSkew(m.index), true
		m.config.MaxReadingWh = r.scenario.GetMaxReadingWh()
	}
}

func (r *scenarioRun) listScenarioTotals() []totalID {
	return slices.DeleteFunc(r.listTotalIDs(r.getInterval(r.scenario.Intervals)), func(id totalID) bool {
		return id.interval < r.getInterval(0)
	})
}

// takeReadings follows package fleet: a meter without a reading is dark for the interval.
func (r *scenarioRun) takeReadings(offset int) {
	interval := r.getInterval(offset)
	for neighborhood := range uint32(len(r.MeterCounts)) {
		for _, m := range r.history.listEnrolledMeters(totalID{neighborhood, interval}) {
			localClose := r.getCloseTime(interval) - m.clockSkew
			if wh, ok := r.scenario.DrawReading(m.index, max(offset, 0)); ok || offset < 0 {
				r.scheduleAt(localClose+r.scenario.DrawArrival(m.index, offset), func() { m.recordValue(interval, wh) })
			} else {
				r.applyFault(MeterDark, &m.process, localClose+r.Timing.Interval-r.now)
			}
		}
	}
}

func (r *scenarioRun) writeRecord(directory string, leaderChangeCount int) {
	var readings []record.Reading
	var finals, provisionals []record.Total
	for _, id := range r.listScenarioTotals() {
		neighborhoodID, offset := formatNeighborhoodID(id.neighborhood), int(id.interval-r.getInterval(0))
		readings = append(readings, r.history.listReadingRecords(id, offset)...)
		if w := r.history.withholdings[id]; w != nil {
			provisionals = append(provisionals, record.Total{
				Neighborhood: neighborhoodID, Interval: offset, ObservedMs: w.firstAt.Milliseconds(),
				Status: record.StatusWithheld, Reason: w.record.Reason.String(),
				IsPendingAgain: !r.isWithheldProvisionally(id),
			})
		}
		if r.history.isSettled(id) {
			finals = append(finals, r.history.totals[id].buildRecord(offset))
		}
	}
	topology := sim.BuildTopology(r.scenario, r.scenario.ListNeighborhoods(), r.Scheme, r.getInterval(0),
		time.Unix(0, int64(r.getCloseTime(r.getInterval(0)))))
	usage := record.Usage{EndMs: r.now.Milliseconds(), LeaderChanges: &leaderChangeCount}
	requireNoError(cmp.Or(
		record.WriteJSON(directory, record.TopologyFile, topology),
		record.WriteJSON(directory, record.UsageFile, usage),
		record.WriteLines(directory, record.MetersFile, false, readings),
		record.WriteLines(directory, record.TotalsFile, false, finals),
		record.WriteLines(directory, record.ProvisionalFile, false, provisionals),
		record.WriteLines(directory, record.FaultsFile, false, r.nodeFaults),
		record.WriteLines(directory, record.MeterFaultsFile, false, r.meterFaults)))
}
