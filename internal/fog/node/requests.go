package node

import (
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
	batch := l.requestByMulticast(class, t, request)
	if batch == nil {
		batch = l.requestByUnicast(class, t, request)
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
	if !conditions.IsOverdue() {
		end = conditions.GetLastSealTime()
	}
	requestAirtime := l.scheduler.GetAirtime(l.scheduler.GetMulticastCost(multicastRequestSize))
	return min(max(end-conditions.Now, 4*requestAirtime), max(20*requestAirtime, 3*l.timing.RadioTimeout()/2))
}

// requestByMulticast returns nil if that is impossible, or costs more than unicast.
func (l *leader) requestByMulticast(class scheduler.Class, t *total, request wire.ReportRequest) *collection.Batch {
	if !l.scheduler.PrefersMulticast(multicastRequestSize, wire.Overhead+wire.ReportRequestSize, t.CountMissing()) {
		return nil
	}
	batch, reportCost, limit := &collection.Batch{IsMulticast: true}, l.getReportCost(t.epoch), l.getBatchLimit(t)
	answerCost := 0
	for due := range t.IterateDue(l.getConditions(t)) {
		if due.NeedsUnicast {
			continue
		}
		batch.Add(due)
		request.Slots.Add(due.Slot)
		answerCost += int(due.Weight * l.scheduler.GetSendFraction() * float64(reportCost))
		if l.scheduler.GetAirtime(answerCost) >= limit {
			break
		}
	}
	if !l.scheduler.PrefersMulticast(multicastRequestSize, wire.Overhead+wire.ReportRequestSize, batch.Slots.Count()) {
		return nil
	}
	if request.ExpectsReading {
		for _, slot := range t.AddMulticastControls(batch) {
			request.Slots.Add(slot)
			answerCost += reportCost
		}
	}
	request.Spacing = l.scheduler.GetAirtime(answerCost) / time.Duration(request.Slots.Count())
	batch.Start = l.transmitMulticast(class, t.group, t.epoch, wire.TypeReportRequest, request.Append(nil))
	batch.End = batch.Start + l.scheduler.GetAirtime(answerCost)
	l.book(class, answerCost)
	l.node.stats.ReportRequests++
	return batch
}

// requestByUnicast returns nil if no request is due. It sends no more at once than the mesh can queue.
func (l *leader) requestByUnicast(class scheduler.Class, t *total, request wire.ReportRequest) *collection.Batch {
	var batch *collection.Batch
	var buffer [wire.ReportRequestSize]byte
	body, reportCost, count := request.Append(buffer[:0]), l.getReportCost(t.epoch), 0
	for due := range t.IterateDue(l.getConditions(t)) {
		m := t.getMeter(due.Slot)
		to, _ := l.selectPath(m) // IterateDue yields only meters with an address
		sentAt := l.transmit(class, m, to, m.makeHeader(wire.TypeReportRequest), body)
		if batch == nil {
			batch = &collection.Batch{Start: sentAt}
		}
		batch.Add(due)
		batch.End = l.book(class, int(due.Weight*float64(reportCost)))
		l.node.stats.ReportRequests++
		if count++; count == maxUnicastBatchSize || batch.End-batch.Start >= l.timing.RadioTimeout()/6 {
			break
		}
	}
	if batch != nil && request.ExpectsReading {
		for _, probe := range l.sendProbes(collection.ControlCount) {
			batch.Controls = append(batch.Controls, &probe.IsAnswered)
		}
		batch.End = l.book(class, 0)
	}
	return batch
}
