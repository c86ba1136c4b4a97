package node

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// typicalSetSize is the size of the fields that only a multicast datagram has.
const typicalSetSize = 40

const multicastRequestSize = wire.MulticastOverhead + wire.ReportRequestSize + typicalSetSize

// requestReports sends the next batch of requests for t, and reports whether one was due.
func (l *leader) requestReports(class scheduler.Class, t *total) bool {
	if !t.isCollecting {
		return false
	}
	conditions := l.getConditions(t)
	request := wire.ReportRequest{
		Interval: t.interval, Generation: t.group.config.syncServer.Generation(),
		ExpectsReading: t.ExpectsReadings(conditions),
	}
	batch, answerCost := l.planMulticast(t)
	switch {
	case batch == nil:
		batch = l.requestByUnicast(class, t, request)
	case l.scheduler.GetAirtime(answerCost) > 4*l.timing.RadioTimeout() && l.hasBusyPredecessor(t):
		return false // each step of that total would wait for a batch this long
	case l.scheduler.BookGuard(l.node.now, multicastRequestSize):
		return true
	default:
		l.requestByMulticast(class, t, request, batch, answerCost)
	}
	if batch == nil {
		return false
	}
	batch.Timeout = l.monitor.GetTimeout()
	t.group.logger.Debug("requesting reports", "interval", t.interval, "count", batch.Slots.Count(),
		"missing", t.CountMissing(), "multicast", batch.IsMulticast, "airtime", batch.End-batch.Start,
		"timeout", batch.Timeout, "rate", l.scheduler.GetRate(), "gateway", l.gateway)
	t.AddBatch(batch)
	l.monitor.AddRequest(batch.Start)
	return true
}

func (l *leader) getReportCost(e *epoch) int {
	return l.scheduler.GetCost(wire.GetReportSize(e.sizes.Report))
}

// getBatchLimit returns the airtime that one multicast request may book. A long batch saves
// requests, but nothing can interrupt it, so it ends when something more urgent may begin.
func (l *leader) getBatchLimit(t *total) time.Duration {
	conditions, end := l.getConditions(t), l.getCloseTime(l.openInterval)
	if !conditions.IsOverdue() && l.canMeetDeadline(t) {
		end = conditions.GetLastSealTime()
	}
	requestTime := l.scheduler.GetMulticastTime(multicastRequestSize)
	return min(max(end-conditions.Now, 4*requestTime), max(20*requestTime, 3*l.timing.RadioTimeout()/2))
}

// canMeetDeadline reports whether t, or a total that already meets its floor, may be sealed at the last moment.
func (l *leader) canMeetDeadline(t *total) bool {
	conditions := l.getConditions(t)
	return conditions.Now+l.scheduler.GetAirtime(t.CountMissing()*l.getReportCost(t.epoch))*3/4 <
		conditions.GetLastSealTime() ||
		slices.ContainsFunc(l.totals[:l.currentCount], (*total).MeetsFloor)
}

// planMulticast returns the next multicast batch of t and the cost of its answers, or nil if
// unicast is better.
func (l *leader) planMulticast(t *total) (batch *collection.Batch, answerCost int) {
	if !l.scheduler.HasMulticast() {
		return nil, 0
	}
	reportCost, limit := l.scheduler.GetSendFraction()*float64(l.getReportCost(t.epoch)), l.getBatchLimit(t)
	batch, isNeeded := &collection.Batch{IsMulticast: true}, false
	for due := range t.IterateDue(l.getConditions(t)) {
		if due.NeedsUnicast {
			continue
		}
		batch.Add(due)
		isNeeded = isNeeded || due.NeedsMulticast
		if answerCost += int(due.Weight * reportCost); l.scheduler.GetAirtime(answerCost) >= limit {
			break
		}
	}
	const unicastSize = wire.Overhead + wire.ReportRequestSize
	if !isNeeded && !l.scheduler.PrefersMulticast(multicastRequestSize, unicastSize, batch.Slots.Count()) {
		return nil, 0
	}
	return batch, answerCost
}

func (l *leader) hasBusyPredecessor(t *total) bool {
	return slices.ContainsFunc(l.totals[:slices.Index(l.totals, t)], (*total).awaitsAnswers)
}

func (t *total) awaitsAnswers() bool {
	if t.recovery != nil {
		return t.recovery.HasRequestsInFlight()
	}
	return t.MeetsFloor() && !t.isCollecting || t.HasRequestsInFlight() && !t.IsUnlikely()
}

func (l *leader) requestByMulticast(
	class scheduler.Class, t *total, request wire.ReportRequest, batch *collection.Batch, answerCost int,
) {
	request.Slots = slices.Clone(batch.Slots)
	// A meter that waits for its unicast request is listed too, but its silence does not count.
	meanCost := answerCost / batch.Slots.Count()
	for due := range t.IterateDue(l.getConditions(t)) {
		if due.NeedsUnicast {
			request.Slots.Add(due.Slot)
			answerCost += meanCost
		}
	}
	if request.ExpectsReading {
		for _, slot := range t.AddMulticastControls(batch) {
			request.Slots.Add(slot)
			answerCost += l.getReportCost(t.epoch)
		}
	}
	request.Spacing = l.scheduler.GetAirtime(answerCost) / time.Duration(request.Slots.Count())
	batch.Start = l.transmitMulticast(class, t.group, t.epoch, wire.TypeReportRequest, request.Append(nil))
	batch.End = batch.Start + l.scheduler.GetAirtime(answerCost)
	l.book(class, answerCost)
	l.node.stats.ReportRequests++
}

// requestByUnicast returns nil if no request is due. It sends no more at once than the mesh can queue.
func (l *leader) requestByUnicast(class scheduler.Class, t *total, request wire.ReportRequest) *collection.Batch {
	var batch *collection.Batch
	var buffer [wire.ReportRequestSize]byte
	body, reportCost, count := request.Append(buffer[:0]), l.getReportCost(t.epoch), 0
	// With a long round trip, a second copy costs less than the timeout of a lost one.
	isDuplicated := t.IsNearlyComplete(l.getConditions(t)) && l.monitor.GetTimeout() > l.timing.RadioTimeout()/3
	for due := range t.IterateDue(l.getConditions(t)) {
		m := t.getMeter(due.Slot)
		to, found := l.selectPath(m)
		if !found {
			continue
		}
		sentAt := l.transmit(class, m, to, m.makeHeader(wire.TypeReportRequest), body)
		if isDuplicated {
			l.transmit(class, m, to, m.makeHeader(wire.TypeReportRequest), body)
		}
		if batch == nil {
			batch = &collection.Batch{Start: sentAt}
		}
		batch.Add(due)
		batch.End = l.book(class, int(due.Weight*float64(reportCost)))
		l.node.stats.ReportRequests++
		if count++; count == maxUnicastBatchSize || batch.End-batch.Start >= l.scheduler.GetQueueLimit() {
			break
		}
	}
	if batch != nil && request.ExpectsReading {
		batch.Controls = l.requestControls(count)
		batch.End = l.book(class, 0)
	}
	return batch
}
