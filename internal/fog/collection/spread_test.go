package collection_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/linkmode"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// startBehindSlowNAT starts a leader whose congested link needs roundTime for one report of each meter.
func (h *harness) startBehindSlowNAT(roundTime time.Duration) {
	h.hasNAT = true
	h.startLeader(&rpc.LeaderStatus{Collectors: []*rpc.CollectorState{{
		Prefix:   schemetest.Must(netip.Prefix{}.MarshalBinary()),
		PeakRate: float32(meterCount / roundTime.Seconds()), IsCongested: true, IsRateLimit: true,
	}}})
}

func (h *harness) getSendDelay(slot int) time.Duration {
	_, sendDelay := h.epoch.GetMeter(slot).GetSchedule()
	return sendDelay
}

// Each range of slots may be behind a border router of its own.
func TestNATSendDelaysSpreadEveryRangeOfSlots(t *testing.T) {
	const rangeSize, period, maxCount = 20, 15 * time.Second, 7
	h := newHarness(t)
	h.startBehindSlowNAT(40 * time.Second)
	for first := 0; first < meterCount; first += rangeSize {
		counts := map[time.Duration]int{}
		for slot := first; slot < first+rangeSize; slot++ {
			start := h.getSendDelay(slot).Truncate(period)
			if counts[start]++; counts[start] > maxCount {
				t.Fatalf("%d slots from %d send within %s of %s, expected at most %d",
					counts[start], first, period, start, maxCount)
			}
		}
	}
}

func TestNATSendDelaysKeepTheRateLevelForEarlyAndLateReadings(t *testing.T) {
	const period, maxRate = 10 * time.Second, 2.15 // 100 meters have 52.5 s.
	h := newHarness(t)
	h.startBehindSlowNAT(40 * time.Second)
	for _, readingCount := range []int{1, 30} { // The readings are uniform over that many seconds.
		rates := map[time.Duration]float64{}
		for slot := range meterCount {
			for second := range readingCount {
				sendAt := max(h.getSendDelay(slot), time.Duration(second)*time.Second)
				rates[sendAt.Truncate(period)] += 1 / period.Seconds() / float64(readingCount)
			}
		}
		for start, rate := range rates {
			if rate > maxRate {
				t.Errorf("readings within %d s: the rate from %s is %.2f, expected at most %g",
					readingCount, start, rate, maxRate)
			}
		}
	}
}

// The holders' reports are further apart than a binding lasts, as their polls are.
func TestCompleteLateTotalIsSealedWithoutOpenBindings(t *testing.T) {
	h := newHarness(t)
	h.startBehindSlowNAT(100 * time.Second)
	s := &script{harness: h, interval: firstInterval}
	s.runCommands("skip 130s", "report 16-99 1s", "report 0-15 5s", "reach seal 100 213s 213s")
}

// A stall of the host has made a fast link queue once. Early in the burst, this interval's rate is still nearly 0.
func TestEarlyHolderOnAFastLinkReturnsBeforeTheCutoff(t *testing.T) {
	h := newHarness(t)
	h.hasNAT = true
	h.startLeader(&rpc.LeaderStatus{Collectors: []*rpc.CollectorState{{
		Prefix: schemetest.Must(netip.Prefix{}.MarshalBinary()), Rate: 30, IsRateLimit: true,
	}}})
	h.runUntil(closeAt+time.Second, func() bool { return false })
	h.sendReport(0, firstInterval)
	if delay := h.epoch.GetMeter(0).GetHolderDelay(); delay >= timing.Cutoff {
		t.Errorf("the holder's delay is %s, expected under the cutoff", delay)
	}
}

// No epoch is in force during a first key setup, and its rate says nothing of the link toward the fog.
func TestMeshBehindANATIsPresumedFullUntilItsFirstCollection(t *testing.T) {
	meshTiming := timing
	meshTiming.Cutoff = 70 * time.Second
	mesh := collection.NewMesh(collection.Config{Mode: linkmode.Config{Timing: meshTiming, HasNAT: true}}, 0)
	mesh.SetTime(0, origin, centerTimeout)
	mesh.Inherit(&rpc.LeaderStatus{Collectors: []*rpc.CollectorState{{
		Prefix: schemetest.Must(netip.Prefix{}.MarshalBinary()), Rate: 700,
	}}}, 0)
	epoch := mesh.NewEpoch(collection.EpochConfig{}, futureEpochSource{})
	epoch.Grow(300)
	mesh.SetEpochs([]*collection.Epoch{epoch})
	var delays []time.Duration
	for slot := range 300 {
		roundTime, sendDelay := epoch.GetMeter(slot).GetSchedule()
		if delays = append(delays, sendDelay); roundTime <= meshTiming.Burst() {
			t.Fatalf("slot %d has the round time %s, expected more than the burst", slot, roundTime)
		}
	}
	if slices.Sort(delays); delays[150] < meshTiming.Burst() || delays[299] > meshTiming.SpreadLimit() {
		t.Errorf("the median send delay is %s and the last %s, expected both from %s to %s",
			delays[150], delays[299], meshTiming.Burst(), meshTiming.SpreadLimit())
	}
}

// futureEpochSource implements the methods of collection.Source that locate a meter.
type futureEpochSource struct{ collection.Source }

func (futureEpochSource) IsInForce(uint32) bool { return false }

func (futureEpochSource) GetAddress(int) netip.AddrPort { return netip.MustParseAddrPort("10.0.0.1:1") }

func (h *harness) getLastSendDelay() (delay time.Duration) {
	for slot := range meterCount {
		delay = max(delay, h.getSendDelay(slot))
	}
	return delay
}

func TestOnlyALastingOverloadSpreadsReportsBeyondTheLimit(t *testing.T) {
	for _, wasOverrun := range []bool{false, true} {
		s := &script{harness: newHarness(t), interval: firstInterval}
		s.hasNAT = true
		s.startLeader(&rpc.LeaderStatus{
			Collectors: []*rpc.CollectorState{{
				Prefix:   schemetest.Must(netip.Prefix{}.MarshalBinary()),
				PeakRate: 1, IsCongested: true, IsRateLimit: true, HasCollected: true,
			}},
			Overload: &rpc.Overload{Interval: firstInterval - 1, IsOverrun: wasOverrun},
		})
		if s.runCommands("skip 130s", "report 49"); s.getLastSendDelay() > timing.SpreadLimit() {
			t.Errorf("wasOverrun=%t: one overdue report extends the spread", wasOverrun)
		}
		s.runCommands("report 50-80 1s", "skip 165s")
		if isExtended := s.getLastSendDelay() > timing.SpreadLimit(); isExtended != wasOverrun {
			t.Errorf("wasOverrun=%t: isExtended is %t after 32 overdue reports", wasOverrun, isExtended)
		}
		extended := s.getLastSendDelay()
		if s.runCommands("handover", "report 81"); (s.getLastSendDelay() - extended).Abs() > time.Millisecond {
			t.Errorf("the next leader's last send delay is %s, expected %s", s.getLastSendDelay(), extended)
		}
	}
}

func TestBacklogPollsOnAFullLinkAvoidTheNextCollection(t *testing.T) {
	s := &script{harness: newHarness(t), interval: firstInterval}
	s.runCommands("backlog 1", "dark 0-99")
	s.startBehindSlowNAT(40 * time.Second)
	s.runCommands("skip 740s", "report 0-94 500ms", "skip 790s")
	nextCloseAt, pollCount := closeAt+timing.Interval, 0
	for range 100 {
		delay := s.epoch.GetMeter(99).GetDrainDelay()
		if s.now+delay >= nextCloseAt {
			t.Fatalf("the poll is due %s after the next close, expected a time before it", s.now+delay-nextCloseAt)
		} else if delay > 0 {
			pollCount++
		}
	}
	if pollCount == 0 {
		t.Error("no delay is positive, expected some")
	}
}
