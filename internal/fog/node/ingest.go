package node

import (
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// handleUplink processes a meter's datagram, from this node's socket or from another gateway.
func (l *leader) handleUplink(u gateway.Uplink) gateway.Disposition {
	if l.incumbent.IsReplaced() {
		return gateway.Unavailable
	}
	if l.mesh.Timer.Now != l.collection.GetTime() {
		l.updateTime()
	}
	l.refreshTotals()
	if l.node.recordKeepalive(u) { // Another gateway has relayed it.
		return gateway.Accepted
	}
	l.recordSource(u)
	disposition, isFresh := l.dispatchUplink(u)
	if isFresh {
		l.confirmAddress(u, 0)
	}
	l.wakeMeter(u, isFresh)
	return disposition
}

// dispatchUplink also reports whether u cannot be a replay.
func (l *leader) dispatchUplink(u gateway.Uplink) (_ gateway.Disposition, isFresh bool) {
	switch sizes := u.Epoch.Sizes; u.Header.Type {
	case wire.TypeReport:
		if report, err := wire.ParseReport(u.Body); err == nil && len(report.Payload) == sizes.Report {
			disposition := l.acceptReport(u.Meter, u.From, report, true)
			needsReply := l.collection.HasNAT || l.collection.IsOverdue(report.Interval)
			l.replyToReport(u, report.Interval, disposition, needsReply)
			return disposition, disposition == gateway.Accepted
		}
	case wire.TypeAnswer:
		if answer, err := wire.ParseAnswer(u.Body, sizes.Report); err == nil {
			return l.handleAnswer(u, &answer)
		}
	case wire.TypeOffsets:
		if offsets, isValid := parseOffsets(u); isValid {
			disposition := l.handleOffsets(u, offsets)
			return disposition, disposition == gateway.Accepted
		}
	case wire.TypeShareResponse:
		if response, err := wire.ParseShareResponse(u.Body); err == nil {
			return l.handleShareResponse(u, response), getState(u.Meter).FinishExchange(response.Sequence)
		}
	case wire.TypeDiagnosisResponse:
		if response, err := wire.ParseDiagnosisResponse(u.Body); err == nil {
			return l.handleDiagnosisResponse(u, response)
		}
	case wire.TypePoll:
		if poll, err := wire.ParsePoll(u.Body); err == nil {
			l.replyWithStatus(u.Meter, u.From, poll.Interval)
			return gateway.Accepted, false
		}
	case wire.TypeSyncRequest:
		if forwardClockNotice(u, l.mesh.Center.AddClockNotice) {
			return gateway.Accepted, false
		}
		return l.queueSyncReply(u), false
	default:
	}
	return gateway.Malformed, false
}

// handleAnswer returns the disposition of the meter's newest report, unless something else was new.
func (l *leader) handleAnswer(u gateway.Uplink, answer *wire.Answer) (disposition gateway.Disposition, isFresh bool) {
	if l.handleVerification(u, answer) {
		return gateway.Accepted, true
	}
	disposition = gateway.Replayed
	isFresh = answer.Sequence == 0 && l.handleAnnouncement(u, answer.Time)
	if answer.RetryDelay > 0 && len(answer.Reports) == 0 {
		l.replyWithStatus(u.Meter, u.From, answer.Interval)
	}
	for index, report := range answer.Reports {
		result := l.acceptReport(u.Meter, u.From, report, false)
		if isFresh = isFresh || result == gateway.Accepted; index == 0 {
			disposition = result
			needsReply := answer.RetryDelay > 0 || l.collection.HasNAT && !l.collection.IsOverdue(report.Interval)
			l.replyToReport(u, report.Interval, result, needsReply)
		}
	}
	for datagram := range answer.Relayed.All() {
		l.node.stats.RelayedReports[l.acceptRelayedReport(u.From, datagram)]++
	}
	if isFresh = getState(u.Meter).HandleAnswer(answer) || isFresh; isFresh && disposition == gateway.Replayed {
		disposition = gateway.Accepted
	}
	// No announcement covers a report that the leader has never had, and a relay's own retry may be intervals away.
	if status, _ := l.findMeterStatus(u.Meter, answer.Previous); isFresh && status == wire.StatusExcluded {
		l.replyWithStatus(u.Meter, u.From, answer.Previous)
	} else if isFresh && status == wire.StatusIncluded {
		getServed(u.Epoch).repeatAck(u.Slot, answer.Previous)
	}
	return disposition, isFresh
}

// acceptRelayedReport takes a report that others have carried. It shows no address, and gets no reply.
func (l *leader) acceptRelayedReport(from gateway.Path, datagram []byte) gateway.Disposition {
	header, body, err := wire.Split(datagram)
	report, reportErr := wire.ParseReport(body)
	if err != nil || reportErr != nil || header.Type != wire.TypeReport {
		return gateway.Malformed
	}
	g := l.node.assignment.FindNeighborhood(header.Neighborhood)
	m, found := g.FindSender(header, body)
	if !found || g.Mesh != l.mesh.Mesh || len(report.Payload) != m.Epoch.Sizes.Report {
		return gateway.UnknownMeter
	}
	if t := l.findTotal(m, report.Interval); t != nil && t.GetReported().Contains(m.Slot) {
		return gateway.Replayed
	}
	if key := l.mesh.Keys.GetRelayKey(g.Config, m.Epoch, m.Slot); key == nil || !wire.Verify(datagram, key) {
		return gateway.Forged
	}
	return l.acceptReport(m, from, report, false)
}

// findTotal returns the open total of interval in which m is enrolled, or nil.
func (l *leader) findTotal(m replica.Meter, interval uint32) *total.Total {
	if !m.Epoch.Roster.IsEnrolled(m.Slot, interval) {
		return nil
	}
	return findEpochTotal(m.Epoch, interval)
}

// acceptReport combines and stores an authentic report. A repeated one changes nothing.
func (l *leader) acceptReport(
	m replica.Meter, from gateway.Path, report wire.Report, isFirstAttempt bool,
) gateway.Disposition {
	s, t := getServed(m.Epoch), l.findTotal(m, report.Interval)
	switch {
	case l.isTooEarly(report.Interval) || !m.IsInForce(report.Interval):
		return gateway.OutOfRange
	case m.Neighborhood.State.IsDecided(report.Interval):
		if status, _ := l.findMeterStatus(m, report.Interval); status != wire.StatusIncluded {
			getState(m).HandleLateReport(report.Interval)
		}
		return gateway.Late
	case len(m.GetOffsets()) != m.Epoch.Sizes.Offsets || !m.Epoch.Roster.CanReport(m.Slot):
		return gateway.Unavailable
	case t != nil && t.GetReported().Contains(m.Slot):
		return gateway.Replayed
	case !s.reserveMemory(t, report.Interval):
		return gateway.Unavailable
	}
	if t == nil {
		record := store.Record{TableKey: s.epoch.GetReportKey(report.Interval), Slot: m.Slot, Value: report.Payload}
		isNew := m.Neighborhood.StoreRecord(record)
		if isNew && from.Gateway != l.node.Node {
			m.Neighborhood.RecordSupplier(record, from.Gateway)
		}
		return gateway.SelectDisposition(isNew)
	}
	wasSuspended := t.IsSuspended()
	isNew, err := t.AddReport(total.Arrival{
		Slot: m.Slot, Payload: report.Payload, Gateway: from.Gateway, IsFirstAttempt: isFirstAttempt,
	})
	if err != nil {
		return gateway.Malformed
	}
	if wasSuspended && !t.IsSuspended() {
		l.totals.Insert(t)
		l.totals.CountCurrent()
	}
	return gateway.SelectDisposition(isNew)
}

// replyToReport tells a meter what it must do next. needsReply means that it retries until then.
func (l *leader) replyToReport(u gateway.Uplink, interval uint32, disposition gateway.Disposition, needsReply bool) {
	g := u.Neighborhood
	switch t := l.findTotal(u.Meter, interval); {
	case l.collection.HasNAT && interval >= g.GetFirstUnconfirmedInterval() && l.mesh.Center.IsUnreachable():
		// A replica with the center has confirmed the roster for it, and only the meter's retries can reach that one.
	case disposition == gateway.OutOfRange:
		if l.isTooEarly(interval) {
			l.queuePrematureReply(waitingReply{meter: u.Meter, to: u.From, interval: interval})
		} else if g.HasCurrentConfig() {
			l.replyWithStatus(u.Meter, u.From, interval)
		}
	case disposition == gateway.Unavailable && len(u.GetOffsets()) != u.Epoch.Sizes.Offsets:
		if g.GetMergeTime() <= l.mesh.Timer.Now {
			l.requestOffsets(u, interval)
		}
	case !needsReply && !g.State.IsSettled(interval):
	case disposition != gateway.Accepted && disposition != gateway.Replayed || t != nil && t.IsVolatile() ||
		l.isInDoubt(u.Meter, interval):
		l.replyWithStatus(u.Meter, u.From, interval)
	case t != nil && t.IsSealed(): // A proposal without this report may still win.
		l.replyWithStatus(u.Meter, u.From, interval)
	// Under an old state or assignment, another leader may freeze the total, or may have done so.
	case g.HasMergedMajority() && !l.term.HasOldState(g) && !l.node.assignment.MayBeFormerReplica():
		l.queueDurableReply(waitingReply{meter: u.Meter, to: u.From, interval: interval, status: wire.StatusReceipt})
	case l.collection.IsOverdue(interval): // Until then the meter's retries may find a better leader.
		l.replyWithStatus(u.Meter, u.From, interval)
	}
}

func (l *leader) requestOffsets(u gateway.Uplink, interval uint32) {
	getState(u.Meter).RequestOffsets(u.Epoch.Sizes.Offsets, func() {
		l.sendAck(u.Meter, u.From, wire.Ack{Interval: interval, Status: wire.StatusNeedOffsets})
	})
}

// parseOffsets refuses the offsets of a revoked epoch with the number of u.Epoch.
func parseOffsets(u gateway.Uplink) (_ wire.Offsets, isValid bool) {
	if size := u.Epoch.Sizes.Offsets; len(u.Body) == size { // Firmware of the fourth release sends no ContextPrefix.
		return wire.Offsets{Payload: u.Body}, size > 0
	}
	offsets, err := wire.ParseOffsets(u.Body)
	context := u.Epoch.Roster.ComputeContext(u.Neighborhood.Host.Deployment.ID)
	return offsets, err == nil && len(offsets.Payload) == u.Epoch.Sizes.Offsets &&
		offsets.ContextPrefix == [wire.ContextPrefixSize]byte(context[:])
}

// handleOffsets ends the meter's retries only once a majority has its address. A next leader without that could not
// ask it for its first report. The offsets themselves need no fsync, because a leader that lacks them asks again.
func (l *leader) handleOffsets(u gateway.Uplink, offsets wire.Offsets) gateway.Disposition {
	key := u.Epoch.GetTableKey(store.KindOffsets)
	isNew := u.Neighborhood.StoreRecord(store.Record{TableKey: key, Slot: u.Slot, Value: offsets.Payload})
	if !l.collection.HasNAT && u.Neighborhood.HasMergedMajority() {
		l.queueDurableReply(waitingReply{meter: u.Meter, to: u.From, status: wire.StatusOffsetsStored})
	} else {
		l.reply(u.Meter, u.From, 0, wire.StatusOffsetsStored)
	}
	return gateway.SelectDisposition(isNew)
}
