package collection

// What follows from an answer, or from its absence.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/congestion"
	"fogsum.example/fogsum/internal/fog/liveness"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func (m *Mesh) handleTimeout(r request) {
	meter := r.meter
	if r.kind == requestShare && meter.getState() == liveness.Responsive ||
		r.kind != requestEcho && meter.liveness.HasReceivedSinceTimeout() && m.now-meter.liveness.GetLastReceiveTime() < m.Timing.Cutoff {
		meter.collector.window.HandleLoss()
	}
	// Behind a NAT echoes are the only requests until the seal, and the rate sets the backoff of every meter.
	if c := meter.collector; m.HasNAT && r.kind >= requestEcho && m.now-c.lastReceivedAt < c.window.GetTimeout() {
		c.window.Rate.AddLostEcho()
	}
	meter.resetBurstMisses()
	if meter.liveness.RecordTimeout(); r.kind == requestReports {
		meter.isAsked = false
		meter.missHead()
		meter.addMiss(false)
	}
}

// finishRequest returns the request that sequence answers, and when it was sent. found is false for a
// replay, and for an answer of the wrong type.
func (meter *Meter) finishRequest(sequence uint32, isShare bool) (r request, sentAt time.Duration, found bool) {
	m := meter.Epoch.mesh
	for _, c := range m.collectors { // the meter may have changed its collector since
		sent := c.window.FindRequest(sequence)
		if sequence == 0 || sent == nil || sent.Owner.meter != meter || (sent.Owner.kind == requestShare) != isShare {
			continue
		}
		r, sentAt = sent.Owner, sent.SentAt
		if meter.liveness.ShowsLossyLink() {
			c.lossyUntil = m.now + m.Timing.Interval + m.Timing.Deadline
		}
		meter.confirmGateway(r.gatewayIndex)
		isInTime := c.window.HandleAnswer(m.now, sent)
		if isInTime && r.kind == requestReports {
			meter.isAsked = false
		}
		c.window.CountTraffic(m.now, congestion.GetCost(wire.Overhead+wire.ReportRequestSize))
		wasDown := m.IsLinkDown()
		if m.answeredAt = m.now; c.monitor.AddAnswer(isInTime) {
			c.recoverFromOutage(wasDown)
		}
		c.answeredAt = m.now
		return r, sentAt, true
	}
	return request{}, 0, false
}

// recoverFromOutage discards what was concluded from the silence of a failed link.
func (c *Collector) recoverFromOutage(wasMeshDown bool) {
	m := c.mesh
	if wasMeshDown {
		m.downSince, m.upSince = m.lastReceivedAt, m.now
	}
	for _, e := range m.epochs {
		if e.IsIn(c) {
			for _, t := range e.Totals {
				t.CancelFinalRound()
			}
			e.resetAfterOutage(c)
		}
	}
}

// FinishExchange reports whether sequence is that of an unanswered request to the meter.
func (meter *Meter) FinishExchange(sequence uint32) (isFresh bool) {
	_, _, isFresh = meter.finishRequest(sequence, true)
	return isFresh
}

// CancelExchange follows a sync request. A holder that lacks a roster answers only after the sync, whose
// replies need the window.
func (meter *Meter) CancelExchange() {
	window := meter.collector.window
	if sent := window.FindRequest(meter.exchangeSequence); sent != nil && sent.Owner.meter == meter {
		window.Cancel(sent)
	}
}

// HandleAnswer reports whether answer is the first to some request. Call it after the answer's
// reports have been added.
func (meter *Meter) HandleAnswer(answer *wire.Answer) (isFresh bool) {
	m := meter.Epoch.mesh
	m.retries.period.add(meter, time.Duration(answer.RetryDelay)*m.Timing.Tick())
	r, sentAt, isFresh := meter.finishRequest(answer.Sequence, false)
	if isFresh && r.kind != requestReports {
		m.addClockSample(r, sentAt, answer.Time)
		return true
	}
	if isFresh {
		answer.Interval = r.interval // A head that names another would never be done.
	}
	meter.updateHead(answer, isFresh)
	if isFresh {
		meter.liveness.RecordAnswer()
		meter.awaitsRoster = answer.AwaitsRoster && len(answer.Reports) == 0
		meter.noteMissingReports(r, answer)
	}
	if isFresh || answer.Relayed.Count() > 0 {
		meter.scheduleSecondFetch(answer)
	}
	return isFresh
}

// noteMissingReports records for which totals the meter has no report, so that a meter without a
// backlog is asked only once.
func (meter *Meter) noteMissingReports(r request, answer *wire.Answer) {
	e, slot, isMiss := meter.Epoch, int(meter.Slot), false
	for _, t := range e.Totals {
		isRequested := r.interval-t.Interval < uint32(r.ownCount)
		if t.Interval > r.interval || !t.IsMissing(slot) || r.ownCount == 0 {
			continue
		} else if !isRequested && t.Interval <= answer.Previous {
			break
		}
		// A report that the fog could not use yet, as before the meter's offsets, is asked for again.
		hasReading := answer.AwaitsRoster ||
			slices.ContainsFunc(answer.Reports, func(report wire.Report) bool { return report.Interval == t.Interval })
		if !hasReading {
			// The burst ends later for a meter whose clock is slow.
			timing := e.mesh.Timing
			if t.noReadingSlots.Add(slot); e.mesh.now >= t.GetCloseTime()+timing.Burst()+timing.RadioTimeout() {
				t.recheckedSlots.Add(slot)
			}
		}
		isMiss = isMiss || isRequested && (hasReading || !t.IsOverdue())
	}
	if next, _ := meter.findMissingTotal(); isMiss && !meter.isHead() &&
		(answer.AwaitsRoster || next == nil || next.Interval == r.interval) {
		if answer.AwaitsRoster {
			meter.liveness.RecordMissingRoster(e.mesh.now)
		}
		meter.addMiss(true)
		if next != nil && !next.MeetsFloor() {
			meter.schedule(max(meter.dueAt, next.GetCloseTime()+e.mesh.Timing.Burst()))
		}
	} else {
		meter.liveness.RecordSuccess(e.mesh.now)
		meter.schedule(e.mesh.now)
	}
}
