package meter

// The reporter takes each recorded reading to an ack.
//
// Invariants:
//   - A reading is encrypted at most once. The payload is durable before it is
//     sent, and every attempt sends the stored bytes.
//   - A reading is encrypted only under an epoch that was confirmed recently
//     enough that no unknown roster can govern its interval.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// A kindReport record is the epoch's record ID followed by the payload, or
// reportPrefixSize zeros while the reading waits for its epoch.
const reportPrefixSize = 8

var (
	errNotEnrolled = errors.New("meter is not enrolled for the interval")
	errWrongEpoch  = errors.New("fog node holds another roster for the interval")
)

// pendingReport is a reading that is neither acked nor given up.
type pendingReport struct {
	interval uint32
	// needsOffsets is true if the reply to the last attempt was need_offsets.
	needsOffsets bool
	// epoch is nil until the reading is encrypted.
	epoch *epoch
	timer retryTimer
}

// PendingCount returns the number of recorded readings whose final event has
// not been emitted yet.
func (m *Meter) PendingCount() int { return len(m.pending) }

func (m *Meter) findPendingReport(interval uint32) (index int, found bool) {
	return slices.BinarySearchFunc(m.pending, interval, func(report pendingReport, interval uint32) int {
		return cmp.Compare(report.interval, interval)
	})
}

func (m *Meter) hasUnencryptedReading() bool {
	return slices.ContainsFunc(m.pending, func(report pendingReport) bool { return report.epoch == nil })
}

// addPendingReport commits the report record of reading together with its history records.
func (m *Meter) addPendingReport(now Time, reading Reading, history ...Entry) error {
	report := pendingReport{interval: reading.Interval, epoch: m.findConfirmedEpoch(reading.Interval)}
	record, err := m.makeReportRecord(report.epoch, reading.Interval, reading.Wh)
	if err != nil {
		return err
	}
	if err := m.commitChanges(append(history, record)...); err != nil {
		return err
	}
	if m.reportSpread > 0 {
		closeTime := now.convertToMonotonic(m.deployment.Timing.CloseTime(reading.Interval))
		report.timer.due = min(closeTime, now.Monotonic) + m.drawJitter(m.reportSpread)
	}
	index, _ := m.findPendingReport(reading.Interval)
	m.pending = slices.Insert(m.pending, index, report)
	if report.epoch == nil && index == len(m.pending)-1 {
		for _, n := range m.neighborhoods {
			if n.hasOpenEnrollment() || !m.hasOpenEnrollment() {
				m.confirmRoster(n)
				n.sync.expedite()
			}
		}
	}
	return nil
}

// makeReportRecord encrypts wh under e, unless e is nil.
func (m *Meter) makeReportRecord(e *epoch, interval uint32, wh int64) (Entry, error) {
	key := kindReport.makeKey(uint64(interval))
	if e == nil {
		return Entry{Key: key, Value: make([]byte, reportPrefixSize)}, nil
	}
	payload, err := e.scheme.Encrypt(m.random, m.storage.Get(kindMeterSecret.makeKey(e.getID())), interval, wh)
	if err != nil {
		return Entry{}, fmt.Errorf("encrypt interval %d: %w", interval, err)
	}
	value := binary.BigEndian.AppendUint64(make([]byte, 0, reportPrefixSize+len(payload)), e.getID())
	return Entry{Key: key, Value: append(value, payload...)}, nil
}

// encryptWaitingReadings encrypts each reading whose epoch has been confirmed,
// and drops those that precede the meter's enrollment.
func (m *Meter) encryptWaitingReadings(out *Output) error {
	for index := len(m.pending) - 1; index >= 0; index-- {
		report := &m.pending[index]
		if report.epoch != nil {
			continue
		}
		var err error
		switch e := m.findEpoch(report.interval); {
		case e != nil && e.isConfirmed(report.interval):
			err = m.encryptReading(report, e)
		case e != nil:
			m.confirmRoster(e.neighborhood)
		case m.isBeforeEnrollment(report.interval):
			err = m.settleReport(index, EventDropped, errNotEnrolled, out)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *Meter) encryptReading(report *pendingReport, e *epoch) error {
	wh, _ := m.findReading(report.interval) // loadPendingReports has checked that it exists
	record, err := m.makeReportRecord(e, report.interval, wh)
	if err != nil {
		return err
	}
	report.epoch = e
	return m.commitChanges(record)
}

// settleReport removes m.pending[index] and its record.
func (m *Meter) settleReport(index int, kind EventKind, reason error, out *Output) error {
	interval := m.pending[index].interval
	if err := m.commitChanges(Entry{Key: kindReport.makeKey(uint64(interval))}); err != nil {
		return err
	}
	if e := m.pending[index].epoch; e != nil {
		e.latestSettled = max(e.latestSettled, interval)
	}
	m.pending = slices.Delete(m.pending, index, index+1)
	if len(m.pending) == 0 && cap(m.pending) > 1 {
		m.pending = nil // release the capacity of a drained backlog
	}
	out.addEvent(kind, interval, reason)
	return nil
}

// sendReports transmits the reports that no fog node has requested: a current one as its
// link prescribes, and the overdue ones one at a time, newest first.
func (m *Meter) sendReports(now Time, out *Output) {
	timing := m.getTiming()
	var overdue *pendingReport
	var age time.Duration
	for index := len(m.pending) - 1; index >= 0 && overdue == nil; index-- {
		report := &m.pending[index]
		switch age = now.Wall.Sub(timing.CloseTime(report.interval)); {
		case report.epoch == nil || !m.expireOrArmTimer(now, report.timer.due):
		case age >= timing.Deadline || age >= m.getSelfRetryDelay() && !m.getLink().HasNAT:
			overdue = report
		default:
			link := report.epoch.neighborhood.route.Link
			if link.HasNAT || link.ContentionWindow == 0 || report.needsOffsets {
				m.emitReport(report, m.startAttempt(now, &report.timer, report.epoch.neighborhood), out)
			}
			// Behind a NAT the fog takes a short silence for absence, so the delay must not grow.
			report.timer.attemptCount = min(report.timer.attemptCount, 1)
			if !link.HasNAT {
				report.timer.due = m.drawRetryTime(now, report.interval, m.getSelfRetryDelay())
				m.scheduleWakeup(report.timer.due)
			}
		}
	}
	if overdue != nil && m.expireOrArmTimer(now, m.backlogDue) && m.tryAcquireChannel(now) {
		m.emitReport(overdue, m.startAttempt(now, &overdue.timer, overdue.epoch.neighborhood), out)
		m.backlogDue = overdue.timer.due
	}
}

func (m *Meter) emitReport(report *pendingReport, replica int, out *Output) {
	e := report.epoch
	payload := m.storage.Get(kindReport.makeKey(uint64(report.interval)))[reportPrefixSize:]
	untagged := wire.Report{
		Interval: report.interval, Payload: payload,
	}.Append(startDatagram(e.makeHeader(wire.TypeReport), len(payload)))
	datagram := m.finishDatagram(e.neighborhood, replica, untagged)
	datagram.IsReport, datagram.Interval = true, report.interval
	out.Datagrams = append(out.Datagrams, datagram)
	report.needsOffsets = false
}

// sendOffsets transmits the share offsets of e, if they are unsent and due.
func (m *Meter) sendOffsets(now Time, e *epoch, out *Output) {
	if !e.offsetsUnsent {
		return
	}
	blocksReport := slices.ContainsFunc(m.pending, func(report pendingReport) bool { return report.epoch == e })
	if !blocksReport && m.deployment.Timing.IntervalAt(now.Wall) >= e.getEnd() {
		e.offsetsUnsent = false // a later need_offsets reply sets it again
		return
	}
	if !m.expireOrArmSetupTimer(now, &e.offsetsTimer, blocksReport || m.countEnrolledEpochs() == 1) ||
		!m.tryAcquireChannel(now) {
		return
	}
	payload := m.storage.Get(kindOffsets.makeKey(e.getID()))
	untagged := wire.Offsets{Payload: payload}.Append(startDatagram(e.makeHeader(wire.TypeOffsets), len(payload)))
	replica := m.startAttempt(now, &e.offsetsTimer.retryTimer, e.neighborhood)
	out.Datagrams = append(out.Datagrams, m.finishDatagram(e.neighborhood, replica, untagged))
}

var finalEvents = map[wire.Status]EventKind{
	wire.StatusIncluded: EventAcked, wire.StatusExcluded: EventTooLate, wire.StatusWithheld: EventWithheld,
}

func (m *Meter) handleAck(now Time, e *epoch, replica int, ack wire.Ack, out *Output) error {
	n, timing := e.neighborhood, m.getTiming()
	n.leader = uint8(replica)
	if ack.Status == wire.StatusOffsetsStored {
		return m.handleOffsetsStored(e)
	}
	if _, isFinal := finalEvents[ack.Status]; isFinal && ack.Interval <= timing.IntervalAt(now.Wall) {
		m.poll.ackedInterval = max(min(m.poll.ackedInterval, timing.IntervalAt(now.Wall)), ack.Interval)
	}
	index, found := m.findPendingReport(ack.Interval)
	if !found || m.pending[index].epoch != e {
		return nil // a duplicate or a replay
	}
	m.observeGeneration(now, n, ack.Generation)
	m.backlogDue, m.contention.unansweredCount = now.Monotonic+m.drawJitter(timing.RadioTimeout()/2), 0
	switch report := &m.pending[index]; ack.Status {
	case wire.StatusIncluded:
		if err := m.handleOffsetsStored(e); err != nil {
			return err
		}
		fallthrough
	case wire.StatusExcluded, wire.StatusWithheld:
		return m.settleReport(index, finalEvents[ack.Status], nil, out)
	case wire.StatusWrongEpoch:
		n.confirmedThrough = 0
		m.ensureSync(n)
		return m.settleReport(index, EventDropped, errWrongEpoch, out)
	case wire.StatusNeedOffsets:
		// Offsets sent along with this attempt may still be in flight.
		isInFlight := e.offsetsUnsent && e.offsetsTimer.attemptCount <= fastAttemptCount
		if !report.needsOffsets && !isInFlight {
			e.offsetsUnsent, e.offsetsTimer = true, setupTimer{}
		}
		report.needsOffsets = true
		// Until the offsets are stored, each retry of the report would only take their airtime.
		m.markServed(now)
		m.backlogDue = m.contention.servedUntil
	case wire.StatusReceipt:
		out.addEvent(EventReceipted, ack.Interval, nil)
		fallthrough
	case wire.StatusPending:
		report.timer = retryTimer{due: m.drawPauseEnd(now, e, ack.Interval)}
	}
	return nil
}

// getSelfRetryDelay returns the age from which a report without a request is sent again. On a
// busy mesh that is the deadline, because until then the meter's turn may still come.
func (m *Meter) getSelfRetryDelay() time.Duration {
	timing := m.getTiming()
	if m.getLink().ContentionWindow >= timing.Cutoff {
		return timing.Deadline
	}
	return timing.SelfRetryDelay()
}

// drawPauseEnd returns the time at which a receipt or a pending ack expires. The pause doubles
// with the report's age, so a long outage causes few retries. The later readings bound that age,
// because the wall clock may be far ahead.
func (m *Meter) drawPauseEnd(now Time, e *epoch, interval uint32) time.Duration {
	timing := m.getTiming()
	latest := max(e.latestSettled, m.pending[len(m.pending)-1].interval)
	maxAge := time.Duration(min(latest+1-interval, maxPacingIntervals)) * timing.Interval
	age := now.Wall.Sub(timing.CloseTime(interval))
	if age < m.getSelfRetryDelay() {
		return m.drawRetryTime(now, interval, m.getSelfRetryDelay())
	}
	return m.drawRetryTime(now, interval, timing.Deadline) + max(min(age, maxAge)-timing.Deadline/2, 0)
}

func (m *Meter) handleOffsetsStored(e *epoch) error {
	if !e.offsetsUnsent {
		return nil
	}
	e.offsetsUnsent = false
	for index := range m.pending {
		if report := &m.pending[index]; report.epoch == e && report.needsOffsets {
			report.timer, m.backlogDue = retryTimer{}, 0
		}
	}
	return m.commitChanges(Entry{Key: kindOffsetsUnsent.makeKey(e.getID())})
}

func (m *Meter) loadPendingReports() error {
	for _, id := range listIDs(m.storage, kindReport) {
		report, value := pendingReport{interval: uint32(id)}, m.storage.Get(kindReport.makeKey(id))
		if _, found := m.findReading(report.interval); !found || len(value) < reportPrefixSize ||
			id != uint64(report.interval) {
			return describeCorruption(kindReport, id, errors.New("report is malformed or has no reading"))
		}
		if epochID := binary.BigEndian.Uint64(value); epochID != 0 {
			if report.epoch = m.findEpochByID(epochID); report.epoch == nil {
				return describeCorruption(kindReport, id, errors.New("report has an unknown epoch"))
			}
		}
		m.pending = append(m.pending, report)
	}
	return nil
}
