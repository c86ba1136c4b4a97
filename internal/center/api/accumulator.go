package api

// A roll-up is a sum of published totals only. Each other total that the period
// should have is counted as withheld or pending, and lies in exactly one gap.

import (
	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

// accumulator sums one period at a time, for every group.
type accumulator struct {
	periods calendar
	// The intervals of the current period are from <= t < to.
	from, to uint32
	// groups are in the order of their first neighborhoods.
	groups         []*group
	members        []member
	memberByNumber map[uint32]*member
	emittedCount   int
	// omitMissing leaves only the counts of what each roll-up lacks.
	omitMissing bool
}

type group struct {
	rollup client.Rollup
	sumWh  int64
}

// member is a neighborhood of a group.
type member struct {
	*Neighborhood
	group *group
	// gapEnd is the interval after the member's latest gap in this period, or
	// zero, and gapIndex is that gap's index in Rollup.Missing.
	gapEnd   uint32
	gapIndex int
}

func newAccumulator(neighborhoods []Neighborhood, groupBy string, periods calendar) *accumulator {
	a := &accumulator{
		periods: periods, members: make([]member, len(neighborhoods)), memberByNumber: map[uint32]*member{},
	}
	type groupKey struct{ neighborhood, feeder string }
	groupByKey := map[groupKey]*group{}
	for index := range neighborhoods {
		neighborhood := &neighborhoods[index]
		var key groupKey
		switch groupBy {
		case "neighborhood":
			key = groupKey{neighborhood.ID, neighborhood.Feeder}
		case "feeder":
			key.feeder = neighborhood.Feeder
		}
		if groupByKey[key] == nil {
			groupByKey[key] = &group{rollup: client.Rollup{Neighborhood: key.neighborhood, Feeder: key.feeder}}
			a.groups = append(a.groups, groupByKey[key])
		}
		a.members[index] = member{Neighborhood: neighborhood, group: groupByKey[key]}
		a.memberByNumber[neighborhood.Number] = &a.members[index]
	}
	return a
}

// beginPeriod resets the sums for the period that contains interval.
func (a *accumulator) beginPeriod(interval uint32) {
	a.from, a.to = a.periods.findPeriod(interval)
	start, end := a.periods.getStartTime(a.from), a.periods.getStartTime(a.to)
	for _, g := range a.groups {
		*g = group{rollup: client.Rollup{
			Neighborhood: g.rollup.Neighborhood, Feeder: g.rollup.Feeder,
			Start: start, End: end, IntervalCount: int(a.to - a.from), Missing: []client.Gap{},
		}}
	}
	for index := range a.members {
		m := &a.members[index]
		m.gapEnd = 0
		// A neighborhood's first day, if it starts at noon, is not a complete day.
		if a.from < m.FirstInterval && m.FirstInterval < a.to {
			m.group.rollup.Missing = append(m.group.rollup.Missing, client.Gap{
				Neighborhood: m.ID, Start: start, End: a.periods.getStartTime(m.FirstInterval),
				Status: client.StatusUnenrolled, Reason: outcome.ReasonNoRoster.String(),
			})
		}
	}
}

// addRow adds a row of the current period. Each neighborhood's rows ascend.
func (a *accumulator) addRow(row *outcome.Outcome) {
	m := a.memberByNumber[row.Neighborhood]
	if row.Status != outcome.Published {
		a.addGap(m, row.Interval, row.Interval+1, row.Reason)
		return
	}
	m.group.sumWh += row.TotalWh
	m.group.rollup.PublishedCount++
	m.group.rollup.IncludedCount += int64(row.IncludedCount())
	m.group.rollup.EnrolledCount += int64(row.EnrolledCount)
}

// addFuture marks the rest of the period as not closed, so that a day in progress
// is never complete.
func (a *accumulator) addFuture(from uint32) {
	for index := range a.members {
		if m := &a.members[index]; max(from, m.FirstInterval) < a.to {
			a.addGap(m, max(from, m.FirstInterval), a.to, outcome.ReasonOpen)
		}
	}
}

func (a *accumulator) addGap(m *member, from, to uint32, reason outcome.Reason) {
	rollup := &m.group.rollup
	if reason.Status() == outcome.Withheld {
		rollup.WithheldCount += int64(to - from)
	} else {
		rollup.PendingCount += int64(to - from)
	}
	if m.gapEnd != from || rollup.Missing[m.gapIndex].Reason != reason.String() {
		m.gapIndex = len(rollup.Missing)
		rollup.Missing = append(rollup.Missing, client.Gap{
			Neighborhood: m.ID, Start: a.periods.getStartTime(from), Status: reason.Status().String(),
			Reason: reason.String(),
		})
	}
	m.gapEnd, rollup.Missing[m.gapIndex].End = to, a.periods.getStartTime(to)
}

// emitPeriod emits each group that has an interval in the current period.
func (a *accumulator) emitPeriod(emit func(*client.Rollup) error) error {
	for _, g := range a.groups {
		rollup := &g.rollup
		if rollup.ExpectedCount = rollup.PublishedCount + rollup.WithheldCount +
			rollup.PendingCount; rollup.ExpectedCount == 0 {
			continue
		}
		if rollup.PublishedCount > 0 {
			rollup.PublishedWh = &g.sumWh
		}
		if rollup.Complete = len(rollup.Missing) == 0; rollup.Complete {
			rollup.TotalWh = &g.sumWh
		}
		if a.omitMissing {
			rollup.Missing = nil
		}
		a.emittedCount++
		if err := emit(rollup); err != nil {
			return err
		}
	}
	return nil
}
