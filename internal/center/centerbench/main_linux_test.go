package main

import (
	"flag"
	"testing"
	"time"
)

func TestMain(m *testing.M) {
	if flag.Parse(); *childConfigPath != "" {
		runChild(*childConfigPath)
		return
	}
	m.Run()
}

// runBenchmark panics on a missing, repeated or wrong total.
func TestSmallFleetIsPublishedThroughEveryFault(t *testing.T) {
	*neighborhoodCount, *historyLength, *burstCount, *processorCount, *collectionDuration = 12, 8, 1, 2, 0
	*exportDuration = 100 * time.Millisecond
	*keySetupDuration, *publishesInKeySetup, *locatesMeters = 200*time.Millisecond, true, true
	*backlogLength = 3
	result := runBenchmark(t.Context(), t.TempDir())
	if result.LastTotalSeconds == 0 && result.LeaderKilledLastTotalSeconds == 0 || result.MaxResidentBytes == 0 {
		t.Errorf("the figures are %+v, expected a latency and a resident size", result)
	}
}
