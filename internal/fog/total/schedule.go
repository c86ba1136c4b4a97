package total

// A total is advanced only for a cause: an event of its own, such as a report or a share; its deadline; or a change of
// a shared Input that its last Result awaits. Each event of its own calls markDue.

import (
	"container/heap"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
)

// Input is a set of inputs that the totals of a mesh share.
type Input uint8

// The inputs.
const (
	// InputLink is the Conditions and the Evidence.
	InputLink Input = 1 << iota
	// InputCenter is the end of any exchange or retry delay, after which an Action can be requested again.
	InputCenter
	// InputMerge is Prerequisites.MergeAt.
	InputMerge
	// InputDiagnosis is the progress of any diagnosis.
	InputDiagnosis
	// InputClock is the mesh's time, from which every deadline is derived.
	InputClock
)

// schedule is a total's entry in its List.
type schedule struct {
	// list is nil unless the total is in one. heapIndex is then its position in list.deadlines.
	list      *List
	heapIndex int
	// dueAt is the time of the next Advance, unless one of awaited changes sooner.
	dueAt   time.Duration
	awaited Input
}

// listAwaitedInputs returns the shared inputs on which the next Advance depends, after one that has returned action.
func (t *Total) listAwaitedInputs(action Action) Input {
	awaited := InputClock
	if t.reason == ReasonMerge {
		return awaited | InputMerge
	}
	if t.IsCollecting() || t.reason == ReasonTests {
		awaited |= InputLink
	}
	if action != ActionNone || t.reason == ReasonOtherTotal || !t.IsFrozen() && !t.Quarantine.IsCurrent(t) {
		awaited |= InputCenter
	}
	if t.IsSealed() && t.Quarantine.FindSession(t) != nil {
		awaited |= InputDiagnosis
	}
	return awaited
}

// markDue makes the next List.TakeDue return t.
func (t *Total) markDue() { t.setDueTime(minTime) }

func (t *Total) setDueTime(dueAt time.Duration) {
	if s := &t.schedule; s.list != nil && s.dueAt != dueAt {
		s.dueAt = dueAt
		heap.Fix(&s.list.deadlines, s.heapIndex)
	}
}

// Schedule sets the causes of the next Advance of t. Call it for each total that TakeDue has returned.
func (l *List) Schedule(t *Total, dueAt time.Duration, awaited Input) {
	t.schedule.awaited = awaited
	t.setDueTime(dueAt)
}

// Notify makes those of totals due that await one of changed.
func (l *List) Notify(totals []*Total, changed Input) {
	for _, t := range totals {
		if t.schedule.awaited&changed != 0 {
			t.markDue()
		}
	}
}

// TakeDue appends the totals that are due at now to buffer, in order of priority.
func (l *List) TakeDue(now time.Duration, buffer []*Total) []*Total {
	for l.GetDueTime() <= now {
		buffer = append(buffer, l.deadlines[0])
		l.Schedule(l.deadlines[0], wakeup.Never, 0)
	}
	slices.SortFunc(buffer, compareTotals)
	return buffer
}

// GetDueTime returns the time at which the next total is due, or wakeup.Never.
func (l *List) GetDueTime() time.Duration {
	if len(l.deadlines) == 0 {
		return wakeup.Never
	}
	return l.deadlines[0].schedule.dueAt
}

// deadlineHeap orders totals by schedule.dueAt. It implements heap.Interface.
type deadlineHeap []*Total

func (h *deadlineHeap) Len() int { return len(*h) }

func (h *deadlineHeap) Less(i, j int) bool { return (*h)[i].schedule.dueAt < (*h)[j].schedule.dueAt }

func (h *deadlineHeap) Swap(i, j int) {
	(*h)[i], (*h)[j] = (*h)[j], (*h)[i]
	(*h)[i].schedule.heapIndex, (*h)[j].schedule.heapIndex = i, j
}

func (h *deadlineHeap) Push(element any) {
	t, _ := element.(*Total)
	t.schedule.heapIndex, *h = len(*h), append(*h, t)
}

func (h *deadlineHeap) Pop() any {
	t := (*h)[len(*h)-1]
	(*h)[len(*h)-1], *h = nil, (*h)[:len(*h)-1]
	return t
}
