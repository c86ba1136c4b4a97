package transmit

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/step"
)

// longBacklogCount is the number of reports without an outcome that a slow link can settle within an interval.
const longBacklogCount = 16

// directMode sends each report once, because the fog requests it if it is lost.
type directMode struct{}

func (directMode) sendFirstAttempt(t *Transmitter, now step.Time, report *outbox.Report, out *step.Output) {
	switch {
	case !t.link.IsAnswered(): // The fog may be unable to request the report.
		t.startRetries(now, report)
	case t.link.IsDeferred() && (t.link.GetTiming().IsMultihop() || !t.address.IsValid()):
		// The fog usually asks before such a SendDelay has passed, so the route has probably failed, or the address has
		// changed unnoticed. The fog may also be merely slow, and earlier retries would then collapse the link.
		due := t.link.DrawDeferredRetry(now, report.Interval)
		t.retries = step.RetryTimer{Due: due, AttemptCount: 1}
		t.Timers.ScheduleWakeup(due)
	default:
		report.Due = t.link.DrawRetryTime(now, report.Interval)
		t.Timers.ScheduleWakeup(report.Due)
		t.sendReport(report, out)
		return
	}
	answer := wire.Answer{RetryDelay: t.link.GetRetryDelay(now, t.retries)}
	t.sendOwnAnswer(report, report.GetEpoch().Neighborhood.GetPreferred(), answer, out)
}

func (directMode) needsOwnAttempts(*Transmitter, step.Time, uint32) bool { return false }

// defersOutcomePolls is true for a long backlog, whose outcomes are merely slow. Polls for them would collide with the
// current reports, and make the next report need a reply.
func (directMode) defersOutcomePolls(t *Transmitter) bool {
	return t.outbox.CountReports() > longBacklogCount
}

// handleRequestedReport cancels the first attempt: the fog asks again if the answer is lost.
func (directMode) handleRequestedReport(t *Transmitter, now step.Time, report *outbox.Report) {
	report.Apply(outbox.Transmission)
	report.Due = t.link.DrawRetryTime(now, report.Interval)
}

func (directMode) getRestartSpread(t *Transmitter) time.Duration {
	return min(t.link.GetSchedule().RoundTime, t.link.GetTiming().Deadline/3)
}

func (directMode) listDestinations(
	_ *Transmitter, _ step.Time, _ *contact, _ step.RetryTimer, replica int, _ uint32,
) []int {
	return []int{replica}
}

func (directMode) hasBinding() bool { return false }

func (directMode) delayPoll(*Transmitter, step.Time, *step.RetryTimer) {}

func (directMode) sendKeepalive(*Transmitter, step.Time, *membership.Epoch, int, uint32, *step.Output) {
}

func (directMode) deferAnnouncement(*Transmitter, step.Time, *announcement) bool { return false }

// limitAnnouncementBackoff shortens the backoff while a total may wait for the meter's report. A late total takes a
// meter that no request reaches for dead, unless it announces its address in time.
func (directMode) limitAnnouncementBackoff(t *Transmitter, now step.Time, a *announcement) {
	timing, roundTime := t.link.GetTiming(), t.link.GetSchedule().RoundTime
	if t.outbox.CountReports() == 0 || roundTime == 0 {
		return
	}
	closeAt := now.ConvertToMonotonic(timing.CloseTime(t.GetOpenInterval(now) - 1))
	startAt, limit := now.Monotonic, max(timing.MaxBackoff(), 3*roundTime)
	// The first attempts of a restarted mesh are over by RetryLimit, and its totals wait for the few that were lost.
	if now.Monotonic < closeAt+timing.Deadline+timing.MaxBackoff() {
		startAt, limit = max(startAt, closeAt+timing.RetryLimit()), max(a.minBackoff, t.link.GetRetryTimeout())
	}
	a.timer.Due = min(a.timer.Due, startAt+t.Timers.DrawUpTo(limit))
	t.Timers.ScheduleWakeup(a.timer.Due)
}

func (directMode) expediteAnnouncement(*Transmitter, step.Time, *announcement) {}
