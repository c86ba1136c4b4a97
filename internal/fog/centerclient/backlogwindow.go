package centerclient

// Without a limit, the operations for a backlog of totals can fill a slow backhaul for longer than Client.GetTimeout.
// The node would then lose its leadership, and each successor would repeat them.
// See journal/bugs/fog-replication/freezes-fill-slow-backhaul.md.

import "time"

// minBacklogWindow of the largest operations take about a second at 64 kbit/s.
const minBacklogWindow = 4

// backlogWindow limits the operations in flight for totals that are backlog, so that each is answered promptly.
type backlogWindow struct {
	size, inFlightCount int
	// isLimiting means that an operation has been refused since the last one was admitted.
	isLimiting bool
}

// admitOperation reports whether the window has room, and then counts the operation until finishOperation.
func (w *backlogWindow) admitOperation() bool {
	if w.isLimiting = w.inFlightCount >= w.size; !w.isLimiting {
		w.inFlightCount++
	}
	return !w.isLimiting
}

// finishOperation at most doubles the window in a round trip, so latency stays below two thirds of timeout.
func (w *backlogWindow) finishOperation(isAnswered bool, latency, timeout time.Duration) {
	switch w.inFlightCount--; {
	case !isAnswered || latency > timeout/2:
		w.size = max(w.size-1, minBacklogWindow)
	case w.isLimiting && latency < timeout/3:
		w.size++
	}
}
