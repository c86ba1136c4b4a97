package meter

// This file connects the label gate and the anchor's download to the history, the reporter and the link.

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rostersync"
)

// maxUnsettledCount bounds the held and the pending readings together. It allows for their erasure by whole pages,
// so a source that gives one reading per interval never reaches it.
const maxUnsettledCount = deployment.RetainedIntervals + 2*readingsPerPage

var (
	errSuperseded = errors.New("the center's time did not confirm the reading, and a later one has the same interval")
	errUnverified = errors.New("the center's time did not confirm the reading's interval while the meter kept it")
	errPremature  = errors.New("the fog nodes find the reading's interval in the future")
)

// ObserveSourceClock gives a meter with Timeline.HasSourceClock the time of the clock that numbers its readings.
// Call it as soon after the start as possible, and then often. It commits only at the first call, or after a step.
func (m *Meter) ObserveSourceClock(now Time, clock SourceClock, out *Output) error {
	if m.stopErr != nil || !m.gate.timeline.HasSourceClock {
		return m.stopErr
	}
	if err := m.sampleSourceClock(clock.ReadAt, clock.Time, hashName(clock.ID)); err != nil {
		return err
	}
	return m.performDueWork(now, out)
}

func (m *Meter) sampleSourceClock(monotonic time.Duration, instant time.Time, clock uint64) error {
	changes := m.gate.observeSource(clockSample{m.gate.timeline.makeStamp(monotonic), instant, clock})
	if len(changes) == 0 {
		return nil
	}
	return m.commitChanges(changes...)
}

// sampleWallClock is ObserveSourceClock for a meter whose wall clock numbers the readings.
func (m *Meter) sampleWallClock(now Time) error {
	if m.gate.timeline.HasSourceClock {
		return nil
	}
	return m.sampleSourceClock(now.Monotonic, now.Wall, 0)
}

// EstimateCenterTime returns the center's time by the meter's anchor, or false if it has none.
func (m *Meter) EstimateCenterTime(now Time) (_ time.Time, found bool) {
	if !m.gate.hasAnchor() {
		return time.Time{}, false
	}
	return m.gate.anchor.estimateTime(m.gate.timeline.makeStamp(now.Monotonic).value), true
}

// passGate admits or holds a reading whose interval is not in the history, unless it repeats a held one.
func (m *Meter) passGate(now Time, reading Reading, out *Output) (isRepeat bool, err error) {
	if err := m.sampleWallClock(now); err != nil {
		return false, err
	}
	g := &m.gate
	h := heldReading{
		interval: reading.Interval, wh: int32(reading.Wh), closedAt: g.timeline.makeStamp(reading.ClosedAt),
		uptime: uint32(m.countUptimeIntervals()),
	}
	h.state = g.checkLabel(&h)
	var changes []Entry
	if earlier := g.findReading(h.interval); earlier != nil {
		if earlier.state == labelVerified || g.coversSameTime(earlier, &h) {
			return true, checkRepeated(reading, int64(earlier.wh))
		}
		_, changes = g.removeReadings(func(other *heldReading) bool { return other.interval == h.interval })
		out.addEvent(EventDropped, h.interval, errSuperseded)
	}
	isNearRoster := m.isNearRoster(h.interval)
	if h.state == labelVerified && isNearRoster {
		return false, m.admitReadings(now, []heldReading{h}, changes)
	}
	if err := m.commitChanges(slices.Concat(changes, g.holdReading(h), []Entry{m.makeUptimeRecord()})...); err != nil {
		return false, err
	}
	if h.state.isContradicted() {
		m.emitHeldEvent(&h, out)
	}
	m.anchorFetch.timer.expedite()
	if !isNearRoster {
		for _, n := range m.neighborhoods {
			m.expediteSync(n) // The label is right if the meter has missed whole epochs.
		}
	} else if h.state == labelUnanchored && m.findConfirmedEpoch(h.interval) == nil {
		m.confirmRosters()
	}
	return false, nil
}

func (m *Meter) emitHeldEvent(h *heldReading, out *Output) {
	clockError, _ := m.gate.measureError(h)
	direction := "ahead of"
	if clockError < 0 {
		direction = "behind"
	}
	out.addEvent(EventHeld, h.interval, fmt.Errorf("the clock that numbered the reading is %s %s the center's",
		clockError.Abs().Round(time.Second), direction))
}

// returnReport moves m.pending[index] back to the gate after a premature ack, which also contradicts the anchor.
func (m *Meter) returnReport(index int, out *Output) error {
	interval := m.pending[index].interval
	reportKey, stampKey := kindReport.makeKey(uint64(interval)), kindStamp.makeKey(uint64(interval))
	changes := m.gate.holdReading(heldReading{
		interval: interval, closedAt: parseStamp(m.storage.Get(stampKey)), state: labelContradicted,
		uptime: uint32(m.countUptimeIntervals()), report: m.storage.Get(reportKey),
	})
	m.pending = slices.Delete(m.pending, index, index+1)
	out.addEvent(EventHeld, interval, errPremature)
	return m.commitChanges(append(changes, m.gate.discardAnchor(), Entry{Key: reportKey}, Entry{Key: stampKey})...)
}

// releaseReadings passes the verified readings to the history, and the verified reports to the reporter.
func (m *Meter) releaseReadings(now Time, out *Output) error {
	if err := m.sampleWallClock(now); err != nil {
		return err
	}
	released, changes := m.gate.removeReadings(func(h *heldReading) bool {
		return h.state == labelVerified && m.isNearRoster(h.interval)
	})
	if len(released) == 0 {
		return nil
	}
	var readings []heldReading
	var reports []pendingReport
	for _, h := range released {
		_, isRecorded := m.findReading(h.interval)
		switch e := m.findReportEpoch(h.report); {
		case e != nil && isRecorded:
			changes = append(changes, Entry{Key: kindReport.makeKey(uint64(h.interval)), Value: h.report},
				h.makeStampRecord())
			reports = append(reports, pendingReport{interval: h.interval, epoch: e})
		case h.isReturnedReport() || isRecorded || m.isEvicted(h.interval):
			out.addEvent(EventDropped, h.interval, ErrEvicted)
		default:
			readings = append(readings, h)
		}
	}
	if err := m.admitReadings(now, readings, changes); err != nil {
		return err
	}
	for _, report := range reports {
		m.insertPendingReport(now, report)
	}
	return m.evictReadings(now, out)
}

// dropHeldReadings erases the held readings and returned reports that match.
func (m *Meter) dropHeldReadings(matches func(*heldReading) bool, out *Output) error {
	dropped, changes := m.gate.removeReadings(matches)
	if len(dropped) == 0 {
		return nil
	}
	for _, h := range dropped {
		reason := errUnverified
		if h.state == labelVerified {
			reason = ErrEvicted
		}
		out.addEvent(EventDropped, h.interval, reason)
	}
	return m.commitChanges(changes...)
}

// evictHeldReadings applies the retention period, and maxUnsettledCount.
func (m *Meter) evictHeldReadings(out *Output) (err error) {
	if isExpired := m.gate.selectExpired(m.countUptimeIntervals()); isExpired != nil {
		err = m.dropHeldReadings(isExpired, out)
	}
	for err == nil && len(m.gate.held) > 0 && m.PendingCount() > maxUnsettledCount {
		interval := m.gate.findFirstToEvict()
		err = m.dropHeldReadings(func(h *heldReading) bool { return h.interval == interval }, out)
	}
	return err
}

// sendAnchorRequest asks for the center's time, if that is due.
func (m *Meter) sendAnchorRequest(now Time, out *Output) {
	f, g, n := &m.anchorFetch, &m.gate, m.findCurrentNeighborhood()
	// A fog node answers only a few requests per second from meters outside its rosters.
	if n == nil || m.countEnrolledEpochs() == 0 && (!m.connection.hasSynced || !g.isAwaitingAnchor()) {
		return
	}
	state, nextAt := f.selectState(g, now.Monotonic)
	if m.scheduleWakeup(nextAt); state > f.state {
		spread := m.getFallbackSpread()
		if state == fetchRefresh {
			spread = g.getCoverage() / refreshesPerCoverage
		}
		f.state, f.timer = state, setupTimer{retryTimer: retryTimer{due: now.Monotonic + m.drawJitter(spread)}}
	}
	if f.state == fetchIdle || !m.expireOrArmSetupTimer(now, &f.timer, f.state >= fetchForReading) {
		return
	}
	replica := m.startSetupAttempt(now, &f.timer, n)
	if newest := g.findNewestUnverified(); newest != nil && newest.state.isContradicted() && f.replica > 0 {
		// An anchor is one fog node's statement, so the others are asked next.
		replica = (f.replica - 1 + int(f.timer.attemptCount)) % len(n.route.Replicas)
	}
	if f.state == fetchForReading {
		m.limitBackoff(now, &f.timer.retryTimer, m.getOpenInterval(now)-1)
	}
	untagged := f.appendRequest(m.startSyncRequest(n), m.publicKey, now.Monotonic, g.getTolerance()/2,
		uint16(m.jitter.Uint64()))
	out.Datagrams = append(out.Datagrams, m.finishDatagram(n, replica, untagged))
}

// handleAnchorReply handles a reply with the time section. If that contradicts a new reading, the meter tells the fog
// the error of its clock. A lost notice is repeated after the next reading.
func (m *Meter) handleAnchorReply(now Time, n *neighborhood, replica int, body []byte, out *Output) error {
	g := &m.gate
	times, midpoint, ok := m.anchorFetch.handleReply(body, replica, now.Monotonic, g.getTolerance()/2)
	if !ok || g.prefersStoredAnchor(g.timeline.makeStamp(midpoint), times) {
		return nil
	}
	newest, wasAwaited := g.findNewestUnverified(), g.isAwaitingAnchor()
	contradicted, changes := g.setAnchor(g.timeline.makeStamp(midpoint), times)
	if err := m.commitChanges(changes...); err != nil {
		return err
	}
	for _, h := range contradicted {
		m.emitHeldEvent(&h, out)
	}
	if wasAwaited && newest != nil && newest.state.isContradicted() {
		clockError, _ := g.measureError(newest)
		untagged := rostersync.AppendClockNotice(m.startSyncRequest(n), m.publicKey, clockError)
		out.Datagrams = append(out.Datagrams, m.finishDatagram(n, replica, untagged))
	}
	return nil
}
