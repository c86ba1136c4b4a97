package deployment

import (
	"fmt"
	"math"
	"time"
)

// Retention is the time for which meters keep their reports and responses. An older pending total expires.
const Retention = 7 * 24 * time.Hour

// DefaultRetainedIntervals is Retention in intervals of the default length. Under cluster version 4, and in the meters
// of its release, it applies at every interval length.
const DefaultRetainedIntervals = 672

const (
	defaultInterval = 15 * time.Minute
	// minProductionInterval bounds the number of intervals in Retention, and with it a meter's storage and flash wear.
	// Shorter intervals are for trials, which compress time.
	minProductionInterval = 5 * time.Minute
)

// RouteDelayIntervals is the number of intervals in which meters learn a route: one to be
// told of it, one to fetch it, and one to spare.
const RouteDelayIntervals = 3

// TimeoutsPerRound is the ratio of the round time in an ack to a meter's first backoff.
const TimeoutsPerRound = 6

// MinDeferringMembers is the size of the smallest neighborhood whose meters use Timing.GetDeferredRetry. In a smaller
// one most meters are holders, so a long round time is that of their polls, and the link is idle after the burst.
const MinDeferringMembers = 128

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
	return Timing{Interval: defaultInterval, Cutoff: 45 * time.Second, Deadline: 120 * time.Second}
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

// CountIntervals returns the number of intervals that stand for period, rounded up. Intervals of 5 to 15 minutes last
// period. Any others count as default ones: longer ones so that no period has fewer intervals than by default, and
// shorter ones so that the periods of a trial shrink with its intervals.
func (t Timing) CountIntervals(period time.Duration) uint32 {
	length := t.Interval
	if length < minProductionInterval || length > defaultInterval {
		length = defaultInterval
	}
	return uint32((period + length - 1) / length)
}

// ScalePeriod returns the length of CountIntervals(period) intervals.
func (t Timing) ScalePeriod(period time.Duration) time.Duration {
	return time.Duration(t.CountIntervals(period)) * t.Interval
}

// CountRetainedIntervals returns the number of intervals after which a pending total expires.
func (t Timing) CountRetainedIntervals() uint32 { return t.CountIntervals(Retention) }

// CountErasureIntervals returns the number of intervals of uptime after which a meter erases a reading, and the secrets
// of an ended epoch. They never last longer than Retention, on which the authority's privacy rules rely.
func (t Timing) CountErasureIntervals() uint32 {
	return min(t.CountRetainedIntervals(), uint32(Retention/t.Interval))
}

// IsMultihop reports whether the operator has raised the cutoff, as for a mesh without relays, whose routes must heal.
func (t Timing) IsMultihop() bool { return t.Cutoff > t.Deadline/2 }

// Tick is the unit of the times in an ack, and of the link's constants: 1 s by default.
func (t Timing) Tick() time.Duration { return t.Deadline / 120 }

// RadioTimeout is the time after which an unanswered datagram counts as lost, where no
// round trip has been measured: 3 s by default.
func (t Timing) RadioTimeout() time.Duration { return min(t.Cutoff/15, 3*t.Tick()) }

// Burst is the time after the close by which a healthy meter has its reading: 30 s by default.
func (t Timing) Burst() time.Duration { return min(t.Cutoff*2/3, 30*t.Tick()) }

// HeadTimeout returns the period after a close in which the heads that no request has reached send their own reports.
// On a link with roundTime, the fog has asked most heads by its start. hasManyHeads means that every child of the
// border router is a head. The timeouts of absent ones then prolong the round, and the others' reports would collide.
func (t Timing) HeadTimeout(roundTime time.Duration, hasManyHeads bool) (start, end time.Duration) {
	requestTime := roundTime * 4 / 5
	if hasManyHeads {
		requestTime = roundTime * 3 / 2
	}
	start = min(max(requestTime, t.Burst()+t.RadioTimeout()), t.Cutoff)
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

// SpreadLimit is the time after the close by which meters behind a NAT have made their first attempts: 60 s by default.
func (t Timing) SpreadLimit() time.Duration { return max(t.Burst(), t.Deadline/2) }

// GetDeferredRetry returns the time of the first retry on a full link behind a NAT, after a first attempt at sentAt.
// Both count from the close. The retries have two fifths of the time of the first attempts, which suffices after the
// failure of one replica in three.
func (t Timing) GetDeferredRetry(sentAt time.Duration) time.Duration {
	return t.SpreadLimit()*5/6 + min(sentAt, t.SpreadLimit())*2/5
}

// RetryLimit is the time after the close from which a report would probably miss the last seal that meets the
// deadline: 95 s by default.
func (t Timing) RetryLimit() time.Duration { return t.Deadline - (t.Deadline-t.Cutoff)/3 }

// WithholdDelay is the time after the close at which a total below the privacy
// floor is withheld. It leaves time to commit the outcome by the deadline:
// 112.5 s by default.
func (t Timing) WithholdDelay() time.Duration { return t.Deadline - (t.Deadline-t.Cutoff)/10 }

// SkewTolerance is how far a correct clock may be ahead of another: 11.25 s by default.
func (t Timing) SkewTolerance() time.Duration { return t.Cutoff / 4 }
