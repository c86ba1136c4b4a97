package simtest

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

var zzAt = flag.Duration("at", 8*time.Second, "")
var zzFault = flag.String("fault", string(FogCrash), "")

func TestZNat(t *testing.T) {
	runForSeeds(t, "x", 1, func(t *testing.T, plan Plan) {
		plan.Timing = deployment.Timing{Interval: 26 * time.Second, Cutoff: 9 * time.Second, Deadline: 24 * time.Second}
		plan.MeterCounts, plan.IntervalCount, plan.SkipsReceiptChecks = []int{200}, 2, true
		plan.Radio = Link{BaseDelay: 12 * time.Millisecond, MaxDelay: 40 * time.Millisecond, LossPercent: 2}
		plan.Backhaul = Link{BaseDelay: 118 * time.Millisecond, MaxDelay: 3 * time.Millisecond}
		plan.Mesh.NATTimeout = 6 * time.Second
		s := newTestSimulation(plan)
		closeTime := s.getCloseTime(firstInterval + 1)
		for i := range 16 {
			s.scheduleFault(MeterDark, closeTime-600*time.Millisecond, s.getHealTime(), i*12)
		}
		s.scheduleFault(Fault(*zzFault), closeTime+*zzAt, s.getHealTime(), 0)
		requireAllPublished(t, s)
		id := totalID{0, firstInterval + 1}
		fmt.Println("ADDED", s.Seed, (s.history.totals[id].settledAt - s.findReadyTime(id)).Milliseconds(), len(s.history.totals[id].meters))
	})
}

var zzKbps = flag.Int("zkbps", 100, "")

func TestZDisks(t *testing.T) {
	runForSeeds(t, "x", 1, func(t *testing.T, plan Plan) {
		plan.Timing = deployment.Timing{Interval: 140 * time.Second, Cutoff: 45 * time.Second, Deadline: 120 * time.Second}
		plan.MeterCounts, plan.IntervalCount, plan.SkipsReceiptChecks, plan.MeshCount = []int{300, 100, 100, 5}, 10, true, 1
		plan.SetupIntervalCount, plan.HasScriptedOutage, plan.Burst = 2, true, 10*time.Second
		plan.LinkLimitTime = 300 * time.Second
		plan.Radio = Link{BaseDelay: 100 * time.Millisecond, MaxDelay: 800 * time.Millisecond, LossPercent: 3}
		plan.Mesh = MeshLink{BitsPerSecond: *zzKbps * 1000, FrameOverheadBytes: 160, Queue: 10 * time.Second}
		s := newTestSimulation(plan)
		closeTime := s.getCloseTime(firstInterval + 4)
		for i := range 40 {
			s.scheduleFault(MeterDark, s.getCloseTime(firstInterval+2)-3*time.Second, s.getHealTime(), i*10)
		}
		end := closeTime + 163*time.Second
		s.scheduleFault(FogEmptyDisk, closeTime+3*time.Second, end, 0, 1, 2)
		s.scheduleAt(end+20*time.Second, func() { s.DropoutPermille = 1000 })
		s.scheduleAt(end+600*time.Second, func() {
			var d []int
			for n := range uint32(4) {
				for i := range uint32(2) {
					x := 999
					if id := (totalID{n, firstInterval + 4 + i}); s.history.isSettled(id) {
						x = int((s.history.totals[id].settledAt - end).Seconds())
					}
					d = append(d, x)
				}
			}
			fmt.Println("DELAY", s.Seed, slices.Max(d), d)
			s.failf(NoFailure, "done")
		})
		if v := s.runToEnd().Violation; v.Detail != "done" {
			t.Error(v)
		}
	})
}

func TestZChurn(t *testing.T) {
	runForSeeds(t, "x", 1, func(t *testing.T, plan Plan) {
		plan.Timing = deployment.Timing{Interval: 7 * time.Second, Cutoff: 4500 * time.Millisecond, Deadline: 12 * time.Second}
		plan.MeterCounts, plan.IntervalCount, plan.SkipsReceiptChecks, plan.MeshCount = []int{80, 400, 80, 80}, 18, true, 1
		plan.SetupIntervalCount, plan.HasScriptedOutage, plan.DropoutPermille, plan.LateReadingPercent = 5, true, 3, 1
		plan.Radio = Link{BaseDelay: -20 * time.Millisecond, MaxDelay: 160 * time.Millisecond, LossPercent: 5, DuplicatePercent: 10}
		s := newTestSimulation(plan)
		s.scheduleAt(50*time.Second, func() { s.scheduleChanges([]Change{ChangeScheme, RotateEpoch}) })
		s.scheduleFault(FogCrash, 65*time.Second, 67*time.Second, 0)
		s.scheduleFault(FogPause, 80*time.Second, 83*time.Second, 0)
		s.scheduleFault(FogCrash, 90*time.Second, 93*time.Second, 1)
		s.scheduleAt(s.getHealTime()-1, func() {
			var d []int
			for i := range uint32(12) {
				x := 0
				for n := range uint32(4) {
					if id := (totalID{n, firstInterval + 5 + i}); s.history.isSettled(id) {
						x = max(x, int((s.history.totals[id].settledAt - s.getCloseTime(id.interval)).Seconds()))
					} else {
						x = 99
					}
				}
				d = append(d, x)
			}
			fmt.Println("DELAY", s.Seed, slices.Max(d), d)
			s.failf(NoFailure, "done")
		})
		if v := s.runToEnd().Violation; v.Detail != "done" {
			t.Error(v)
		}
	})
}
