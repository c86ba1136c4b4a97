package total

import (
	"time"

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

// IsOverdue reports whether an Advance after the deadline has found the total collecting.
func (t *Total) IsOverdue() bool { return t.timeliness == overdue }

// IsLate reports whether the total has missed its deadline, has given it up, or met its floor too late for it. Its seal
// then waits longer for missing meters.
func (t *Total) IsLate() bool { return t.timeliness != onTime || t.floorMetAt >= t.getWithholdTime() }

// GetCloseTime returns the time at which the interval closes.
func (t *Total) GetCloseTime() time.Duration { return t.Conditions.GetCloseTime(t.Interval) }

func (t *Total) getDeadline() time.Duration { return t.GetCloseTime() + t.Timing.Deadline }

// GetLateTimeout returns the longest time for which a late total waits for a meter. The retries of the meters and of
// the leader scale with timing.Deadline, so a shorter timing.Interval may contain none.
func GetLateTimeout(timing deployment.Timing) time.Duration {
	return max(timing.Interval, timing.Deadline)
}

// getRequestTime returns the time from which the missing reports are requested: when the burst is over, the floor is
// met, or no report has arrived for a timeout, as when the meters send to a failed leader.
func (t *Total) getRequestTime() time.Duration {
	closeAt, radioTimeout := t.GetCloseTime(), t.Timing.RadioTimeout()
	gapEnd := max(t.Conditions.GetLastReportTime(), closeAt+radioTimeout) + max(t.Conditions.GetTimeout(), radioTimeout)
	return min(closeAt+t.Timing.Burst(), t.floorMetAt, gapEnd)
}

// getIdleTime returns the time at which delayed reports count as having stopped. The gap grows with the delay of the
// last one, because on a multi-hop mesh they come from meters whose routes are repaired one by one.
func (t *Total) getIdleTime() time.Duration {
	closeAt := t.GetCloseTime()
	gap := (t.delayedReportAt - closeAt - t.Timing.Burst()) / 3
	gap = max(min(gap, t.Conditions.GetMaxIdleTime(t.MeetsFloor() && t.IsLate())), t.Conditions.GetTimeout())
	return max(t.delayedReportAt+gap, closeAt+t.Timing.Cutoff, t.Link.GetUnaskedEnd())
}

// GetLastSealTime returns the last time at which a seal meets the deadline. For a late total it is GetLateTimeout after
// the last delayed report, because a faulty meter could otherwise avoid counting as silent for ever.
func (t *Total) GetLastSealTime() time.Duration {
	if t.IsLate() {
		return max(t.floorMetAt, t.delayedReportAt, t.Conditions.GetUpTime()) + GetLateTimeout(t.Timing)
	}
	// However slow the recovery seems, a third of the time between cutoff and deadline is left for the requests.
	delay := max(t.Timing.Deadline-t.Conditions.GetSealReserve(), (2*t.Timing.Cutoff+t.Timing.Deadline)/3)
	delay = min(delay, t.Timing.WithholdDelay())
	return max(t.GetCloseTime()+delay, min(t.floorMetAt+t.Conditions.GetTimeout(), t.getWithholdTime()))
}

// getWithholdTime returns the time from which a total below its floor is late, because not even a
// recovery without loss would meet the deadline.
func (t *Total) getWithholdTime() time.Duration {
	delay := min(t.Timing.WithholdDelay(), t.Timing.Deadline-t.Conditions.GetRecoveryTime()/2)
	return t.GetCloseTime() + max(delay, t.Timing.Cutoff)
}
