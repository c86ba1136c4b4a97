// Package admission bounds the goroutines that compute for requests. Go's scheduler has no priorities, so without
// a bound a Raft heartbeat waits in the run queue behind the requests of the whole fleet, and followers elect
// another leader. See journal/center-at-scale.md.
//
// Each class of work has a first-in, first-out queue. The waiting classes get equal shares of the workers' time,
// except that Bulk and Background get an eighth of one.
package admission

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Class is a kind of work.
type Class int

// The classes.
const (
	// Poll is a fog node's request without operations, from which the node concludes that the center is reachable.
	Poll Class = iota
	Handshake
	// Total is any operation that is not of the class Config or Bulk.
	Total
	// Config is a fog node's request for rosters and grants, or for old outcome copies.
	Config
	Operator
	// Background is the preparation of keys for which no request waits.
	Background
	// Bulk is a fog node's request with only keys, capabilities, addresses or lookups of meters.
	Bulk
	classCount
)

var classNames = [classCount]string{"poll", "handshake", "total", "config", "operator", "background", "bulk"}

func (c Class) String() string { return classNames[c] }

// Usage is the sum over the calls of one class.
type Usage struct{ WaitTime, RunTime time.Duration }

// timeSlice is the time after which a loop lets other classes use its worker.
const timeSlice = 5 * time.Millisecond

// computeCost returns what elapsed adds to the usedTime of class.
func computeCost(class Class, elapsed time.Duration) time.Duration {
	const backgroundFactor = 8
	if class == Background || class == Bulk {
		return backgroundFactor * elapsed
	}
	return elapsed
}

type queue struct {
	// waiters receive whether their worker is the spare one.
	waiters []chan bool
	// usedTime orders the classes. An idle class does not accumulate a claim: see Pool.clock.
	usedTime time.Duration
	// waitTime and runTime are those of Usage, in nanoseconds.
	waitTime, runTime atomic.Int64
}

func (q *queue) awaitAdmission(admitted <-chan bool) (isSpare bool) {
	start := time.Now()
	isSpare = <-admitted
	q.waitTime.Add(int64(time.Since(start)))
	return isSpare
}

func (q *queue) admitFirst(isSpare bool) {
	q.waiters[0] <- isSpare
	q.waiters = q.waiters[1:]
}

// Pool is a semaphore for CPU-bound goroutines. It is safe for concurrent use.
type Pool struct {
	mutex sync.Mutex
	// freeCount excludes the spare worker. Otherwise a class that keeps the spare one busy would get every worker.
	freeCount   int
	isSpareBusy bool
	queues      [classCount]queue
	// clock is the highest usedTime with which a class has been admitted from its queue.
	clock time.Duration
}

// CountWorkers returns the size of a node's pool. From four processors on, it leaves a quarter of
// them to Raft, the network and the garbage collector.
func CountWorkers() int { return runtime.GOMAXPROCS(0) - runtime.GOMAXPROCS(0)/4 }

// NewPool returns a pool of size workers. A spare one serves only polls and handshakes, which are short,
// so that they need not wait for the end of a long call.
func NewPool(size int) *Pool { return &Pool{freeCount: size} }

// ListUsage returns the usage since the pool's start, indexed by class.
func (p *Pool) ListUsage() (usage [classCount]Usage) {
	for class := range usage {
		q := &p.queues[class]
		usage[class] = Usage{time.Duration(q.waitTime.Load()), time.Duration(q.runTime.Load())}
	}
	return usage
}

// spareClasses may use the spare worker, in the order of their priority. Its time is outside the classes' shares.
var spareClasses = []Class{Poll, Handshake}

// Acquire waits for a worker. The caller must call release once, and not wait for I/O before that.
func (p *Pool) Acquire(class Class) (release func()) {
	isSpare := p.waitForWorker(class)
	start := time.Now()
	return func() { p.releaseWorker(class, isSpare, time.Since(start)) }
}

func (p *Pool) waitForWorker(class Class) (isSpare bool) {
	p.mutex.Lock()
	q := &p.queues[class]
	if len(q.waiters) == 0 {
		q.usedTime = max(q.usedTime, p.clock)
		switch {
		case p.freeCount > 0:
			p.freeCount--
			p.mutex.Unlock()
			return false
		case !p.isSpareBusy && slices.Contains(spareClasses, class):
			p.isSpareBusy = true
			p.mutex.Unlock()
			return true
		}
	}
	admitted := make(chan bool, 1)
	q.waiters = append(q.waiters, admitted)
	p.mutex.Unlock()
	return q.awaitAdmission(admitted)
}

// yieldWorker offers the caller's worker to the other classes. The caller stays ahead of its own class,
// so that requests finish in the order of their arrival. It returns whether the next worker is the spare one.
func (p *Pool) yieldWorker(class Class, isSpare bool, elapsed time.Duration) bool {
	admitted := make(chan bool, 1)
	p.mutex.Lock()
	p.queues[class].waiters = slices.Insert(p.queues[class].waiters, 0, admitted)
	p.mutex.Unlock()
	p.releaseWorker(class, isSpare, elapsed)
	return p.queues[class].awaitAdmission(admitted)
}

func (p *Pool) releaseWorker(class Class, isSpare bool, elapsed time.Duration) {
	p.queues[class].runTime.Add(int64(elapsed))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isSpare {
		p.reassignSpare()
		return
	}
	p.queues[class].usedTime += computeCost(class, elapsed)
	var next *queue
	for candidate := range classCount {
		if q := &p.queues[candidate]; len(q.waiters) > 0 && (next == nil || q.usedTime < next.usedTime) {
			next = q
		}
	}
	if next == nil {
		// Time without contention is no debt. Otherwise days of totals would rank behind the first burst of handshakes.
		p.freeCount, p.clock = p.freeCount+1, 0
		for candidate := range classCount {
			p.queues[candidate].usedTime = 0
		}
		return
	}
	p.clock = max(p.clock, next.usedTime)
	next.admitFirst(false)
}

func (p *Pool) reassignSpare() {
	for _, class := range spareClasses {
		if q := &p.queues[class]; len(q.waiters) > 0 {
			q.admitFirst(true)
			return
		}
	}
	p.isSpareBusy = false
}

func (p *Pool) tryAcquire() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.freeCount <= 0 {
		return false
	}
	p.freeCount--
	return true
}

// RunEach calls run for each index below count. It waits for one worker, and uses
// as many more as are free. run must not use the pool.
func (p *Pool) RunEach(class Class, count int, run func(index int)) {
	if count == 0 {
		return
	}
	var claimedCount atomic.Int64
	runSlice := func() time.Duration {
		start := time.Now()
		for index := int(claimedCount.Add(1)) - 1; index < count; index = int(claimedCount.Add(1)) - 1 {
			if run(index); time.Since(start) > timeSlice {
				break
			}
		}
		return time.Since(start)
	}
	var helpers sync.WaitGroup
	defer helpers.Wait()
	for isSpare := p.waitForWorker(class); ; {
		for spareCount := count - int(claimedCount.Load()) - 1; spareCount > 0 && p.tryAcquire(); spareCount-- {
			helpers.Go(func() {
				for hasWorker := true; hasWorker; hasWorker = int(claimedCount.Load()) < count && p.tryAcquire() {
					p.releaseWorker(class, false, runSlice())
				}
			})
		}
		elapsed := runSlice()
		if int(claimedCount.Load()) >= count {
			p.releaseWorker(class, isSpare, elapsed)
			return
		}
		isSpare = p.yieldWorker(class, isSpare, elapsed)
	}
}
