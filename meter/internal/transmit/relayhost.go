package transmit

// This file connects package relay to the outbox and the link.

import (
	"cmp"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/link"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/step"
)

// SetRequestedInterval keeps the report of interval from being relayed, because the answer that is being built
// carries it. After an outage that is every meter's report, and fetching the duplicates would take a third of the
// link. 0 ends that.
func (t *Transmitter) SetRequestedInterval(interval uint32) { t.requestedInterval = interval }

// SendRelayed sends the datagrams of the relay that are due.
func (t *Transmitter) SendRelayed(now step.Time, out *step.Output) {
	if t.relay != nil {
		t.relay.Send(relayHost{t, now, out})
	}
}

// ReceiveLinkLocal handles a neighbor's datagram, and returns the fog's datagrams to this meter that it carries.
func (t *Transmitter) ReceiveLinkLocal(
	now step.Time, source netip.AddrPort, datagram []byte, out *step.Output,
) (own [][]byte, isAccepted bool) {
	if t.relay == nil {
		return nil, false
	}
	return t.relay.Receive(relayHost{t, now, out}, source, datagram)
}

// Distribute passes on the entries of a wire.Fetch, and returns those for this meter.
func (t *Transmitter) Distribute(now step.Time, entries []wire.Entry, out *step.Output) (own [][]byte) {
	if t.relay == nil {
		return nil
	}
	return t.relay.Distribute(relayHost{t, now, out}, wire.Forward{HopLimit: wire.MaxPathLength, Entries: entries})
}

// AddRelayed adds to answer what request asks of the relay, and returns the further answers. Unless isFetch, request
// has only its ReportRequest.
func (t *Transmitter) AddRelayed(
	now step.Time, request *wire.Fetch, isFetch bool, answer *wire.Answer, out *step.Output,
) (further []wire.Answer) {
	switch {
	case t.relay == nil:
		return nil
	case isFetch:
		return t.relay.AddToFetchAnswer(relayHost{t, now, out}, *request, answer)
	}
	return t.relay.AddToAnswer(relayHost{t, now, out}, request.ReportRequest, answer)
}

// SendShareResponse sends response to replica or, if its request came through a head, to the meter's parent.
func (t *Transmitter) SendShareResponse(
	now step.Time, e *membership.Epoch, replica int, response wire.ShareResponse, out *step.Output,
) {
	untagged := response.Append(link.StartDatagram(e.MakeHeader(wire.TypeShareResponse), len(response.Value)))
	if response.Sequence != 0 || !t.relayDatagram(now, e, response.Interval, untagged) {
		t.link.Send(e.Neighborhood, replica, untagged, out)
	}
}

// relayReport replaces the first attempt of report by a handoff, if it can be relayed.
func (t *Transmitter) relayReport(now step.Time, report *outbox.Report) {
	if t.relay == nil || report.Interval == t.requestedInterval {
		return
	}
	e, body := report.GetEpoch(), t.outbox.LoadPayload(report)
	untagged := body.Append(link.StartDatagram(e.MakeHeader(wire.TypeReport), len(body.Payload)))
	if t.relayDatagram(now, e, report.Interval, untagged) {
		report.Apply(outbox.Transmission)
		report.Due = t.link.DrawRetryTime(now, report.Interval)
	}
}

// relayDatagram reports whether the relay has taken the meter's own datagram about interval.
func (t *Transmitter) relayDatagram(now step.Time, e *membership.Epoch, interval uint32, untagged []byte) bool {
	if t.relay == nil || len(untagged)+keys.TagSize > wire.MaxEntrySize {
		return false
	}
	key := t.directory.GetRelayKey(e.Neighborhood)
	return key != nil && t.relay.AddOwnEntry(relayHost{t: t, now: now}, interval, wire.AppendTag(untagged, key))
}

// canRelay reports whether the reports of e, which may be nil, are small enough for a bundle.
func canRelay(e *membership.Epoch) bool {
	return e != nil && wire.GetReportSize(e.Scheme.Sizes().Report) <= wire.MaxEntrySize
}

// relayHost implements relay.Host. out is nil in a call that sends nothing.
type relayHost struct {
	t   *Transmitter
	now step.Time
	out *step.Output
}

func (h relayHost) GetTime() time.Duration           { return h.now.Monotonic }
func (h relayHost) GetWallTime() time.Time           { return h.now.Wall }
func (h relayHost) GetTiming() deployment.Timing     { return h.t.link.GetTiming() }
func (h relayHost) HasNAT() bool                     { return h.t.getCurrentMode().hasBinding() }
func (h relayHost) ScheduleWakeup(due time.Duration) { h.t.Timers.ScheduleWakeup(due) }
func (h relayHost) IsEnrolled(interval uint32) bool  { return h.t.directory.FindEpoch(interval) != nil }
func (h relayHost) CanRelay(interval uint32) bool    { return canRelay(h.t.directory.FindEpoch(interval)) }

func (h relayHost) GetRoundTime() (roundTime time.Duration, isMeasured bool) {
	return h.t.link.GetSchedule().RoundTime, h.t.link.IsMeasured()
}

func (h relayHost) DrawJitter(limit time.Duration) time.Duration { return h.t.Timers.DrawJitter(limit) }

func (h relayHost) MakeHeader(interval uint32, datagramType wire.Type) wire.Header {
	return h.t.directory.FindEpoch(interval).MakeHeader(datagramType)
}

func (h relayHost) HasUpgradedServers() bool { return h.t.HasUpgradedServers() }

func (h relayHost) IsOwnName(header wire.Header) bool {
	n := h.t.directory.FindNeighborhood(header.Neighborhood)
	if n == nil {
		return false
	}
	e := n.FindEpochByNumber(header.Epoch)
	return e != nil && e.Slot == int(header.Slot)
}

// MakeOverduePoll returns nil for a longer backlog, or in an outage of the fog, which then requests those reports.
func (h relayHost) MakeOverduePoll(interval uint32) []byte {
	var e *membership.Epoch
	var intervals []uint32
	for report := range h.t.outbox.IterateNewestFirst {
		if report.Interval < interval && report.GetStage() != outbox.AwaitingRoster {
			if e = cmp.Or(e, report.GetEpoch()); e == report.GetEpoch() {
				intervals = append(intervals, report.Interval)
			}
		}
	}
	isOutage := len(intervals) > 1 && intervals[1] == interval-2
	if e == nil || isOutage || len(intervals) > wire.MaxRelayedPollCount {
		return nil
	}
	key := h.t.directory.GetRelayKey(e.Neighborhood)
	if key == nil {
		return nil
	}
	return wire.AppendTag(wire.AppendRelayedPoll(link.StartDatagram(e.MakeHeader(wire.TypePoll), 0), intervals), key)
}

func (h relayHost) GetOwnPayload(interval uint32) []byte {
	if report := h.t.outbox.FindReport(interval); report != nil && report.GetStage() != outbox.AwaitingRoster {
		return h.t.outbox.LoadPayload(report).Payload
	}
	return nil
}

// RelayStoredReport relays the report again after a start, because a blackout erases the bundles of a whole mesh.
func (h relayHost) RelayStoredReport(interval uint32) {
	if report := h.t.outbox.FindReport(interval); report != nil && report.GetStage() == outbox.Encrypted {
		h.t.relayReport(h.now, report)
	}
}

func (h relayHost) SendLinkLocal(neighbor netip.AddrPort, datagram []byte, ownInterval uint32) {
	h.out.AddDatagram(step.Datagram{
		Address: neighbor, IsLinkLocal: true, Data: datagram, IsReport: ownInterval != 0, Interval: ownInterval,
	})
}

func (h relayHost) SendRouted(answer wire.Answer, attempt int) {
	e := h.t.directory.FindEpoch(answer.Interval)
	replica := e.Neighborhood.SelectReplica(attempt)
	if report := h.t.outbox.FindEncrypted(e, answer.Interval); report != nil {
		h.t.sendOwnAnswer(report, replica, answer, h.out)
	} else {
		h.t.link.SendAnswer(e.Neighborhood, replica, e.MakeHeader(wire.TypeAnswer), &answer, h.out)
	}
}
