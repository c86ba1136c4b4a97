package meter_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

type attempt struct {
	node     uint32
	interval uint32
	elapsed  time.Duration
}

// logReports returns the list to which every later report is appended.
func (g *group) logReports() *[]attempt {
	var attempts []attempt
	g.network.observe = func(d *device, header wire.Header, datagram []byte) {
		if _, body, _ := wire.Split(datagram); header.Type == wire.TypeReport {
			node := uint32(0)
			for !wire.Verify(datagram, g.getLinkKey(d, node)) {
				node++
			}
			attempts = append(attempts, attempt{node, requireValue(wire.ParseReport(body)).Interval, g.network.elapsed})
		}
	}
	return &attempts
}

func TestRetriesStartAtTheLeaderAndRotateWithBackoff(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	g.leader = 2
	n.runInterval(firstInterval)
	g.isDown = [4]bool{true, true, true}
	attempts := g.logReports()
	n.runInterval(firstInterval + 1)
	n.runFor(10 * time.Minute)
	if count := len(*attempts); count < 25 || count > 40 {
		t.Errorf("%d attempts in 11 minutes, expected 25 to 40", count)
	}
	for index, current := range *attempts {
		if expected := uint32(2+index) % 3; current.node != expected {
			t.Errorf("attempt %d went to node %d, expected %d", index, current.node, expected)
		}
		if index == 0 {
			continue
		}
		minimum, limit := n.timing.RadioTimeout(), n.timing.MaxBackoff()
		if index == 1 {
			minimum, limit = n.timing.FirstRetryDelay(), n.timing.RadioTimeout()*19/24
		} else if index <= 6 {
			limit = n.timing.RadioTimeout() * 9 / 8
		}
		if delay := current.elapsed - (*attempts)[index-1].elapsed; delay < minimum || delay > limit {
			t.Errorf("attempt %d came after %s, expected %s to %s", index, delay, minimum, limit)
		}
	}
}

func TestFinalRepliesEndRetries(t *testing.T) {
	for status, expected := range map[wire.Status]meter.EventKind{
		wire.StatusAcked: meter.EventAcked, wire.StatusTooLate: meter.EventTooLate,
		wire.StatusWrongEpoch: meter.EventDropped,
	} {
		n := newNetwork(t)
		g := n.startGroup(scheme.ElGamal, 1)
		g.status = status
		attempts := g.logReports()
		n.runInterval(firstInterval)
		if d := n.devices[0]; len(*attempts) != 1 || len(d.listEvents(expected)) != 1 {
			t.Errorf("%s gave %d attempts and events %v, expected 1 attempt and event %s",
				status, len(*attempts), d.events, expected)
		}
	}
}

func TestDeferredReportIsRetriedAtMaxBackoff(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	g.status = wire.StatusDeferred
	attempts := g.logReports()
	n.runInterval(firstInterval)
	n.runUntil(firstInterval, 10*n.timing.MaxBackoff())
	if count := len(*attempts); count < 10 || count > 15 || n.devices[0].PendingCount() != 1 {
		t.Errorf("%d attempts and %d pending readings, expected 10 to 15 and 1", count, n.devices[0].PendingCount())
	}
}

func TestLostOffsetsAreSentAgain(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 10)
	clear(g.offsets)
	n.devices[0].startMeter()
	n.runInterval(firstInterval)
	g.checkTotal(firstInterval, 10)
}

func TestBacklogDrainsNewestFirstOutsideCollectionTime(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	d := n.devices[0]
	d.isDark = true
	for offset := range uint32(96) {
		n.runInterval(firstInterval + offset)
	}
	const current = firstInterval + 96
	n.runUntil(current, -time.Minute)
	d.isDark = false
	attempts := g.logReports()
	var unconfirmedAttempts []attempt
	d.observeReceipt = func(header wire.Header) {
		if header.Type == wire.TypeSyncReply || header.Type == wire.TypeAck {
			unconfirmedAttempts, d.observeReceipt = *attempts, nil
		}
	}
	n.runInterval(current)
	if d.PendingCount() == 0 || !slices.Contains(d.listEvents(meter.EventAcked), current) {
		t.Fatalf("at the cutoff %d readings are pending, expected some, but not the current one", d.PendingCount())
	}
	n.runFor(5 * time.Minute)
	for _, attempt := range *attempts {
		if phase := attempt.elapsed % n.timing.Interval; attempt.interval != current && phase < n.timing.Cutoff {
			t.Errorf("a backlog report was sent %s after the close", phase)
		}
	}
	acked := slices.DeleteFunc(d.listEvents(meter.EventAcked), func(interval uint32) bool {
		return interval == current
	})
	// Only the two oldest readings were encrypted while dark. They may precede
	// the others only if they were sent before a reply confirmed the roster.
	var expected []uint32
	for _, interval := range []uint32{firstInterval + 1, firstInterval} {
		if slices.ContainsFunc(unconfirmedAttempts, func(a attempt) bool { return a.interval == interval }) {
			expected = append(expected, interval)
		}
	}
	for interval := uint32(current - 1); interval >= firstInterval; interval-- {
		if !slices.Contains(expected, interval) {
			expected = append(expected, interval)
		}
	}
	if !slices.Equal(acked, expected) {
		t.Errorf("the acked backlog is %v, expected %v", acked, expected)
	}
}

func TestSkewLosesNothingWithShortIntervals(t *testing.T) {
	n := newNetwork(t)
	n.setTiming(meter.Timing{Interval: 2 * time.Second, Cutoff: time.Second, Deadline: 3 * time.Second})
	n.delay, n.jitter = time.Millisecond, 0
	g := n.startGroup(scheme.ElGamal, 9)
	for index, d := range n.devices {
		d.skew = time.Duration(index-4) * time.Second
	}
	n.runInterval(firstInterval + 5)
	if g.askHolder(g.getLatestRoster(), 0, firstInterval+5, makeSet(9)) == nil {
		t.Error("a holder whose clock is 4 s slow did not answer")
	}
	n.runFor(4 * time.Second)
	g.checkTotal(firstInterval+5, 9)
}

func TestClockCorrectedWhileTheMeterIsOffLosesNoReading(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 5)
	d := n.devices[0]
	d.skew = 8 * n.timing.Interval
	n.runInterval(firstInterval)
	g.checkTotal(firstInterval, 5)

	// The meter is off until the new epoch has begun, and then out of contact.
	const rotated = firstInterval + 4
	d.isDark, d.wakeup, d.skew = true, idle, 0
	g.rotateEpoch(scheme.ElGamal, rotated, n.devices)
	n.runUntil(rotated-1, 0)
	d.startMeter()
	n.runInterval(rotated)
	d.isDark = false
	n.runFor(n.timing.Interval / 2)
	g.checkTotal(rotated, 5)
}

func TestRestartedMetersSyncBeforeTheClose(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 5)
	n.runInterval(firstInterval)
	n.runFor(n.timing.Interval / 2)
	requestTimes := map[time.Duration]bool{}
	n.observe = func(_ *device, header wire.Header, _ []byte) {
		if header.Type == wire.TypeSyncRequest && n.timing.IntervalAt(n.getWallTime()) == firstInterval+1 {
			requestTimes[n.elapsed] = true
		}
	}
	for _, d := range n.devices {
		d.startMeter()
	}
	n.runInterval(firstInterval + 1)
	g.checkTotal(firstInterval+1, 5)
	if len(requestTimes) != 5 {
		t.Errorf("sync requests were sent at %d different times before the close, expected 5", len(requestTimes))
	}
}

// measureRetries returns the fraction of reports that reach a replica by the
// cutoff, and the attempts per report, if first attempts are spread over 30 s.
func measureRetries(
	t testing.TB, loss float64, isLeaderDown bool, intervalCount uint32,
) (deliveredFraction, attemptsPerReport float64) {
	const meterCount = 100
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, meterCount)
	n.loss, g.isDown[0] = loss, isLeaderDown
	attempts, deliveredCount := g.logReports(), 0
	for interval := uint32(firstInterval); interval < firstInterval+intervalCount; interval++ {
		n.runUntil(interval, 0)
		clear(g.reports)
		for _, d := range n.devices {
			n.scheduleCall(time.Duration(n.random.Int64N(int64(30*time.Second))), func() {
				d.checkError(d.recordReading(d.makeReading(interval)))
			})
		}
		n.runUntil(interval, n.timing.Cutoff)
		deliveredCount += len(g.reports)
	}
	reportCount := float64(meterCount * intervalCount)
	return float64(deliveredCount) / reportCount, float64(len(*attempts)) / reportCount
}

func TestReportsPassADeadLeaderAndLossBeforeTheCutoff(t *testing.T) {
	t.Parallel()
	if fraction, _ := measureRetries(t, 0.15, true, 20); fraction < 0.995 {
		t.Errorf("%.4f of the reports arrived by the cutoff, expected at least 0.995", fraction)
	}
}

func BenchmarkRetryPolicy(b *testing.B) {
	for _, loss := range []float64{0.02, 0.15, 0.30} {
		for _, isLeaderDown := range []bool{false, true} {
			b.Run(fmt.Sprintf("loss=%v/leader_down=%t", loss, isLeaderDown), func(b *testing.B) {
				for b.Loop() {
					fraction, attempts := measureRetries(b, loss, isLeaderDown, 500)
					b.ReportMetric(100*(1-fraction), "%missed")
					b.ReportMetric(attempts, "attempts/report")
				}
			})
		}
	}
}
