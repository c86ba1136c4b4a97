package collection

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/fog/liveness"
	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Meter is what the leader knows of the meter in one slot of an Epoch.
type Meter struct {
	Epoch *Epoch
	Slot  uint16
	// rank is the meter's position among those of its collector.
	rank uint32

	liveness liveness.Detector
	entry    scheduler.Entry
	// hasOwnGateway means that the meter has answered through gatewayIndex, which was not that of its collector.
	hasOwnGateway bool
	gatewayIndex  uint8
	// isSyncReplyQueued means that a reply to its sync request waits for the window.
	isSyncReplyQueued bool
	// awaitsRoster means that its last answer to a report request had that flag, and no report.
	awaitsRoster bool
	// exchangeSequence is that of the last share or diagnosis request.
	exchangeSequence uint32
	// collector is nil while the address is unknown.
	collector *Collector
	head      *head
}

// GetID returns the name of the meter in a datagram's header.
func (meter *Meter) GetID() link.Meter {
	return link.Meter{Neighborhood: meter.Epoch.Neighborhood, Epoch: meter.Epoch.Number, Slot: meter.Slot}
}

// GetCollector returns nil if the meter's address is unknown.
func (meter *Meter) GetCollector() *Collector { return meter.collector }

// HandleMove follows a change of the meter's stored address.
func (meter *Meter) HandleMove() {
	meter.Epoch.mesh.retries.addMove(meter)
	if meter.Locate(); meter.entry.HasQueuedAck() {
		meter.QueueAck()
	}
}

// Locate assigns the meter to the collector of its stored address.
func (meter *Meter) Locate() {
	e := meter.Epoch
	address := e.source.GetAddress(int(meter.Slot))
	if !address.IsValid() {
		return
	}
	previous := meter.collector
	if meter.collector = e.mesh.findCollector(address.Addr()); previous == nil && e.isInForce {
		meter.rank = uint32(meter.collector.MeterCount)
		meter.collector.MeterCount++
	}
	if !slices.Contains(e.collectors, meter.collector) {
		e.collectors = append(e.collectors, meter.collector)
	}
}

// IsReachable reports whether a datagram sent now can reach the meter, if it is alive.
func (meter *Meter) IsReachable() bool {
	m := meter.Epoch.mesh
	if meter.collector == nil {
		meter.Locate() // another replica may have supplied the address
	}
	return meter.collector != nil && (!m.HasNAT || m.now-meter.liveness.GetLastReceiveTime() < m.Timing.BindingTime() || m.mayHaveOldRoutes())
}

// mayHaveOldRoutes reports whether some meters may not know yet that HasNAT is set. They send each report once and rely
// on requests, so without those one lost datagram would leave a meter out of its total.
func (m *Mesh) mayHaveOldRoutes() bool {
	return m.NATSetAt > 0 && m.now < m.NATSetAt+deployment.RouteDelayIntervals*m.Timing.Interval+m.Timing.Deadline
}

// IsAnswering reports whether the meter is reachable, and has been heard since its last timeout.
func (meter *Meter) IsAnswering() bool {
	return meter.liveness.HasReceivedSinceTimeout() && meter.IsReachable()
}

// GetTimeoutCount returns the number of consecutive requests without an answer.
func (meter *Meter) GetTimeoutCount() int { return meter.liveness.GetTimeoutCount() }

func (meter *Meter) getState() liveness.State { return meter.liveness.GetState(meter.isLinkLossy()) }

func (meter *Meter) isUnresponsive() bool { return meter.getState() >= liveness.Unresponsive }

// isLinkLossy is false on a link that has queued, where further requests to absent meters would delay the others.
func (meter *Meter) isLinkLossy() bool {
	c := meter.collector
	return c != nil && c.mesh.now < c.lossyUntil && !c.HasQueued()
}

// HandleDatagram records an authentic datagram of size bytes. Call it after the datagram's
// reports have been added. isFresh means that it cannot be a replay.
func (meter *Meter) HandleDatagram(size int, isFresh bool) {
	m := meter.Epoch.mesh
	if meter.findHead() != nil {
		size = min(size, wire.RelayedReportSize) // The rate is that of single reports and shares.
	}
	// A flood of replays need not have crossed the link. A meter's own retries are seconds apart.
	if meter.collector != nil && (isFresh || m.now-meter.liveness.GetLastReceiveTime() >= m.Timing.Tick()/2) {
		meter.collector.CountDatagram(size)
	}
	if c := meter.collector; c != nil {
		if c.lastReceivedAt = m.now; !c.IsSilent() {
			m.lastReceivedAt = m.now
		}
	}
	if isFresh && meter.collector != nil {
		meter.liveness.ResetTimeouts()
		meter.collector.echoTargets.addCandidate(meter)
	}
	meter.RecordActivity()
}

// RecordActivity follows a datagram from the meter in any epoch. The first since a timeout ends the meter's backoff.
// Later ones do not, because replays could then cause any number of requests.
func (meter *Meter) RecordActivity() {
	if now := meter.Epoch.mesh.now; meter.liveness.RecordDatagram(now) || !meter.isQueued() {
		meter.schedule(now)
	}
}

// findMissingTotal returns the most urgent total for which to ask the meter, and its position. One
// for which the meter has said that it has no report yet comes last, except for one request after the burst.
func (meter *Meter) findMissingTotal() (found *TotalLink, position int) {
	e, slot := meter.Epoch, int(meter.Slot)
	isAnswering := meter.liveness.HasReceivedSinceTimeout() || meter.getState() < liveness.Offline || e.isResumed()
	for index, t := range e.iterateByUrgency {
		switch {
		case !t.IsRequesting() || !t.IsMissing(slot) || !isAnswering && !t.needsRequestTo(meter):
		case found != nil && e.mesh.IsBacklog(t.Interval) && found.hasBurstEnded() &&
			!found.recheckedSlots.Contains(slot):
			return found, position // Its answers for the backlog would pass for having no current reading.
		case !t.noReadingSlots.Contains(slot) && (!e.mesh.IsBacklog(t.Interval) || e.source.CanStore(t.Interval)):
			return t, index
		case found == nil && !t.IsOverdue() && t.IsCollecting():
			found, position = t, index
		}
	}
	return found, position
}

// schedule makes the meter due at dueAt, if there is anything to ask of it.
func (meter *Meter) schedule(dueAt time.Duration) {
	if meter.entry.Dequeue(); meter.entry.GetState() == scheduler.InFlight {
		return
	}
	t, _ := meter.findMissingTotal()
	class := scheduler.ClassRetries
	switch isHead := meter.isHead(); {
	case t == nil && (!isHead || meter.getState() >= liveness.Dormant) || !meter.IsReachable():
		return
	case meter.isPreferredHead():
		class = scheduler.ClassHeads
	case isHead:
	case !meter.liveness.HasReceivedSinceTimeout() && meter.getState() != liveness.Responsive && t.IsOverdue() && !t.MeetsFloor() && !meter.Epoch.isResumed():
		class = scheduler.ClassProbes
	case !isHead && (meter.Epoch.mesh.IsBacklog(t.Interval) || t.hasNoReading(meter)):
		class = scheduler.ClassBacklog
	case meter.getState() == liveness.Responsive:
		class = scheduler.ClassReports
	}
	meter.collector.QueueRequest(&meter.entry, class, dueAt)
}

// requestReports requests the newest run of reports that the fog lacks, and those that the meter holds as a head.
func (meter *Meter) requestReports() {
	e, m := meter.Epoch, meter.Epoch.mesh
	t, position := meter.findMissingTotal()
	isHead := meter.isHead()
	if t == nil && !isHead || !meter.IsReachable() {
		return
	}
	body := wire.ReportRequest{Interval: m.closedInterval}
	if t != nil && (!isHead || t.Interval == body.Interval) {
		body.Interval, body.OwnCount = t.Interval, uint8(meter.countMissingRun(e.Totals[position:]))
	} else if current := e.FindTotal(body.Interval); current != nil && current.IsMissing(int(meter.Slot)) {
		body.OwnCount = 1
	}
	if body.Interval == m.closedInterval {
		meter.addRelayedRange(&body)
	}
	// A run counts as its reports, because long frames collide far more often than short ones.
	cost := max(float64(body.OwnCount)-1, 1)
	if meter.isPreferredHead() { // Heads cannot hear each other, so two answers at once take longer than in turn.
		cost = scheduler.WholeWindow
		meter.head.unproductiveCount++
	} else if !isHead && meter.getState() != liveness.Responsive && !t.IsOverdue() {
		// It is probably dark, and holds its cost for a timeout.
		cost = meter.collector.DiscountUrgent(cost)
	}
	r := scheduler.Request{Kind: scheduler.KindReports, Interval: body.Interval, OwnCount: body.OwnCount}
	body.Sequence = meter.startRequest(r, cost)
	e.source.SendRequest(meter, body)
	// So near the cutoff, this request decides whether the meter is left out. Outside a storm a copy costs little.
	if !isHead && meter.liveness.IsNextMissDecisive() && !t.IsOverdue() && 50*t.CountMissing() <= t.CountEnrolled() &&
		m.now+2*m.GetTimeout() >= t.GetCloseTime()+m.Timing.Cutoff {
		e.source.SendRequest(meter, body)
	}
}

// countMissingRun returns for how many consecutive intervals, from that of totals[0] backward, one
// answer should bring reports. A report of the last interval travels alone, so that no backlog delays it.
func (meter *Meter) countMissingRun(totals []*TotalLink) int {
	count, limit := 1, min(len(totals), wire.GetMaxOwnCount(meter.Epoch.ReportSize))
	isBacklog := meter.Epoch.mesh.IsBacklog(totals[0].Interval)
	for isBacklog && count < limit && totals[count].Interval+uint32(count) == totals[0].Interval &&
		totals[count].IsMissing(int(meter.Slot)) && meter.Epoch.source.CanStore(totals[count].Interval) {
		count++
	}
	return count
}

// AwaitOffsets follows a request for the meter's share offsets, without which a report is of no use.
func (meter *Meter) AwaitOffsets() {
	meter.liveness.RecordMissingOffsets(meter.Epoch.mesh.now)
	meter.addMiss(true)
}

// addMiss records a request that brought no report, and schedules the next. hasAnswered is that of liveness.Miss.
func (meter *Meter) addMiss(hasAnswered bool) {
	m := meter.Epoch.mesh
	meter.liveness.RecordMiss(m.now)
	tickCount := meter.liveness.GetBackoffTicks(liveness.Miss{
		HasAnswered: hasAnswered, IsLinkLossy: meter.isLinkLossy(), IsResumed: meter.Epoch.isResumed(), Slot: meter.Slot,
	})
	if tickCount > 0 {
		meter.schedule(m.now + time.Duration(tickCount)*m.Timing.Tick())
	} else { // A deferred meter's route is repaired later, so its retry precedes the others to meet the same seal.
		meter.schedule(m.now - meter.getDeferral())
	}
}
