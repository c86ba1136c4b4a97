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
	errNotEnrolled    = errors.New("meter is not enrolled for the interval")
	errWrongEpoch     = errors.New("fog node holds another roster for the interval")
	errEpochNotServed = errors.New("the interval's total is final, and the fog nodes no longer have its epoch")
)

// pendingReport is a reading that is neither acked nor given up.
type pendingReport struct {
	interval uint32
	stage    stage
	// needsOffsets is true if the reply to the last attempt was need_offsets.
	needsOffsets bool
	// epoch is nil until the reading is encrypted.
	epoch *epoch
	// due is the time from which the meter sends it unasked.
	due time.Duration
}

// PendingCount returns the number of recorded readings whose final event has
// not been emitted yet.
func (m *Meter) PendingCount() int { return len(m.pending) + len(m.gate.held) }

func (m *Meter) findPendingReport(interval uint32) (index int, found bool) {
	return slices.BinarySearchFunc(m.pending, interval, func(report pendingReport, interval uint32) int {
		return cmp.Compare(report.interval, interval)
	})
}

func (m *Meter) hasUnencryptedReading() bool {
	return m.gate.isAwaitingAnchor() ||
		slices.ContainsFunc(m.pending, func(report pendingReport) bool { return report.epoch == nil })
}

// insertPendingReport adds report, whose record has been committed.
func (m *Meter) insertPendingReport(now Time, report pendingReport) {
	m.reportedInterval = max(m.reportedInterval, report.interval)
	if report.epoch != nil {
		m.scheduleFirstAttempt(now, &report)
	}
	index, _ := m.findPendingReport(report.interval)
	m.pending = slices.Insert(m.pending, index, report)
	m.syncBeforeMove(report.interval)
	if index == len(m.pending)-1 && m.findConfirmedEpoch(report.interval) == nil {
		m.confirmRosters()
	}
}

// confirmRosters starts or expedites the syncs for which a new reading waits.
func (m *Meter) confirmRosters() {
	for _, n := range m.neighborhoods {
		if n.hasOpenEnrollment() || !m.hasOpenEnrollment() {
			m.confirmRoster(n)
			n.sync.expedite()
		}
	}
}

// findReportEpoch returns the epoch under which a kindReport record is encrypted, or nil.
func (m *Meter) findReportEpoch(record []byte) *epoch {
	if len(record) <= reportPrefixSize {
		return nil
	}
	return m.findEpochByID(binary.BigEndian.Uint64(record))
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
func (m *Meter) encryptWaitingReadings(now Time, out *Output) error {
	if err := m.releaseReadings(now, out); err != nil {
		return err
	}
	for index := len(m.pending) - 1; index >= 0; index-- {
		report := &m.pending[index]
		if report.epoch != nil {
			continue
		}
		var err error
		switch e := m.findEpoch(report.interval); {
		case e != nil && e.isConfirmed(report.interval):
			if m.admitEncryption(now) {
				err = m.encryptReading(now, report, e)
			}
		case e != nil:
			m.confirmRoster(e.neighborhood)
		case m.isBeforeEnrollment(report.interval) && m.ensureSyncedThrough(now, report.interval):
			reason := errNotEnrolled
			if slices.ContainsFunc(m.neighborhoods, func(n *neighborhood) bool {
				return report.interval < n.servedFrom
			}) {
				reason = errEpochNotServed
			}
			err = m.settleReport(index, EventDropped, reason, out)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ensureSyncedThrough reports whether the meter has every roster and forward route that
// can enroll it for interval. Otherwise it starts the syncs that are missing.
func (m *Meter) ensureSyncedThrough(now Time, interval uint32) bool {
	isSynced := true
	for _, n := range m.neighborhoods {
		if n.syncedThrough < interval {
			m.ensureSync(n)
			isSynced = false
		}
		if n.servedFrom > m.getOpenInterval(now) && len(n.epochs) > 0 &&
			n.epochs[0].header.FirstInterval < n.servedFrom {
			isSynced = false // Either the clock or the manifest is wrong.
		}
	}
	return isSynced
}

func (m *Meter) encryptReading(now Time, report *pendingReport, e *epoch) error {
	wh, _ := m.findReading(report.interval) // loadPendingReports has checked that it exists
	record, err := m.makeReportRecord(e, report.interval, wh)
	if err != nil {
		return err
	}
	if err := m.commitChanges(record); err != nil {
		return err
	}
	report.epoch = e
	m.scheduleFirstAttempt(now, report)
	return nil
}

// settleReport removes m.pending[index] and its record.
func (m *Meter) settleReport(index int, kind EventKind, reason error, out *Output) error {
	interval := m.pending[index].interval
	m.settled = append(m.settled,
		Entry{Key: kindReport.makeKey(uint64(interval))}, Entry{Key: kindStamp.makeKey(uint64(interval))})
	if !m.defersSettlement {
		if err := m.commitSettlements(); err != nil {
			return err
		}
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

// commitSettlements deletes the records of the settled reports.
func (m *Meter) commitSettlements() error {
	changes := m.settled
	if m.settled = nil; len(changes) == 0 {
		return nil
	}
	return m.commitChanges(changes...)
}

func (m *Meter) loadReport(report *pendingReport) wire.Report {
	record := m.storage.Get(kindReport.makeKey(uint64(report.interval)))
	return wire.Report{Interval: report.interval, Payload: record[reportPrefixSize:]}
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
	if !m.expireOrArmSetupTimer(now, &e.offsetsTimer, blocksReport || m.countEnrolledEpochs() == 1) {
		return
	}
	payload := m.storage.Get(kindOffsets.makeKey(e.getID()))
	offsets := wire.Offsets{Payload: payload, ContextPrefix: [wire.ContextPrefixSize]byte(e.context[:])}
	untagged := offsets.Append(startDatagram(e.makeHeader(wire.TypeOffsets), len(payload)+wire.ContextPrefixSize))
	replica := m.startSetupAttempt(now, &e.offsetsTimer, e.neighborhood)
	out.Datagrams = append(out.Datagrams, m.finishDatagram(e.neighborhood, replica, untagged))
}

var finalEvents = map[wire.Status]EventKind{
	wire.StatusIncluded: EventAcked, wire.StatusExcluded: EventTooLate, wire.StatusWithheld: EventWithheld,
}

func (m *Meter) handleAck(now Time, e *epoch, replica int, ack wire.Ack, out *Output) error {
	n, tick := e.neighborhood, m.getTiming().Tick()
	if n.setLeader(uint8(replica)); int(ack.Leader) < len(n.route.Replicas) && ack.Generation == n.generation {
		n.setLeader(ack.Leader)
	}
	index, found := m.findPendingReport(ack.Interval)
	if found = found && m.pending[index].epoch == e; ack.Status == wire.StatusPremature {
		if !found { // Such an ack confirms nothing else.
			return nil
		}
		return m.returnReport(index, out)
	}
	// Any other ack is a duplicate or a replay.
	isCurrent := found || ack.Interval+1 >= m.getOpenInterval(now) && (n.poll.isActive || n.announcement != nil)
	if isCurrent && !n.route.Link.HasNAT {
		if err := m.observeAddress(n, ack.PollDelay == 0); err != nil {
			return err
		}
		ack.PollDelay = 0
	}
	if (isCurrent || ack.Status == wire.StatusOffsetsStored && e.offsetsUnsent) && n == m.findCurrentNeighborhood() {
		assigned := schedule{time.Duration(max(ack.RoundTime, 1)) * tick, time.Duration(ack.SendDelay) * tick}
		if err := m.setSchedule(assigned); err != nil {
			return err
		}
	}
	if isCurrent {
		n.poll.handleAck(now, time.Duration(ack.PollDelay)*tick)
		m.sendKeepalive(now, e, replica, ack.Interval, out)
	}
	if ack.Status == wire.StatusOffsetsStored {
		return m.handleOffsetsStored(e)
	}
	if isCurrent {
		m.observeGeneration(now, n, ack.Interval, ack.Generation)
		if found && n.sync != nil && !n.sync.isPaused && m.hasUnencryptedReading() {
			n.sync.expedite() // The fog is back, and the ack of an old report confirms no newer interval.
		}
	}
	var err error
	switch {
	case ack.Status.IsFinal():
		if found && !m.link.isMeasured {
			m.endMeasurement(now)
		}
		if found && ack.Generation == n.generation {
			m.storeConfirmation(n, ack.Interval)
		}
		err = m.settleReports(e, ack, out)
	case !found:
	case ack.Status == wire.StatusWrongEpoch:
		n.confirmedThrough = 0
		m.storeConfirmation(n, 0)
		m.ensureSync(n)
		err = m.settleReport(index, EventDropped, errWrongEpoch, out)
	case ack.Status == wire.StatusNeedOffsets:
		// Offsets sent along with this attempt may still be in flight.
		if isInFlight := e.offsetsUnsent && e.offsetsTimer.attemptCount <= fastAttemptCount; !isInFlight {
			e.offsetsUnsent, e.offsetsTimer = true, setupTimer{}
		}
		// Until the offsets are stored, each retry of the report would only take their airtime.
		report := &m.pending[index]
		report.needsOffsets, m.link.retries.due = true, now.Monotonic+m.getTiming().MaxBackoff()
		return nil
	default:
		if ack.Status == wire.StatusReceipt {
			out.addEvent(EventReceipted, ack.Interval, nil)
		}
		m.awaitOutcome(now, e, ack)
	}
	if found {
		// The acks of each new interval must not keep postponing the retry of an older report.
		previous := m.link.retries
		if m.postponeRetries(now, ack.Status.IsFinal()); previous.attemptCount == 0 && previous.due > now.Monotonic {
			m.link.retries.due = min(m.link.retries.due, previous.due)
		}
	}
	return err
}

// settleReports applies a final ack to each interval that it covers.
func (m *Meter) settleReports(e *epoch, ack wire.Ack, out *Output) error {
	for index := len(m.pending) - 1; index >= 0; index-- {
		if report := &m.pending[index]; report.epoch != e || ack.Interval-report.interval > uint32(ack.EarlierCount) {
			continue
		}
		if ack.Status == wire.StatusIncluded {
			if err := m.handleOffsetsStored(e); err != nil {
				return err
			}
		}
		if err := m.settleReport(index, finalEvents[ack.Status], nil, out); err != nil {
			return err
		}
	}
	return nil
}

func (m *Meter) handleOffsetsStored(e *epoch) error {
	if !e.offsetsUnsent {
		return nil
	}
	e.offsetsUnsent = false
	for index := range m.pending {
		if report := &m.pending[index]; report.epoch == e && report.needsOffsets {
			report.needsOffsets, report.stage, report.due = false, min(report.stage, stageSent), 0
			m.link.retries = retryTimer{}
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
