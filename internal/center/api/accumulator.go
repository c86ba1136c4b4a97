package api

// A roll-up is a sum of published totals only. Each other total that the period
// should have is counted as withheld or pending, and lies in exactly one gap. A
// total belongs to the feeder and substation of its own interval.

import (
	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

// accumulator sums one period at a time, for every group.
type accumulator struct {
	periods calendar
	groupBy string
	// The intervals of the current period are from <= t < to.
	from, to uint32
	// groups are in the order of their first neighborhoods.
	groups []*group
	// memberships has an element for each span of the selection.
	memberships  []membership
	emittedCount int
	// omitMissing leaves only the counts of what each roll-up lacks.
	omitMissing bool
	// earliestChange is the first interval from which a neighborhood can still join a group.
	earliestChange uint32
	openInterval   uint32
	// An import can also move one in [heldFrom, heldBefore).
	heldFrom, heldBefore uint32
}

type group struct {
	rollup client.Rollup
	sumWh  int64
	// readingCount is the number of readings that the period should have.
	readingCount int64
	// isNamed means that the filter names one of its spans in the period.
	isNamed bool
}

// membership assigns a span to a group.
type membership struct {
	*span
	group *group
	// latestGap is shared by the spans of one neighborhood in one group.
	latestGap *gapPosition
}

// gapPosition is the index of a gap in Rollup.Missing, and the interval after the
// gap. end is zero if the period has no gap yet.
type gapPosition struct {
	index int
	end   uint32
}

func newAccumulator(spans []span, groupBy string, periods calendar) *accumulator {
	a := &accumulator{periods: periods, groupBy: groupBy, memberships: make([]membership, len(spans))}
	groupByKey := map[string]*group{}
	for index := range spans {
		s := &spans[index]
		key := getGroupKey(groupBy, s.neighborhood, s.site)
		if groupByKey[key] == nil {
			groupByKey[key] = &group{}
			a.groups = append(a.groups, groupByKey[key])
		}
		m := membership{span: s, group: groupByKey[key], latestGap: &gapPosition{}}
		if index > 0 && spans[index-1].neighborhood == s.neighborhood && a.memberships[index-1].group == m.group {
			m.latestGap = a.memberships[index-1].latestGap
		}
		a.memberships[index] = m
	}
	return a
}

func getGroupKey(groupBy string, neighborhood *Neighborhood, s *site.Site) string {
	switch groupBy {
	case "neighborhood":
		return neighborhood.ID
	case "feeder":
		return s.Feeder
	case "substation":
		return s.Substation
	}
	return ""
}

// beginPeriod resets the sums for the period that contains interval.
func (a *accumulator) beginPeriod(interval uint32) {
	a.from, a.to = a.periods.findPeriod(interval)
	start, end := a.periods.getStartTime(a.from), a.periods.getStartTime(a.to)
	for _, g := range a.groups {
		*g = group{rollup: client.Rollup{
			Start: start, End: end, IntervalCount: int(a.to - a.from), Missing: []client.Gap{},
		}}
	}
	for index := range a.memberships {
		if m := &a.memberships[index]; m.from < a.to && a.from < m.to {
			m.latestGap.end, m.group.isNamed = 0, m.group.isNamed || m.isNamed
			a.labelGroup(m)
			a.addUnenrolled(m)
		}
	}
}

// labelGroup is called in order of time, so a neighborhood's roll-up has the last
// site of its period.
func (a *accumulator) labelGroup(m *membership) {
	switch rollup := &m.group.rollup; a.groupBy {
	case "neighborhood":
		rollup.Neighborhood, rollup.Name = m.neighborhood.ID, m.site.Name
		rollup.Feeder, rollup.Substation = m.site.Feeder, m.site.Substation
	case "feeder":
		rollup.Feeder = m.site.Feeder
	case "substation":
		rollup.Substation = m.site.Substation
	}
}

// addUnenrolled marks a neighborhood's first and last day as incomplete, if it starts
// or closes at noon. A larger group lacks nothing after a closure: the meters have
// moved to another neighborhood, or are retired.
func (a *accumulator) addUnenrolled(m *membership) {
	addGap := func(from, to uint32) {
		m.group.rollup.Missing = append(m.group.rollup.Missing, client.Gap{
			Neighborhood: m.neighborhood.ID, Start: a.periods.getStartTime(from), End: a.periods.getStartTime(to),
			Status: client.StatusUnenrolled, Reason: outcome.ReasonNoRoster.String(), Final: true,
		})
	}
	// If a closure begins within the period, the span before it adds the gap.
	isOwn := a.groupBy == "neighborhood"
	if m.from == m.before.Until && a.from < m.from && (m.before.From == 0 || isOwn && m.before.From <= a.from) {
		addGap(a.from, m.from)
	}
	if m.to == m.after.From && m.to < a.to && isOwn {
		addGap(m.to, min(a.to, m.after.Until))
	}
}

// addRow adds a row of the current period. Each neighborhood's rows ascend.
func (a *accumulator) addRow(s *span, row *outcome.Outcome) {
	m := &a.memberships[s.index]
	m.group.readingCount += int64(row.EnrolledCount)
	if row.Status != outcome.Published {
		a.addGap(m, row.Interval, row.Interval+1, row)
		return
	}
	m.group.sumWh += row.TotalWh
	m.group.rollup.PublishedCount++
	m.group.rollup.IncludedCount += int64(row.IncludedCount())
	m.group.rollup.EnrolledCount += int64(row.EnrolledCount)
}

// addFuture marks the period from firstInterval on as not closed, so that a day in
// progress is never complete.
func (a *accumulator) addFuture(firstInterval uint32, store Store) error {
	for index := range a.memberships {
		m := &a.memberships[index]
		if from, to := max(firstInterval, m.from), min(a.to, m.to); from < to {
			_, enrolledCount, err := store.DescribePending(m.neighborhood.Number, from)
			if err != nil {
				return err
			}
			m.group.readingCount += int64(enrolledCount) * int64(to-from)
			a.addGap(m, from, to, &outcome.Outcome{Reason: outcome.ReasonOpen})
		}
	}
	return nil
}

// addGap adds the intervals from <= t < to, which have the status and reason of row.
func (a *accumulator) addGap(m *membership, from, to uint32, row *outcome.Outcome) {
	rollup, latest := &m.group.rollup, m.latestGap
	if row.Status == outcome.Withheld {
		rollup.WithheldCount += int64(to - from)
	} else {
		rollup.PendingCount += int64(to - from)
	}
	if row.IsProvisional {
		rollup.ProvisionalCount += int64(to - from)
	}
	gap := client.Gap{Status: row.Status.String(), Reason: row.Reason.String(), Final: row.IsFinal()}
	if latest.end != from || !hasSameCause(&rollup.Missing[latest.index], &gap) {
		gap.Neighborhood, gap.Start = m.neighborhood.ID, a.periods.getStartTime(from)
		latest.index = len(rollup.Missing)
		rollup.Missing = append(rollup.Missing, gap)
	}
	latest.end, rollup.Missing[latest.index].End = to, a.periods.getStartTime(to)
}

func hasSameCause(a, b *client.Gap) bool {
	return a.Status == b.Status && a.Reason == b.Reason && a.Final == b.Final
}

// emitPeriod emits each group that has an interval in the current period.
func (a *accumulator) emitPeriod(emit func(*client.Rollup) error) error {
	// A group whose neighborhoods have all left has no gap, but others can join it.
	// A closed neighborhood can open again until the period ends.
	isMembershipFinal := a.groupBy == "neighborhood" && a.to <= a.openInterval ||
		a.to <= a.earliestChange && (a.to <= a.heldFrom || a.from >= a.heldBefore)
	for _, g := range a.groups {
		rollup := &g.rollup
		rollup.ExpectedCount = rollup.PublishedCount + rollup.WithheldCount + rollup.PendingCount
		if rollup.ExpectedCount == 0 || !g.isNamed {
			continue
		}
		rollup.Final = isMembershipFinal && rollup.PendingCount+rollup.ProvisionalCount == 0
		rollup.CoveragePercent = outcome.ComputeCoveragePercent(rollup.IncludedCount, g.readingCount)
		if rollup.PublishedCount > 0 {
			rollup.PublishedWh = &g.sumWh
		}
		if rollup.Complete = isMembershipFinal && len(rollup.Missing) == 0; rollup.Complete {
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
