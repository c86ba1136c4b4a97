package liveness_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/liveness"
)

// newDetector returns one whose misses were at 1 s, 2 s and so on.
func newDetector(missCount int) *liveness.Detector {
	d := liveness.NewDetector()
	for index := range missCount {
		d.RecordTimeout()
		d.RecordMiss(time.Duration(index+1) * time.Second)
	}
	return &d
}

func TestMissesDetermineTheState(t *testing.T) {
	for missCount, expected := range map[int][2]liveness.State{
		0: {liveness.Responsive, liveness.Responsive}, 1: {liveness.Suspected, liveness.Suspected},
		3: {liveness.Suspected, liveness.Suspected}, 4: {liveness.Unresponsive, liveness.Suspected},
		6: {liveness.Unresponsive, liveness.Unresponsive}, 10: {liveness.Unresponsive, liveness.Unresponsive},
		11: {liveness.Dormant, liveness.Dormant}, 27: {liveness.Dormant, liveness.Dormant},
		28: {liveness.Offline, liveness.Offline}, 300: {liveness.Offline, liveness.Offline},
	} {
		d := newDetector(missCount)
		if actual := [2]liveness.State{d.GetState(false), d.GetState(true)}; actual != expected {
			t.Errorf("%d misses give %v on a reliable and a lossy link, expected %v", missCount, actual, expected)
		}
	}
}

func TestBackoff(t *testing.T) {
	for miss, expected := range map[liveness.Miss][]int{
		{Slot: 37}:          {0, 0, 0, 2, 4, 8, 16, 16, 16, 16, 37},
		{IsLinkLossy: true}: {0, 0, 0, 0, 0, 2, 4, 8, 16, 16, 30},
		{HasAnswered: true}: {2, 4, 8, 16, 16, 16, 16, 16, 16, 16, 30},
		{IsResumed: true}:   {0, 0, 0, 2, 4, 8, 8, 8, 8, 8, 8},
	} {
		var actual []int
		for index := range expected {
			actual = append(actual, newDetector(index+1).GetBackoffTicks(miss))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("%+v gives the backoffs %v, expected %v", miss, actual, expected)
		}
	}
}

func TestOutageExplainsOnlyTheMissesWithinIt(t *testing.T) {
	for _, test := range []struct {
		missCount int
		outage    liveness.Outage
		// expected holds the states after the outage, and after one more miss.
		expected [2]liveness.State
	}{
		{6, liveness.Outage{StartAt: time.Second}, [2]liveness.State{liveness.Responsive, liveness.Suspected}},
		{6, liveness.Outage{StartAt: time.Minute}, [2]liveness.State{liveness.Suspected, liveness.Unresponsive}},
		{
			6, liveness.Outage{StartAt: time.Minute, HasLinkQueued: true},
			[2]liveness.State{liveness.Responsive, liveness.Suspected},
		},
		{
			6, liveness.Outage{HasLinkQueued: true, ConfirmedCount: 4},
			[2]liveness.State{liveness.Suspected, liveness.Unresponsive},
		},
		{3, liveness.Outage{ConfirmedCount: 2}, [2]liveness.State{liveness.Suspected, liveness.Suspected}},
		{28, liveness.Outage{}, [2]liveness.State{liveness.Dormant, liveness.Offline}},
	} {
		d := newDetector(test.missCount)
		d.ResetAfterOutage(test.outage)
		afterOutage := d.GetState(false)
		d.RecordMiss(time.Hour)
		if actual := [2]liveness.State{afterOutage, d.GetState(false)}; actual != test.expected {
			t.Errorf("%d misses and %+v give %v, expected %v", test.missCount, test.outage, actual, test.expected)
		}
	}
}

// Anyone can replay a meter's datagram, so RecordDatagram must not make a total wait for an absent meter.
func TestRandomEventsKeepTheInvariantsAndReplaysKeepTheState(t *testing.T) {
	random, d := rand.New(rand.NewPCG(1, 1)), liveness.NewDetector()
	for step := range 20_000 {
		now := time.Duration(step) * time.Second
		switch random.IntN(40) {
		case 0:
			d.RecordSuccess(now)
		case 1:
			d.RecordMissingRoster(now)
			d.RecordMiss(now)
		case 2:
			d.RecordMissingOffsets(now)
			d.RecordMiss(now)
		case 3:
			d.ResetAfterOutage(liveness.Outage{StartAt: now - time.Minute})
		case 4:
			d.InheritUnresponsive(now)
		default:
			d.RecordTimeout()
			d.RecordMiss(now)
		}
		expected := d.GetState(false)
		if d.RecordDatagram(now); d.GetState(false) != expected {
			t.Fatalf("step %d: a datagram changes the state from %s to %s", step, expected, d.GetState(false))
		}
		if err := d.CheckInvariants(now); err != nil {
			t.Fatal(err)
		}
	}
}
