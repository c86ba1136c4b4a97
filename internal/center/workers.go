package center

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// countWorkers returns the number of goroutines for bulk cryptography. It leaves
// one processor to Raft and the network.
func countWorkers() int { return max(runtime.GOMAXPROCS(0)-1, 1) }

// workerPool is a semaphore for the extra goroutines of all running loops.
type workerPool chan struct{}

func newWorkerPool(size int) workerPool { return make(workerPool, size) }

// runEach calls run for each index below count, on the calling goroutine and on
// as many extra ones as the pool has free. It never waits for the pool, so a long
// loop cannot block another request.
func (p workerPool) runEach(count int, run func(index int)) {
	var claimedCount atomic.Int64
	runRemaining := func() {
		for index := int(claimedCount.Add(1)) - 1; index < count; index = int(claimedCount.Add(1)) - 1 {
			run(index)
		}
	}
	var workers sync.WaitGroup
	for workerCount := 1; workerCount < count && p.tryAcquire(); workerCount++ {
		workers.Go(func() {
			runRemaining()
			<-p
		})
	}
	runRemaining()
	workers.Wait()
}

func (p workerPool) tryAcquire() bool {
	select {
	case p <- struct{}{}:
		return true
	default:
		return false
	}
}
