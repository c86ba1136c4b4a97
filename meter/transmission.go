package meter

// What a meter sends unasked. A report goes once, at the meter's time in the spread, and the fog
// asks if it is lost. A meter that the fog may be unable to reach retries until it has a reply.
// Any report without an ack is retried after its deadline, one at a time, newest first.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// stage is how far a report is known to have come.
type stage uint8

const (
	stageUnsent stage = iota
	stageSent
	// stageKnown means that the fog has the report, or will ask for it. A poll then replaces a retry.
	stageKnown
)

// longBacklogCount is the number of reports without an outcome that a slow link can settle within an interval.
const longBacklogCount = 16

// scheduleFirstAttempt follows the encryption of report.
func (m *Meter) scheduleFirstAttempt(now Time, report *pendingReport) {
	timing := m.getTiming()
	closeAt := min(now.convertToMonotonic(timing.CloseTime(report.interval)), now.Monotonic)
	if report.due = closeAt + m.link.sendDelay; m.link.sendDelay > 0 {
		report.due += m.drawJitter(timing.Tick())
	}
	// The fog may have lost the meter's address. On a link near its capacity, acks are merely slow.
	if m.getFallbackSpread() == 0 &&
		slices.ContainsFunc(m.pending, func(other pendingReport) bool { return other.stage == stageSent }) {
		m.link.isAnswered = false
	}
	m.relayReport(now, report)
}

// relayReport replaces the first attempt of report by a handoff, if it can be relayed.
func (m *Meter) relayReport(now Time, report *pendingReport) {
	if (relayHost{m: m, now: now}).addOwnReport(report) {
		report.stage, report.due = stageSent, m.drawRetryTime(now, report.interval)
	}
}

func (m *Meter) isOverdue(now Time, interval uint32) bool {
	timing := m.getTiming()
	return now.Wall.Sub(timing.CloseTime(interval)) >= timing.Deadline
}

// isFuture reports whether interval was recorded by a clock that has since stepped back. No fog node replies to it.
func (m *Meter) isFuture(now Time, interval uint32) bool {
	return m.checkNotFuture(now, interval) != nil
}

// isUrgent reports whether a quick retry can help interval to meet its deadline.
func (m *Meter) isUrgent(now Time, interval uint32) bool {
	return !m.isOverdue(now, interval) && !m.isFuture(now, interval)
}

// needsReply reports whether the fog may be unable to ask for a lost report.
func (m *Meter) needsReply() bool { return m.getLink().HasNAT || !m.link.isAnswered }

// suspectsNewAddress reports whether a first attempt hints at a change that the firmware would not have reported.
// The fog usually asks before a send delay above the burst has passed.
func (m *Meter) suspectsNewAddress() bool {
	return !m.address.IsValid() && m.link.roundTime > 0 && m.link.sendDelay > m.getTiming().Burst()
}

// isRetrying reports whether the attempts of a report go unanswered.
func (m *Meter) isRetrying() bool {
	return !m.link.isAnswered &&
		slices.ContainsFunc(m.pending, func(report pendingReport) bool { return report.epoch != nil })
}

func (m *Meter) sendReports(now Time, out *Output) {
	var retried *pendingReport
	for index := len(m.pending) - 1; index >= 0 && (retried == nil || retried.stage == stageKnown ||
		m.isFuture(now, retried.interval)); index-- {
		report := &m.pending[index]
		switch {
		case report.epoch == nil || !m.expireOrArmTimer(now, report.due):
		case report.stage == stageUnsent && !m.isOverdue(now, report.interval):
			m.sendFirstAttempt(now, report, out)
		case retried == nil || report.due < retried.due || m.isFuture(now, retried.interval):
			retried = report // The polls for totals without an outcome recur, and must not starve older reports.
		}
	}
	if retried == nil || !m.expireOrArmTimer(now, m.link.retries.due) {
		return
	}
	e, timer := retried.epoch, &m.link.retries
	if m.isOverdue(now, retried.interval) && m.deferWhileRelaying(now, &timer.due, m.getRelaySpread(now)) {
		return
	}
	// The outcomes of a long backlog are merely slow. Polls for them must not collide with the
	// current reports, or make the next report need a reply.
	if retried.stage != stageKnown || m.getLink().HasNAT || len(m.pending) <= longBacklogCount {
		m.link.isAnswered = false
	} else if !m.expireOrArmIdleTimer(now, &timer.due) {
		return
	}
	replica := m.startAttempt(now, timer, e.neighborhood)
	var retryDelay uint16
	if m.isUrgent(now, retried.interval) {
		m.limitBackoff(now, timer, retried.interval)
		retryDelay = m.getRetryDelay(now, *timer)
	} else {
		retryDelay = m.scheduleOverdueRetry(now, timer, retried.interval)
	}
	m.scheduleWakeup(timer.due)
	for _, destination := range m.listDestinations(now, e.neighborhood, *timer, replica, retried.interval) {
		if retried.stage == stageKnown {
			m.emitPoll(e, destination, retried.interval, out)
		} else {
			m.emitOwnAnswer(retried, destination, wire.Answer{RetryDelay: retryDelay}, out)
		}
	}
}

func (m *Meter) sendFirstAttempt(now Time, report *pendingReport, out *Output) {
	if n := report.epoch.neighborhood; m.getLink().HasNAT {
		n.poll.isActive = false // The reply says when to poll.
		if n.hasStatedLeader {  // If the leader is dead and not preferred, it gets half of the retries.
			n.leader = n.statedLeader
		}
	}
	e, replica := report.epoch, int(report.epoch.neighborhood.leader)
	if report.stage = stageSent; m.needsReply() {
		m.link.retries = retryTimer{}
		m.startAttempt(now, &m.link.retries, e.neighborhood)
		m.expediteFirstRetry(now)
		m.limitBackoff(now, &m.link.retries, report.interval)
	} else if m.suspectsNewAddress() { // The fog may merely be slow, so it gets a round to ask.
		round := m.link.roundTime
		m.link.retries = retryTimer{due: now.Monotonic + round + m.drawJitter(round/3), attemptCount: 1}
		m.scheduleWakeup(m.link.retries.due)
	} else {
		report.due = m.drawRetryTime(now, report.interval)
		m.scheduleWakeup(report.due)
	}
	if (m.needsReply() || m.suspectsNewAddress()) && !m.getLink().HasNAT {
		m.emitOwnAnswer(report, replica, wire.Answer{RetryDelay: m.getRetryDelay(now, m.link.retries)}, out)
		return
	}
	body := m.loadReport(report)
	datagram := m.finishDatagram(e.neighborhood, replica,
		body.Append(startDatagram(e.makeHeader(wire.TypeReport), len(body.Payload))))
	datagram.IsReport, datagram.Interval = true, report.interval
	out.Datagrams = append(out.Datagrams, datagram)
}

// emitOwnAnswer sends report unasked, with the other fields of answer.
func (m *Meter) emitOwnAnswer(report *pendingReport, replica int, answer wire.Answer, out *Output) {
	answer.Interval, answer.Reports = report.interval, []wire.Report{m.loadReport(report)}
	m.emitAnswer(report.epoch.neighborhood, replica, report.epoch.makeHeader(wire.TypeAnswer), &answer, out)
}

// postponeRetries follows an ack, or a request for the backlog. The fog is working, and asks for what it lacks.
// isFinal means that the next report, if any, needs only its ack too.
func (m *Meter) postponeRetries(now Time, isFinal bool) {
	if m.getLink().HasNAT && len(m.pending) > 0 && m.pending[len(m.pending)-1].stage == stageSent &&
		m.isUrgent(now, m.pending[len(m.pending)-1].interval) {
		return
	}
	delay := m.getTiming().RadioTimeout()/4 + m.getCongestedTime() + m.getFallbackSpread()
	if !isFinal {
		delay += m.getTiming().KeepalivePeriod()
	}
	m.link.retries = retryTimer{due: now.Monotonic + delay + m.drawJitter(2*delay)}
}

// endMeasurement follows the first final ack since the start. Earlier retry times allowed for any link.
func (m *Meter) endMeasurement(now Time) {
	m.link.isMeasured = true
	for index := range m.pending {
		if report := &m.pending[index]; m.relay != nil && report.stage == stageSent {
			report.due = min(report.due, m.drawRetryTime(now, report.interval))
		}
	}
}

// awaitOutcome follows an ack without an outcome. It covers the earlier intervals that have none
// either, so a neighborhood that stays below its floor causes no polls.
func (m *Meter) awaitOutcome(now Time, e *epoch, ack wire.Ack) {
	timing := m.getTiming()
	nextContactAt := now.Monotonic + timing.Interval*3/2 + m.drawJitter(timing.Interval/4)
	for index := range m.pending {
		report := &m.pending[index]
		isCovered := ack.Interval-report.interval <= uint32(ack.EarlierCount) && report.stage != stageUnsent
		if report.epoch != e || report.interval != ack.Interval && !isCovered {
			continue
		}
		if report.stage == stageUnsent && m.getLink().HasNAT && m.isUrgent(now, report.interval) {
			continue // The ack has answered a poll, and the binding may expire before the fog asks.
		}
		if report.stage, report.due = stageKnown, nextContactAt; !m.isOverdue(now, report.interval) {
			report.due = m.drawRetryTime(now, report.interval)
		}
	}
}
