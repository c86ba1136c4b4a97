package center

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestQueryGatePausesOnlyDuringABurst(t *testing.T) {
	const period = 10 * time.Millisecond
	for name, test := range map[string]struct {
		operationsPerPeriod              int
		loadDuration, minPause, maxPause time.Duration
	}{
		"light load":     {3, time.Minute, 0, 0},
		"burst":          {60, time.Second, time.Second - 5*period, time.Second + 2*pauseStep},
		"sustained load": {60, time.Minute, 2 * time.Second, 3 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate, end := newQueryGate(), time.Now().Add(test.loadDuration)
			go func() {
				for ; time.Now().Before(end); time.Sleep(period) {
					gate.recordOperations(test.operationsPerPeriod)
				}
			}()
			var longestPause, totalPause time.Duration
			for ; !time.Now().After(end); time.Sleep(period) {
				start := time.Now()
				gate.waitUntilOpen(t.Context())
				longestPause, totalPause = max(longestPause, time.Since(start)), totalPause+time.Since(start)
			}
			if longestPause < test.minPause || longestPause > test.maxPause ||
				totalPause > test.maxPause+test.loadDuration/4 {
				t.Errorf("%s: the longest pause is %v of %v in all, expected %v to %v",
					name, longestPause, totalPause, test.minPause, test.maxPause)
			}
		})
	}
}

func TestBackgroundPassWaitsForAWholeBurstButNotForSustainedLoad(t *testing.T) {
	for loadDuration, expected := range map[time.Duration]time.Duration{
		0: 0, 8 * time.Second: 8*time.Second + burstGap, time.Minute: maxBackgroundPause,
	} {
		synctest.Test(t, func(t *testing.T) {
			gate, start := newQueryGate(), time.Now()
			go func() {
				for ; time.Since(start) < loadDuration; time.Sleep(10 * time.Millisecond) {
					gate.recordOperations(2 * operationBucketSize)
				}
			}()
			synctest.Wait()
			pause := gate.newBackgroundPause(t.Context())
			pause()
			if pause(); (time.Since(start) - expected).Abs() > pauseStep {
				t.Errorf("a load of %s paused the pass for %s, expected %s", loadDuration, time.Since(start), expected)
			}
			time.Sleep(loadDuration)
		})
	}
}
