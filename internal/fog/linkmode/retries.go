package linkmode

// A meter behind a NAT, or at an address that the leader does not know, gets no request. It retries by itself, so a
// total waits for those retries. See journal/meters-behind-a-nat.md.

import (
	"cmp"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

const (
	// Retries count as having stopped after a gap of the retry period divided by retryGapDivisor.
	retryGapDivisor = 8
	// MaxMoveCount is the highest meterCount of HaveMoved.
	MaxMoveCount = 8
)

// Retries is what the meters that have sent unasked show about those that have yet to.
type Retries struct {
	period retryPeriod
	// arrivedAt is the time of the last report that was overdue, or came from an unresponsive meter.
	arrivedAt time.Duration
	// moves holds the last MaxMoveCount meters that have got a new address, oldest first.
	moves []move
}

// retryPeriod holds the longest Answer.RetryDelay of this interval, which is that of meter, and the longest of any
// other meter.
type retryPeriod struct {
	meter           link.Meter
	longest, second time.Duration
}

type move struct {
	meter   link.Meter
	movedAt time.Duration
}

func newRetries() Retries { return Retries{arrivedAt: wakeup.MinTime} }

// AddDelay records that meter has stated delay as its Answer.RetryDelay.
func (r *Retries) AddDelay(meter link.Meter, delay time.Duration) {
	p := &r.period
	if meter != p.meter {
		p.second = max(p.second, min(p.longest, delay))
	}
	if delay > p.longest {
		p.meter, p.longest = meter, delay
	}
}

// GetStatedPeriod ignores the longest delay once another meter has stated one, so that a faulty meter delays no total.
func (r *Retries) GetStatedPeriod() time.Duration { return cmp.Or(r.period.second, r.period.longest) }

// AddArrival records a report that is overdue, or from an unresponsive meter.
func (r *Retries) AddArrival(now time.Duration) { r.arrivedAt = now }

// GetArrivalTime returns the time of the last AddArrival, or wakeup.MinTime.
func (r *Retries) GetArrivalTime() time.Duration { return r.arrivedAt }

// AddMove records that meter has got a new address.
func (r *Retries) AddMove(meter link.Meter, now time.Duration) {
	r.moves = slices.DeleteFunc(r.moves, func(other move) bool { return other.meter == meter })
	r.moves = append(r.moves[max(len(r.moves)+1-MaxMoveCount, 0):], move{meter, now})
}

// HaveMoved reports whether meterCount different meters have got a new address from since on.
func (r *Retries) HaveMoved(meterCount int, since time.Duration) bool {
	return len(r.moves) >= meterCount && r.moves[len(r.moves)-meterCount].movedAt >= since
}

// StartInterval discards the stated delays, unless a late total may still wait for retries with them.
func (p *Policy) StartInterval() {
	p.startOverloadInterval()
	r := &p.Retries
	if period := r.GetStatedPeriod(); p.mesh.GetTime()-r.arrivedAt >= period || period > p.timing.Interval {
		r.period = retryPeriod{}
	}
}

// GetRetryTime returns the time in which a meter that needs a reply makes three attempts.
func (p *Policy) GetRetryTime() time.Duration {
	backoff := max(p.timing.RadioTimeout(), p.mesh.GetTimeout())
	for index := range p.mesh.CountCollectors() {
		load := p.mesh.GetLoad(index)
		backoff = max(backoff, max(p.GetRoundTime(load), p.GetPollTime(load))/deployment.TimeoutsPerRound)
	}
	return 4 * backoff
}

// getAttemptsEnd returns the time after a close by which a live meter has made three attempts.
func (p *Policy) getAttemptsEnd() time.Duration { return p.GetRetryStart() + p.GetRetryTime() }

// getRetryPeriod returns the time within which every meter with an overdue report makes two attempts.
func (p *Policy) getRetryPeriod() time.Duration {
	return max(p.Retries.GetStatedPeriod(), p.timing.MaxBackoff())
}

// getOutageRetryEnd returns the time by which the meters of a timely total have retried after the last outage. Their
// backoff has grown with the part of that outage in which they still had attempts to make.
func (p *Policy) getOutageRetryEnd(t Total) time.Duration {
	startAt, endAt := p.mesh.GetLastOutage()
	overlap := min(t.GetCloseTime()+p.getAttemptsEnd(), endAt) - startAt
	return endAt + min(overlap, max(p.GetRetryTime(), p.Retries.GetStatedPeriod()))*3/2
}

// getWaitStart returns the time from which a late total waits for retries. returnedAt is that at which the meters with
// which it meets its floor have returned, or wakeup.Never.
func (p *Policy) getWaitStart(returnedAt time.Duration) time.Duration {
	_, endAt := p.mesh.GetLastOutage()
	return max(min(returnedAt, p.mesh.GetTime()), endAt)
}

// getLateRetryEnd returns the end of a late total's wait, from since on, for meters that retry within period.
func (p *Policy) getLateRetryEnd(t Total, since, period time.Duration) time.Duration {
	// Meters may return one by one, but the end of an outage is the same for all.
	retryEnd := since + period
	if startAt, endAt := p.mesh.GetLastOutage(); endAt > t.GetCloseTime() && endAt-startAt > period {
		retryEnd = max(endAt+period, since+period/4)
	}
	// The wait goes on while reports keep arriving, but each meter sends at the latest with its next reading.
	retryEnd = max(retryEnd, p.Retries.arrivedAt+period/retryGapDivisor)
	attemptsEnd := p.getAttemptsEnd()
	nextCloseAt := p.mesh.GetCloseTime(p.mesh.GetIntervalAt(since - min(attemptsEnd, p.timing.Deadline)))
	return min(retryEnd, max(nextCloseAt+attemptsEnd, since+p.timing.Cutoff))
}
