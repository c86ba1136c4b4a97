package meter_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

var allDown = [4]bool{true, true, true, true}

// makeFogDatagram returns a datagram from node to d, under the roster of interval.
func (g *group) makeFogDatagram(d *device, node, interval uint32, datagramType wire.Type, body []byte) []byte {
	header, _ := g.makeHeader(g.findRoster(interval), d, interval)
	header.Type = datagramType
	return g.makeDatagram(d, node, header, body)
}

// makeRequestDatagram XORs request.Generation with the current one.
func (g *group) makeRequestDatagram(d *device, request wire.ReportRequest) []byte {
	g.sequence++
	request.Sequence, request.Generation = g.sequence, request.Generation^g.server.Generation()
	return g.makeFogDatagram(d, 2, request.Interval, wire.TypeReportRequest, request.Append(nil))
}

func (g *group) makeAckDatagram(d *device, ack wire.Ack) []byte {
	ack.Generation = g.server.Generation()
	return g.makeFogDatagram(d, 0, ack.Interval, wire.TypeAck, ack.Append(nil))
}

// requestAnswer sends request from node 2, and checks that its answer goes there at once.
func (g *group) requestAnswer(d *device, request wire.ReportRequest) wire.Answer {
	t := g.network.t
	t.Helper()
	sent := d.receiveFrom(netip.AddrPort{}, g.makeRequestDatagram(d, request))
	if len(sent) == 0 || sent[0].Node != 2 || !wire.Verify(sent[0].Data, g.getLinkKey(d, 2)) {
		t.Fatalf("meter %s sent %v, expected an answer to node 2", d.id, sent)
	}
	answer := g.parseAnswer(sent[0].Data)
	if answer.Sequence != g.sequence || answer.Interval != request.Interval {
		t.Fatalf("the answer is %+v, expected sequence %d and interval %d", answer, g.sequence, request.Interval)
	}
	return answer
}

// recordBacklog leaves every meter with the encrypted reports of intervalCount intervals, and the fog down.
func (g *group) recordBacklog(intervalCount uint32) {
	g.status = wire.StatusPending
	g.network.runIntervals(firstInterval, firstInterval+intervalCount-1)
	g.status, g.isDown = 0, allDown
}

func (d *device) encodeStorage() []byte {
	return requireValue(d.storage.(*meter.MemoryStorage).MarshalBinary())
}

func TestEchoIsAnsweredToItsSenderOnlyIfAuthentic(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	g.recordBacklog(1)
	d, echo := n.devices[0], wire.ReportRequest{Interval: firstInterval}
	d.skew = 1234 * time.Millisecond
	datagram := g.makeRequestDatagram(d, echo)
	for index := range datagram {
		forged := bytes.Clone(datagram)
		forged[index] ^= 1
		if sent := d.receiveFrom(netip.AddrPort{}, forged); len(sent) != 0 {
			t.Errorf("an echo that was altered at byte %d caused %v", index, sent)
		}
	}
	if d.DroppedCount() != uint64(len(datagram)) {
		t.Errorf("DroppedCount is %d, expected %d", d.DroppedCount(), len(datagram))
	}
	if answer := g.requestAnswer(d, echo); !answer.Time.Equal(d.getTime().Wall) || len(answer.Reports) != 0 {
		t.Errorf("the answer is %+v, expected only the time %s", answer, d.getTime().Wall)
	}
}

func TestEveryRequestGetsTheStoredReport(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.Paillier, 5)
	g.recordBacklog(1)
	d, request := n.devices[0], wire.ReportRequest{Interval: firstInterval, OwnCount: 1}
	stored, first := d.encodeStorage(), g.requestAnswer(d, request).Reports
	d.startMeter()
	second := g.requestAnswer(d, request).Reports
	if len(first) != 1 || len(second) != 1 || !bytes.Equal(first[0].Payload, second[0].Payload) ||
		!bytes.Contains(stored, first[0].Payload) {
		t.Errorf("the answers have %x and, after a reboot, %x; expected the stored payload in both", first, second)
	}
	if !bytes.Equal(d.encodeStorage(), stored) {
		t.Error("a request changed the storage")
	}
}

func TestMeterWithoutTheReadingSaysSoAndSendsItLater(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	d := n.devices[0]
	n.runUntil(firstInterval, 0)
	answer := g.requestAnswer(d, wire.ReportRequest{Interval: firstInterval, OwnCount: 1})
	if len(answer.Reports) != 0 || answer.AwaitsRoster || answer.Previous != 0 {
		t.Errorf("the answer is %+v, expected an empty one", answer)
	}
	attempts := g.logReports()
	requireNoError(d.recordReading(d.makeReading(firstInterval)))
	if expected := []attempt{{2, firstInterval, n.elapsed}}; !slices.Equal(*attempts, expected) {
		t.Errorf("attempts are %v, expected %v", *attempts, expected)
	}
}

func TestAnswerHasTheRequestedBacklogAndNamesTheRest(t *testing.T) {
	const last = firstInterval + 19
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	g.recordBacklog(20)
	d := n.devices[0]
	d.receiveDatagram(g.makeAckDatagram(d, wire.Ack{Interval: last - 1, Status: wire.StatusIncluded}))
	for _, test := range []struct {
		interval                        uint32
		ownCount                        uint8
		expectedCount, expectedPrevious int
	}{
		{last, 1, 1, last - 2}, {last, 4, 3, last - 4}, {last - 1, 1, 0, last - 2}, {last + 1, 1, 0, last},
		{last, 255, 17, firstInterval + 1}, {firstInterval + 1, 255, 2, 0},
	} {
		answer := g.requestAnswer(d, wire.ReportRequest{Interval: test.interval, OwnCount: test.ownCount})
		isNewestFirst := slices.IsSortedFunc(answer.Reports, func(a, b wire.Report) int {
			return int(b.Interval) - int(a.Interval)
		})
		if len(answer.Reports) != test.expectedCount || int(answer.Previous) != test.expectedPrevious ||
			!isNewestFirst {
			t.Errorf("%+v: the answer is %+v", test, answer)
		}
	}
}

func TestRequestUnderANewGenerationConfirmsAfterAShortAbsence(t *testing.T) {
	const last = firstInterval + 3
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	d := n.devices[0]
	d.isDark = true
	n.runIntervals(firstInterval, last)
	answer := g.requestAnswer(d, wire.ReportRequest{Interval: last, OwnCount: 1, Generation: 1})
	if len(answer.Reports) != 1 || answer.AwaitsRoster {
		t.Errorf("the answer is %+v, expected the report", answer)
	}
}

func TestRequestUnderANewGenerationConfirmsNoEpochAfterAShortAbsence(t *testing.T) {
	const last = firstInterval + 4
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	d := n.devices[0]
	d.isDark = true
	n.runIntervals(firstInterval, last)
	answer := g.requestAnswer(d, wire.ReportRequest{Interval: last - 1, OwnCount: 1, Generation: 1})
	if len(answer.Reports) != 0 {
		t.Errorf("the answer has %d reports, expected none", len(answer.Reports))
	}
}

func TestRequestAfterAResetConfirmsNoEpoch(t *testing.T) {
	const last = firstInterval + 3
	for _, hasNewRoute := range []bool{false, true} {
		n := newNetwork(t)
		g := n.startGroup(scheme.ElGamal, 1)
		d := n.devices[0]
		d.isDark = true
		n.runIntervals(firstInterval, last)
		for range wire.ResetGenerationStep {
			g.setRoute(0, 1, 2)
		}
		if hasNewRoute {
			d.checkError(d.UpdateRoute(g.route))
		}
		if answer := g.requestAnswer(d, wire.ReportRequest{Interval: last, OwnCount: 1}); len(answer.Reports) != 0 {
			t.Errorf("with hasNewRoute %t the answer has %d reports, expected none", hasNewRoute, len(answer.Reports))
		}
	}
}

func TestRequestConfirmsTheEpochOnlyForItsInterval(t *testing.T) {
	const last = firstInterval + 5
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	d := n.devices[0]
	d.isDark = true
	n.runIntervals(firstInterval, last)
	// Under another generation, the epoch's number may be that of a reset.
	answer := g.requestAnswer(d, wire.ReportRequest{Interval: last - 1, OwnCount: 1, Generation: 1})
	if len(answer.Reports) != 0 || !answer.AwaitsRoster {
		t.Errorf("the answer under another generation is %+v, expected no report and AwaitsRoster", answer)
	}
	// A masked generation confirms no later interval.
	answer = g.requestAnswer(d, wire.ReportRequest{
		Interval: last - 1, OwnCount: 1, Generation: wire.UnconfirmedGenerationMask,
	})
	if len(answer.Reports) != 1 || answer.AwaitsRoster {
		t.Errorf("the answer is %+v, expected the report", answer)
	}
	g.rotateEpoch(scheme.ElGamal, last, n.devices)
	answer = g.requestAnswer(d, wire.ReportRequest{Interval: last, OwnCount: 1})
	if len(answer.Reports) != 0 || !answer.AwaitsRoster {
		t.Errorf("the answer for an unknown epoch is %+v, expected no report and AwaitsRoster", answer)
	}
}

func TestFinalAckSettlesExactlyTheIntervalsThatItCovers(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 2)
	g.recordBacklog(5)
	d, ack := n.devices[0], wire.Ack{Interval: firstInterval + 3, Status: wire.StatusExcluded, EarlierCount: 2}
	for _, header := range []wire.Header{{Epoch: 1, Slot: 1}, {Epoch: 2}} {
		header.Type, header.Neighborhood = wire.TypeAck, g.number
		if d.receiveDatagram(g.makeDatagram(d, 0, header, ack.Append(nil))); d.PendingCount() != 5 {
			t.Fatalf("an ack with header %+v settled a report of epoch 1 and slot 0", header)
		}
	}
	d.receiveDatagram(g.makeAckDatagram(d, ack))
	expected := []uint32{firstInterval + 3, firstInterval + 2, firstInterval + 1}
	if actual := d.listEvents(meter.EventTooLate); !slices.Equal(actual, expected) || d.PendingCount() != 2 {
		t.Errorf("intervals %v are settled and %d are pending, expected %v and 2", actual, d.PendingCount(), expected)
	}
}

func TestOneAckWithoutAnOutcomeCoversTheBacklog(t *testing.T) {
	const intervalCount = 16
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	g.status, g.schedule.EarlierCount = wire.StatusPending, intervalCount
	sentCount := 0
	n.observeOutput = func(*device, meter.Datagram) { sentCount++ }
	n.runIntervals(firstInterval, firstInterval+intervalCount-1)
	if pendingCount := n.devices[0].PendingCount(); sentCount > 2*intervalCount || pendingCount != intervalCount {
		t.Errorf("%d datagrams and %d pending readings, expected at most a report and a poll for each of %d",
			sentCount, pendingCount, intervalCount)
	}
}

func TestAckAssignsTheTimeOfTheNextFirstAttempt(t *testing.T) {
	for _, test := range []struct {
		sendDelay uint16
		isStored  bool
	}{{7, false}, {60, true}} {
		n := newNetwork(t)
		g := n.startLinkedGroup(roster.Link{HasNAT: true}, 1)
		g.status, g.schedule = wire.StatusIncluded, wire.Ack{RoundTime: 2 * test.sendDelay, SendDelay: test.sendDelay}
		n.runInterval(firstInterval)
		if test.isStored {
			n.devices[0].startMeter()
		}
		attempts := g.logReports()
		n.runInterval(firstInterval + 1)
		n.runUntil(firstInterval+1, n.timing.Deadline)
		earliest := 2*n.timing.Interval + time.Duration(test.sendDelay)*n.timing.Tick()
		if len(*attempts) != 1 || (*attempts)[0].elapsed < earliest || (*attempts)[0].elapsed > earliest+time.Second {
			t.Errorf("%+v: attempts are %v, expected one within 1 s after %s", test, *attempts, earliest)
		}
	}
}

func TestHolderPollsForAsLongAsAcksAskForIt(t *testing.T) {
	const pollDelay = 20 * time.Second
	n := newNetwork(t)
	g := n.startLinkedGroup(roster.Link{HasNAT: true}, 1)
	g.status, g.schedule.PollDelay = wire.StatusReceipt, uint8(pollDelay/n.timing.Tick())
	n.runUntil(firstInterval, 0)
	polledAt, keepaliveCount := n.elapsed, 0
	n.observe = func(_ *device, header wire.Header, datagram []byte) {
		if header.Type != wire.TypePoll {
			return
		}
		_, body, _ := wire.Split(datagram)
		if poll, _ := wire.ParsePoll(body); poll.IsKeepalive() {
			keepaliveCount++
			return
		}
		if gap := n.elapsed - polledAt; gap < pollDelay || gap > pollDelay+2*(n.delay+n.jitter) {
			t.Errorf("a poll followed after %s, expected %s and a round trip", gap, pollDelay)
		}
		polledAt = n.elapsed
	}
	n.runInterval(firstInterval)
	if n.runUntil(firstInterval, n.timing.Deadline); n.elapsed-polledAt > 2*pollDelay {
		t.Errorf("the last poll was at %s, expected one just before %s", polledAt, n.elapsed)
	}
	if keepaliveCount != 3 {
		t.Errorf("%d keepalives were sent, expected one for each of the 3 acks before the cutoff", keepaliveCount)
	}
	g.status, g.schedule.PollDelay = wire.StatusIncluded, 0
	if n.runUntil(firstInterval, 10*time.Minute); n.elapsed-polledAt < 5*time.Minute {
		t.Errorf("the last poll was at %s, expected none after the final ack", polledAt)
	}
}

// logDatagrams returns the list to which every later routed datagram of d, in either direction, is appended.
func (d *device) logDatagrams() *[][]byte {
	var datagrams [][]byte
	d.network.observe = func(other *device, _ wire.Header, datagram []byte) {
		if other == d {
			datagrams = append(datagrams, datagram)
		}
	}
	return &datagrams
}

func TestReplayedDatagramsChangeNoRecordAndSettleNoReport(t *testing.T) {
	n := newNetwork(t)
	g := n.addGroup(scheme.ElGamal, n.addDevices(5))
	d := n.devices[0]
	recorded := d.logDatagrams()
	for _, other := range n.devices {
		other.startMeter()
	}
	for offset, status := range []wire.Status{0, wire.StatusExcluded, wire.StatusWithheld, wire.StatusWrongEpoch} {
		g.status, g.schedule = status, wire.Ack{EarlierCount: 500, RoundTime: 400, PollDelay: 200}
		n.runInterval(firstInterval + uint32(offset))
		d.receiveDatagram(g.makeRequestDatagram(d, wire.ReportRequest{Interval: firstInterval, OwnCount: 1}))
		g.requestShare(g.getLatestRoster(), 0, firstInterval+uint32(offset), makeSet(5))
	}
	g.status, g.schedule, n.observe = 0, wire.Ack{}, nil
	n.runIntervals(firstInterval+4, firstInterval+5)
	g.isDown = allDown
	n.runInterval(firstInterval + 6)
	stored, eventCount := d.encodeStorage(), len(d.events)
	for _, datagram := range *recorded {
		if sent := d.receiveFrom(netip.AddrPort{}, datagram); len(sent) > 1 {
			t.Errorf("the replay of %x caused %d datagrams, expected at most 1", datagram, len(sent))
		}
	}
	if !bytes.Equal(d.encodeStorage(), stored) || len(d.events) != eventCount || d.PendingCount() != 1 {
		t.Errorf("%d replays changed the storage, caused events %v, or left %d readings pending instead of 1",
			len(*recorded), d.events[eventCount:], d.PendingCount())
	}
	g.isDown = [4]bool{}
	n.runFor(n.timing.Interval / 2)
	g.checkTotal(firstInterval+6, 5)
}

func TestReplayAboutAPendingReportConfirmsNoLaterEpoch(t *testing.T) {
	const rotated = firstInterval + 4
	for _, datagramType := range []wire.Type{wire.TypeAck, wire.TypeReportRequest} {
		n := newNetwork(t)
		g := n.startGroup(scheme.ElGamal, 5)
		d := n.devices[0]
		d.isDark = true
		n.runInterval(firstInterval)
		replayed := g.makeAckDatagram(d, wire.Ack{Interval: firstInterval, Status: wire.StatusPending})
		if datagramType == wire.TypeReportRequest {
			replayed = g.makeRequestDatagram(d, wire.ReportRequest{Interval: firstInterval, OwnCount: 1})
		}
		g.rotateEpoch(scheme.ElGamal, rotated, n.devices)
		for interval := uint32(firstInterval + 1); interval <= rotated; interval++ {
			d.receiveDatagram(replayed)
			n.runInterval(interval)
		}
		d.isDark = false
		n.runInterval(rotated + 1)
		n.runFor(n.timing.Interval / 2)
		if dropped := d.listEvents(meter.EventDropped); len(dropped) != 0 {
			t.Fatalf("a replayed %s lost the readings of intervals %v", datagramType, dropped)
		}
		g.checkTotal(rotated, 5)
	}
}

func TestReportFromAClockThatWasAheadDelaysNoOther(t *testing.T) {
	const future = firstInterval + 50
	n := newNetwork(t)
	g := n.startLinkedGroup(roster.Link{HasNAT: true}, 1)
	d := n.devices[0]
	d.skew = n.timing.CloseTime(future).Sub(n.getWallTime())
	g.alterBody = func(_ *device, body []byte) []byte { // A fog node does not reply to such a report.
		if ack, err := wire.ParseAck(body); err == nil && ack.Interval == future {
			return nil
		}
		return body
	}
	requireNoError(d.recordReading(d.makeReading(future)))
	n.runFor(10 * time.Second)
	d.skew, g.status = 0, wire.StatusIncluded
	d.checkError(d.callMeter(d.Tick))
	attempts := g.logReports()
	for interval := uint32(firstInterval); interval < firstInterval+4; interval++ {
		if n.runInterval(interval); !slices.Contains(d.listEvents(meter.EventAcked), interval) {
			t.Errorf("interval +%d is not acked by the cutoff", interval-firstInterval)
		}
	}
	if len(*attempts) > 60 {
		t.Errorf("%d attempts in 4 intervals, expected at most 60", len(*attempts))
	}
}

func TestAcksAndAnswersConcernOnlyTheEpochOfTheirHeader(t *testing.T) {
	const rotated = firstInterval + 3
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	g.rotateEpoch(scheme.ElGamal, rotated, n.devices)
	g.recordBacklog(5)
	d := n.devices[0]
	answer := g.requestAnswer(d, wire.ReportRequest{Interval: rotated + 1, OwnCount: 5})
	if len(answer.Reports) != 2 || answer.Previous != 0 {
		t.Errorf("the answer is %+v, expected only the 2 reports of the second epoch", answer)
	}
	ack := wire.Ack{Interval: rotated + 1, Status: wire.StatusWithheld, EarlierCount: 4}
	d.receiveDatagram(g.makeAckDatagram(d, ack))
	if d.PendingCount() != 3 {
		t.Errorf("%d readings are pending, expected the 3 of the first epoch", d.PendingCount())
	}
}
