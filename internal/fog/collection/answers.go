package collection

// What follows from an answer, or from its absence.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/liveness"
	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func (meter *Meter) handleTimeout(r scheduler.Request) {
	m, c, detector := meter.Epoch.mesh, meter.collector, &meter.liveness
	// Any other timeout may be that of an absent meter, and shrinking for those would slow the live ones in a storm.
	isRecentlyActive := detector.HasReceivedSinceTimeout() && m.now-detector.GetLastReceiveTime() < m.Timing.Cutoff
	isLiveHolder := r.Kind == scheduler.KindExchange && meter.getState() == liveness.Responsive
	if isLiveHolder || r.Kind != scheduler.KindEcho && isRecentlyActive {
		c.RecordLoss()
	}
	// Behind a NAT few requests measure the link, and the rate sets the backoff of every meter. These follow a datagram
	// of their meter. Other echoes may be lost with their bindings, on an idle link.
	followsDatagram := r.Kind == scheduler.KindEcho || !r.Kind.IsEcho() && isRecentlyActive && c.HasQueuedInInterval()
	if m.policy.NeedsBinding() && followsDatagram && m.now-c.lastReceivedAt < c.GetTimeout() {
		c.RecordLossUnderLoad()
	}
	meter.resetBurstMisses()
	if detector.RecordTimeout(); !r.Kind.IsEcho() {
		meter.requestAddress()
	}
	if r.Kind == scheduler.KindReports {
		if meter.addToSample(r.Interval, false); meter.getState() == liveness.Responsive {
			meter.addFirstTimeout(r.Interval)
		}
		meter.addMiss(false)
	} else if r.Kind == scheduler.KindExchange && meter.GetTimeoutCount() >= defaultGatewayAttempts {
		// A restart may have lost the forwarded request, and changed the address. The tree is rebuilt within seconds.
		meter.route.hasShareRequest = false
	}
}

// finishRequestOf returns the request of entry that sequence answers, and when it was sent. found is false for a
// replay, and if isExchange does not match the request's kind.
func (meter *Meter) finishRequestOf(
	entry *scheduler.Entry, sequence uint32, isExchange bool,
) (r scheduler.Request, sentAt time.Duration, found bool) {
	m := meter.Epoch.mesh
	for _, c := range m.collectors { // The meter may have changed its collector since the request.
		r, sentAt, found = c.FindRequest(entry, sequence)
		if sequence == 0 || !found || (r.Kind == scheduler.KindExchange) != isExchange {
			continue
		}
		if meter.liveness.ShowsLossyLink() {
			c.lossyUntil = m.now + m.Timing.Interval + m.Timing.Deadline
		}
		meter.confirmGateway(r.GatewayIndex)
		isInTime := c.FinishRequest(sequence)
		wasDown := m.IsLinkDown()
		if m.answeredAt = m.now; isInTime && c.isBypassed(r.GatewayIndex) {
			return r, sentAt, true
		} else if c.AddAnswer(isInTime) {
			c.recoverFromOutage(wasDown)
		}
		if c.answeredAt, c.sample.confirmedCount = m.now, c.sample.timeoutCount; isInTime {
			c.confirmHeadTimeouts()
		}
		return r, sentAt, true
	}
	return scheduler.Request{}, 0, false
}

// recoverFromOutage discards the final rounds, timeouts and misses that fell into the outage of c. A seal on them
// would leave out live meters.
func (c *Collector) recoverFromOutage(wasMeshDown bool) {
	m := c.mesh
	if wasMeshDown {
		m.downSince, m.upSince = m.lastReceivedAt, m.now
	}
	c.sample.timeoutCount = c.sample.confirmedCount
	c.resumeHeads()
	for _, e := range m.epochs {
		if e.IsIn(c) {
			for _, t := range e.Totals {
				t.CancelFinalRound()
				t.setDarkCount(0)
			}
			e.resetAfterOutage(c)
		}
	}
}

// FinishExchange reports whether sequence is that of an unanswered request to the meter.
func (meter *Meter) FinishExchange(sequence uint32) (isFresh bool) {
	_, _, isFresh = meter.finishRequestOf(&meter.entry, sequence, true)
	return isFresh
}

// HandleAnswer reports whether answer is the first to some request. Call it after the answer's
// reports have been added.
func (meter *Meter) HandleAnswer(answer *wire.Answer) (isFresh bool) {
	m := meter.Epoch.mesh
	m.policy.Retries.AddDelay(meter.GetID(), time.Duration(answer.RetryDelay)*m.Timing.Tick())
	if meter.finishHeadRequest(answer) {
		return true
	}
	r, sentAt, isFresh := meter.finishRequestOf(&meter.entry, answer.Sequence, false)
	if isFresh && r.Kind != scheduler.KindReports {
		meter.addClockSample(r, sentAt, answer.Time)
		return true
	}
	if isFresh {
		answer.Interval = r.Interval // A head that names another interval would get requests for ever.
	}
	if meter.updateHead(answer, isFresh); isFresh {
		if len(answer.Reports) > 0 && m.reportedAt == m.now {
			meter.addToSample(r.Interval, true)
		}
		meter.noteAnswer(r, answer)
	}
	return isFresh
}

// noteAnswer applies what the first answer to r says of the meter's own reports.
func (meter *Meter) noteAnswer(r scheduler.Request, answer *wire.Answer) {
	meter.liveness.RecordAnswer()
	meter.awaitsRoster = answer.AwaitsRoster && len(answer.Reports) == 0
	meter.noteMissingReports(r, answer)
}

// noteMissingReports records for which totals the meter has no report, so that a meter without a
// backlog is asked only once.
func (meter *Meter) noteMissingReports(r scheduler.Request, answer *wire.Answer) {
	e, slot, isMiss := meter.Epoch, int(meter.Slot), false
	for _, t := range e.Totals {
		isRequested := r.Interval-t.Interval < uint32(r.OwnCount)
		if t.Interval > r.Interval || !t.IsMissing(slot) || r.OwnCount == 0 {
			continue
		} else if !isRequested && t.Interval <= answer.Previous {
			break
		}
		// A report that the fog could not use yet, as before the meter's offsets, is asked for again.
		hasReading := answer.AwaitsRoster ||
			slices.ContainsFunc(answer.Reports, func(report wire.Report) bool { return report.Interval == t.Interval })
		if !hasReading {
			// A meter with a slow clock takes its reading up to RadioTimeout after the burst.
			timing := e.mesh.Timing
			if t.noReadingSlots.Add(slot); e.mesh.now >= t.GetCloseTime()+timing.Burst()+timing.RadioTimeout() {
				t.recheckedSlots.Add(slot)
			}
		}
		isMiss = isMiss || isRequested && (hasReading || !t.IsOverdue())
	}
	if next, _ := meter.findMissingTotal(); isMiss && !meter.isPolled(r.Interval) &&
		(answer.AwaitsRoster || next == nil || next.Interval == r.Interval) {
		if answer.AwaitsRoster {
			meter.liveness.RecordMissingRoster(e.mesh.now)
		}
		meter.addMiss(true)
		if next != nil && !next.MeetsFloor() {
			meter.schedule(max(meter.entry.GetDueTime(), next.GetCloseTime()+e.mesh.Timing.Burst()))
		}
	} else {
		meter.liveness.RecordSuccess(e.mesh.now)
		meter.schedule(e.mesh.now)
	}
}
