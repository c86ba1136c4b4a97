package collection_test

import (
	"math"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// A successor hands on what it has inherited, so a value that it cannot correct would last for ever.
func TestExtremeValuesInAStatusDoNotStopTheCollection(t *testing.T) {
	const huge = math.MaxUint32
	setFloats := func(value float64) func(*rpc.LeaderStatus) {
		return func(status *rpc.LeaderStatus) {
			c := status.Collectors[0]
			c.Window, c.Rate, c.PeakRate, c.IsRateLimit = float32(value), float32(value), float32(value), true
		}
	}
	for name, corrupt := range map[string]func(*rpc.LeaderStatus){
		"NaN": setFloats(math.NaN()), "infinite": setFloats(math.Inf(1)),
		"negative": setFloats(-1), "tiny": setFloats(1e-38),
		"round trip": func(status *rpc.LeaderStatus) {
			c := status.Collectors[0]
			c.BaseUs, c.SmoothedUs, c.DeviationUs = huge, huge, huge
		},
		"prefix": func(status *rpc.LeaderStatus) { status.Collectors[0].Prefix = []byte{1, 2} },
		"heads": func(status *rpc.LeaderStatus) {
			status.Heads = []*rpc.Heads{{Interval: firstInterval, Entries: []uint32{1, huge, huge, huge, 0, 9, 2}}}
		},
		"absence": func(status *rpc.LeaderStatus) {
			status.MeterTimeUnixMs = math.MinInt64
			status.Absences = []*rpc.Absence{
				{Interval: firstInterval, Slots: slotset.NewFull(2 * meterCount), IsLastRound: true, ArrivalMs: huge},
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := &script{harness: newHarness(t), interval: firstInterval}
			s.startLeader(nil)
			status := s.getStatus()
			corrupt(status)
			s.startLeader(status)
			s.runCommands("expect seal 100 0s 60s", "settle", "total 1", "expect seal 100 15m 16m")
			roundTime, sendDelay := s.epoch.GetMeter(meterCount - 1).GetSchedule()
			if roundTime <= 0 || roundTime > time.Minute || sendDelay < 0 || sendDelay > timing.Burst() {
				t.Errorf("the round time is %s and the send delay %s, expected those of a fast link",
					roundTime, sendDelay)
			}
		})
	}
}

// A leader loads the reports after it has begun to lead, which must not look like the return of their meters.
func TestStoredReportsDoNotDelayTheSealBehindANAT(t *testing.T) {
	s := &script{harness: newHarness(t), interval: firstInterval}
	s.hasNAT = true
	s.startLeader(nil)
	status := s.getStatus()
	s.now += 50 * time.Second
	s.startLeader(status)
	s.setTime(s.now + time.Millisecond)
	for slot := range 95 {
		s.reports[firstInterval].Add(slot)
		addStoredReport(s.epoch.FindTotal(firstInterval), slot)
	}
	s.runCommands("replay 0-15", "expect seal 95 50s 53s")
}

// A head that was drained within the burst sends no notice before its second request.
func TestSuccessorSendsThePendingRequestsToHeads(t *testing.T) {
	const pendingSlot, drainedSlot = 20, 30
	s := &script{harness: newHarness(t), interval: firstInterval}
	s.startLeader(nil)
	status := s.getStatus()
	status.Heads = []*rpc.Heads{{
		Interval: firstInterval, Entries: []uint32{pendingSlot, 3, 3, drainedSlot, 3, 3},
		PendingSlots: []uint32{pendingSlot},
	}}
	for slot := range meterCount - 1 {
		s.reports[firstInterval].Add(slot)
	}
	s.now += timing.Burst() + 10*time.Second
	s.startLeader(status)
	s.startLeader(s.getStatus()) // The first successor fails before it has sent a request.
	s.runUntil(s.now+time.Second, func() bool { return false })
	if pending, drained := s.meters[pendingSlot].requestCount, s.meters[drainedSlot].requestCount; pending != 1 ||
		drained != 0 {
		t.Errorf("the pending head got %d requests and the drained one %d, expected 1 and 0", pending, drained)
	}
}
