package node

import (
	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// handleUplink processes a meter's datagram, from this node's socket or from another gateway.
func (l *leader) handleUplink(u uplink) Disposition {
	if l.node.now >= l.getCloseTime(l.openInterval) || l.areTotalsStale {
		l.updateTime()
		l.updateTotals()
		l.updateConditions()
	}
	cost := l.scheduler.GetCost(wire.Overhead + len(u.body))
	l.scheduler.CountTraffic(cost)
	disposition, isRequested := l.dispatchUplink(u)
	if isRequested {
		l.monitor.AddAnswer(l.node.now)
	} else if u.header.Type == wire.TypeSyncRequest || u.header.Type == wire.TypeOffsets {
		l.scheduler.BookUnrequested(l.node.now, scheduler.ClassSetup, cost)
	} else {
		l.scheduler.BookUnrequested(l.node.now, scheduler.ClassReports, cost)
	}
	isReplayable := u.header.Type == wire.TypeSyncRequest || u.header.Type == wire.TypePoll ||
		u.header.Type == wire.TypeNoReport
	l.recordPath(u, disposition == Accepted && !isReplayable)
	return disposition
}

// dispatchUplink also reports whether u is the first answer to a request in flight.
func (l *leader) dispatchUplink(u uplink) (_ Disposition, isRequested bool) {
	switch sizes := u.epoch.sizes; u.header.Type {
	case wire.TypeReport:
		if report, err := wire.ParseReport(u.body); err == nil && len(report.Payload) == sizes.Report {
			return l.handleReport(u, report)
		}
	case wire.TypeNoReport:
		if noReport, err := wire.ParseNoReport(u.body); err == nil {
			return l.handleNoReport(u, noReport)
		}
	case wire.TypeOffsets:
		if offsets, err := wire.ParseOffsets(u.body); err == nil && len(offsets.Payload) == sizes.Offsets {
			return l.handleOffsets(u, offsets), false
		}
	case wire.TypeShareResponse:
		if response, err := wire.ParseShareResponse(u.body); err == nil {
			return l.handleShareResponse(u, response)
		}
	case wire.TypeDiagnosisResponse:
		if response, err := wire.ParseDiagnosisResponse(u.body); err == nil {
			return l.handleDiagnosisResponse(u, response)
		}
	case wire.TypePoll:
		if poll, err := wire.ParsePoll(u.body); err == nil {
			return l.handlePoll(u, poll), false
		}
	case wire.TypeProbeReply:
		if reply, err := wire.ParseProbeReply(u.body); err == nil {
			return l.handleProbeReply(u, reply)
		}
	case wire.TypeSyncRequest:
		return l.queueSyncReply(u), false
	default:
	}
	return Malformed, false
}

// findTotal returns the open total of interval in which m is enrolled, or nil.
func (l *leader) findTotal(m meter, interval uint32) *total {
	t := l.totalsByID[totalID{m.group.neighborhood, interval}]
	if t == nil || t.epoch != m.epoch || !m.epoch.roster.IsEnrolled(m.slot, interval) {
		return nil
	}
	return t
}

func (m meter) isInForce(interval uint32) bool {
	return m.group.config.findEpochInForce(interval) == m.epoch && m.epoch.roster.IsEnrolled(m.slot, interval)
}

func (l *leader) handleReport(u uplink, report wire.Report) (_ Disposition, isRequested bool) {
	n, g, interval := l.node, u.group, report.Interval
	offsets := l.getOffsets(u.meter)
	// A meter that sends by itself retries until it gets a reply.
	needsReply := l.hasNAT || l.isOverdue(interval) ||
		!l.isScheduled && n.now >= l.getCloseTime(interval)+l.timing.SelfRetryDelay()
	switch {
	case interval > l.openInterval+1:
		return OutOfRange, false
	case !u.isInForce(interval):
		if g.hasCurrentConfig() {
			l.sendImmediateAck(scheduler.ClassControl, u, interval, wire.StatusWrongEpoch, false)
		}
		return OutOfRange, false
	case g.state.IsDecided(interval):
		if needsReply || g.state.IsSettled(interval) {
			l.queueAck(ackKey{u.meter, interval}, u.from)
		}
		return Late, false
	case len(offsets) != u.epoch.sizes.Offsets || !u.epoch.roster.CanReport(u.slot):
		_, isRequested = l.handleNoReport(u, wire.NoReport{Interval: interval, AwaitsRoster: true})
		if len(offsets) != u.epoch.sizes.Offsets && g.GetMergeTime() <= n.now {
			l.sendImmediateAck(scheduler.ClassControl, u, interval, wire.StatusNeedOffsets, isRequested)
		}
		return Unavailable, isRequested
	}
	disposition, answer := l.acceptReport(u, report, offsets)
	if answer.IsReturn {
		l.conditions.AddReturn(n.now, l.isOverdue(interval))
	}
	if answer.Delay > 0 && u.from.gateway == l.gateway {
		if l.ownsChannel() {
			l.scheduler.AddDelay(n.now, answer.Delay)
		}
	} else if needsReply && !answer.IsAwaited && (disposition == Accepted || disposition == Replayed) {
		l.queueReceipt(ackKey{u.meter, interval}, u.from)
	}
	return disposition, answer.IsAwaited
}

// acceptReport combines and stores a report. A repeated one changes nothing.
func (l *leader) acceptReport(u uplink, report wire.Report, offsets []byte) (Disposition, collection.Answer) {
	key := store.TableKey{Kind: store.KindReport, Epoch: u.epoch.roster.Epoch, Interval: report.Interval}
	record := store.Record{TableKey: key, Slot: u.slot, Value: report.Payload}
	t := l.findTotal(u.meter, report.Interval)
	switch {
	case t == nil && l.node.log.State.ReportSize() >= maxReportSize:
		return Unavailable, collection.Answer{}
	case t == nil && u.group.storeRecord(record):
		return Accepted, collection.Answer{IsReturn: l.isOverdue(report.Interval)}
	case t == nil:
		return Replayed, collection.Answer{}
	case t.GetReported().Contains(u.slot):
		return Replayed, t.AddReport(l.getConditions(t), u.slot)
	}
	isIncluded, err := l.aggregateReport(t, u.slot, report.Payload, offsets)
	if err != nil {
		return Malformed, t.AddRefusal(l.node.now, u.slot, collection.RefusalNoReading)
	}
	disposition := Replayed
	if u.group.storeRecord(record) {
		disposition = Accepted
		t.examinedCount++
	}
	if !isIncluded {
		return disposition, t.AddRefusal(l.node.now, u.slot, collection.RefusalNoReading)
	}
	return Accepted, t.AddReport(l.getConditions(t), u.slot)
}

func (l *leader) handleNoReport(u uplink, noReport wire.NoReport) (_ Disposition, isRequested bool) {
	t := l.findTotal(u.meter, noReport.Interval)
	if t == nil || t.GetReported().Contains(u.slot) {
		return Late, false
	}
	refusal := collection.RefusalNoRoster
	if !noReport.AwaitsRoster {
		// Outside a request it may be a replay, from before the meter had its reading.
		if refusal = collection.RefusalNoReading; !t.IsAwaited(u.slot) {
			return Replayed, false
		}
	}
	return Accepted, t.AddRefusal(l.node.now, u.slot, refusal).IsAwaited
}

// handleOffsets replies without waiting for an fsync: a leader that lacks them asks again.
func (l *leader) handleOffsets(u uplink, offsets wire.Offsets) Disposition {
	key := store.TableKey{Kind: store.KindOffsets, Epoch: u.epoch.roster.Epoch}
	isNew := u.group.storeRecord(store.Record{TableKey: key, Slot: u.slot, Value: offsets.Payload})
	if l.sendImmediateAck(scheduler.ClassSetup, u, 0, wire.StatusOffsetsStored, isNew); !isNew {
		return Replayed
	}
	return Accepted
}

// sendImmediateAck answers u without waiting for airtime. Unless isFresh, u may be a replay, and
// is answered only within the scheduler's allowance.
func (l *leader) sendImmediateAck(class scheduler.Class, u uplink, interval uint32, status wire.Status, isFresh bool) {
	if !isFresh {
		if !l.scheduler.CanReply(l.node.now) {
			return
		}
		l.scheduler.CountReply(l.node.now, l.scheduler.GetCost(wire.Overhead+wire.AckSize))
	}
	l.sendAck(class, u.meter, u.from, interval, status)
}
