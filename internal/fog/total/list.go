package total

import (
	"cmp"
	"slices"
)

// List holds the totals of a mesh that are not suspended, in order of priority: the newest interval first. It is
// updated in place, because building it again for each report or outcome would make the drain of a backlog quadratic.
type List struct {
	totals       []*Total
	currentCount int
}

func compareTotals(a, b *Total) int {
	return cmp.Or(cmp.Compare(b.Interval, a.Interval), cmp.Compare(a.Neighborhood.Number, b.Neighborhood.Number))
}

// Replace sets the content of l, and takes ownership of totals.
func (l *List) Replace(totals []*Total) {
	slices.SortFunc(totals, compareTotals)
	l.totals = totals
}

// Insert adds t, unless l has a total of its neighborhood and interval.
func (l *List) Insert(t *Total) {
	if index, found := slices.BinarySearchFunc(l.totals, t, compareTotals); !found {
		l.totals = slices.Insert(l.totals, index, t)
	}
}

// Delete removes the total with the neighborhood and interval of t, if l has one.
func (l *List) Delete(t *Total) {
	if index, found := slices.BinarySearchFunc(l.totals, t, compareTotals); found {
		l.totals = slices.Delete(l.totals, index, index+1)
	}
}

// DeleteSuspended removes the totals that have been suspended.
func (l *List) DeleteSuspended() { l.totals = slices.DeleteFunc(l.totals, (*Total).IsSuspended) }

// GetAll returns the totals. The caller must not modify the result of this or of the next two methods.
func (l *List) GetAll() []*Total { return l.totals }

// GetCurrent returns the totals that are not backlog.
func (l *List) GetCurrent() []*Total { return l.totals[:l.currentCount] }

// GetBacklog returns the others.
func (l *List) GetBacklog() []*Total { return l.totals[l.currentCount:] }

// CountCurrent divides the totals into current ones and backlog. Call it after any change of l, and as time passes.
func (l *List) CountCurrent() {
	if l.currentCount = slices.IndexFunc(l.totals, (*Total).isBacklog); l.currentCount < 0 {
		l.currentCount = len(l.totals)
	}
}
