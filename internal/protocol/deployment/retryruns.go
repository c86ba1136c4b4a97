package deployment

import "time"

// MeshReportsPerTick is the unpaced load that one border router of 150 kbit/s carries.
const MeshReportsPerTick = 7

// RetryWindowCount is the number of windows in a RetryRun.
const RetryWindowCount = 5

// RetryRun is a period in which each meter behind a NAT that lacks a reply makes one attempt per window. The windows
// shrink, as fewer meters are left to share the link. The meters and the leader compute the same runs, so the leader
// knows when every live meter has retried. Times are offsets from the last close. See journal/nat-overload.md.
type RetryRun struct {
	Start time.Duration
	// Spread is the length of the first window. The second has a third of it, for the meters of a failed replica.
	// The others have shortWindow.
	Spread      time.Duration
	shortWindow time.Duration
}

// GetWindowStart returns the start of the window with index, or the end of r if index is RetryWindowCount.
func (r RetryRun) GetWindowStart(index int) time.Duration {
	if index < 2 {
		return r.Start + time.Duration(index)*r.Spread
	}
	return r.Start + r.Spread*4/3 + time.Duration(index-2)*r.shortWindow
}

// GetEnd returns the end of the last window. That of an interval's last run may be after the next close.
func (r RetryRun) GetEnd() time.Duration { return r.GetWindowStart(RetryWindowCount) }

// MakeRetryRun returns the run whose first window begins at start, and lasts spread.
func (t Timing) MakeRetryRun(start, spread time.Duration) RetryRun {
	return RetryRun{Start: start, Spread: spread, shortWindow: 4 * t.RadioTimeout()}
}

// getRetryPause returns the time between two runs: 45 s by default. A collapsed multi-hop mesh recovers only once its
// queued frames have expired, which takes 30 s without new ones.
func (t Timing) getRetryPause() time.Duration { return t.Deadline * 3 / 8 }

// GetMaxOverloadSpread returns the longest spread of the first attempts whose run, and a pause, fit into an interval.
func (t Timing) GetMaxOverloadSpread() time.Duration {
	return (t.Interval - t.getRetryPause() - t.MakeRetryRun(0, 0).GetEnd()) * 3 / 4
}

// ListRetryRuns returns the runs of one interval, which may be none. Each has twice the spread of the previous one, as
// far as the next close allows. overloadSpread is that of the first attempts on an overloaded link, which are then the
// first window of the first run. It is 0 on any other link, whose runs follow RetryLimit.
func (t Timing) ListRetryRuns(overloadSpread time.Duration) (runs []RetryRun) {
	pause := t.getRetryPause()
	start, spread, limit := t.RetryLimit()+pause, t.Deadline, t.Interval
	if overloadSpread > 0 {
		runs = append(runs, t.MakeRetryRun(0, overloadSpread))
		start, spread, limit = runs[0].GetEnd()+pause, 2*overloadSpread, t.Interval-pause
	} else if !t.IsMultihop() { // Only a multi-hop mesh needs the pauses.
		return nil
	}
	for {
		if spread = min(spread, (limit-start)*4/5); spread < t.Deadline/2 {
			return runs
		}
		run := t.MakeRetryRun(start, spread)
		runs, start, spread = append(runs, run), run.GetEnd()+pause, 2*spread
	}
}

// GetSlotRank returns the rank of a meter behind a NAT.
func GetSlotRank(neighborhood uint32, slot uint16) uint32 {
	const primeStride = 8419
	return neighborhood*primeStride + uint32(slot)
}

// GetRankPosition returns the fraction of a window after which the meter with rank sends. A NAT can hide several border
// routers, each with a range of ranks. Multiples of the golden ratio distribute every range evenly.
func GetRankPosition(rank uint32) float64 {
	const goldenRatio = 0x9e3779b9
	return float64(rank*goldenRatio) / (1 << 32)
}
