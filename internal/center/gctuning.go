package center

// Most of the heap is long-lived keys without pointers. They cost the garbage collector nothing to mark, so Go's
// default of as much garbage as live heap wastes memory. See journal/rosters-on-disk.md.

import (
	"context"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	// The garbage between two collections is targetGarbageBytes, within these percentages of the live heap.
	minGCPercent, maxGCPercent = 15, 50
	targetGarbageBytes         = 640 << 20
	gcTuningPeriod             = time.Second
)

func chooseGCPercent(liveBytes uint64) int {
	return int(min(max(100*targetGarbageBytes/max(liveBytes, 1), minGCPercent), maxGCPercent))
}

// tuneGarbageCollector sets the process's GC percentage until ctx is done.
func tuneGarbageCollector(ctx context.Context) {
	samples, percent := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}, maxGCPercent
	debug.SetGCPercent(percent)
	_ = runPeriodically(ctx, gcTuningPeriod, func(context.Context) {
		runtimemetrics.Read(samples)
		// A change stops every goroutine briefly, so small ones are skipped.
		if chosen := chooseGCPercent(samples[0].Value.Uint64()); max(chosen-percent, percent-chosen) > 2 {
			percent = chosen
			debug.SetGCPercent(percent)
		}
	})
}
