package admission

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestPoolRunsEachIndexOnceWithinItsBound(t *testing.T) {
	const size = 3
	pool := NewPool(size)
	var runningCount atomic.Int32
	var callers sync.WaitGroup
	for caller, count := range []int{0, 1, 2, 256, 257, 1000, 1000, 1000} {
		callers.Go(func() {
			callCounts := make([]int, count)
			pool.RunEach(Total+Class(caller%3), count, func(index int) {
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

// startLoop queues count calls of cost each, and returns the time from now to their end once callers has finished.
func startLoop(callers *sync.WaitGroup, pool *Pool, class Class, count int, cost time.Duration) *time.Duration {
	start, duration := time.Now(), new(time.Duration)
	callers.Go(func() {
		pool.RunEach(class, count, func(int) { time.Sleep(cost) })
		*duration = time.Since(start)
	})
	synctest.Wait()
	return duration
}

func TestClassesShareTimeWhateverTheirCallsCost(t *testing.T) {
	for other, expected := range map[Class]time.Duration{Config: 2 * time.Second, Background: 1125 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			pool, callers := NewPool(1), &sync.WaitGroup{}
			pool.RunEach(Total, 1, func(int) { time.Sleep(time.Millisecond) })
			startLoop(callers, pool, other, 1000, 20*time.Millisecond)
			time.Sleep(10 * time.Second) // The idle class gains no claim in this time.
			var last *time.Duration
			for range 1000 {
				last = startLoop(callers, pool, Total, 1, time.Millisecond)
			}
			if callers.Wait(); (*last - expected).Abs() > 50*time.Millisecond {
				t.Errorf("1 s of work took %v beside class %d, expected %v", *last, other, expected)
			}
		})
	}
}

func TestLongLoopsOfOneClassFinishInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, callers := NewPool(1), &sync.WaitGroup{}
		var durations []*time.Duration
		for range 4 {
			durations = append(durations, startLoop(callers, pool, Total, 100, time.Millisecond))
		}
		callers.Wait()
		if !slices.IsSortedFunc(durations, func(a, b *time.Duration) int { return int(*a - *b) }) ||
			*durations[0] != 100*time.Millisecond {
			t.Errorf("the first loop took %v, expected 100ms and the others after it", *durations[0])
		}
	})
}

func TestPollDoesNotWaitForALongCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, callers := NewPool(2), &sync.WaitGroup{}
		startLoop(callers, pool, Total, 10, time.Second)
		first := startLoop(callers, pool, Poll, 1, time.Millisecond)
		second := startLoop(callers, pool, Poll, 1, time.Millisecond)
		if callers.Wait(); *first != time.Millisecond || *second != 2*time.Millisecond {
			t.Errorf("the polls took %v and %v, expected 1ms and 2ms on the spare worker", *first, *second)
		}
	})
}

func TestFreeWorkersContinueALoopWhileItsCallerIsInALongCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, start := NewPool(2), time.Now()
		pool.RunEach(Background, 40, func(index int) { time.Sleep(time.Duration(10+index%2*80) * time.Millisecond) })
		if elapsed := time.Since(start); elapsed > 1090*time.Millisecond {
			t.Errorf("2 s of work took %v on two workers, expected at most 1.09s", elapsed)
		}
		if usage := pool.ListUsage()[Background]; usage.RunTime != 2*time.Second {
			t.Errorf("the usage is %+v, expected a run time of 2s", usage)
		}
	})
}

func TestEachClassGetsItsShareWhileTheSpareWorkerIsBusy(t *testing.T) {
	for _, flooding := range spareClasses {
		for class, expected := range map[Class]time.Duration{
			Total: 200 * time.Millisecond, Config: 200 * time.Millisecond, Operator: 200 * time.Millisecond,
			Background: 900 * time.Millisecond, Bulk: 900 * time.Millisecond,
		} {
			synctest.Test(t, func(t *testing.T) {
				pool, callers := NewPool(1), &sync.WaitGroup{}
				for range 400 {
					startLoop(callers, pool, flooding, 1, 10*time.Millisecond)
				}
				duration := startLoop(callers, pool, class, 100, time.Millisecond)
				if callers.Wait(); *duration > expected+20*time.Millisecond {
					t.Errorf("100ms of class %s took %v beside class %s, expected %v",
						class, *duration, flooding, expected)
				}
			})
		}
	}
}

func TestClassHasNoDebtFromTimeWithoutContention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, callers := NewPool(1), &sync.WaitGroup{}
		for range 1000 {
			pool.RunEach(Total, 1, func(int) { time.Sleep(10 * time.Millisecond) })
		}
		for range 400 {
			startLoop(callers, pool, Handshake, 1, 10*time.Millisecond)
		}
		duration := startLoop(callers, pool, Total, 100, time.Millisecond)
		if callers.Wait(); *duration > 220*time.Millisecond {
			t.Errorf("100ms of totals took %v beside handshakes, expected 200ms", *duration)
		}
	})
}
