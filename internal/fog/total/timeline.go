package total

import (
	"log/slog"
	"time"
)

// SettledMessage is the message of the log record that LogTimeline writes.
const SettledMessage = "total settled"

// timeline records where a total's time went under one leader. No decision reads it.
type timeline struct {
	openedAt, lastReportAt time.Duration
	// enteredAt holds the last time at which the total entered each state, or 0.
	enteredAt  [StateCount]time.Duration
	sealReason Reason
	// waits holds the time between openedAt and countedUntil, by what the total waited for.
	waits        [ReasonComplete]time.Duration
	countedUntil time.Duration
}

// countWait adds the time since its last call to the wait for reason.
func (l *timeline) countWait(reason Reason, now time.Duration) {
	if !reason.IsSeal() {
		l.waits[reason] += now - l.countedUntil
	}
	l.countedUntil = now
}

// LogTimeline logs when the phases of a settled total ended, in milliseconds from its close, and how long it waited
// for each Reason. It omits the phases that an earlier leader finished.
func (t *Total) LogTimeline() {
	l, now, closeAt := &t.timeline, t.getTime(), t.GetCloseTime()
	l.countWait(t.reason, now)
	var ends, waits []any
	addEnd := func(phase string, endAt time.Duration) {
		if endAt != 0 {
			ends = append(ends, slog.Int64(phase, (endAt-closeAt).Milliseconds()))
		}
	}
	addEnd("opened", l.openedAt)
	addEnd("last_report", l.lastReportAt)
	addEnd("sealed", l.enteredAt[Sealed])
	addEnd("frozen", l.enteredAt[Recovering])
	addEnd("recovered", l.enteredAt[Settling])
	addEnd("settled", now)
	for reason, wait := range l.waits {
		if wait >= time.Millisecond {
			waits = append(waits, slog.Int64(Reason(reason).String(), wait.Milliseconds()))
		}
	}
	sealReason := "none"
	if l.sealReason.IsSeal() {
		sealReason = l.sealReason.String()
	}
	t.Neighborhood.Logger.Info(SettledMessage, "interval", t.Interval, "missing_count", t.CountMissing(),
		"seal_reason", sealReason, slog.Group("end_ms", ends...), slog.Group("wait_ms", waits...))
}
