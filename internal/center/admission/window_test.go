package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// The server takes one request at a time, as the log's applier does, and has 2,000 callers that always have a request.
func TestWindowKeepsASerialServerBusyAndItsQueueShort(t *testing.T) {
	const requestSize, runTime = 4 << 10, time.Minute
	for _, serviceTime := range []time.Duration{time.Millisecond, 5 * time.Millisecond, 20 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			window, server := NewWindow(), make(chan struct{}, 1)
			ctx, cancel := context.WithTimeout(t.Context(), runTime)
			defer cancel()
			var callers sync.WaitGroup
			var busyTime, maxLatency time.Duration
			for range 2000 {
				callers.Go(func() {
					for ctx.Err() == nil {
						release, err := window.Acquire(ctx, requestSize)
						if err != nil {
							return
						}
						start := time.Now()
						server <- struct{}{}
						time.Sleep(serviceTime)
						busyTime, maxLatency = busyTime+serviceTime, max(maxLatency, time.Since(start))
						<-server
						time.Sleep(80 * time.Millisecond) // The round trips between sites.
						release()
					}
				})
			}
			callers.Wait()
			if busyTime < runTime*95/100 || maxLatency > 2*targetLatency || window.usedSize != 0 {
				t.Errorf("service time %v: busy for %v with a latency of up to %v and %d bytes left, expected 95%% "+
					"of %v, at most %v and 0", serviceTime, busyTime, maxLatency, window.usedSize, runTime,
					2*targetLatency)
			}
		})
	}
}

func TestPacerDelayGrowsWithTheCallersUpToALimit(t *testing.T) {
	var pacer Pacer
	now := time.Unix(1, 0)
	for index := range 6000 {
		actual, expected := pacer.ReserveDelay(now, 0), min(time.Duration(index)*requestSpacing, maxPacingDelay)
		if actual != expected {
			t.Fatalf("caller %d has the delay %v, expected %v", index, actual, expected)
		}
	}
	now = now.Add(2 * maxPacingDelay)
	if first, second := pacer.ReserveDelay(now, time.Second), pacer.ReserveDelay(now, 0); first != 0 ||
		second != time.Second {
		t.Errorf("the delays after a pause are %v and %v, expected 0 and the service time of 1s", first, second)
	}
}
