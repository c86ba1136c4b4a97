package link

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/meter/internal/step"
)

// directMode relies on the fog to request what it lacks. The unasked retries of a whole collector may therefore take
// only a small part of the link.
type directMode struct{}

// maxCurrentReportCount is the number of pending reports above which a meter has a backlog.
const maxCurrentReportCount = 2

func (directMode) getFallbackSpread(l *Link) time.Duration {
	// A backlog uses up the spare capacity.
	if l.schedule.hasSpareCapacity(l.GetTiming().Burst()) && l.outbox.CountReports() <= maxCurrentReportCount {
		return 0
	}
	return computeFallbackSpread(l.GetTiming(), estimateRoundTime(l))
}

// estimateRoundTime assumes a full link if an outage began before the fog could measure it.
func estimateRoundTime(l *Link) time.Duration {
	if !l.isMeasured && l.outbox.CountReports() > maxCurrentReportCount {
		return max(l.schedule.RoundTime, l.GetTiming().Burst())
	}
	return l.schedule.RoundTime
}

func computeFallbackSpread(timing deployment.Timing, roundTime time.Duration) time.Duration {
	const roundCount = 6
	return min(roundCount*max(roundTime-timing.Burst()/3-timing.Tick(), 0), timing.Interval/3)
}

func (directMode) getRetryWindow(l *Link) retryWindow {
	spread := l.GetFallbackSpread()
	if l.isMeasured && spread == 0 { // Acks are prompt, so without one the fog has probably lost the meter's address.
		return retryWindow{length: l.GetTiming().MaxBackoff()}
	}
	// Earlier retries would collapse an overloaded link.
	return retryWindow{delay: spread, length: l.GetTiming().Deadline, ackTime: l.schedule.RoundTime}
}

func (directMode) getOverdueDelay(l *Link, _ step.Time, _ uint32, age time.Duration) time.Duration {
	return max(age/4, 3*l.GetFallbackSpread())
}

func (directMode) scheduleOverdueRetry(l *Link, now step.Time, timer *step.RetryTimer, interval uint32) uint16 {
	timer.Due = now.Monotonic + l.Timers.DrawUpTo(l.GetOverdueBackoff(now, interval))
	return l.GetRetryDelay(now, *timer)
}

// deferredRetryTicks bounds the time between the retries of a deferred report, until Timing.RetryLimit.
const deferredRetryTicks = 8

// IsDeferred reports whether a fog node without a NAT means to request each report before its first attempt.
func (l *Link) IsDeferred() bool {
	return l.schedule.RoundTime > 0 && l.schedule.SendDelay > l.GetTiming().Burst()
}

// DrawDeferredRetry returns the time of the first retry of a deferred report. By then the fog has usually asked every
// meter that it can reach.
func (l *Link) DrawDeferredRetry(now step.Time, interval uint32) time.Duration {
	timing := l.GetTiming()
	period, closeAt := deferredRetryTicks*timing.Tick(), now.ConvertToMonotonic(timing.CloseTime(interval))
	return max(now.Monotonic+period, closeAt+timing.Deadline*3/5) + l.Timers.DrawJitter(period)
}

// limitBackoff sends a deferred report soon after the repair of its route. A request could follow that only once the
// border router knows the route, and the requests to all absent meters have timed out.
func (directMode) limitBackoff(l *Link, now step.Time, timer *step.RetryTimer, interval uint32) {
	timing := l.GetTiming()
	age := now.Wall.Sub(timing.CloseTime(interval))
	if l.IsDeferred() && timing.IsMultihop() && age >= timing.Deadline*3/5 && age < timing.RetryLimit() {
		timer.Due = min(timer.Due, now.Monotonic+l.Timers.DrawUpTo(deferredRetryTicks*timing.Tick()))
	}
}

func (directMode) deferRouted(*Link, step.Time, *time.Duration, time.Duration) bool { return false }
