package simtest

// This file runs the scenario files of `fogsum sim run` in virtual time. Their records go to the checker of that
// command, and must meet the same expectations. The checks after every step apply as well.

import (
	"cmp"
	"flag"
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
	// Key setup must end within setupDeadlineCount deadlines.
	setupDeadlineCount = 3
)

var scenarioPath = flag.String("scenario", "", "file that TestScenarioFile runs")

// scenarioStart selects what precedes the interval 0 of a scenario.
type scenarioStart uint8

const (
	// warmStart has one interval of readings without faults or link limits, as in a running deployment.
	warmStart scenarioStart = iota
	// coldStart has only the key setup, as in `fogsum sim run`. No meter has had a final ack.
	coldStart
)

// The files in testdata/accelerated and accelerated-links have deadlines of 5 to 24 s, which real processes cannot meet
// on a busy host. They bound what does not scale with the timing, such as an election.
func TestScenarios(t *testing.T) {
	checkScenarios(t, warmStart, scenarioDirectory+"/faults", scenarioDirectory+"/links", scenarioDirectory+"/long",
		"testdata/accelerated", "testdata/accelerated-links")
}

func checkScenarios(t *testing.T, start scenarioStart, directories ...string) {
	for _, directory := range directories {
		paths := requireValue(filepath.Glob(directory + "/*.yaml"))
		if len(paths) == 0 {
			t.Fatalf("%s has no scenario", directory)
		}
		for _, path := range paths {
			t.Run(filepath.Base(directory)+"/"+strings.TrimSuffix(filepath.Base(path), ".yaml"), func(t *testing.T) {
				checkScenario(t, path, start)
			})
		}
	}
}

// What the fog and the meters know of a link after key setup alone is wrong for these files, whose limits begin later.
func TestLinkScenariosFromKeySetup(t *testing.T) {
	checkScenarios(t, coldStart, scenarioDirectory+"/links", "testdata/accelerated-links")
}

func TestScenarioFile(t *testing.T) {
	if *scenarioPath == "" {
		t.Skip("needs -scenario")
	}
	t.Run("warm", func(t *testing.T) { checkScenario(t, *scenarioPath, warmStart) })
	t.Run("cold", func(t *testing.T) { checkScenario(t, *scenarioPath, coldStart) })
}

func checkScenario(t *testing.T, path string, start scenarioStart) {
	t.Helper()
	t.Parallel()
	loaded := requireValue(scenario.Load(path))
	summary := runScenario(t, loaded, start)
	var text strings.Builder
	sim.PrintSummary(&text, summary)
	if err := sim.CheckSummary(summary, loaded.Expect); err != nil {
		t.Fatalf("%v\n%s", err, &text)
	}
	if strings.HasPrefix(filepath.Base(path), "fog-") && summary.Eligible != summary.Published {
		t.Errorf("expect.max_added covers %d of %d totals, expected all", summary.Eligible, summary.Published)
	}
	t.Logf("slowest total: %d ms after its close, %d ms added; %.2f%% of live meters included",
		summary.PublishMaxMs, summary.AddedMaxMs, 100*summary.LiveIncludedFraction)
}

// scenarioRun is a simulation whose topology, readings and faults come from a scenario.
type scenarioRun struct {
	*simulation
	scenario *scenario.Scenario
	start    scenarioStart
	// lastEvent is the last close, or the end of the last fault that heals.
	lastEvent time.Duration
	// senderFaults holds the active faults that alter what a meter sends.
	senderFaults map[*meterNode][]*scenario.Fault
	nodeFaults   []record.Fault
	meterFaults  []record.MeterFault
}

func runScenario(t *testing.T, loaded *scenario.Scenario, start scenarioStart) *record.Summary {
	t.Helper()
	r := &scenarioRun{
		simulation: newTestSimulation(buildScenarioPlan(loaded, start)), scenario: loaded, start: start,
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

// countWarmIntervals returns the number of intervals with readings before interval 0.
func (s scenarioStart) countWarmIntervals() int {
	if s == warmStart {
		return 1
	}
	return 0
}

func buildScenarioPlan(s *scenario.Scenario, start scenarioStart) Plan {
	p := NewFaultFreePlan(uint64(s.Seed) + *firstSeed)
	p.Timing, p.Scheme = s.Timing, requireValue(scheme.ParseID(cmp.Or(s.Scheme, scheme.Default.String())))
	p.ReplicaCount, p.FogCount, p.CenterCount = s.Replicas, s.FogNodes, s.CenterNodes
	p.MeshCount, p.MeterCounts = 0, nil
	for _, n := range s.ListNeighborhoods() {
		p.MeterCounts, p.MeshCount = append(p.MeterCounts, n.MeterCount), max(p.MeshCount, n.GetMeshNumber())
		p.LabelCounts, p.HasReactive = append(p.LabelCounts, n.LabelCount), append(p.HasReactive, n.HasReactive)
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
		intervalCount := p.SetupIntervalCount + start.countWarmIntervals() + 1
		p.LinkLimitTime = time.Duration(intervalCount)*s.Timing.Interval - s.ClockSkew
	}
	return p
}

// getInterval returns the deployment's number of the scenario's interval at offset.
func (r *scenarioRun) getInterval(offset int) uint32 {
	return r.getFirstRosterInterval() + uint32(r.start.countWarmIntervals()+offset)
}

// runIntervals writes its record to directory.
func (r *scenarioRun) runIntervals(directory string) {
	r.provisionServers()
	firstClose := r.getCloseTime(r.getInterval(0))
	if r.runUntil(r.now + startUpDuration); r.start == coldStart { // The meters' rosters must not become stale.
		r.runUntil(max(r.now, firstClose-max(r.Timing.Interval, 2*r.Timing.Deadline)))
	}
	setupEnd := min(r.now-startUpDuration+getSetupTimeout(r.scenario), firstClose)
	r.prepareMeters(r.meters)
	r.installAllMeters()
	r.promises.scheduleReads()
	r.scheduleTimeline(firstClose - timelinePeriod)
	r.lastEvent = r.getCloseTime(r.getInterval(r.scenario.Intervals - 1))
	r.scheduleScenarioFaults(r.now, firstClose)
	for offset := -r.start.countWarmIntervals(); offset < r.scenario.Intervals; offset++ {
		r.scheduleAt(r.getCloseTime(r.getInterval(offset))-r.scenario.ClockSkew, func() { r.takeReadings(offset) })
	}
	for slices.ContainsFunc(r.meters, func(m *meterNode) bool { return !m.isRunning || !m.machine.IsSetUp() }) {
		if r.runUntil(r.now + time.Second); r.now >= setupEnd {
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
				IsPendingAgain: !r.isWithheldProvisionally(id), NoSupplyCount: int(w.record.NoSupplyCount),
				IsSupplyOutage: w.record.IsSupplyOutage,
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
