package center

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestWorkerPoolRunsEachIndexOnceWithinItsBound(t *testing.T) {
	const size = 3
	pool := newWorkerPool(size)
	var runningCount atomic.Int32
	var callers sync.WaitGroup
	for _, count := range []int{0, 1, 2, workerChunkLength, workerChunkLength + 1, 1000, 1000, 1000} {
		callers.Go(func() {
			callCounts := make([]int, count)
			pool.runEach(count, func(index int) {
				if runningCount.Add(1) > size {
					t.Errorf("more than %d calls run at once", size)
				}
				runtime.Gosched()
				callCounts[index]++
				runningCount.Add(-1)
			})
			for index, callCount := range callCounts {
				if callCount != 1 {
					t.Errorf("index %d of %d ran %d times", index, count, callCount)
				}
			}
		})
	}
	callers.Wait()
}
