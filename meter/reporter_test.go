package meter_test

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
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
	g.network.observe = func(d *device, _ wire.Header, datagram []byte) {
		for _, report := range g.listOwnReports(datagram) {
			node := uint32(0)
			for !wire.Verify(datagram, g.getLinkKey(d, node)) {
				node++
			}
			attempts = append(attempts, attempt{node, report.Interval, g.network.elapsed})
		}
	}
	return &attempts
}

// startLinkedGroup is startGroup for a route with link.
func (n *network) startLinkedGroup(link roster.Link, meterCount int) *group {
	g := n.startGroup(scheme.ElGamal, meterCount)
	g.link = link
	g.setRoute(0, 1, 2)
	for _, d := range n.devices {
		d.route = g.route
		d.startMeter()
	}
	n.runFor(n.timing.Interval / 2)
	return g
}

func TestUnansweredMeterRotatesThroughTheReplicasAndBacksOff(t *testing.T) {
	for _, hasNAT := range []bool{false, true} {
		n := newNetwork(t)
		g := n.startLinkedGroup(roster.Link{HasNAT: hasNAT}, 1)
		g.isDown = allDown
		attempts := g.logReports()
		n.runInterval(firstInterval)
		n.runUntil(firstInterval, 2*time.Hour)
		sentCount := len(*attempts)
		isCopy := func(a, b attempt) bool { return a.elapsed == b.elapsed && min(a.node, b.node) == 0 }
		deadline, retries := n.timing.Interval+n.timing.Deadline, slices.CompactFunc(*attempts, isCopy)[1:]
		if copyCount := sentCount - 1 - len(retries); hasNAT && copyCount != 2 || !hasNAT && copyCount != 0 {
			t.Errorf("NAT %t: %d retries also went to node 0, expected 2 behind a NAT and otherwise none",
				hasNAT, copyCount)
		}
		timelyCount := slices.IndexFunc(retries, func(a attempt) bool { return a.elapsed > deadline })
		if hasNAT && timelyCount < 8 || !hasNAT && timelyCount != 0 {
			t.Errorf("NAT %t: %d retries by the deadline, expected at least 8 behind a NAT and otherwise none",
				hasNAT, timelyCount)
		}
		if lateCount := len(retries) - timelyCount; lateCount < 15 || lateCount > 60 {
			t.Errorf("NAT %t: %d retries in 2 hours after the deadline, expected 15 to 60", hasNAT, lateCount)
		}
		for index, current := range retries[1:] {
			delay := current.elapsed - retries[index].elapsed
			if delay < n.timing.RadioTimeout() || delay > n.timing.Interval/2 || current.node == retries[index].node {
				t.Errorf("NAT %t: retry %d went to node %d after %s, expected another node after %s to %s",
					hasNAT, index+1, current.node, delay, n.timing.RadioTimeout(), n.timing.Interval/2)
			}
		}
		for window := range slices.Chunk(retries[:len(retries)/8*8], 8) {
			for node := range uint32(3) {
				if !slices.ContainsFunc(window, func(a attempt) bool { return a.node == node }) {
					t.Errorf("NAT %t: node %d got none of the retries %v", hasNAT, node, window)
				}
			}
		}
	}
}

func TestFirstAttemptGoesToTheLeaderOfTheLastAck(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	g.isDown = [4]bool{true, true}
	n.runInterval(firstInterval)
	n.runFor(5 * time.Minute)
	g.isDown = allDown
	attempts := g.logReports()
	if n.runInterval(firstInterval + 1); len(*attempts) != 1 || (*attempts)[0].node != 2 {
		t.Errorf("attempts by the cutoff are %v, expected one to node 2", *attempts)
	}
}

func TestFinalRepliesEndRetries(t *testing.T) {
	for status, expected := range map[wire.Status]meter.EventKind{
		wire.StatusIncluded: meter.EventAcked, wire.StatusExcluded: meter.EventTooLate,
		wire.StatusWithheld:   meter.EventWithheld,
		wire.StatusWrongEpoch: meter.EventDropped, wire.StatusPremature: meter.EventHeld,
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

func TestAckWithoutAnOutcomeReplacesRetriesByPolls(t *testing.T) {
	for _, status := range []wire.Status{wire.StatusReceipt, wire.StatusPending} {
		n := newNetwork(t)
		g := n.startLinkedGroup(roster.Link{HasNAT: true}, 1)
		d := n.devices[0]
		g.status = status
		n.runInterval(firstInterval)
		counts := map[wire.Type]int{}
		n.observe = func(_ *device, header wire.Header, datagram []byte) {
			if _, body, _ := wire.Split(datagram); header.Type != wire.TypePoll ||
				requireValue(wire.ParsePoll(body)).Interval == firstInterval {
				counts[header.Type]++
			}
		}
		n.runUntil(firstInterval, time.Hour)
		if counts[wire.TypeReport]+counts[wire.TypeAnswer] != 0 || counts[wire.TypePoll] < 2 ||
			counts[wire.TypePoll] > 5 || d.PendingCount() != 1 {
			t.Errorf("%s: datagram counts are %v with %d pending readings, expected 2 to 5 polls and 1 reading",
				status, counts, d.PendingCount())
		}
		if hasReceipt := len(d.listEvents(meter.EventReceipted)) > 0; hasReceipt != (status == wire.StatusReceipt) {
			t.Errorf("%s: events are %v", status, d.events)
		}
		g.status = wire.StatusWithheld
		if n.runFor(time.Hour); len(d.listEvents(meter.EventWithheld)) != 1 {
			t.Errorf("%s: events are %v, expected a poll to fetch the outcome", status, d.events)
		}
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

func TestBacklogDrainsNewestFirst(t *testing.T) {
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
	if g.requestShare(g.getLatestRoster(), 0, firstInterval+5, makeSet(9)) == nil {
		t.Error("a holder whose clock is 4 s slow did not answer")
	}
	n.runFor(4 * time.Second)
	g.checkTotal(firstInterval+5, 9)
}

func TestClockCorrectedWhileTheMeterIsOffLosesNoReading(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 5)
	d := n.devices[0]
	n.runUntil(firstInterval, 0)
	d.checkError(d.recordReading(d.makeReading(firstInterval)))
	d.skew = 8 * n.timing.Interval // The ack arrives under this clock.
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
	for _, d := range n.devices { // The ack of an announcement would confirm the roster too.
		d.localAddress = firstAddress
		d.setAddress(firstAddress)
	}
	n.runInterval(firstInterval)
	const unconfirmed = firstInterval + 3 // The final ack has confirmed two intervals.
	n.runUntil(unconfirmed-1, n.timing.Cutoff+n.timing.Interval/2)
	requestTimes := map[time.Duration]bool{}
	n.observe = func(_ *device, header wire.Header, _ []byte) {
		if header.Type == wire.TypeSyncRequest && n.timing.IntervalAt(n.getWallTime()) == unconfirmed {
			requestTimes[n.elapsed] = true
		}
	}
	for _, d := range n.devices {
		d.startMeter()
	}
	n.runInterval(unconfirmed)
	g.checkTotal(unconfirmed, 5)
	if len(requestTimes) != 5 {
		t.Errorf("sync requests were sent at %d different times before the close, expected 5", len(requestTimes))
	}
}
