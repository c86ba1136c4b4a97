// Package transmit decides what a meter sends unasked: reports, share offsets, polls and announcements of its address.
// It owns their timers.
//
// A report goes once, at the meter's time in the spread, and the fog requests it if it is lost. A meter that the fog
// may be unable to reach retries until it has a reply. Any report without an ack is retried after its deadline, one at
// a time, newest first. The rules that depend on the link mode are in direct.go, relayed.go and nat.go.
package transmit

import (
	"fmt"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/history"
	"fogsum.example/fogsum/meter/internal/link"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/relay"
	"fogsum.example/fogsum/meter/internal/step"
)

// mode has the rules that depend on the link mode.
type mode interface {
	// These follow the mode of the current neighborhood.

	sendFirstAttempt(t *Transmitter, now step.Time, report *outbox.Report, out *step.Output)
	// needsOwnAttempts reports whether the total of interval can get the report only by the meter's own attempts.
	needsOwnAttempts(t *Transmitter, now step.Time, interval uint32) bool
	// defersOutcomePolls reports whether the polls for Known reports wait for an idle period.
	defersOutcomePolls(t *Transmitter) bool
	// handleRequestedReport follows an answer that carries report.
	handleRequestedReport(t *Transmitter, now step.Time, report *outbox.Report)
	// getRestartSpread returns the least period over which a restarted mesh spreads its announcements.
	getRestartSpread(t *Transmitter) time.Duration

	// These follow the mode of the neighborhood that gets the datagram.

	// listDestinations returns the route indexes for the attempt that timer has just counted, and that has selected
	// replica. interval is that of the report or the poll.
	listDestinations(
		t *Transmitter, now step.Time, c *contact, timer step.RetryTimer, replica int, interval uint32,
	) []int
	// hasBinding reports whether the fog replies to the source of each datagram, for a limited time. Holders then
	// poll, nobody announces an address, and Ack.PollDelay is the time of the next poll.
	hasBinding() bool
	// delayPoll lengthens the backoff of a poll.
	delayPoll(t *Transmitter, now step.Time, timer *step.RetryTimer)
	// sendKeepalive follows a current ack of interval from replica.
	sendKeepalive(t *Transmitter, now step.Time, e *membership.Epoch, replica int, interval uint32, out *step.Output)
	// deferAnnouncement reports whether a, which is due, must wait, and then moves its timer.
	deferAnnouncement(t *Transmitter, now step.Time, a *announcement) bool
	// limitAnnouncementBackoff follows an attempt of a.
	limitAnnouncementBackoff(t *Transmitter, now step.Time, a *announcement)
	// expediteAnnouncement may shorten the delay before the first attempt of a.
	expediteAnnouncement(t *Transmitter, now step.Time, a *announcement)
}

func getMode(linkMode membership.LinkMode) mode {
	return [...]mode{
		membership.Direct: directMode{}, membership.Relayed: relayedMode{}, membership.NAT: natMode{},
	}[linkMode]
}

// Transmitter sends the reports of the outbox.
type Transmitter struct {
	*device.Device
	directory *membership.Directory
	history   *history.History
	outbox    *outbox.Outbox
	link      *link.Link
	// relay is nil without a Topology.
	relay *relay.Relay

	// retries is shared by all reports, so that a backlog does not multiply the load.
	retries  step.RetryTimer
	contacts membership.Table[contact]
	// address is not valid before SetLocalAddress.
	address netip.AddrPort
	// requestedInterval is that of SetRequestedInterval.
	requestedInterval uint32
}

// contact has the timers of the datagrams that show the fog nodes of one neighborhood where to reach the meter.
type contact struct {
	*membership.Neighborhood
	poll poll
	// announcement is nil unless the fog nodes have yet to learn the address of the meter.
	announcement *announcement
}

// New returns a transmitter whose timers are due. reportRelay may be nil.
func New(
	directory *membership.Directory, readings *history.History, reports *outbox.Outbox, fogLink *link.Link,
	reportRelay *relay.Relay,
) *Transmitter {
	return &Transmitter{
		Device: directory.Device, directory: directory, history: readings, outbox: reports, link: fogLink,
		relay: reportRelay,
	}
}

func (t *Transmitter) getCurrentMode() mode { return getMode(t.directory.GetMode()) }

func (t *Transmitter) getContact(n *membership.Neighborhood) *contact {
	c := t.contacts.Get(n)
	c.Neighborhood = n
	return c
}

// ScheduleFirstAttempt follows the encryption of report, which need not be in the outbox yet.
func (t *Transmitter) ScheduleFirstAttempt(now step.Time, report *outbox.Report) {
	timing, sendDelay := t.link.GetTiming(), t.link.GetSchedule().SendDelay
	closeAt := min(now.ConvertToMonotonic(timing.CloseTime(report.Interval)), now.Monotonic)
	if report.Due = closeAt + sendDelay; sendDelay > 0 {
		report.Due += t.Timers.DrawJitter(timing.Tick())
	}
	// If an earlier report has no ack, the fog may have lost the meter's address. On a link near its capacity, acks
	// are merely slow.
	if t.link.GetFallbackSpread() == 0 &&
		t.outbox.HasReport(func(other *outbox.Report) bool { return other.GetStage() == outbox.Sent }) {
		t.link.Apply(link.ReplyMissed)
	}
	t.relayReport(now, report)
}

// IsRetrying reports whether the attempts of a report go unanswered.
func (t *Transmitter) IsRetrying() bool {
	return !t.link.IsAnswered() &&
		t.outbox.HasReport(func(report *outbox.Report) bool { return report.GetStage() != outbox.AwaitingRoster })
}

// CountRetries returns the number of unanswered attempts of the reports.
func (t *Transmitter) CountRetries() int { return int(t.retries.AttemptCount) }

// ResetRetries ends the backoff of the reports, whose cause is gone.
func (t *Transmitter) ResetRetries() { t.retries = step.RetryTimer{} }

// SendReports makes the first attempts that are due, and at most one retry.
func (t *Transmitter) SendReports(now step.Time, out *step.Output) {
	var retried *outbox.Report
	for report := range t.outbox.IterateNewestFirst {
		// The polls for a Known report recur, and no fog node replies to a future one. Neither may starve
		// older reports.
		if retried != nil && retried.GetStage() != outbox.Known && !t.IsFuture(now, retried.Interval) {
			break
		}
		switch {
		case report.GetStage() == outbox.AwaitingRoster || !t.Timers.ExpireOrArm(now, report.Due):
		case report.GetStage() == outbox.Encrypted && !t.link.HasMissedSendTime(now, report.Interval):
			report.Apply(outbox.Transmission)
			t.getCurrentMode().sendFirstAttempt(t, now, report, out)
		case retried == nil || report.Due < retried.Due || t.IsFuture(now, retried.Interval):
			retried = report
		}
	}
	if retried != nil && t.Timers.ExpireOrArm(now, t.retries.Due) {
		t.retryReport(now, retried, out)
	}
}

// retryReport sends report again, or a poll for its outcome.
func (t *Transmitter) retryReport(now step.Time, report *outbox.Report, out *step.Output) {
	e, timer, isPoll := report.GetEpoch(), &t.retries, report.GetStage() == outbox.Known
	if t.link.IsOverdue(now, report.Interval) && t.link.DeferRouted(now, &timer.Due, t.link.GetRelaySpread(now)) {
		return
	}
	if !isPoll || !t.getCurrentMode().defersOutcomePolls(t) {
		t.link.Apply(link.ReplyMissed)
	} else if !t.link.ExpireOrArmIdle(now, &timer.Due, 0) {
		return
	}
	replica := t.link.StartAttempt(now, timer, e.Neighborhood)
	var retryDelay uint16
	if t.link.IsUrgent(now, report.Interval) && !t.link.IsOverloaded() {
		t.link.LimitBackoff(now, timer, report.Interval)
		retryDelay = t.link.GetRetryDelay(now, *timer)
	} else {
		retryDelay = t.link.ScheduleOverdueRetry(now, timer, report.Interval)
	}
	t.Timers.ScheduleWakeup(timer.Due)
	c := t.getContact(e.Neighborhood)
	for _, destination := range getMode(c.Mode).listDestinations(t, now, c, *timer, replica, report.Interval) {
		if isPoll {
			t.sendPoll(e, destination, report.Interval, out)
		} else {
			t.sendOwnAnswer(report, destination, wire.Answer{RetryDelay: retryDelay}, out)
		}
	}
}

// startRetries counts the first attempt of a report that needs a reply.
func (t *Transmitter) startRetries(now step.Time, report *outbox.Report) {
	t.retries = step.RetryTimer{}
	t.link.StartAttempt(now, &t.retries, report.GetEpoch().Neighborhood)
}

// sendReport sends report to the preferred replica, in the shortest datagram.
func (t *Transmitter) sendReport(report *outbox.Report, out *step.Output) {
	e, body := report.GetEpoch(), t.outbox.LoadPayload(report)
	untagged := body.Append(link.StartDatagram(e.MakeHeader(wire.TypeReport), len(body.Payload)))
	datagram := t.link.Send(e.Neighborhood, e.Neighborhood.GetPreferred(), untagged, out)
	datagram.IsReport, datagram.Interval = true, report.Interval
}

// maxRunReportCount covers the readings that a meter can encrypt without a reply. In a retry run they travel together,
// because the fog would need an exchange for the older ones, on a link that has just failed to carry them.
const maxRunReportCount = 3

// sendOwnAnswer sends report unasked, with the other fields of answer.
func (t *Transmitter) sendOwnAnswer(report *outbox.Report, replica int, answer wire.Answer, out *step.Output) {
	e := report.GetEpoch()
	answer.Interval, answer.Reports = report.Interval, []wire.Report{t.outbox.LoadPayload(report)}
	maxCount := min(maxRunReportCount, wire.GetMaxOwnCount(e.Scheme.Sizes().Report))
	for age := uint32(1); int(age) < maxCount && t.link.HasRetryRuns(); age++ {
		if older := t.outbox.FindEncrypted(e, report.Interval-age); older != nil && older.GetStage() != outbox.Known {
			older.Apply(outbox.Transmission)
			answer.Reports = append(answer.Reports, t.outbox.LoadPayload(older))
		}
	}
	t.link.SendAnswer(e.Neighborhood, replica, e.MakeHeader(wire.TypeAnswer), &answer, out)
}

// HandleRequestedReport follows an answer that carries report.
func (t *Transmitter) HandleRequestedReport(now step.Time, report *outbox.Report) {
	t.getCurrentMode().handleRequestedReport(t, now, report)
}

// PostponeRetries follows an ack, or a request for the backlog: the fog is working, and requests what it lacks.
// isFinal means that the next report, if any, needs only its ack too.
func (t *Transmitter) PostponeRetries(now step.Time, isFinal bool) {
	if newest := t.outbox.GetNewest(); newest != nil && newest.GetStage() == outbox.Sent &&
		t.getCurrentMode().needsOwnAttempts(t, now, newest.Interval) {
		return
	}
	timing := t.link.GetTiming()
	delay := timing.RadioTimeout()/4 + t.link.GetCongestedTime() + t.link.GetFallbackSpread()
	if !isFinal {
		delay += timing.KeepalivePeriod()
	}
	t.retries = step.RetryTimer{Due: now.Monotonic + delay + t.Timers.DrawJitter(2*delay)}
}

// PostponeRetriesForRequest is PostponeRetries after an answer with overdue reports. A link without spare capacity may
// need most of an interval for the other meters' answers, and unasked retries would collapse it meanwhile.
func (t *Transmitter) PostponeRetriesForRequest(now step.Time) {
	if t.PostponeRetries(now, false); t.link.GetFallbackSpread() > 0 {
		interval := t.link.GetTiming().Interval
		t.retries.Due = max(t.retries.Due, now.Monotonic+interval/2+t.Timers.DrawJitter(interval/2))
	}
}

// PostponeRetriesForAck is PostponeRetries after the ack of a pending report. It does not lengthen an earlier
// postponement, because the acks of each new interval would then keep an older report from its retry.
func (t *Transmitter) PostponeRetriesForAck(now step.Time, isFinal bool) {
	previous := t.retries
	if t.PostponeRetries(now, isFinal); previous.AttemptCount == 0 && previous.Due > now.Monotonic {
		t.retries.Due = min(t.retries.Due, previous.Due)
	}
}

// HandleFinalAck follows the final ack of a pending report. The first one shortens a relay's retry times, which
// allowed for any mesh before the fog had measured this one.
func (t *Transmitter) HandleFinalAck(now step.Time) {
	if t.link.IsMeasured() {
		return
	}
	t.link.Apply(link.FinalAckReceived)
	for report := range t.outbox.IterateOldestFirst {
		if t.relay != nil && report.GetStage() == outbox.Sent {
			report.Due = min(report.Due, t.link.DrawRetryTime(now, report.Interval))
		}
	}
}

// AwaitOutcome follows an ack of e without an outcome. It covers the Ack.EarlierCount intervals that have none either,
// so a neighborhood that stays below its floor causes no polls.
func (t *Transmitter) AwaitOutcome(now step.Time, e *membership.Epoch, ack wire.Ack) {
	timing := t.link.GetTiming()
	nextContactAt := now.Monotonic + timing.Interval*3/2 + t.Timers.DrawJitter(timing.Interval/4)
	for report := range t.outbox.IterateOldestFirst {
		isUnsent := report.GetStage() == outbox.Encrypted
		isCovered := ack.Interval-report.Interval <= uint32(ack.EarlierCount) && !isUnsent
		if report.GetEpoch() != e || report.Interval != ack.Interval && !isCovered {
			continue
		}
		// The ack may have answered a poll from before the first attempt. The NAT's binding may then expire before the
		// fog asks for the report.
		mayAnswerPoll := isUnsent ||
			ack.Status == wire.StatusPending && now.Monotonic < t.getContact(e.Neighborhood).poll.ackExpectedUntil
		if mayAnswerPoll && t.getCurrentMode().needsOwnAttempts(t, now, report.Interval) {
			continue
		}
		report.Apply(outbox.Acknowledgment)
		if report.Due = nextContactAt; !t.link.IsOverdue(now, report.Interval) && !t.link.IsOverloaded() {
			report.Due = t.link.DrawRetryTime(now, report.Interval)
		}
	}
}

// CheckInvariants checks the polls and announcements.
func (t *Transmitter) CheckInvariants() error {
	if err := t.relay.CheckInvariants(); err != nil {
		return err
	}
	for _, n := range t.directory.Neighborhoods {
		c := t.getContact(n)
		if c.poll.state == pollActive && c.poll.timer.AttemptCount >= maxPollCount {
			return fmt.Errorf("poll of neighborhood %d is active after %d attempts",
				n.GetID(), c.poll.timer.AttemptCount)
		}
	}
	for e := range t.directory.IterateEpochs {
		if e.HasUnsentOffsets && !e.HasSlot() {
			return fmt.Errorf("epoch %d has unsent offsets, but no slot", e.Header.Epoch)
		}
	}
	return nil
}
