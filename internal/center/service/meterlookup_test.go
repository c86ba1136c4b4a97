package service_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// checkMeter compares a lookup with expected, which has the initial of each recent participation.
func checkMeter(t *testing.T, c *centertest.Center, meterID, expected string) {
	t.Helper()
	meter := schemetest.Must(c.FindMeter(t.Context(), c.Store, meterID, c.Now))
	actual := fmt.Sprintf("%s in %s, last %d, missed %d: ",
		meter.State, meter.NeighborhoodId, meter.LastReportedInterval, meter.MissedCount)
	for _, total := range meter.RecentTotals {
		actual += total.Participation[:1]
	}
	if needsRemedy := meter.State == "silent" || meter.State == "quarantined"; actual != expected ||
		needsRemedy != (meter.Remedy != "") {
		t.Errorf("meter %s is %q with the remedy %q, expected %q", meterID, actual, meter.Remedy, expected)
	}
}

func publishSlots(c *centertest.Center, interval uint32, included slotset.Set) {
	c.SetClock(interval, time.Minute)
	c.PublishInterval(0, 0, interval, included)
}

// applyEpoch stores an epoch of neighborhood 0.
func applyEpoch(c *centertest.Center, epoch uint16, firstInterval uint32, spec roster.Spec) {
	spec.Epoch, spec.Version, spec.FirstInterval = epoch, epoch, firstInterval
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(spec)}}))
}

func TestMeterLookupShowsStateAndRecentTotals(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20), centertest.NewSpec(1, 20))
	c.LeadMesh(0, 0, 1, 2)
	checkMeter(t, c, "n0-m0", "enrolled in n0, last 0, missed 0: ")
	publishSlots(c, 100, slotset.NewFull(20))
	publishSlots(c, 101, schemetest.NewSlotRange(2, 20))
	c.SetClock(102, time.Minute)
	checkMeter(t, c, "n0-m0", "silent in n0, last 100, missed 1: imu")
	checkMeter(t, c, "n0-m2", "reporting in n0, last 101, missed 0: iiu")
	checkMeter(t, c, "n1-m0", "enrolled in n1, last 0, missed 0: uuu")

	centertest.RequireOK(c.RunOperation(0, 0, &rpc.SetDiagnosis{
		Fence: c.GetMesh(0).Fence, Diagnosis: &rpc.Diagnosis{Epoch: 1, Failed: slotset.New(1)},
	}))
	checkMeter(t, c, "n0-m0", "silent in n0, last 100, missed 1: imu")
	checkMeter(t, c, "n0-m1", "quarantined in n0, last 100, missed 1: imu")

	centertest.RequireOK(c.RunOperation(0, 0, &rpc.Count{
		Fence: c.GetMesh(0).Fence, Interval: 102, Epoch: 1, Reported: schemetest.NewSlotRange(10, 20),
	}))
	checkMeter(t, c, "n0-m2", "silent in n0, last 101, missed 1: iim")
	checkMeter(t, c, "n0-m10", "reporting in n0, last 102, missed 0: iir")

	c.SetClock(300, time.Minute)
	if meter := schemetest.Must(c.FindMeter(t.Context(), c.Store, "n0-m0", c.Now)); len(meter.RecentTotals) != 96 ||
		meter.RecentTotals[95].Interval != 300 || meter.LastReportedInterval != 100 {
		t.Errorf("meter is %v, expected 96 totals up to interval 300, and a report for interval 100", meter)
	}
	for _, meterID := range []string{"", "n0", "n0-m", "N0-M0", "n0-m20"} {
		if _, err := c.FindMeter(t.Context(), c.Store, meterID, c.Now); ledger.AsRejection(err) == nil {
			t.Errorf("meter %q gave the error %v, expected a rejection", meterID, err)
		}
	}
}

func TestLookupsCoverNewEpochsAndThoseThatLeftTheState(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20))
	c.LeadMesh(0, 0, 1, 2)
	checkMeter(t, c, "n0-m0", "enrolled in n0, last 0, missed 0: ")
	spec, strictLimits := centertest.NewSpec(0, 20), roster.Limits{MinIncluded: 9, MaxMissingPermille: 50}
	spec.Members[0], spec.Limits = centertest.NewMember("new"), strictLimits
	applyEpoch(c, 2, 104, spec)
	checkMeter(t, c, "new", "scheduled in n0, last 0, missed 0: ")
	applyEpoch(c, 3, 105, spec)
	superseded := spec
	superseded.Limits.MaxMissingPermille = 0
	applyEpoch(c, 4, 200, superseded)
	applyEpoch(c, 5, 106, spec)
	for interval := uint32(100); interval <= 106; interval++ {
		publishSlots(c, interval, slotset.NewFull(20))
	}
	if c.GetGroup(0).FindEpoch(1) != nil {
		t.Fatal("the state still has epoch 1")
	}
	checkMeter(t, c, "n0-m0", "retired in n0, last 103, missed 0: iiii")
	checkMeter(t, c, "new", "reporting in n0, last 106, missed 0: iii")
	for firstInterval, expected := range map[uint32][]roster.DatedLimits{
		0:   {{FirstInterval: 100, Limits: roster.DefaultLimits()}, {FirstInterval: 104, Limits: strictLimits}},
		106: {{FirstInterval: 105, Limits: strictLimits}},
	} {
		_, actual, err := c.ReadThresholds(c.Store, 0, firstInterval)
		if difference := cmp.Diff(expected, actual); err != nil || difference != "" {
			t.Errorf("limits from interval %d, error %v (-expected +actual):\n%s", firstInterval, err, difference)
		}
	}
}

func TestStatusDoesNotCallAQuarantinedMeterSilent(t *testing.T) {
	c := newServingCenter(40)
	centertest.RequireOK(c.RunOperation(0, 0, &rpc.SetDiagnosis{
		Fence: c.GetMesh(0).Fence, Diagnosis: &rpc.Diagnosis{Epoch: 1, Failed: slotset.New(1)},
	}))
	for interval := uint32(100); interval < 104; interval++ {
		publishSlots(c, interval, schemetest.NewSlotRange(2, 40))
	}
	checkFindings(t, c,
		"quarantined_meters: Quarantined meters: "+
			"1 failed a test, 0 sent a malformed report, 0 ignored diagnosis. [n0-m1]",
		"silent_meters: Meters that missed each of the last 4 intervals: 1. [n0-m0]")
}
