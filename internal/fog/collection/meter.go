package collection

import (
	"container/heap"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/congestion"
	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	// silentMissCount is the number of consecutive misses that make a meter silent.
	silentMissCount, lossySilentMissCount = 4, 6
	// From then on its backoff doubles from minBackoffTicks to maxBackoffTicks.
	// While meters are returning, the limit is resumedBackoffTicks.
	minBackoffTicks, maxBackoffTicks, resumedBackoffTicks = 2, 16, 8
	// After darkMissCount misses, about two minutes, the backoff is about darkBackoffTicks. After
	// deadMissCount, a quarter of an hour, the meter is asked only for totals that are not overdue.
	darkMissCount, deadMissCount, darkBackoffTicks = 11, 28, 60
)

// Meter is what the leader knows of the meter in one slot of an Epoch.
type Meter struct {
	Epoch *Epoch
	Slot  uint16
	// rank is the meter's position among those of its collector.
	rank uint32

	// missCount is the number of consecutive requests that brought no report.
	missCount uint8
	// timeoutCount is the number of consecutive requests of any kind without an answer.
	timeoutCount uint8
	// hasOwnGateway means that the meter has answered through gatewayIndex, which was not that of its collector.
	hasOwnGateway bool
	gatewayIndex  uint8
	// isHeard means that a datagram has arrived since the last timeout. It may be a replay.
	isHeard bool
	isAsked bool
	// isSyncReplyQueued means that a reply to its sync request waits for the window.
	isSyncReplyQueued bool
	// awaitsRoster means that its last answer to a report request had that flag, and no report.
	awaitsRoster bool
	// exchangeSequence is that of the last share or diagnosis request.
	exchangeSequence uint32
	// heapIndex is the meter's position in heap, which is nil unless a request is due at dueAt.
	heapIndex int32
	heap      *meterHeap
	dueAt     time.Duration
	// heardAt is the time of the last datagram, checkedAt that of the last miss, and silentAt that of
	// the miss that made it silent.
	heardAt, checkedAt, silentAt time.Duration
	// setupSeenAt is the last time at which it had a reading, but no roster or no stored share offsets for it.
	setupSeenAt time.Duration
	// replyDueAt limits the rate of the replies that need no window.
	replyDueAt time.Duration
	// collector is nil while the address is unknown.
	collector *Collector
	head      *head
	// ackCollector is the last in whose queue of acks the meter waits, or nil.
	ackCollector *Collector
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
	if meter.Locate(); meter.ackCollector != nil {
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
	return meter.collector != nil && (!m.HasNAT || m.now-meter.heardAt < m.Timing.BindingTime() || m.mayHaveOldRoutes())
}

// mayHaveOldRoutes reports whether some meters may not know yet that HasNAT is set. They send each report once and rely
// on requests, so without those one lost datagram would leave a meter out of its total.
func (m *Mesh) mayHaveOldRoutes() bool {
	return m.NATSetAt > 0 && m.now < m.NATSetAt+deployment.RouteDelayIntervals*m.Timing.Interval+m.Timing.Deadline
}

// IsAnswering reports whether the meter is reachable, and has been heard since its last timeout.
func (meter *Meter) IsAnswering() bool { return meter.isHeard && meter.IsReachable() }

// GetTimeoutCount returns the number of consecutive requests without an answer.
func (meter *Meter) GetTimeoutCount() int { return int(meter.timeoutCount) }

func (meter *Meter) isSilent() bool { return meter.missCount >= meter.getSilentMissCount() }

// getSilentMissCount is higher on a lossy link with spare capacity. With 14% loss, one live meter in 200 misses four.
func (meter *Meter) getSilentMissCount() uint8 {
	if c := meter.collector; c != nil && c.mesh.now < c.lossyUntil && !c.window.Rate.IsLimit() {
		return lossySilentMissCount
	}
	return silentMissCount
}

// HandleDatagram records an authentic datagram of size bytes. Call it after the datagram's
// reports have been added. isFresh means that it cannot be a replay.
func (meter *Meter) HandleDatagram(size int, isFresh bool) {
	m := meter.Epoch.mesh
	if meter.findHead() != nil {
		size = min(size, wire.RelayedReportSize) // The rate is that of single reports and shares.
	}
	// A flood of replays need not have crossed the link. A meter's own retries are seconds apart.
	if meter.collector != nil && (isFresh || m.now-meter.heardAt >= m.Timing.Tick()/2) {
		meter.collector.window.CountTraffic(m.now, congestion.GetCost(size))
	}
	if c := meter.collector; c != nil {
		if c.heardAt = m.now; !c.IsSilent() {
			m.heardAt = m.now
		}
	}
	if isFresh && meter.collector != nil {
		meter.timeoutCount = 0
		meter.collector.addCandidate(meter)
	}
	meter.Wake()
}

// Wake makes the meter due, if it has been heard since its last timeout for the first time.
func (meter *Meter) Wake() {
	now := meter.Epoch.mesh.now
	wasHeard := meter.isHeard
	if meter.heardAt, meter.isHeard = now, true; !wasHeard || meter.heap == nil {
		meter.schedule(now)
	}
}

// findMissingTotal returns the most urgent total for which to ask the meter, and its position. One
// for which the meter has said that it has no report yet comes last, except for one request after the burst.
func (meter *Meter) findMissingTotal() (found *TotalLink, position int) {
	e, slot := meter.Epoch, int(meter.Slot)
	isAnswering := meter.isHeard || meter.missCount < deadMissCount || e.isResumed()
	for index, t := range e.iterateByUrgency {
		switch {
		case !t.IsRequesting() || !t.IsMissing(slot) || !isAnswering && !t.awaitsSilent(meter):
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
	meter.unschedule()
	if meter.isAsked {
		return
	}
	t, _ := meter.findMissingTotal()
	class := ClassRetries
	switch isHead := meter.isHead(); {
	case t == nil && (!isHead || meter.missCount >= darkMissCount) || !meter.IsReachable():
		return
	case meter.isPreferredHead():
		class = ClassHeads
	case isHead:
	case !meter.isHeard && meter.missCount > 0 && t.IsOverdue() && !t.MeetsFloor() && !meter.Epoch.isResumed():
		class = ClassProbes
	case !isHead && (meter.Epoch.mesh.IsBacklog(t.Interval) || t.hasNoReading(meter)):
		class = ClassBacklog
	case meter.missCount == 0:
		class = ClassReports
	}
	meter.dueAt = dueAt
	heap.Push(&meter.collector.due[class], meter)
}

// ask requests the newest run of reports that the fog lacks, and those that the meter holds as a head.
func (meter *Meter) ask() {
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
		cost = congestion.WholeWindow
		meter.head.unproductiveCount++
	} else if !isHead && meter.missCount > 0 && !t.IsOverdue() {
		// It is probably dark, and holds its cost for a timeout.
		cost = meter.collector.window.DiscountUrgent(cost)
	}
	meter.isAsked = true
	r := request{kind: requestReports, interval: body.Interval, ownCount: body.OwnCount}
	body.Sequence = meter.startRequest(r, cost)
	e.source.SendRequest(meter, body)
	// So near the cutoff, this request decides whether the meter is left out. Outside a storm a copy costs little.
	if !isHead && meter.missCount == silentMissCount-1 && !t.IsOverdue() && 50*t.CountMissing() <= t.CountEnrolled() &&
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

func (meter *Meter) sendRequest(r request, body wire.ReportRequest, cost float64) {
	body.Sequence = meter.startRequest(r, cost)
	meter.Epoch.source.SendRequest(meter, body)
}

func (meter *Meter) startRequest(r request, cost float64) (sequence uint32) {
	m := meter.Epoch.mesh
	r.meter, r.gatewayIndex = meter, uint8(meter.GetNextGatewayIndex())
	meter.collector.monitor.AddRequest(m.now)
	return meter.collector.window.SendRequest(m.now, r, cost, meter.Epoch.source.GetDetour(meter))
}

// StartExchange records a share or diagnosis request to a reachable meter, and returns its sequence number.
func (meter *Meter) StartExchange(requestSize, answerSize int) (sequence uint32) {
	cost := math.Round(congestion.GetCost(requestSize) + congestion.GetCost(answerSize))
	meter.exchangeSequence = meter.startRequest(request{kind: requestShare},
		meter.collector.window.DiscountUrgent(cost))
	return meter.exchangeSequence
}

// GetExpiry returns the time at which a request sent now counts as lost.
func (meter *Meter) GetExpiry() time.Duration {
	if meter.collector == nil {
		return meter.Epoch.mesh.now + meter.Epoch.mesh.GetTimeout()
	}
	return meter.Epoch.mesh.now + meter.collector.window.GetTimeout() + meter.Epoch.source.GetDetour(meter)
}

// QueueAck makes the Source's SendAck be called for the meter when the link is idle.
func (meter *Meter) QueueAck() {
	if meter.IsReachable() && meter.ackCollector != meter.collector {
		meter.ackCollector, meter.collector.acks = meter.collector, append(meter.collector.acks, meter)
	}
}

// AwaitOffsets follows a request for the meter's share offsets, without which a report is of no use.
func (meter *Meter) AwaitOffsets() {
	meter.isHeard, meter.missCount, meter.setupSeenAt = true, max(meter.missCount, 2), meter.Epoch.mesh.now
	meter.addMiss(true)
}

// addMiss records a request that brought no report, and schedules the next. hasAnswered means that
// the meter is alive, so that asking again at once would gain nothing.
func (meter *Meter) addMiss(hasAnswered bool) {
	m := meter.Epoch.mesh
	meter.missCount, meter.checkedAt = min(meter.missCount+1, deadMissCount), m.now
	if meter.missCount == silentMissCount {
		meter.silentAt = m.now
	}
	doublingCount := int(meter.missCount) - int(meter.getSilentMissCount())
	if hasAnswered {
		doublingCount = int(meter.missCount) - 1
	}
	var backoff time.Duration
	if doublingCount >= 0 && meter.Epoch.isResumed() {
		backoff = time.Duration(min(minBackoffTicks<<doublingCount, resumedBackoffTicks)) * m.Timing.Tick()
	} else if meter.missCount >= darkMissCount {
		// The slot varies it, so that the first of many meters that return is noticed early.
		backoff = time.Duration(darkBackoffTicks/2+int(meter.Slot)%(darkBackoffTicks/2)) * m.Timing.Tick()
	} else if doublingCount >= 0 {
		backoff = time.Duration(min(minBackoffTicks<<doublingCount, maxBackoffTicks)) * m.Timing.Tick()
	} else { // The route of a deferred meter heals later, so it is asked again before the others.
		backoff = -meter.getDeferral()
	}
	meter.schedule(m.now + backoff)
}
