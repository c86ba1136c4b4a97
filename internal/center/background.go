package center

import (
	"context"
	"runtime"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

const (
	cutoffPreparationPeriod = 500 * time.Millisecond
	expiryPeriod            = 2 * time.Second
	expiryTimeout           = 10 * time.Second
)

// runPeriodically calls run once in each period until ctx is done, and returns nil.
func runPeriodically(ctx context.Context, period time.Duration, run func(context.Context)) error {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			run(ctx)
		}
	}
}

// prepareForCutoff empties the memtable and collects garbage once after each close,
// while meters are still reporting, so that the cutoff's burst triggers neither.
// See journal/cutoff-burst.md.
func (n *node) prepareForCutoff(context.Context) {
	now, timing := n.now(), n.config.Deployment.Timing
	interval := timing.IntervalAt(now)
	if interval == n.preparedInterval || now.Sub(timing.StartTime(interval)) > timing.Cutoff/2 {
		return
	}
	n.preparedInterval = interval
	if n.raft.FlushMemTable() == nil {
		runtime.GC()
	}
}

// expireIntervals proposes Expire on the leader, for as long as that expires intervals.
func (n *node) expireIntervals(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, expiryTimeout)
	defer cancel()
	for n.raft.Status().IsLeader && n.checkCurrent() == nil && n.checkNotDrill() == nil &&
		n.getState().NeedsExpiry(n.config.Deployment.Timing, n.now()) {
		result, err := n.proposeCommand(ctx, &ledgerpb.Command{
			Kind: &ledgerpb.Command_Expire{Expire: &ledgerpb.Expire{}},
		})
		if err != nil {
			n.logger.Debug("expiry failed", "error", err)
			return
		}
		if result.Count == 0 {
			return
		}
		n.logger.Warn("withheld expired intervals", "interval_count", result.Count)
	}
}
