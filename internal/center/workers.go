package center

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// workerChunkLength is the number of calls after which a loop releases its
// workers, so that an operator's bulk request delays a fog node's only briefly.
const workerChunkLength = 256

// countWorkers returns the number of goroutines for bulk cryptography. From four
// processors on, it leaves a quarter of them to Raft and the network.
func countWorkers() int { return runtime.GOMAXPROCS(0) - runtime.GOMAXPROCS(0)/4 }

func countKeySetupWorkers() int { return (runtime.GOMAXPROCS(0) + 1) / 2 }

// workerPool is a first-in, first-out semaphore for CPU-bound goroutines. Without
// it, a heartbeat waits in the run queue behind the decryptions of the whole fleet:
// see journal/decryption-placement.md.
type workerPool chan struct{}

func newWorkerPool(size int) workerPool { return make(workerPool, size) }

// runEach calls run for each index below count. It waits for one worker, and uses
// as many more as are free. run must not use the same pool.
func (p workerPool) runEach(count int, run func(index int)) {
	for first := 0; first < count; first += workerChunkLength {
		p.runChunk(min(count-first, workerChunkLength), func(index int) { run(first + index) })
	}
}

func (p workerPool) runChunk(count int, run func(index int)) {
	var claimedCount atomic.Int64
	runWorker := func() {
		for index := int(claimedCount.Add(1)) - 1; index < count; index = int(claimedCount.Add(1)) - 1 {
			run(index)
		}
		<-p
	}
	p <- struct{}{}
	var workers sync.WaitGroup
	for workerCount := 1; workerCount < count && p.tryAcquire(); workerCount++ {
		workers.Go(runWorker)
	}
	runWorker()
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
