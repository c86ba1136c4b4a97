package transmit

import (
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/step"
)

// natMode retries each report until it has a reply, and gets past failed replicas by itself, because the fog cannot
// request what is lost. It inherits the rules for announcements, which only a change of the route can leave pending.
type natMode struct{ directMode }

func (natMode) sendFirstAttempt(t *Transmitter, now step.Time, report *outbox.Report, out *step.Output) {
	n := report.GetEpoch().Neighborhood
	t.getContact(n).poll.enter(pollIdle, 0) // The reply says when to poll.
	n.PreferStatedLeader()                  // A dead leader that is not preferred would get half of the retries.
	if t.link.IsOverloaded() {              // After unanswered attempts this one goes to the next replica too.
		t.retryReport(now, report, out)
		return
	}
	t.startRetries(now, report)
	// No replica can request a report that went to a failed leader, and a failover may add at most RadioTimeout to
	// its total. The first timeout is therefore as short as RoundTime allows.
	if roundTime := t.link.GetSchedule().RoundTime; roundTime > 0 {
		timeout := max(t.link.GetTiming().RadioTimeout()*2/3, roundTime/deployment.TimeoutsPerRound)
		t.retries.Due = min(t.retries.Due, now.Monotonic+timeout*5/4)
		t.Timers.ScheduleWakeup(t.retries.Due)
	}
	t.link.LimitBackoff(now, &t.retries, report.Interval)
	// On a full link, a retry during the first attempts would cause further losses. See journal/load-behind-a-nat.md.
	if t.link.GetCongestedTime() > 0 && report.GetEpoch().Header.MemberCount >= deployment.MinDeferringMembers {
		timing := t.link.GetTiming()
		closeAt := min(now.ConvertToMonotonic(timing.CloseTime(report.Interval)), now.Monotonic)
		t.retries.Due = max(t.retries.Due, closeAt+timing.GetDeferredRetry(now.Monotonic-closeAt))
	}
	t.sendReport(report, out)
}

func (natMode) needsOwnAttempts(t *Transmitter, now step.Time, interval uint32) bool {
	return t.link.IsUrgent(now, interval) || t.link.IsOverloaded() && interval+1 == t.GetOpenInterval(now)
}

func (natMode) defersOutcomePolls(*Transmitter) bool { return false }

// handleRequestedReport keeps the first attempt of an urgent report. Only that restarts the retries, and the binding
// may expire before the fog repeats its request.
func (natMode) handleRequestedReport(t *Transmitter, now step.Time, report *outbox.Report) {
	if report.GetStage() != outbox.Encrypted || !t.link.IsUrgent(now, report.Interval) {
		report.Apply(outbox.Transmission)
		return
	}
	report.Due = max(report.Due, now.Monotonic+t.link.DrawBackoff(1))
	t.Timers.ScheduleWakeup(report.Due)
}

// listDestinations copies two retries before the deadline of interval to the preferred replica, because the followers
// may be unable to pass them on. It does not on a slow link. On a full one the replicas take equal turns, because a
// loss is no sign that the preferred one has failed.
func (natMode) listDestinations(
	t *Transmitter, now step.Time, c *contact, timer step.RetryTimer, replica int, interval uint32,
) []int {
	if t.link.GetCongestedTime() > 0 {
		return []int{(c.GetPreferred() + int(timer.AttemptCount) - 1) % len(c.Route.Replicas)}
	}
	if t.link.IsRetryCopied(timer) && replica != c.GetPreferred() && t.link.IsUrgent(now, interval) {
		return []int{replica, c.GetPreferred()}
	}
	return []int{replica}
}

func (natMode) hasBinding() bool { return true }

// delayPoll leaves a link near its capacity to the reports.
func (natMode) delayPoll(t *Transmitter, now step.Time, timer *step.RetryTimer) {
	if congestedTime := t.link.GetCongestedTime(); congestedTime > 0 {
		timer.Due = max(timer.Due, now.Monotonic+t.Timers.DrawUpTo(min(congestedTime, t.link.GetTiming().MaxBackoff())))
	}
}

// sendKeepalive keeps a polling holder's bindings to the leader, and to the replica that would replace it, until the
// cutoff of interval. A new leader could otherwise request no share before the next poll. It sends nothing on a link
// near its capacity.
func (natMode) sendKeepalive(
	t *Transmitter, now step.Time, e *membership.Epoch, replica int, interval uint32, out *step.Output,
) {
	n, timing := e.Neighborhood, t.link.GetTiming()
	if !e.IsHolder() || len(n.Route.Replicas) == 1 || t.link.GetCongestedTime() > 0 ||
		now.Wall.Sub(timing.CloseTime(interval)) >= timing.Cutoff {
		return
	}
	if replica != n.GetPreferred() {
		t.sendPoll(e, n.GetPreferred(), 0, out)
	}
	successor := 0
	if n.GetPreferred() == 0 {
		successor = 1
	}
	t.sendPoll(e, successor, 0, out)
}
