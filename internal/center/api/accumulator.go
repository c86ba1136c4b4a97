package api

// A roll-up is a sum of published totals only. Each other total that the period
// should have is counted as withheld or pending, and lies in exactly one gap. A
// total belongs to the feeder and substation of its own interval.

import (
	"maps"
	"slices"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/segment/summary"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/partition"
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
	memberships []membership
	// boundaries ascend, and are the first and the end intervals of all spans.
	boundaries   []uint32
	emittedCount int
	// omitMissing leaves only the counts of what each roll-up lacks.
	omitMissing bool
	// maxGapCount, unless it is zero, is the number of gaps after which a roll-up's list ends.
	maxGapCount int
	loads       loadWindow
	// splitBy is the kind of subtotals for which each label gets its own roll-up, or None.
	splitBy partition.Kind
	// earliestChange is the first interval from which a neighborhood can still join a group.
	earliestChange uint32
	openInterval   uint32
	// An import can also move one in [heldFrom, heldBefore).
	heldFrom, heldBefore uint32
}

type group struct {
	// key is the neighborhood's ID, or the name of the feeder or substation.
	key string
	// siteKeys are the keys that its spans have, which are several for a renamed feeder.
	siteKeys []string
	// namedUntil is the end of the span from which a feeder has its name in the current period.
	namedUntil uint32
	// names has the fields of a roll-up that say whose it is.
	names client.Rollup
	// isNamed means that the filter names one of its spans in the period.
	isNamed bool
	// uncoveredCount is scratch space of readSummaries, which also counts its series and holes in sourceCount.
	uncoveredCount, sourceCount int64
	// window has its load in each interval of the accumulator's loadWindow, or is empty.
	window []intervalLoad
	periodSums
}

// periodSums is what a group has in the current period.
type periodSums struct {
	final summary.Sums
	// byLabel has the series of the accumulator's splitBy.
	byLabel                        map[string]*summary.Sums
	pendingCount, provisionalCount int64
	// unsettledReadingCount is the number of readings that those two should have.
	unsettledReadingCount int64
	missing               []client.Gap
	// load covers the totals that are not split, and loadByLabel the others.
	load        loadExtremes
	loadByLabel map[string]*labelLoad
}

// membership assigns a span to a group.
type membership struct {
	*span
	group *group
	// neighborhoodID saves each gap two cache misses.
	neighborhoodID string
	// latestGap is shared by the spans of one neighborhood in one group.
	latestGap *gapPosition
}

// gapPosition is the index of a gap in the group's missing, and the interval after the gap.
type gapPosition struct {
	index int
	end   uint32
}

// newAccumulator gives each of feeders one group for all its names.
func newAccumulator(spans []span, groupBy string, periods calendar, feeders site.Feeders) *accumulator {
	a := &accumulator{periods: periods, groupBy: groupBy, memberships: make([]membership, len(spans))}
	groupByKey, isBoundary := map[string]*group{}, map[uint32]bool{}
	for index := range spans {
		s := &spans[index]
		siteKey := getGroupKey(groupBy, s.neighborhood, s.site)
		key := siteKey
		if groupBy == "feeder" {
			key = feeders.GetCurrentName(siteKey)
		}
		if groupByKey[key] == nil {
			groupByKey[key] = &group{key: key}
			a.groups = append(a.groups, groupByKey[key])
		}
		if g := groupByKey[key]; !slices.Contains(g.siteKeys, siteKey) {
			g.siteKeys = append(g.siteKeys, siteKey)
		}
		m := membership{span: s, group: groupByKey[key], neighborhoodID: s.neighborhood.ID, latestGap: &gapPosition{}}
		if index > 0 && spans[index-1].neighborhood == s.neighborhood && a.memberships[index-1].group == m.group {
			m.latestGap = a.memberships[index-1].latestGap
		}
		a.memberships[index], isBoundary[s.from], isBoundary[s.to] = m, true, true
	}
	a.boundaries = slices.Sorted(maps.Keys(isBoundary))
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

// hasBoundary reports whether a span begins or ends at an interval from <= t <= to.
func (a *accumulator) hasBoundary(from, to uint32) bool {
	index, _ := slices.BinarySearch(a.boundaries, from)
	return index < len(a.boundaries) && a.boundaries[index] <= to
}

// beginPeriod resets the sums for the period that contains interval.
func (a *accumulator) beginPeriod(interval uint32) {
	previousFrom := a.from
	a.from, a.to = a.periods.findPeriod(interval)
	for _, g := range a.groups {
		g.periodSums = periodSums{missing: g.missing[:0]}
	}
	if previousFrom > 0 && !a.hasBoundary(previousFrom, a.to) {
		return // The spans are those of the previous period. A year has 8,760 hours, and a fleet 48,000 spans.
	}
	for _, g := range a.groups {
		g.names, g.isNamed, g.namedUntil = client.Rollup{}, false, 0
	}
	for index := range a.memberships {
		if m := &a.memberships[index]; m.from < a.to && a.from < m.to {
			m.group.isNamed = m.group.isNamed || m.isNamed
			a.nameGroup(m)
			a.addUnenrolled(m)
		}
	}
}

// nameGroup is called in order of time, so a neighborhood's roll-up has the last
// site of its period. A feeder's has the last name of its period.
func (a *accumulator) nameGroup(m *membership) {
	switch rollup := &m.group.names; a.groupBy {
	case "neighborhood":
		rollup.Neighborhood, rollup.Name = m.neighborhood.ID, m.site.Name
		rollup.Feeder, rollup.Substation = m.site.Feeder, m.site.Substation
	case "feeder":
		if end := min(m.to, a.to); end > m.group.namedUntil {
			rollup.Feeder, m.group.namedUntil = m.site.Feeder, end
		}
	case "substation":
		rollup.Substation = m.site.Substation
	}
}

// addUnenrolled marks a neighborhood's first and last day as incomplete, if it starts
// or closes at noon. A larger group lacks nothing after a closure: the meters have
// moved to another neighborhood, or are retired.
func (a *accumulator) addUnenrolled(m *membership) {
	addGap := func(from, to uint32) {
		m.group.missing = append(m.group.missing, client.Gap{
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
	if row.IsFinal() {
		summary.Split(row, func(label summary.Label, sums summary.Sums) {
			a.addSums(m.group, row.Interval, label, &sums)
		})
	} else {
		m.group.unsettledReadingCount += int64(row.EnrolledCount)
		load := a.loads.findLoad(m.group, row.Interval)
		load.readingCount += int64(row.EnrolledCount)
		load.unpublishedCount++
		if row.IsProvisional {
			m.group.provisionalCount++
		} else {
			m.group.pendingCount++
		}
	}
	if row.Status != outcome.Published {
		a.addGap(m, row.Interval, row.Interval+1, row)
	}
}

// addSums adds final outcomes of one interval of a.loads to a series of g, without the gaps of the withheld ones.
func (a *accumulator) addSums(g *group, interval uint32, label summary.Label, sums *summary.Sums) {
	if label.Kind == partition.None {
		g.final.Add(sums)
		a.loads.findLoad(g, interval).add(sums)
	} else if label.Kind == a.splitBy && sums[summary.PublishedCount] > 0 {
		if g.byLabel == nil {
			g.byLabel = map[string]*summary.Sums{}
		}
		if g.byLabel[label.Name] == nil {
			g.byLabel[label.Name] = &summary.Sums{}
		}
		g.byLabel[label.Name].Add(sums)
		a.loads.findLabelLoad(g, interval, label.Name).add(sums)
	}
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
			m.group.pendingCount += int64(to - from)
			m.group.unsettledReadingCount += int64(enrolledCount) * int64(to-from)
			a.addGap(m, from, to, &outcome.Outcome{Reason: outcome.ReasonOpen})
		}
	}
	return nil
}

// addGap lists the intervals from <= t < to, which have the status and reason of row.
func (a *accumulator) addGap(m *membership, from, to uint32, row *outcome.Outcome) {
	if a.omitMissing {
		return
	}
	g, latest := m.group, m.latestGap
	gap := client.Gap{Status: row.Status.String(), Reason: row.Reason.String(), Final: row.IsFinal()}
	if latest.end != from || from == a.from || !hasSameCause(&g.missing[latest.index], &gap) {
		if a.maxGapCount > 0 && len(g.missing) >= a.maxGapCount {
			return
		}
		gap.Neighborhood, gap.Start = m.neighborhoodID, a.periods.getStartTime(from)
		latest.index = len(g.missing)
		g.missing = append(g.missing, gap)
	}
	latest.end, g.missing[latest.index].End = to, a.periods.getStartTime(to)
}

func hasSameCause(a, b *client.Gap) bool {
	return a.Status == b.Status && a.Reason == b.Reason && a.Final == b.Final
}

// emitPeriod emits each group that has an interval in the current period.
func (a *accumulator) emitPeriod(emit func(*client.Rollup) error) error {
	a.loads.moveTo(0, 0)
	// A group whose neighborhoods have all left has no gap, but others can join it.
	// A closed neighborhood can open again until the period ends.
	isMembershipFinal := a.groupBy == "neighborhood" && a.to <= a.openInterval ||
		a.to <= a.earliestChange && (a.to <= a.heldFrom || a.from >= a.heldBefore)
	start, end := a.periods.getStartTime(a.from), a.periods.getStartTime(a.to)
	var rollup client.Rollup
	for _, g := range a.groups {
		rollup = g.names
		rollup.Start, rollup.End, rollup.IntervalCount = start, end, int(a.to-a.from)
		rollup.PublishedCount, rollup.PendingCount = g.final[summary.PublishedCount], g.pendingCount
		rollup.WithheldCount = g.final[summary.WithheldCount] + g.provisionalCount
		rollup.ProvisionalCount = g.provisionalCount
		rollup.ExpectedCount = rollup.PublishedCount + rollup.WithheldCount + rollup.PendingCount
		if rollup.ExpectedCount == 0 || !g.isNamed {
			continue
		}
		rollup.Final = isMembershipFinal && rollup.PendingCount+rollup.ProvisionalCount == 0
		rollup.Complete = isMembershipFinal && rollup.PublishedCount == rollup.ExpectedCount && len(g.missing) == 0
		if rollup.Missing = g.missing; a.omitMissing {
			rollup.Missing = nil
		} else if g.missing == nil {
			rollup.Missing = []client.Gap{}
		}
		if err := a.emitLabels(g, &rollup, emit); err != nil {
			return err
		}
	}
	return nil
}

// emitLabels emits a roll-up for each label of g, and one without a label for the totals that are not split, if there
// are any, or no label. So the rows add up to the group's sum. rollup has the fields that they share.
func (a *accumulator) emitLabels(g *group, rollup *client.Rollup, emit func(*client.Rollup) error) error {
	readingCount := g.final[summary.EnrolledCount] + g.final[summary.WithheldEnrolledCount] + g.unsettledReadingCount
	emitSums := func(label string, sums *summary.Sums, coveredCount int64) error {
		rollup.Label, rollup.PublishedWh, rollup.TotalWh = label, nil, nil
		rollup.IncludedCount, rollup.EnrolledCount = sums[summary.IncludedCount], sums[summary.EnrolledCount]
		rollup.CoveragePercent = outcome.ComputeCoveragePercent(coveredCount, readingCount)
		if sums[summary.PublishedCount] > 0 {
			rollup.PublishedWh = &sums[summary.TotalWh]
		}
		if rollup.Complete {
			rollup.TotalWh = &sums[summary.TotalWh]
		}
		a.addLoad(rollup, g.findExtremes(label), sums[summary.TotalWh])
		a.emittedCount++
		return emit(rollup)
	}
	if a.splitBy == partition.None {
		addReactiveSums(rollup, &g.final)
		return emitSums("", &g.final, g.final[summary.IncludedCount])
	}
	unsplit, split := g.final, g.byLabel[""]
	if split != nil {
		unsplit.Subtract(split)
	}
	rollup.UnsplitCount = unsplit[summary.PublishedCount]
	rollup.Complete = rollup.Complete && rollup.UnsplitCount == 0
	if split == nil || rollup.UnsplitCount > 0 {
		if err := emitSums("", &unsplit, unsplit[summary.IncludedCount]); split == nil || err != nil {
			return err
		}
	}
	for _, label := range slices.Sorted(maps.Keys(g.byLabel))[1:] {
		if err := emitSums(label, g.byLabel[label], split[summary.IncludedCount]); err != nil {
			return err
		}
	}
	return nil
}
