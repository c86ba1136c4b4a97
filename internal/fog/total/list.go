package total

import (
	"cmp"
	"container/heap"
	"fmt"
	"iter"
	"slices"

	"fogsum.example/fogsum/internal/fog/wakeup"
)

// List holds the totals of a mesh that are not suspended, in order of priority: the newest interval first. It is
// updated in place, because building it again for each report or outcome would make the drain of a backlog quadratic.
type List struct {
	totals       []*Total
	currentCount int
	// deadlines holds the same totals.
	deadlines deadlineHeap
}

func compareTotals(a, b *Total) int {
	return cmp.Or(cmp.Compare(b.Interval, a.Interval), cmp.Compare(a.Neighborhood.Number, b.Neighborhood.Number))
}

// Replace sets the content of l, makes each total due, and takes ownership of totals.
func (l *List) Replace(totals []*Total) {
	for _, t := range l.totals {
		t.schedule = schedule{}
	}
	slices.SortFunc(totals, compareTotals)
	l.totals, l.deadlines = totals, nil
	for _, t := range totals {
		l.addDeadline(t)
	}
	l.CountCurrent()
}

func (l *List) addDeadline(t *Total) {
	t.schedule = schedule{list: l, dueAt: minTime}
	heap.Push(&l.deadlines, t)
}

// Insert adds t and makes it due, unless l has a total of its neighborhood and interval.
func (l *List) Insert(t *Total) {
	if index, found := slices.BinarySearchFunc(l.totals, t, compareTotals); !found {
		l.totals = slices.Insert(l.totals, index, t)
		l.addDeadline(t)
		l.CountCurrent()
	}
}

// Delete removes t, if l has it.
func (l *List) Delete(t *Total) {
	if t.schedule.list == l {
		index, _ := slices.BinarySearchFunc(l.totals, t, compareTotals)
		l.totals = slices.Delete(l.totals, index, index+1)
		heap.Remove(&l.deadlines, t.schedule.heapIndex)
		t.schedule = schedule{}
		l.CountCurrent()
	}
}

// CheckInvariants returns an error unless l holds exactly those of all that are not suspended, and each of them will
// be advanced again.
func (l *List) CheckInvariants(all iter.Seq[*Total]) error {
	count := 0
	for t := range all {
		s := t.schedule
		if err := t.CheckInvariants(); err != nil {
			return err
		} else if t.IsSuspended() == (s.list == l) {
			return fmt.Errorf("total of interval %d is %s, and its list is %p, not %p", t.Interval, t.state, s.list, l)
		} else if t.IsSuspended() {
			continue
		}
		if count++; l.deadlines[s.heapIndex] != t {
			return fmt.Errorf("total of interval %d is not at its heapIndex %d", t.Interval, s.heapIndex)
		}
		awaitsAdmission := t.IsSealed() && t.isBacklog() && !t.IsAdmitted
		if s.dueAt == wakeup.Never && s.awaited == 0 && !awaitsAdmission {
			return fmt.Errorf("total of interval %d is %s, and has no deadline and no awaited input", t.Interval,
				t.state)
		}
	}
	if count != len(l.totals) || count != len(l.deadlines) {
		return fmt.Errorf("%d totals are not suspended, but the list has %d and its heap %d", count, len(l.totals),
			len(l.deadlines))
	}
	return nil
}

// GetAll returns the totals. The caller must not modify the result of this or of the next two methods.
func (l *List) GetAll() []*Total { return l.totals }

// GetCurrent returns the totals that are not backlog.
func (l *List) GetCurrent() []*Total { return l.totals[:l.currentCount] }

// GetBacklog returns the others.
func (l *List) GetBacklog() []*Total { return l.totals[l.currentCount:] }

// CountCurrent divides the totals into current ones and backlog. Call it as time passes.
func (l *List) CountCurrent() {
	if l.currentCount = slices.IndexFunc(l.totals, (*Total).isBacklog); l.currentCount < 0 {
		l.currentCount = len(l.totals)
	}
}
