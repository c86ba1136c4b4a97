package transmit

// This file connects package relay to the outbox and the link.

import (
	"net/netip"
	"time"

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

// ReceiveLinkLocal handles a neighbor's datagram, and reports whether it was accepted.
func (t *Transmitter) ReceiveLinkLocal(now step.Time, source netip.AddrPort, datagram []byte, out *step.Output) bool {
	header, body, err := wire.ParseHeader(datagram)
	handoff, handoffErr := wire.ParseHandoff(body)
	return err == nil && handoffErr == nil && t.relay != nil &&
		t.relay.Receive(relayHost{t, now, out}, source, header, handoff)
}

// AddRelayed adds to answer what request asks of the relay.
func (t *Transmitter) AddRelayed(now step.Time, request wire.ReportRequest, answer *wire.Answer, out *step.Output) {
	if t.relay != nil {
		t.relay.AddToAnswer(relayHost{t, now, out}, request, answer)
	}
}

// relayReport replaces the first attempt of report by a handoff, if it can be relayed.
func (t *Transmitter) relayReport(now step.Time, report *outbox.Report) {
	e := report.GetEpoch()
	if t.relay == nil || report.Interval == t.requestedInterval || !canRelay(e) {
		return
	}
	body, key := t.outbox.LoadPayload(report), t.directory.GetRelayKey(e.Neighborhood)
	if key == nil {
		return
	}
	datagram := wire.AppendTag(body.Append(link.StartDatagram(e.MakeHeader(wire.TypeReport), len(body.Payload))), key)
	if t.relay.AddOwnReport(relayHost{t: t, now: now}, report.Interval, datagram) {
		report.Apply(outbox.Transmission)
		report.Due = t.link.DrawRetryTime(now, report.Interval)
	}
}

// canRelay reports whether the reports of e, which may be nil, are small enough for a bundle.
func canRelay(e *membership.Epoch) bool {
	return e != nil && wire.GetReportSize(e.Scheme.Sizes().Report) == wire.RelayedReportSize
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
