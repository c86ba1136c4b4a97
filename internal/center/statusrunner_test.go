package center

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestStatusIsCurrentAndItsCostDoesNotGrowWithItsCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const computeTime = 200 * time.Millisecond
		var runCount atomic.Int64
		runner := &statusRunner{compute: func() (*rpc.GetStatusResponse, error) {
			defer time.Sleep(computeTime)
			runCount.Add(1)
			findings := []*rpc.Finding{{Kind: "a"}, {Kind: "b"}, {Kind: "a"}}
			return &rpc.GetStatusResponse{NowUnixMs: time.Now().UnixMilli(), Findings: findings}, nil
		}}
		var callers sync.WaitGroup
		firstCallTime := time.Now()
		for index := range 1000 {
			callers.Go(func() {
				start, limit := time.Now(), index%3
				status, err := runner.getStatus(t.Context(), uint32(limit))
				if err != nil || status.NowUnixMs < start.UnixMilli() || time.Since(start) > 5*computeTime ||
					len(status.Findings) != []int{0, 2, 3}[limit] {
					t.Errorf("the call at %v with limit %d gave %v and %v after %v, expected a current status",
						start, limit, status, err, time.Since(start))
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		callers.Wait()
		if busyTime := time.Duration(runCount.Load()-1) * computeTime; busyTime > time.Since(firstCallTime)/4 {
			t.Errorf("computed for %v of %v, expected at most a quarter", busyTime, time.Since(firstCallTime))
		}
		time.Sleep(maxStatusPause)
	})
}
