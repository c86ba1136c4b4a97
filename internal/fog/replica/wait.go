package replica

import "time"

// waitTimer measures how long the disk or the center takes to respond.
type waitTimer struct {
	// A wait longer than slowThreshold counts as recent for slowPeriod after its end.
	slowThreshold, slowPeriod time.Duration

	isRunning bool
	startedAt time.Duration
	slowUntil time.Duration
}

// start begins a wait, unless one is in progress.
func (w *waitTimer) start(now time.Duration) {
	if !w.isRunning {
		w.isRunning, w.startedAt = true, now
	}
}

func (w *waitTimer) stop(now time.Duration) {
	if w.hasExceeded(now, w.slowThreshold) {
		w.slowUntil = now + w.slowPeriod
	}
	w.isRunning = false
}

func (w *waitTimer) hasExceeded(now, timeout time.Duration) bool {
	return w.isRunning && now-w.startedAt >= timeout
}

// isSlow reports whether the present wait or a recent one was long. A node that
// finds a resource slow does not blame its peers for the same: if all are affected,
// as on shared storage, view changes only add load.
func (w *waitTimer) isSlow(now time.Duration) bool {
	return now < w.slowUntil || w.hasExceeded(now, w.slowThreshold)
}
