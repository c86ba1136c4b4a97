package transmit

// A poll shows the fog nodes where to reach the meter. A holder's polls also keep a NAT's binding open.

import (
	"cmp"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/link"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/step"
)

// maxPollCount bounds the attempts of one poll.
const maxPollCount = 12

type pollState uint8

const (
	pollIdle pollState = iota
	// pollActive means that a poll is sent at timer.Due.
	pollActive
)

// poll belongs to one neighborhood.
type poll struct {
	timer step.RetryTimer
	state pollState
	// checkedThrough is the last interval for which the meter has decided whether to poll. It is 0 after a start.
	checkedThrough uint32
	// ackExpectedUntil is two timeouts after the last attempt.
	ackExpectedUntil time.Duration
}

// enter is the only function that changes p.state. due is the time of the first attempt.
func (p *poll) enter(next pollState, due time.Duration) {
	p.state, p.timer = next, step.RetryTimer{Due: due}
}

// AwaitsAck reports whether a poll or an announcement to n has no ack yet.
func (t *Transmitter) AwaitsAck(n *membership.Neighborhood) bool {
	c := t.getContact(n)
	return c.poll.state == pollActive || c.announcement != nil
}

// SchedulePoll follows a current ack of e from replica, and sets the next poll as that asks.
func (t *Transmitter) SchedulePoll(
	now step.Time, e *membership.Epoch, replica int, ack wire.Ack, tick time.Duration, out *step.Output,
) {
	c := t.getContact(e.Neighborhood)
	if ack.PollDelay == 0 || !getMode(c.Mode).hasBinding() {
		c.poll.enter(pollIdle, 0)
		return
	}
	c.poll.enter(pollActive, now.Monotonic+time.Duration(ack.PollDelay)*tick)
	getMode(c.Mode).sendKeepalive(t, now, e, replica, ack.Interval, out)
}

// SendPolls polls n when an ack has asked for it, or when the fog may need the meter's share.
func (t *Transmitter) SendPolls(now step.Time, n *membership.Neighborhood, out *step.Output) {
	c, closed := t.getContact(n), t.link.GetLastDueInterval(now)
	p := &c.poll
	e, isFormer := t.findHolderEpoch(n, closed)
	if e != nil && (isFormer || getMode(n.Mode).hasBinding()) {
		t.scheduleHolderPoll(now, p, closed, isFormer)
	}
	p.checkedThrough = closed
	e = cmp.Or(e, n.GetLatestEpoch())
	if p.state != pollActive || !e.HasSlot() || !t.Timers.ExpireOrArm(now, p.timer.Due) {
		return
	}
	interval := max(t.GetOpenInterval(now), 2) - 1
	replica := t.link.StartAttempt(now, &p.timer, n)
	p.ackExpectedUntil = now.Monotonic + 2*t.link.GetRetryTimeout()
	for _, destination := range getMode(n.Mode).listDestinations(t, now, c, p.timer, replica, interval) {
		t.sendPoll(e, destination, interval, out)
	}
	t.link.LimitBackoff(now, &p.timer, interval)
	p.timer.Due = max(p.timer.Due, now.Monotonic+t.Timers.DrawJitter(t.link.GetFallbackSpread()/4))
	if getMode(n.Mode).delayPoll(t, now, &p.timer); p.timer.AttemptCount >= maxPollCount {
		p.enter(pollIdle, 0)
	}
}

// scheduleHolderPoll starts p once for the interval closed, if no report shows the fog where to request the share:
// the meter has left the neighborhood, has just started, or has no reading.
func (t *Transmitter) scheduleHolderPoll(now step.Time, p *poll, closed uint32, isFormer bool) {
	if p.checkedThrough != closed && p.state == pollIdle {
		// After a clock step, the next report may be due sooner than an overdue total needs this holder.
		isAbsent := !t.history.HasReading(closed) && !t.link.IsOverdue(now, closed)
		hasStarted := p.checkedThrough == 0 && t.outbox.CountReports() == 0
		if isFormer || hasStarted || isAbsent {
			spread := t.link.GetRetryTimeout() + t.link.GetSchedule().RoundTime
			p.enter(pollActive, now.Monotonic+t.Timers.DrawJitter(spread))
		}
	}
	timing := t.link.GetTiming()
	nextAt := now.ConvertToMonotonic(timing.CloseTime(closed + 1).Add(timing.Burst()))
	t.Timers.ScheduleWakeup(min(max(nextAt, now.Monotonic+1), now.Monotonic+timing.Interval))
}

func (t *Transmitter) sendPoll(e *membership.Epoch, replica int, interval uint32, out *step.Output) {
	untagged := wire.Poll{Interval: interval}.Append(link.StartDatagram(e.MakeHeader(wire.TypePoll), 0))
	t.link.Send(e.Neighborhood, replica, untagged, out)
}

// findHolderEpoch returns the latest epoch of n whose totals, up to the one after interval, may need the meter's
// share. isFormer means that the meter has left n, so that no report shows its address.
func (t *Transmitter) findHolderEpoch(
	n *membership.Neighborhood, interval uint32,
) (found *membership.Epoch, isFormer bool) {
	isFormer = true
	for _, e := range n.Epochs {
		end := e.GetEnd()
		isFormer = isFormer && interval >= end
		if e.IsHolder() && e.Header.FirstInterval <= interval+1 &&
			(interval < end || interval-end < t.Deployment.Timing.CountRetainedIntervals()) {
			found = e
		}
	}
	return found, isFormer
}
