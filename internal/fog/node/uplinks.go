package node

import (
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/metersync"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// handleUplink processes a meter's datagram, from this node's socket or from another gateway.
func (l *leader) handleUplink(received gateway.Uplink) gateway.Disposition {
	metersync.RecordPause(received)
	l.applyInputs()
	u := served.Uplink{Meter: l.mesh.GetMeter(received.Meter), Message: received.Message}
	l.router.RecordSource(u)
	l.settler.HandleLinkActivity()
	disposition, isFresh := l.dispatchUplink(u)
	if isFresh {
		l.router.ConfirmSource(u, 0)
	}
	u.RecordActivity(isFresh)
	return disposition
}

// applyInputs precedes a datagram, whose epoch or total may have appeared since the last step.
func (l *leader) applyInputs() {
	if l.mesh.Timer.Now != l.mesh.Collection.GetTime() {
		l.updateTime()
	}
	l.applyTermEvents()
}

// dispatchUplink also reports whether u cannot be a replay.
func (l *leader) dispatchUplink(u served.Uplink) (_ gateway.Disposition, isFresh bool) {
	switch sizes := u.Epoch.Sizes; u.Header.Type {
	case wire.TypeReport:
		if report, err := wire.ParseReport(u.Body); err == nil && len(report.Payload) == sizes.Report {
			disposition := l.settler.AcceptReport(u.Meter, u.From, report, true)
			needsReply := l.mesh.HasNAT() || l.mesh.Collection.IsOverdue(report.Interval)
			l.acks.ReplyToReport(u, report.Interval, disposition, needsReply)
			return disposition, disposition == gateway.Accepted
		}
	case wire.TypeAnswer:
		if answer, err := wire.ParseAnswer(u.Body, sizes.Report); err == nil && answer.NoSupply.Count > 0 {
			return l.settler.AcceptStatement(u, answer.NoSupply), false
		} else if err == nil {
			return l.handleAnswer(u, &answer)
		}
	case wire.TypeOffsets:
		disposition := l.settler.AcceptOffsets(u)
		return disposition, disposition == gateway.Accepted
	case wire.TypeShareResponse:
		if response, err := wire.ParseShareResponse(u.Body); err == nil {
			return l.shares.HandleResponse(u.Meter, response), u.GetState().FinishExchange(response.Sequence)
		}
	case wire.TypeDiagnosisResponse:
		if response, err := wire.ParseDiagnosisResponse(u.Body); err == nil {
			if l.shares.HandleAnsweredSet(u.Meter, response) {
				return gateway.Accepted, u.GetState().FinishExchange(response.Sequence)
			}
			return l.quarantine.HandleResponse(u, response)
		}
	case wire.TypePoll:
		if poll, err := wire.ParsePoll(u.Body); err == nil {
			l.acks.ReplyWithStatus(u.Meter, u.From, poll.Interval)
			return gateway.Accepted, false
		}
	case wire.TypeSyncRequest:
		return l.syncs.HandleRequest(u), false
	default:
	}
	return gateway.Malformed, false
}

// handleAnswer returns the disposition of the meter's newest report, unless something else was new.
func (l *leader) handleAnswer(u served.Uplink, answer *wire.Answer) (disposition gateway.Disposition, isFresh bool) {
	if l.shares.HandleVerification(u, answer) {
		return gateway.Accepted, true
	}
	disposition = gateway.Replayed
	isFresh = answer.Sequence == 0 && l.router.HandleAnnouncement(u, answer.Time)
	if answer.RetryDelay > 0 && len(answer.Reports) == 0 {
		l.acks.ReplyWithStatus(u.Meter, u.From, answer.Interval)
	}
	for index, report := range answer.Reports {
		result := l.settler.AcceptReport(u.Meter, u.From, report, false)
		if isFresh = isFresh || result == gateway.Accepted; index == 0 {
			disposition = result
			needsReply := answer.RetryDelay > 0 ||
				l.mesh.HasNAT() && !l.mesh.Collection.IsOverdue(report.Interval)
			l.acks.ReplyToReport(u, report.Interval, result, needsReply)
		}
	}
	for _, e := range answer.ListEntries() {
		if e.IsName() {
			continue
		}
		if result := l.settler.AcceptEntry(u, e, l.shares); wire.GetType(e.Datagram) == wire.TypeReport {
			l.stats.RelayedReports[result]++
		}
	}
	if isFresh = u.GetState().HandleAnswer(answer) || isFresh; isFresh && disposition == gateway.Replayed {
		disposition = gateway.Accepted
	}
	if isFresh {
		l.acks.HandleRetainedReport(u, answer.Previous)
	}
	return disposition, isFresh
}
