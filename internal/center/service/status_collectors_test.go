package service_test

import (
	"math"
	"slices"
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
		{Prefix: "10.1.0.0/16", MeterCount: 1, CompletionMs: 900},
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
	c.SetClock(112, 3*time.Minute)
	if collectors := c.ListMeshes(c.Now)[0].Collectors; len(collectors) > 0 {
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
	first.SetClock(100, 3*time.Minute)
	first.RecordMeasurements(0, newMeasurement(100, 150_000, false), first.Now)
	second.RecordMeasurements(0, newMeasurement(100, 120_000, true), first.Now)
	fromFirst, revision := first.ListMeasurements(1000) // The revision is from before a restart.
	fromSecond, _ := second.ListMeasurements(0)
	first.MergeMeasurements(fromSecond)
	second.MergeMeasurements(fromFirst)
	if actual := second.ListCollectors(first.Now)[1]; actual.CompletionMs != 150_000 || actual.IntervalCount != 1 {
		t.Errorf("the second node has %v, expected one interval of 150 s", actual)
	}
	if repeated, _ := first.ListMeasurements(revision); len(repeated) > 0 {
		t.Errorf("the first node sends %v again", repeated)
	}
}
