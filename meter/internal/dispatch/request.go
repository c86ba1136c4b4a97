package dispatch

// The fog requests the reports that it lacks. A request only selects the time and the replica for bytes that are
// already stored, so a replayed one costs only its answer.

import (
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/step"
)

// handleReportRequest answers at once, whether or not the meter has a report. Unless header has wire.TypeFetch, fetch
// has only its ReportRequest.
func (d *Dispatcher) handleReportRequest(
	now step.Time, n *membership.Neighborhood, replica int, header wire.Header, fetch *wire.Fetch, out *step.Output,
) error {
	request := fetch.ReportRequest
	if n.Mode != membership.NAT || d.Link.GetCongestedTime() == 0 { // Otherwise an ack has assigned the replica.
		n.SetLeader(replica)
	}
	d.Rosters.GetSyncer(n).ObserveRequest(now, header.Epoch, request)
	if err := d.Transmitter.ConfirmAddress(n); err != nil {
		return err
	}
	if err := d.encryptForRequest(now, request, out); err != nil {
		return err
	}
	answer := wire.Answer{Sequence: request.Sequence, Interval: request.Interval}
	var further []wire.Answer
	if request.IsEcho() {
		answer.Time = now.Wall
	} else {
		d.addRequestedReports(now, n.FindEpochByNumber(header.Epoch), request, &answer)
		further = d.Transmitter.AddRelayed(now, fetch, header.Type == wire.TypeFetch, &answer, out)
	}
	if len(answer.Reports) > 0 && d.Link.IsOverdue(now, request.Interval) {
		d.Transmitter.PostponeRetriesForRequest(now)
	}
	header.Type = wire.TypeAnswer
	d.Link.SendAnswer(n, replica, header, &answer, out)
	for index := range further {
		d.Link.SendAnswer(n, replica, header, &further[index], out)
	}
	return nil
}

// encryptForRequest encrypts the readings whose epoch request has confirmed.
func (d *Dispatcher) encryptForRequest(now step.Time, request wire.ReportRequest, out *step.Output) error {
	if request.OwnCount > 0 {
		d.Transmitter.SetRequestedInterval(request.Interval)
		defer d.Transmitter.SetRequestedInterval(0)
	}
	return d.intake.EncryptWaitingReadings(now, out)
}

// addRequestedReports adds the reports of e, which may be nil. answer.Previous names the newest one that is left out.
func (d *Dispatcher) addRequestedReports(
	now step.Time, e *membership.Epoch, request wire.ReportRequest, answer *wire.Answer,
) {
	if d.Gate.IsAwaitingAnchor() {
		answer.AwaitsRoster = d.Gate.AwaitsAnchorFor(request.Interval)
		d.Anchors.Expedite() // The request shows that the fog is reachable.
	}
	for report := range d.Outbox.IterateNewestFirst {
		switch {
		case report.Interval > request.Interval:
		case report.GetStage() == outbox.AwaitingRoster:
			answer.AwaitsRoster = true
		case report.GetEpoch() != e || answer.Previous != 0:
		case request.Interval-report.Interval >= uint32(request.OwnCount) ||
			len(answer.Reports) == wire.GetMaxOwnCount(e.Scheme.Sizes().Report):
			answer.Previous = report.Interval
		default:
			answer.Reports = append(answer.Reports, d.Outbox.LoadPayload(report))
			d.Transmitter.HandleRequestedReport(now, report)
		}
	}
}
