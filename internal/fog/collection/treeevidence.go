package collection

// On a relayed mesh, a live meter that can replace its parent delivers its report through the tree within seconds. A
// request cannot tell a dark meter from one whose route is being repaired, and occupies the link for a timeout. So such
// meters count as absent once the heads have nothing left, and a sample of requests has found none that the tree
// misses, as it does below a faulty relay. See journal/seal-on-evidence.md.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	// transitTicks is the time in which a report usually reaches the leader through the tree.
	transitTicks = 3
	// rerouteTicks is the time in which the children of a failed relay hand their reports to another. Those of a head
	// need idleProbeTicks more, because they probe less often once their reports are old.
	rerouteTicks, idleProbeTicks = 12, 4
	// noticeTicks is the time in which a head that is not polled announces new reports.
	noticeTicks = 8
	// repairTicks is the time in which a network stack replaces a parent that has lost a datagram, and the border
	// router learns the new route.
	repairTicks = 56
	// After stallTicks without a new report from any head, the meters probably wait for requests.
	stallTicks = 12
	// sampleSize is the number of requests to a collector's missing meters that must time out.
	sampleSize = 16
	// sampleRate bounds those requests in a tick. A border router repeats each frame to a dark child for over half a
	// second, and meanwhile receives few answers.
	sampleRate = 4
	// headRequestCount is the number of those requests for which a poll counts, if its head has timed out.
	headRequestCount = 3
	// A tree that has missed maxBypassedCount reports is no evidence at all.
	maxBypassedCount = 4
)

// treeSample is the result of one interval's requests to the meters of one collector that use the tree.
type treeSample struct {
	// The first confirmedCount of its timeouts have been followed by an answer, so no outage explains them.
	timeoutCount, confirmedCount int
	// answered lists the meters whose report a request has brought first.
	answered []*Meter
	// nextRequestAt is the time before which no further request is sent, and no poll of a silent head.
	nextRequestAt time.Duration
}

// countBypassed returns the number of reports that only a request has brought, up to maxBypassedCount.
func (s *treeSample) countBypassed() (count int) {
	for _, meter := range slices.Backward(s.answered) {
		if !meter.route.isCurrent() && !meter.head.isActive() {
			if count++; count == maxBypassedCount {
				break
			}
		}
	}
	return count
}

// addToSample follows the timeout of a request for the meter's report of interval, or the answer that has brought it.
func (meter *Meter) addToSample(interval uint32, hasAnswered bool) {
	t, s := meter.Epoch.FindTotal(interval), &meter.collector.sample
	switch {
	case t == nil || !t.usesTree(meter):
	case hasAnswered:
		s.answered = append(s.answered, meter)
	case !t.mayLackRoster(meter): // The others are no random sample.
		s.timeoutCount++
	}
}

func (m *Mesh) convertTicks(count int) time.Duration { return time.Duration(count) * m.Timing.Tick() }

// HasHeads reports whether some meter has been named as a head for the last interval.
func (m *Mesh) HasHeads() bool { return len(m.tree.heads) > 0 }

func (meter *Meter) hasAlternateParents() bool {
	return meter.Epoch.source.GetCapabilities(int(meter.Slot)).Has(wire.CapabilityAlternateParents)
}

// usesTree reports whether meter hands its report for t to any neighbor that leads to a head.
func (t *TotalLink) usesTree(meter *Meter) bool {
	e, m := t.epoch, t.epoch.mesh
	isRelayed := t.Interval == m.closedInterval && !m.IsOverdue(t.Interval) && !m.policy.NeedsBinding()
	return isRelayed && meter.collector != nil && wire.GetReportSize(e.ReportSize) <= wire.MaxEntrySize &&
		meter.hasAlternateParents()
}

// mayLackRoster reports whether meter is missing from the previous total, or from the last that is unsettled. Without
// an ack it may encrypt its reading only after a request, which confirms its roster.
func (t *TotalLink) mayLackRoster(meter *Meter) bool {
	totals := t.epoch.Totals // The first is t, if it uses the tree.
	return meter.omittedInterval == t.Interval-1 || len(totals) > 1 && totals[1].IsMissing(int(meter.Slot))
}

// getRequestStart returns the time before which a request to meter would probably bring what the tree brings too.
func (t *TotalLink) getRequestStart(meter *Meter) time.Duration {
	m, closeAt := t.epoch.mesh, t.GetCloseTime()
	if !t.usesTree(meter) || t.mayLackRoster(meter) && meter.liveness.GetLastResultTime() < closeAt {
		return minTime
	}
	// The offset shuffles the requests, so that the first are a sample of the whole collector.
	const goldenRatio = 0x9e3779b9
	offset := time.Duration(meter.rank * goldenRatio >> 16)
	lastReadingAt := closeAt + m.Timing.Burst()
	if !t.MeetsFloor() { // On a full link the heads still hold many reports then.
		lastReadingAt = min(max(lastReadingAt, m.tree.grownAt), closeAt+m.Timing.Cutoff)
	}
	stalledAt := max(closeAt, m.tree.grownAt) + m.convertTicks(stallTicks)
	startAt := min(lastReadingAt+m.convertTicks(transitTicks), stalledAt)
	return max(startAt, meter.collector.sample.nextRequestAt) + offset
}

// paceSample follows a request to meter. Where the tree is no evidence, only the window limits the requests.
func (t *TotalLink) paceSample(meter *Meter) {
	s := &meter.collector.sample
	if t.usesTree(meter) && !t.mayLackRoster(meter) && s.countBypassed() < maxBypassedCount {
		s.nextRequestAt = t.epoch.mesh.now + t.Timing.Tick()/sampleRate
	}
}

// getPollStart returns the time before which the head gets no poll. One that is lost yields to the sample.
func (h *head) getPollStart() time.Duration {
	startAt := h.meter.collector.sample.nextRequestAt
	if !h.expectsPolls || !h.isSilent() {
		return minTime
	} else if h.state == headLost {
		return startAt + h.getMesh().Timing.Tick()/sampleRate
	}
	return startAt
}

// paceSample precedes a poll. A head that has timed out is probably a dark child of the border router.
func (h *head) paceSample() {
	if m, s := h.getMesh(), &h.meter.collector.sample; h.expectsPolls && h.silentCount > 0 {
		s.nextRequestAt = max(s.nextRequestAt, m.now) + headRequestCount*m.Timing.Tick()/sampleRate
	}
}

// isChecked reports whether the requests so far are enough to leave meter to the tree. Each report that the tree has
// missed calls for one more request to every missing meter.
func (t *TotalLink) isChecked(meter *Meter) bool {
	d, closeAt := &meter.liveness, t.GetCloseTime()
	if !t.usesTree(meter) {
		return false
	}
	s, resultAt := &meter.collector.sample, d.GetLastResultTime()
	switch bypassedCount := s.countBypassed(); {
	case bypassedCount == maxBypassedCount:
		return false
	case resultAt > closeAt+t.Timing.Burst() && meter.isUnresponsive():
		return true
	case meter.route.isCurrent() || d.GetLastReceiveTime() > closeAt: // It has been alive in this interval.
		return false
	case bypassedCount > 0:
		return resultAt > closeAt && d.GetMissCount() > bypassedCount
	case t.mayLackRoster(meter):
		return resultAt > closeAt && (s.timeoutCount >= sampleSize || d.GetMissCount() > 1)
	}
	return s.timeoutCount >= sampleSize
}

// leavesToTree reports whether a request to meter would only delay the polls and the shares. Heads that stay undrained
// for rerouteTicks are no reason not to ask.
func (t *TotalLink) leavesToTree(meter *Meter) bool {
	m := t.epoch.mesh
	return t.MeetsFloor() && t.isChecked(meter) &&
		(m.now < m.getRerouteEnd()+m.convertTicks(rerouteTicks) || meter.collector.isDrained())
}

// isSilent reports whether the head is probably dark. One that has answered has more probably met collisions.
func (h *head) isSilent() bool { return h.silentCount > 2 || h.silentCount == 2 && !h.hasAnswered }

// blocksSeal reports whether a seal would wait for the head's answer, or for further timeouts.
func (h *head) blocksSeal() bool {
	return h.getMesh().tree.hasFinalPolls && h.isActive() && !h.isSilent()
}

// getRerouteEnd returns the time by which every live meter that uses the tree has handed its report to a live head.
func (m *Mesh) getRerouteEnd() time.Duration {
	end := m.getFirstRerouteEnd()
	for _, h := range m.tree.heads {
		if h.isSilent() && h.hasAnswered {
			end = max(end, h.silentSince+m.convertTicks(idleProbeTicks+rerouteTicks))
		}
	}
	return end
}

// getFirstRerouteEnd is getRerouteEnd without a failed head.
func (m *Mesh) getFirstRerouteEnd() time.Duration {
	return m.GetCloseTime(m.closedInterval) +
		max(m.Timing.Burst()+m.convertTicks(rerouteTicks), m.Timing.Cutoff-m.Timing.RadioTimeout())
}

// isDrained reports whether the leader has fetched all that the heads of c have received by getRerouteEnd.
func (c *Collector) isDrained() bool {
	m, rerouteEnd := c.mesh, c.mesh.getRerouteEnd()
	return !slices.ContainsFunc(m.tree.heads, func(h *head) bool {
		isBehind := h.drainedAt == minTime || h.expectsPolls && h.drainedAt < rerouteEnd
		return h.meter.collector == c && h.isActive() && !h.isSilent() && isBehind
	})
}

// hasDrainedHeads is isDrained, but false if no head of c answers.
func (c *Collector) hasDrainedHeads() bool {
	return c.isDrained() && slices.ContainsFunc(c.mesh.tree.heads, func(h *head) bool {
		return h.meter.collector == c && h.isActive() && h.hasAnswered && !h.isSilent()
	})
}

// GetRepairEnd implements total.Link. A mesh with alternate parents needs no longer cutoff, not even for its other
// meters.
func (t *TotalLink) GetRepairEnd() time.Duration {
	m, end := t.epoch.mesh, t.getUnaskedEnd()
	hasTree := slices.ContainsFunc(m.tree.heads, func(h *head) bool { return h.meter.hasAlternateParents() })
	if t.Interval != m.closedInterval || m.policy.NeedsBinding() || !hasTree && !m.Timing.IsMultihop() {
		return end
	}
	if hasTree {
		end = max(end, m.getRerouteEnd())
	}
	if hasTree && slices.ContainsFunc(m.tree.heads, func(h *head) bool { return h.isActive() && !h.expectsPolls }) {
		end = max(end, m.getRerouteEnd()+m.convertTicks(noticeTicks))
	}
	// A relay without alternate parents also keeps the reports of other neighborhoods.
	for _, e := range m.epochs {
		if other := e.FindTotal(t.Interval); other != nil && (other == t || m.HasHeads()) {
			end = max(end, other.getRouteRepairEnd())
		}
	}
	return end
}

// getRouteRepairEnd returns the time by which each missing meter outside the tree has a route, if it is alive. Its
// report starts that repair. One that the previous total lacks has started it an interval ago.
func (t *TotalLink) getRouteRepairEnd() time.Duration {
	m, end := t.epoch.mesh, minTime
	for meter := range t.iterateMissing {
		if meter.collector != nil && !t.usesTree(meter) && !t.hasNoReading(meter) &&
			meter.omittedInterval != t.Interval-1 {
			end = max(end, t.GetCloseTime()+m.Timing.Burst()+meter.getDeferral()+m.convertTicks(repairTicks))
		}
	}
	return end
}
