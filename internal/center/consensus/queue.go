package consensus

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// queue passes items from the event loop, which must never block, to one worker.
// Raft's flow control bounds its length.
type queue[T any] struct {
	mutex    sync.Mutex
	items    []T
	nonEmpty chan struct{}
	// busyTime is the time that the worker has spent on items, in nanoseconds.
	busyTime atomic.Int64
}

func newQueue[T any]() *queue[T] { return &queue[T]{nonEmpty: make(chan struct{}, 1)} }

func (q *queue[T]) push(item T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.items = append(q.items, item); len(q.items) == 1 {
		q.nonEmpty <- struct{}{}
	}
}

// consume passes all queued items at once to process, until it fails or ctx ends.
func (q *queue[T]) consume(ctx context.Context, process func([]T) error) error {
	for {
		select {
		case <-ctx.Done():
			return ErrStopped
		case <-q.nonEmpty:
		}
		q.mutex.Lock()
		items := q.items
		q.items = nil
		q.mutex.Unlock()
		start := time.Now()
		if err := process(items); err != nil {
			return err
		}
		q.busyTime.Add(int64(time.Since(start)))
	}
}
