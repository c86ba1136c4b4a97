package service_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// newMeasurement returns a measurement of mesh 1, with a fast collector and a second one.
func newMeasurement(interval, completionMs uint32, isIncomplete bool) []*rpc.LinkMeasurement {
	return []*rpc.LinkMeasurement{{Mesh: 1, Interval: interval, Collectors: []*rpc.CollectorMeasurement{
		{
			Prefix: "10.2.0.0/16", MeterCount: 9, ReportsPerSecond: 4,
			CompletionMs: completionMs, IsIncomplete: isIncomplete,
		},
		{Prefix: "10.1.0.0/16", MeterCount: 5, CompletionMs: 900},
	}}}
}

func describeSlowMeshes(c *centertest.Center) (text string) {
	for _, finding := range schemetest.Must(c.GetStatus(c.Store, 10, c.Now)).Findings {
		if finding.Kind == "slow_mesh" {
			text += finding.Subject + ", " + finding.Reason + ": " + finding.Detail
		}
	}
	return text
}

func TestStatusFlagsACollectorThatWasRecentlyCloseOrLate(t *testing.T) {
	const collector = "Collector 10.2.0.0/16 (9 meters, 4.0 reports/s) "
	const late = "mesh fog0, late: " + collector + "was late in 1 of the last 4 intervals, and the deadline is 120 s."
	c := newServingCenter(10)
	for index, step := range []struct {
		completionMs uint32
		isIncomplete bool
		expected     string
	}{
		{95_000, false, ""},
		{96_000, false, "mesh fog0, close: " + collector +
			"needed up to 96.0 s in the last 2 intervals, and the deadline is 120 s."},
		{1000, false, "mesh fog0, close: " + collector +
			"needed up to 96.0 s in the last 3 intervals, and the deadline is 120 s."},
		{120_000, true, late},
		{1000, false, late},
		{1000, false, late},
		{1000, false, late},
		{1000, false, ""},
		{120_001, false, late},
	} {
		interval := uint32(100 + index)
		c.SetClock(interval, time.Second)
		c.PublishInterval(0, 0, interval, schemetest.NewSlotRange(0, 10))
		c.SetClock(interval, 3*time.Minute)
		c.RecordMeasurements(0, newMeasurement(interval, step.completionMs, step.isIncomplete), c.Now)
		if actual := describeSlowMeshes(c); actual != step.expected {
			t.Errorf("interval %d: the finding is %q, expected %q", interval, actual, step.expected)
		}
	}
	status := schemetest.Must(c.GetStatus(c.Store, 1, c.Now))
	if status.CollectorCount != 2 || len(status.Collectors) != 1 || status.Collectors[0].Prefix != "10.2.0.0/16" {
		t.Errorf("the status has %v of %d collectors, expected the slower of 2",
			status.Collectors, status.CollectorCount)
	}
	for interval := uint32(109); interval <= 112; interval++ {
		c.SetClock(interval, time.Minute)
		c.PublishInterval(0, 0, interval, schemetest.NewSlotRange(0, 10))
	}
	c.SetClock(112, 3*time.Minute)
	if collectors := c.ListMeshes(c.Store, c.Now)[0].Collectors; len(collectors) > 0 {
		t.Errorf("four intervals after the last measurement, the mesh has the collectors %v", collectors)
	}
}

func TestInvalidMeasurementsAreDropped(t *testing.T) {
	c := newServingCenter(10)
	c.SetClock(100, time.Minute)
	c.RecordMeasurements(5, newMeasurement(100, 1000, false), c.Now) // Node 5 is not a replica.
	for _, corrupt := range []func(*rpc.LinkMeasurement){
		func(m *rpc.LinkMeasurement) { m.Mesh = 9 },
		func(m *rpc.LinkMeasurement) { m.Interval = 102 },
		func(m *rpc.LinkMeasurement) { m.Collectors[0].Prefix = "\x1b[2J" },
		func(m *rpc.LinkMeasurement) { m.Collectors[0].ReportsPerSecond = float32(math.NaN()) },
		func(m *rpc.LinkMeasurement) { m.Collectors = slices.Repeat(m.Collectors, 2) },
	} {
		measurements := newMeasurement(100, 1000, false)
		corrupt(measurements[0])
		c.RecordMeasurements(0, measurements, c.Now)
	}
	if stored, _ := c.ListMeasurements(0); len(stored) > 0 {
		t.Errorf("the center stored %v", stored)
	}
}

func TestCenterNodesConvergeOnTheLatestMeasurement(t *testing.T) {
	first, second := newServingCenter(10), newServingCenter(10)
	second.PublishInterval(0, 0, 100, schemetest.NewSlotRange(0, 10))
	first.SetClock(100, 3*time.Minute)
	first.RecordMeasurements(0, newMeasurement(100, 150_000, false), first.Now)
	second.RecordMeasurements(0, newMeasurement(100, 120_000, true), first.Now)
	fromFirst, revision := first.ListMeasurements(1000) // The revision is from before a restart.
	fromSecond, _ := second.ListMeasurements(0)
	first.MergeMeasurements(fromSecond)
	second.MergeMeasurements(fromFirst)
	actual := second.ListCollectors(second.Store, first.Now)[1]
	if actual.CompletionMs != 150_000 || actual.IntervalCount != 1 {
		t.Errorf("the second node has %v, expected one interval of 150 s", actual)
	}
	if repeated, _ := first.ListMeasurements(revision); len(repeated) > 0 {
		t.Errorf("the first node sends %v again", repeated)
	}
}

func TestCollectorsAreLateWhileAndAfterTheirFogNodesAreDown(t *testing.T) {
	c := newServingCenter(10)
	publishInterval := func(interval uint32) { c.PublishInterval(0, 0, interval, schemetest.NewSlotRange(0, 10)) }
	checkCollectors := func(expected string) {
		t.Helper()
		var actual []string
		for _, status := range c.ListCollectors(c.Store, c.Now) {
			actual = append(actual, fmt.Sprintf("%s %d/%d %d s",
				status.State, status.LateCount, status.IntervalCount, status.CompletionMs/1000))
		}
		if !slices.Equal(actual, []string{expected, expected}) {
			t.Errorf("at %v the collectors are %q, expected twice %q", c.Now, actual, expected)
		}
	}
	publishInterval(100)
	c.RecordMeasurements(0, newMeasurement(100, 900, false), c.Now)
	c.SetClock(101, 119*time.Second)
	checkCollectors("on_time 0/1 0 s")
	c.SetClock(101, 130*time.Second)
	checkCollectors("late 1/2 130 s")
	c.SetClock(106, 130*time.Second)
	checkCollectors("late 4/4 2830 s")
	c.SetClock(107, 100*time.Second)
	for interval := uint32(101); interval <= 107; interval++ {
		publishInterval(interval)
	}
	c.RecordMeasurements(0, newMeasurement(107, 100_000, false), c.Now)
	c.SetClock(107, 10*time.Minute)
	checkCollectors("late 3/4 2800 s")
}

func TestSlowestTotalContinuesPastTheDeadline(t *testing.T) {
	c := newServingCenter(10)
	c.RecordMeasurements(0, newMeasurement(100, 120_000, true), c.Now)
	c.SetClock(100, 200*time.Second)
	c.PublishInterval(0, 0, 100, schemetest.NewSlotRange(0, 10))
	c.SetClock(100, 300*time.Second)
	collectors := c.ListCollectors(c.Store, c.Now)
	if collectors[0].CompletionMs != 900 || collectors[1].CompletionMs != 200_000 {
		t.Errorf("the collectors are %v, expected 0.9 s and 200 s", collectors)
	}
}

func TestExplainBlamesNoMeterOnACongestedLink(t *testing.T) {
	for _, isIncomplete := range []bool{false, true} {
		c := newServingCenter(10)
		centertest.RequireOK(c.RunOperation(0, 0, &rpc.Count{
			Fence: c.GetMesh(0).Fence, Interval: 100, Epoch: 1, Reported: schemetest.NewSlotRange(0, 7),
		}))
		c.RecordMeasurements(0, newMeasurement(100, 120_000, isIncomplete), c.Now)
		remedy := schemetest.Must(c.Explain(c.Store, "n0", 100, c.Now)).Remedy
		if strings.Contains(remedy, "retire") == isIncomplete ||
			strings.Contains(remedy, "10.2.0.0/16") != isIncomplete {
			t.Errorf("with IsIncomplete %t, the remedy is %q", isIncomplete, remedy)
		}
	}
}

func TestMeshWithoutReportsStaysListedAndItsLateTotalCounts(t *testing.T) {
	for name, measurements := range map[string][]*rpc.LinkMeasurement{
		"": nil,
		"nat": {{Mesh: 1, Interval: 100, Collectors: []*rpc.CollectorMeasurement{
			{Prefix: "nat", MeterCount: 10, HasUnpublishedTotal: true},
		}}},
	} {
		c := newServingCenter(10)
		centertest.RequireOK(c.RunOperation(0, 0, &rpc.Count{Fence: c.GetMesh(0).Fence, Interval: 100, Epoch: 1}))
		c.SetClock(100, 3*time.Minute)
		c.RecordMeasurements(0, measurements, c.Now)
		list := c.ListCollectors(c.Store, c.Now)
		if len(list) != 1 || list[0].Prefix != name || list[0].State != "withheld" || describeSlowMeshes(c) != "" {
			t.Fatalf("the collectors are %v, expected %q as withheld, and not as slow", list, name)
		}
		c.SetClock(100, 5*time.Minute)
		c.PublishInterval(0, 0, 100, schemetest.NewSlotRange(0, 10))
		list = c.ListCollectors(c.Store, c.Now)
		if name != "" && (list[0].State != "late" || list[0].CompletionMs != 300_000) {
			t.Errorf("the collectors are %v, expected one that was late with 300 s", list)
		}
	}
}

func TestNoCollectorBelowThePrivacyFloorIsNamed(t *testing.T) {
	for expected, meterCounts := range map[string][]uint32{
		"[::/0 6]":                      {1, 1, 1, 1, 1, 1},
		"[::/0 3]":                      {1, 2},
		"[10.0.0.0/16 9 ::/0 5]":        {9, 4, 1},
		"[10.0.0.0/16 9 10.2.0.0/16 6]": {9, 1, 5},
	} {
		c := newServingCenter(10)
		c.PublishInterval(0, 0, 100, schemetest.NewSlotRange(0, 10))
		measurement := &rpc.LinkMeasurement{Mesh: 1, Interval: 100}
		for index, count := range meterCounts {
			measurement.Collectors = append(measurement.Collectors,
				&rpc.CollectorMeasurement{Prefix: fmt.Sprintf("10.%d.0.0/16", index), MeterCount: count})
		}
		c.RecordMeasurements(0, []*rpc.LinkMeasurement{measurement}, c.Now)
		var actual []any
		for _, status := range c.ListCollectors(c.Store, c.Now) {
			actual = append(actual, status.Prefix, status.MeterCount)
		}
		if fmt.Sprint(actual) != expected {
			t.Errorf("collectors of %v meters are listed as %v, expected %s", meterCounts, actual, expected)
		}
	}
}

// Each interval has a random measurement or none, as after a restart of the center or a change of the leader.
func TestCollectorsAreNoHealthierThanTheTotalsOfTheirMesh(t *testing.T) {
	for seed := range uint64(30) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newServingCenter(10)
		var states []string
		for interval := uint32(100); interval < 108; interval++ {
			state := []string{"on_time", "on_time", "on_time", "withheld", "late"}[random.IntN(5)]
			states = append(states, state)
			c.SetClock(interval, time.Minute)
			if state == "withheld" {
				centertest.RequireOK(c.RunOperation(0, 0, &rpc.Count{
					Fence: c.GetMesh(0).Fence, Interval: interval, Epoch: 1, Reported: schemetest.NewSlotRange(0, 7),
				}))
			} else if state == "on_time" || random.IntN(2) == 0 {
				if state == "late" {
					c.SetClock(interval, 150*time.Second)
				}
				c.PublishInterval(0, 0, interval, schemetest.NewSlotRange(0, 10))
			}
			c.SetClock(interval, 3*time.Minute)
			if interval >= 100+uint32(seed%8) && random.IntN(3) > 0 {
				measurements := newMeasurement(interval, 1000, false)
				measurements[0].Collectors[0].HasUnpublishedTotal = random.IntN(2) == 0
				c.RecordMeasurements(0, measurements, c.Now)
			}
			findWorst := func(states []string) string {
				for _, state := range []string{"late", "withheld"} {
					if slices.Contains(states, state) {
						return state
					}
				}
				return "on_time"
			}
			var listed []string
			for _, status := range c.ListCollectors(c.Store, c.Now) {
				listed = append(listed, status.State)
			}
			if recent := states[max(len(states)-4, 0):]; findWorst(listed) != findWorst(recent) {
				t.Fatalf("seed %d: the collectors are %q after totals that were %q", seed, listed, recent)
			}
		}
	}
}
