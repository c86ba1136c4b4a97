package node

import (
	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// handleUplink processes a meter's datagram, from this node's socket or from another gateway.
func (l *leader) handleUplink(u uplink) Disposition {
	if l.isReplaced() {
		return Unavailable
	}
	if l.node.timer.Now != l.collection.GetTime() {
		l.updateTime()
	}
	l.refreshTotals()
	if l.node.recordKeepalive(u) { // Another gateway has relayed it.
		return Accepted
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
func (l *leader) dispatchUplink(u uplink) (_ Disposition, isFresh bool) {
	switch sizes := u.epoch.sizes; u.header.Type {
	case wire.TypeReport:
		if report, err := wire.ParseReport(u.body); err == nil && len(report.Payload) == sizes.Report {
			disposition := l.acceptReport(u.meter, u.from, report, true)
			needsReply := l.collection.HasNAT || l.collection.IsOverdue(report.Interval)
			l.replyToReport(u, report.Interval, disposition, needsReply)
			return disposition, disposition == Accepted
		}
	case wire.TypeAnswer:
		if answer, err := wire.ParseAnswer(u.body, sizes.Report); err == nil {
			return l.handleAnswer(u, &answer)
		}
	case wire.TypeOffsets:
		if offsets, isValid := u.parseOffsets(); isValid {
			disposition := l.handleOffsets(u, offsets)
			return disposition, disposition == Accepted
		}
	case wire.TypeShareResponse:
		if response, err := wire.ParseShareResponse(u.body); err == nil {
			return l.handleShareResponse(u, response), u.getState().FinishExchange(response.Sequence)
		}
	case wire.TypeDiagnosisResponse:
		if response, err := wire.ParseDiagnosisResponse(u.body); err == nil {
			return l.handleDiagnosisResponse(u, response)
		}
	case wire.TypePoll:
		if poll, err := wire.ParsePoll(u.body); err == nil {
			l.replyWithStatus(u.meter, u.from, poll.Interval)
			return Accepted, false
		}
	case wire.TypeSyncRequest:
		return l.queueSyncReply(u), false
	default:
	}
	return Malformed, false
}

// handleAnswer returns the disposition of the meter's newest report, unless something else was new.
func (l *leader) handleAnswer(u uplink, answer *wire.Answer) (disposition Disposition, isFresh bool) {
	if l.handleVerification(u, answer) {
		return Accepted, true
	}
	disposition = Replayed
	isFresh = answer.Sequence == 0 && l.handleAnnouncement(u, answer.Time)
	if answer.RetryDelay > 0 && len(answer.Reports) == 0 {
		l.replyWithStatus(u.meter, u.from, answer.Interval)
	}
	for index, report := range answer.Reports {
		result := l.acceptReport(u.meter, u.from, report, false)
		if isFresh = isFresh || result == Accepted; index == 0 {
			disposition = result
			needsReply := answer.RetryDelay > 0 || l.collection.HasNAT && !l.collection.IsOverdue(report.Interval)
			l.replyToReport(u, report.Interval, result, needsReply)
		}
	}
	for datagram := range answer.Relayed.All() {
		l.node.stats.RelayedReports[l.acceptRelayedReport(u.from, datagram)]++
	}
	if isFresh = u.getState().HandleAnswer(answer) || isFresh; isFresh && disposition == Replayed {
		disposition = Accepted
	}
	// No announcement covers a report that the leader has never had, and a relay's own retry may be intervals away.
	if status, _ := l.findMeterStatus(u.meter, answer.Previous); isFresh && status == wire.StatusExcluded {
		l.replyWithStatus(u.meter, u.from, answer.Previous)
	} else if isFresh && status == wire.StatusIncluded {
		u.epoch.served.repeatAck(u.slot, answer.Previous)
	}
	return disposition, isFresh
}

// acceptRelayedReport takes a report that others have carried. It shows no address, and gets no reply.
func (l *leader) acceptRelayedReport(from path, datagram []byte) Disposition {
	header, body, err := wire.Split(datagram)
	report, reportErr := wire.ParseReport(body)
	if err != nil || reportErr != nil || header.Type != wire.TypeReport {
		return Malformed
	}
	g := l.node.groups[header.Neighborhood]
	m, found := g.findSender(header, body)
	if !found || g.mesh != l.mesh || len(report.Payload) != m.epoch.sizes.Report {
		return UnknownMeter
	}
	if t := l.findTotal(m, report.Interval); t != nil && t.GetReported().Contains(m.slot) {
		return Replayed
	}
	if key := m.getRelayKey(); key == nil || !wire.Verify(datagram, key) {
		return Forged
	}
	return l.acceptReport(m, from, report, false)
}

// findTotal returns the open total of interval in which m is enrolled, or nil.
func (l *leader) findTotal(m meter, interval uint32) *total {
	if !m.epoch.roster.IsEnrolled(m.slot, interval) {
		return nil
	}
	return m.epoch.served.totals[interval]
}

func (m meter) isInForce(interval uint32) bool {
	e := m.group.config.findEpochInForce(interval)
	return e != nil && e.served == m.epoch.served && e.roster.IsEnrolled(m.slot, interval)
}

// acceptReport combines and stores an authentic report. A repeated one changes nothing.
func (l *leader) acceptReport(m meter, from path, report wire.Report, isFirstAttempt bool) Disposition {
	s, offsets, t := m.epoch.served, l.getOffsets(m), l.findTotal(m, report.Interval)
	switch {
	case l.isTooEarly(report.Interval) || !m.isInForce(report.Interval):
		return OutOfRange
	case m.group.state.IsDecided(report.Interval):
		if status, _ := l.findMeterStatus(m, report.Interval); status != wire.StatusIncluded {
			m.getState().HandleLateReport(report.Interval)
		}
		return Late
	case len(offsets) != m.epoch.sizes.Offsets || !m.epoch.roster.CanReport(m.slot):
		return Unavailable
	case t != nil && t.GetReported().Contains(m.slot):
		return Replayed
	case !s.reserveMemory(t, report.Interval):
		return Unavailable
	}
	record := store.Record{TableKey: s.getReportKey(report.Interval), Slot: m.slot, Value: report.Payload}
	if t == nil {
		isNew := m.group.storeRecord(record)
		if isNew && from.gateway != l.node.Node {
			m.group.RecordSupplier(record, from.gateway)
		}
		return selectDisposition(isNew)
	}
	isIncluded, err := l.aggregateReport(t, m.slot, report.Payload, offsets)
	if err != nil {
		t.RemoveReports(slotset.New(m.slot))
		return Malformed
	}
	isNew := t.storeReport(record)
	if isNew && from.gateway == l.node.Node {
		t.directSlots.Add(m.slot)
	} else if isNew {
		m.group.RecordSupplier(record, from.gateway)
	}
	if !isIncluded {
		t.RemoveReports(slotset.New(m.slot))
		return selectDisposition(isNew)
	}
	wasSuspended := t.GetState() == collection.Suspended
	if t.AddReport(m.slot, isFirstAttempt); wasSuspended {
		l.insertTotal(t)
		l.countCurrentTotals()
	}
	return Accepted
}

func (t *total) storeReport(record store.Record) (isNew bool) {
	if t.volatile != nil {
		isNew, _ = t.volatile.Put(record) // its length has been checked
	} else {
		isNew = t.group.storeRecord(record)
	}
	if isNew {
		t.examinedCount++
	}
	return isNew
}

func selectDisposition(isNew bool) Disposition {
	if isNew {
		return Accepted
	}
	return Replayed
}

// replyToReport tells a meter what it must do next. needsReply means that it retries until then.
func (l *leader) replyToReport(u uplink, interval uint32, disposition Disposition, needsReply bool) {
	g := u.group
	switch t := l.findTotal(u.meter, interval); {
	case l.collection.HasNAT && interval >= g.getHorizon() && l.node.center.IsUnreachable():
		// A replica with the center has confirmed the roster for it, and only the meter's retries can reach that one.
	case disposition == OutOfRange:
		if l.isTooEarly(interval) {
			l.queuePrematureReply(waitingReply{meter: u.meter, to: u.from, interval: interval})
		} else if g.hasCurrentConfig() {
			l.replyWithStatus(u.meter, u.from, interval)
		}
	case disposition == Unavailable && len(l.getOffsets(u.meter)) != u.epoch.sizes.Offsets:
		if g.GetMergeTime() <= l.node.timer.Now {
			l.requestOffsets(u, interval)
		}
	case !needsReply && !g.state.IsSettled(interval):
	case disposition != Accepted && disposition != Replayed || t != nil && t.volatile != nil ||
		l.isInDoubt(u.meter, interval):
		l.replyWithStatus(u.meter, u.from, interval)
	case t != nil && t.GetState() >= collection.Sealed: // A proposal without this report may still win.
		l.replyWithStatus(u.meter, u.from, interval)
	// Under an old state or assignment, another leader may freeze the total, or may have done so.
	case g.HasMergedMajority() && !l.hasOldState(g) && !l.node.mayBeFormerReplica():
		l.queueDurableReply(waitingReply{meter: u.meter, to: u.from, interval: interval, status: wire.StatusReceipt})
	case l.collection.IsOverdue(interval): // Until then the meter's retries may find a better leader.
		l.replyWithStatus(u.meter, u.from, interval)
	}
}

func (l *leader) requestOffsets(u uplink, interval uint32) {
	u.getState().RequestOffsets(u.epoch.sizes.Offsets, func() {
		l.sendAck(u.meter, u.from, wire.Ack{Interval: interval, Status: wire.StatusNeedOffsets})
	})
}

// parseOffsets refuses the offsets of a revoked epoch with the number of u.epoch.
func (u uplink) parseOffsets() (_ wire.Offsets, isValid bool) {
	if size := u.epoch.sizes.Offsets; len(u.body) == size { // Firmware of the fourth release sends no ContextPrefix.
		return wire.Offsets{Payload: u.body}, size > 0
	}
	offsets, err := wire.ParseOffsets(u.body)
	context := u.epoch.roster.ComputeContext(u.group.node.Deployment.ID)
	return offsets, err == nil && len(offsets.Payload) == u.epoch.sizes.Offsets &&
		offsets.ContextPrefix == [wire.ContextPrefixSize]byte(context[:])
}

// handleOffsets ends the meter's retries only once a majority has its address. A next leader without that could not
// ask it for its first report. The offsets themselves need no fsync, because a leader that lacks them asks again.
func (l *leader) handleOffsets(u uplink, offsets wire.Offsets) Disposition {
	key := u.epoch.getTableKey(store.KindOffsets)
	isNew := u.group.storeRecord(store.Record{TableKey: key, Slot: u.slot, Value: offsets.Payload})
	if !l.collection.HasNAT && u.group.HasMergedMajority() {
		l.queueDurableReply(waitingReply{meter: u.meter, to: u.from, status: wire.StatusOffsetsStored})
	} else {
		l.reply(u.meter, u.from, 0, wire.StatusOffsetsStored)
	}
	return selectDisposition(isNew)
}
