package total

import (
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// timeliness says whether a total still aims at its deadline. It only rises.
type timeliness uint8

const (
	onTime timeliness = iota
	// postponed has given up its deadline, by the verdict Postpone.
	postponed
	// overdue was still collecting at its deadline.
	overdue
)

// deadlines derives the times at which a total acts from its close, its reports' arrivals and the link.
type deadlines struct {
	*Config
	timeliness timeliness
	// floorMetAt is the time at which the reports met the floor, or wakeup.Never while they do not.
	floorMetAt time.Duration
	// delayedReportAt is the time of the last report that the link has delayed, or minTime.
	delayedReportAt time.Duration
}

func (d *deadlines) getTime() time.Duration { return d.Conditions.GetTime() }

func (d *deadlines) isBacklog() bool { return d.Conditions.IsBacklog(d.Interval) }

// GetFloorTime returns the time at which the total met its floor, or wakeup.Never.
func (d *deadlines) GetFloorTime() time.Duration { return d.floorMetAt }

// GetDelayedReportTime returns the time of the last report that the link has delayed, or one in the distant past.
func (d *deadlines) GetDelayedReportTime() time.Duration { return d.delayedReportAt }

// IsOverdue reports whether an Advance after the deadline has found the total collecting.
func (d *deadlines) IsOverdue() bool { return d.timeliness == overdue }

// IsLate reports whether the total has missed its deadline, has given it up, or met its floor too late for it. Its seal
// then waits longer for missing meters.
func (d *deadlines) IsLate() bool {
	return d.timeliness != onTime || d.floorMetAt >= d.getWithholdTime()
}

// GetCloseTime returns the time at which the interval closes.
func (d *deadlines) GetCloseTime() time.Duration { return d.Conditions.GetCloseTime(d.Interval) }

func (d *deadlines) getDeadline() time.Duration { return d.GetCloseTime() + d.Timing.Deadline }

// GetLateTimeout returns the longest time for which a late total waits for a meter. The retries of the meters and of
// the leader scale with timing.Deadline, so a shorter timing.Interval may contain none.
func GetLateTimeout(timing deployment.Timing) time.Duration {
	return max(timing.Interval, timing.Deadline)
}

// getRequestTime returns the time from which the missing reports are requested: when the burst is over, the floor is
// met, or no report has arrived for a timeout, as when the meters send to a failed leader.
func (d *deadlines) getRequestTime() time.Duration {
	closeAt, radioTimeout := d.GetCloseTime(), d.Timing.RadioTimeout()
	gapEnd := max(d.Conditions.GetLastReportTime(), closeAt+radioTimeout) + max(d.Conditions.GetTimeout(), radioTimeout)
	return min(closeAt+d.Timing.Burst(), d.floorMetAt, gapEnd)
}

// getIdleTime returns the time at which delayed reports count as having stopped. The gap grows with the delay of the
// last one, because on a multi-hop mesh they come from meters whose routes are repaired one by one.
func (d *deadlines) getIdleTime() time.Duration {
	closeAt := d.GetCloseTime()
	gap := (d.delayedReportAt - closeAt - d.Timing.Burst()) / 3
	gap = max(min(gap, d.Conditions.GetMaxIdleTime(d.floorMetAt != wakeup.Never && d.IsLate())),
		d.Conditions.GetTimeout())
	return max(d.delayedReportAt+gap, closeAt+d.Timing.Cutoff, d.Link.GetRepairEnd())
}

// GetLastSealTime returns the last time at which a seal meets the deadline. For a late total it is GetLateTimeout after
// the last delayed report, because a faulty meter could otherwise avoid counting as silent for ever.
func (d *deadlines) GetLastSealTime() time.Duration {
	if d.IsLate() {
		return max(d.floorMetAt, d.delayedReportAt, d.Conditions.GetUpTime()) + GetLateTimeout(d.Timing)
	}
	// However slow the recovery seems, a third of the time between cutoff and deadline is left for the requests.
	delay := max(d.Timing.Deadline-d.Conditions.GetSealReserve(), (2*d.Timing.Cutoff+d.Timing.Deadline)/3)
	delay = min(delay, d.Timing.WithholdDelay())
	return max(d.GetCloseTime()+delay, min(d.floorMetAt+d.Conditions.GetTimeout(), d.getWithholdTime()))
}

// getWithholdTime returns the time from which a total below its floor is late, because not even a
// recovery without loss would meet the deadline.
func (d *deadlines) getWithholdTime() time.Duration {
	delay := min(d.Timing.WithholdDelay(), d.Timing.Deadline-d.Conditions.GetRecoveryTime()/2)
	return d.GetCloseTime() + max(delay, d.Timing.Cutoff)
}
