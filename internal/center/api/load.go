package api

// A peak is that of a group's sum, so the sums of each interval must be whole before they are compared. They come
// from several summaries and from scanned rows, and a loadWindow holds them meanwhile.

import (
	"math"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/segment/summary"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

// intervalLoad is what a group or one of its labels has in one interval.
type intervalLoad struct {
	totalWh, publishedCount int64
	// unpublishedCount is that of the withheld and pending totals.
	unpublishedCount int64
	// readingCount includes the readings of totals that are not published.
	includedCount, readingCount int64
}

func (l *intervalLoad) add(sums *summary.Sums) {
	l.totalWh += sums[summary.TotalWh]
	l.publishedCount += sums[summary.PublishedCount]
	l.unpublishedCount += sums[summary.WithheldCount]
	l.includedCount += sums[summary.IncludedCount]
	l.readingCount += sums[summary.EnrolledCount] + sums[summary.WithheldEnrolledCount]
}

// loadExtremes covers the intervals of a period that have a published total.
type loadExtremes struct {
	intervalCount int64
	peakInterval  uint32
	peak          intervalLoad
	minWh         int64
}

// merge adds intervals that follow those of e.
func (e *loadExtremes) merge(later *loadExtremes) {
	if e.intervalCount == 0 || later.peak.totalWh > e.peak.totalWh {
		e.peak, e.peakInterval = later.peak, later.peakInterval
	}
	if e.intervalCount == 0 || later.minWh < e.minWh {
		e.minWh = later.minWh
	}
	e.intervalCount += later.intervalCount
}

func (e *loadExtremes) addInterval(interval uint32, load intervalLoad) {
	if load.publishedCount > 0 {
		e.merge(&loadExtremes{intervalCount: 1, peakInterval: interval, peak: load, minWh: load.totalWh})
	}
}

// addSummary adds the intervals of a series that begins with from.
func (e *loadExtremes) addSummary(from uint32, stored *summary.Extremes) {
	if stored.IntervalCount > 0 {
		later := loadExtremes{
			intervalCount: stored.IntervalCount, peakInterval: from + uint32(stored.PeakOffset), minWh: stored.MinWh,
		}
		later.peak.add(&stored.Peak)
		e.merge(&later)
	}
}

// labelLoad is the load of one label of a group. That of the empty label has all totals that are split.
type labelLoad struct {
	window   [windowLength]intervalLoad
	extremes loadExtremes
}

func (g *group) findExtremes(label string) *loadExtremes {
	if label == "" {
		return &g.load
	}
	return &g.loadByLabel[label].extremes
}

// loadWindow has the intervals from <= t < to, at most windowLength, to which totals are being added.
type loadWindow struct {
	from, to uint32
	// groups are those whose window is not empty.
	groups []*group
	// visit, unless nil, gets the intervals of each window before they are emptied, in place of the extremes.
	visit func(from, to uint32)
}

func (w *loadWindow) findLoad(g *group, interval uint32) *intervalLoad {
	if len(g.window) == 0 {
		g.window, w.groups = append(g.window, make([]intervalLoad, w.to-w.from)...), append(w.groups, g)
	}
	return &g.window[interval-w.from]
}

func (w *loadWindow) findLabelLoad(g *group, interval uint32, label string) *intervalLoad {
	if g.loadByLabel == nil {
		g.loadByLabel = map[string]*labelLoad{}
	}
	if g.loadByLabel[label] == nil {
		g.loadByLabel[label] = &labelLoad{}
	}
	return &g.loadByLabel[label].window[interval-w.from]
}

// moveTo adds the intervals of the window to the extremes of their groups, unless they are already from <= t < to.
func (w *loadWindow) moveTo(from, to uint32) {
	if from == w.from && to == w.to {
		return
	}
	if w.visit != nil {
		w.visit(w.from, w.to)
	}
	for _, g := range w.groups {
		if w.visit == nil {
			g.addWindow(w.from)
		}
		g.window = g.window[:0]
	}
	w.from, w.to, w.groups = from, to, w.groups[:0]
}

// addWindow adds the window, which begins with interval from, to the extremes.
func (g *group) addWindow(from uint32) {
	for offset, load := range g.window {
		if g.loadByLabel != nil {
			load = g.addLabelLoads(from, offset, load)
		}
		g.load.addInterval(from+uint32(offset), load)
	}
}

// addLabelLoads empties one interval of each label's window, and returns the part of whole that is not split.
// As in a period, a label has the coverage of all labels together.
func (g *group) addLabelLoads(from uint32, offset int, whole intervalLoad) intervalLoad {
	split := g.loadByLabel[""].window[offset]
	for _, label := range g.loadByLabel {
		load := label.window[offset]
		load.includedCount, load.readingCount = split.includedCount, whole.readingCount
		label.extremes.addInterval(from+uint32(offset), load)
		label.window[offset] = intervalLoad{}
	}
	return intervalLoad{
		totalWh: whole.totalWh - split.totalWh, publishedCount: whole.publishedCount - split.publishedCount,
		includedCount: whole.includedCount - split.includedCount, readingCount: whole.readingCount,
	}
}

// addLoad gives rollup the power of its published totals, whose sum is publishedWh.
func (a *accumulator) addLoad(rollup *client.Rollup, e *loadExtremes, publishedWh int64) {
	if e.intervalCount == 0 {
		rollup.AverageKW, rollup.PeakKW, rollup.MinKW, rollup.PeakCoveragePercent = nil, nil, nil, nil
		rollup.PeakStart = time.Time{}
		return
	}
	length := a.periods.timing.Interval
	values := &[...]float64{
		roundToWatts(site.ComputeKilowatts(publishedWh, time.Duration(e.intervalCount)*length)),
		roundToWatts(site.ComputeKilowatts(e.peak.totalWh, length)),
		roundToWatts(site.ComputeKilowatts(e.minWh, length)),
		outcome.ComputeCoveragePercent(e.peak.includedCount, e.peak.readingCount),
	}
	rollup.AverageKW, rollup.PeakKW, rollup.MinKW = &values[0], &values[1], &values[2]
	rollup.PeakCoveragePercent, rollup.PeakStart = &values[3], a.periods.getStartTime(e.peakInterval)
}

func roundToWatts(kilowatts float64) float64 { return math.Round(1000*kilowatts) / 1000 }
