package link

// Behind a NAT, nothing tells a meter without a reply how many others lack one. A backoff that only grows keeps a
// multi-hop mesh collapsed, because that recovers only while it is idle, and then leaves the link unused while the last
// meters wait. Late retries therefore follow the runs of deployment.Timing, which are a sawtooth backoff with the same
// pauses for all meters. See journal/nat-overload.md.

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/step"
)

// listRetryRuns returns none unless the link is full. The fog takes a multi-hop mesh for full if one neighborhood
// fills a border router, whatever schedule the meter has got before the NAT was set.
func listRetryRuns(l *Link) []deployment.RetryRun {
	timing, e := l.GetTiming(), findEnrollment(l)
	burstCapacity := deployment.MeshReportsPerTick * int(timing.Burst()/timing.Tick())
	switch {
	case l.schedule.IsOverloaded:
		return timing.ListRetryRuns(l.schedule.RoundTime * 3 / 2)
	case !l.HasUpgradedServers(): // A fog node of 20d2da5b would seal a late total during a pause.
	case e == nil || e.Header.MemberCount < deployment.MinDeferringMembers:
	case l.GetCongestedTime() > 0 || e.Header.MemberCount > burstCapacity:
		return timing.ListRetryRuns(0)
	}
	return nil
}

// HasRetryRuns reports whether late retries follow deployment.Timing.ListRetryRuns.
func (l *Link) HasRetryRuns() bool {
	return l.directory.GetMode() == membership.NAT && len(listRetryRuns(l)) > 0
}

// findEnrollment returns the last epoch of the current neighborhood in which the meter has a slot, or nil.
func findEnrollment(l *Link) *membership.Epoch {
	if n := l.directory.FindCurrent(); n != nil {
		return n.FindLastEnrollment()
	}
	return nil
}

// scheduleInRuns arms timer for the next window of runs, and returns the Answer.RetryDelay. isScheduled is false if
// runs has no window for retries.
func scheduleInRuns(
	l *Link, now step.Time, timer *step.RetryTimer, runs []deployment.RetryRun,
) (retryDelay uint16, isScheduled bool) {
	timing := l.GetTiming()
	offset := min(max(now.Wall.Sub(timing.StartTime(timing.IntervalAt(now.Wall))), 0), timing.Interval)
	for _, offset := range []time.Duration{offset, offset - timing.Interval} { // The next interval has the same runs.
		for _, run := range runs {
			for index := range deployment.RetryWindowCount {
				start, end := run.GetWindowStart(index), min(run.GetWindowStart(index+1), timing.Interval)
				if start <= max(offset, 0) || start >= end {
					continue
				}
				delay := start - offset + time.Duration(getWindowPosition(l)*float64(end-start))
				timer.Due = now.Monotonic + max(delay, timing.RadioTimeout())
				l.Timers.ScheduleWakeup(timer.Due)
				return l.countTicks(run.GetEnd() - offset), true
			}
		}
	}
	return 0, false
}

// getWindowPosition returns the fraction of a window after which the meter sends. Random ones would form clusters that
// collapse a mesh near its capacity.
func getWindowPosition(l *Link) float64 {
	e := findEnrollment(l)
	if e == nil {
		return 0
	}
	return deployment.GetRankPosition(deployment.GetSlotRank(uint32(e.Neighborhood.GetID()), uint16(e.Slot)))
}
