package deployment

import (
	"fmt"
	"math"
	"time"
)

// RetainedIntervals is the number of intervals for which meters keep their
// reports and responses: 7 days of 15 minutes. An older pending total expires.
const RetainedIntervals = 672

// RouteDelayIntervals is the number of intervals in which meters learn a route: one to be
// told of it, one to fetch it, and one to spare.
const RouteDelayIntervals = 3

// TimeoutsPerRound is the ratio of the round time in an ack to a meter's first backoff.
const TimeoutsPerRound = 6

// Timing fixes the interval grid, and every protocol timeout scales with it.
// Interval n covers [n*Interval, (n+1)*Interval) since the Unix epoch.
type Timing struct {
	Interval time.Duration `yaml:"interval"`
	// Cutoff is the time after the close at which fog nodes stop waiting for
	// missing meters, if the privacy floor is met.
	Cutoff time.Duration `yaml:"cutoff"`
	// Deadline is the time after the close by which the outcome is readable.
	Deadline time.Duration `yaml:"deadline"`
}

// DefaultTiming returns the timing of a production deployment.
func DefaultTiming() Timing {
	return Timing{Interval: 15 * time.Minute, Cutoff: 45 * time.Second, Deadline: 120 * time.Second}
}

// Validate returns an error that names the first invalid field.
func (t Timing) Validate() error {
	switch {
	case t.Interval < time.Second:
		return fmt.Errorf("timing.interval is %s, expected at least 1s", t.Interval)
	case t.Cutoff < 100*time.Millisecond:
		return fmt.Errorf("timing.cutoff is %s, expected at least 100ms", t.Cutoff)
	case t.Deadline <= t.Cutoff:
		return fmt.Errorf("timing.deadline is %s, expected more than timing.cutoff (%s)", t.Deadline, t.Cutoff)
	}
	return nil
}

// IntervalAt returns the number of the interval that contains instant.
func (t Timing) IntervalAt(instant time.Time) uint32 {
	return uint32(min(max(instant.Sub(time.Unix(0, 0))/t.Interval, 0), math.MaxUint32))
}

// StartTime returns the first instant of interval, in UTC.
func (t Timing) StartTime(interval uint32) time.Time {
	seconds, nanoseconds := int64(t.Interval/time.Second), int64(t.Interval%time.Second)
	return time.Unix(int64(interval)*seconds, int64(interval)*nanoseconds).UTC()
}

// CloseTime returns the first instant after interval, in UTC.
func (t Timing) CloseTime(interval uint32) time.Time { return t.StartTime(interval).Add(t.Interval) }

// Tick is the unit of the times in an ack, and of the link's constants: 1 s by default.
func (t Timing) Tick() time.Duration { return t.Deadline / 120 }

// RadioTimeout is the time after which an unanswered datagram counts as lost, where no
// round trip has been measured: 3 s by default.
func (t Timing) RadioTimeout() time.Duration { return min(t.Cutoff/15, 3*t.Tick()) }

// Burst is the time after the close by which a healthy meter has its reading: 30 s by default.
func (t Timing) Burst() time.Duration { return min(t.Cutoff*2/3, 30*t.Tick()) }

// HeadTimeout returns the period after a close in which the heads that no request has reached send their own reports.
// On a link with roundTime, the fog has asked most heads by its start.
func (t Timing) HeadTimeout(roundTime time.Duration) (start, end time.Duration) {
	start = min(max(roundTime*4/5, t.Burst()+t.RadioTimeout()), t.Cutoff)
	return start, min(start+max(roundTime/TimeoutsPerRound, t.RadioTimeout()), t.RetryLimit())
}

// IdlePeriod returns the part of each interval, as offsets from its start, in which no total is
// collected: from the deadline to just before the close, or the last eighth if that is longer.
func (t Timing) IdlePeriod() (start, end time.Duration) {
	start = min(t.Deadline, t.Interval-t.Interval/8)
	return start, t.Interval - min(t.RadioTimeout(), (t.Interval-start)/4)
}

// KeepalivePeriod is the time for which a NAT is assumed to keep a binding: 20 s by default.
func (t Timing) KeepalivePeriod() time.Duration { return t.Burst() * 2 / 3 }

// BindingTime is the time after a meter's datagram for which it is taken to be reachable behind a NAT. A poll is due
// after one KeepalivePeriod, and may be delayed.
func (t Timing) BindingTime() time.Duration { return t.KeepalivePeriod() * 5 / 4 }

// MaxBackoff is the longest delay between two attempts near the deadline: 30 s by default.
func (t Timing) MaxBackoff() time.Duration { return t.Deadline / 4 }

// RetryLimit is the time after the close from which a report would probably miss the last seal that meets the
// deadline: 95 s by default.
func (t Timing) RetryLimit() time.Duration { return t.Deadline - (t.Deadline-t.Cutoff)/3 }

// WithholdDelay is the time after the close at which a total below the privacy
// floor is withheld. It leaves time to commit the outcome by the deadline:
// 112.5 s by default.
func (t Timing) WithholdDelay() time.Duration { return t.Deadline - (t.Deadline-t.Cutoff)/10 }

// SkewTolerance is how far a correct clock may be ahead of another: 11.25 s by default.
func (t Timing) SkewTolerance() time.Duration { return t.Cutoff / 4 }
