package main

import (
	"flag"
	"testing"
	"time"
)

func TestMain(m *testing.M) {
	if flag.Parse(); *childConfigPath != "" {
		runNode(*childConfigPath)
		return
	}
	m.Run()
}

// runBenchmark panics on a missing, repeated or wrong total.
func TestSmallFleetIsPublishedThroughEveryFault(t *testing.T) {
	*neighborhoodCount, *historyLength, *burstCount, *processorCount, *collectionDuration = 12, 8, 1, 2, 0
	*exportDuration = 100 * time.Millisecond
	runBenchmark(t.Context(), t.TempDir())
}
