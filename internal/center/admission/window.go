package admission

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// The bounds of a Window, in bytes of requests. A meter's key and capabilities take about 200.
	minWindowSize, maxWindowSize = 64 << 10, 2 << 20
	// targetLatency exceeds a commit between distant sites, and is a third of a fog node's timeout.
	targetLatency = 500 * time.Millisecond

	// requestSpacing limits a node to about 500 bulk requests a second that are not full.
	requestSpacing = 2 * time.Millisecond
	maxPacingDelay = 10 * time.Second
)

// Window limits the bulk requests between their admission and their response. The log has one queue, so what is
// admitted here delays every freeze, whichever resource is scarce. The window therefore shrinks while requests take
// longer than targetLatency. See journal/center-overload.md. It is safe for concurrent use.
type Window struct {
	mutex          sync.Mutex
	size, usedSize int
	waiters        []*windowWaiter
}

type windowWaiter struct {
	size     int
	admitted chan struct{}
}

// NewWindow returns a window of the minimum size.
func NewWindow() *Window { return &Window{size: minWindowSize} }

// GetSize returns the present limit in bytes.
func (w *Window) GetSize() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.size
}

// EstimateServiceTime returns the time in which a full window makes room for size bytes.
func (w *Window) EstimateServiceTime(size int) time.Duration {
	return targetLatency * time.Duration(size) / time.Duration(w.GetSize())
}

// Acquire waits, in order of arrival, until the window has room or ctx is done. After a nil error, the
// caller must call release once. The last request to be admitted may exceed the room.
func (w *Window) Acquire(ctx context.Context, size int) (release func(), err error) {
	waiter := &windowWaiter{size, make(chan struct{})}
	w.mutex.Lock()
	w.waiters = append(w.waiters, waiter)
	w.admitWaiters()
	w.mutex.Unlock()
	select {
	case <-waiter.admitted:
	case <-ctx.Done():
		if w.removeWaiter(waiter) {
			return nil, ctx.Err()
		}
	}
	start := time.Now()
	return func() { w.finishRequest(size, time.Since(start)) }, nil
}

func (w *Window) admitWaiters() {
	for len(w.waiters) > 0 && w.usedSize < w.size {
		w.usedSize += w.waiters[0].size
		close(w.waiters[0].admitted)
		w.waiters = w.waiters[1:]
	}
}

// removeWaiter reports false if waiter has been admitted.
func (w *Window) removeWaiter(waiter *windowWaiter) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.Index(w.waiters, waiter)
	if index >= 0 {
		w.waiters = slices.Delete(w.waiters, index, index+1)
	}
	return index >= 0
}

// finishRequest changes the size by at most a quarter for each window of requests. Only a full window grows.
func (w *Window) finishRequest(size int, latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if latency > targetLatency {
		w.size = max(w.size-size/4, minWindowSize)
	} else if w.usedSize >= w.size {
		w.size = min(w.size+size/4, maxWindowSize)
	}
	w.usedSize -= size
	w.admitWaiters()
}

// Pacer spaces the callers' next bulk requests, so that each has more operations when there are more callers.
// The zero value is ready, and is safe for concurrent use.
type Pacer struct {
	mutex  sync.Mutex
	freeAt time.Time
}

// ReserveDelay returns the time from now until the next free time for a request, and reserves serviceTime from then on.
func (p *Pacer) ReserveDelay(now time.Time, serviceTime time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delay := min(max(p.freeAt.Sub(now), 0), maxPacingDelay)
	p.freeAt = now.Add(delay + max(serviceTime, requestSpacing))
	return delay
}
