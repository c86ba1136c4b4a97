package fleet

import (
	"container/heap"
	"math"
	"time"
)

// never is the due time of an event that is not scheduled.
const never = time.Duration(math.MaxInt64)

type event struct {
	due    time.Duration
	action func()
}

// eventQueue is a min-heap by due time, on the simulated monotonic clock.
type eventQueue []event

func (q eventQueue) Len() int           { return len(q) }
func (q eventQueue) Less(i, j int) bool { return q[i].due < q[j].due }
func (q eventQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(element any)  { *q = append(*q, element.(event)) }

func (q *eventQueue) Pop() any {
	last := len(*q) - 1
	action := (*q)[last].action
	(*q)[last] = event{}
	*q = (*q)[:last]
	return action
}

func (q *eventQueue) pushEvent(due time.Duration, action func()) { heap.Push(q, event{due, action}) }
func (q *eventQueue) popEvent() (action func())                  { return heap.Pop(q).(func()) }

func (q eventQueue) getNextDue() time.Duration {
	if len(q) == 0 {
		return never
	}
	return q[0].due
}
