package api

// Invariant: the sum of an incomplete interval is never shown as a load, unless that part alone is high.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// highLoading leaves room for the tenth of the meters that a published total may lack.
const highLoading = 0.8

func (s *server) serveFeeders(c *call) error {
	selected, err := s.parseSelection(c, false)
	if err != nil {
		return err
	}
	feeders, isSingleInterval := s.Store.GetFeeders(), !c.parameters.Has("from")
	var dueEnds map[string]uint32
	if !c.parameters.Has("to") { // Until its deadline, an interval is incomplete in normal operation.
		dueEnds = s.findDueEnds(selected.spans, feeders)
		for _, end := range dueEnds {
			if isSingleInterval {
				selected.from = min(selected.from, max(end, 1)-1)
			}
		}
	}
	sums := newAccumulator(selected.spans, "feeder", calendar{s.timing, "interval", time.UTC}, nil)
	sums.omitMissing = true
	scan, err := s.newRollupScan(c, selected, sums, math.MaxInt)
	if err != nil {
		return err
	}
	return sendPage(c, func(emit func(*client.FeederLoad) error) (string, error) {
		ranking := newFeederRanking(s.timing, feeders, sums.groups)
		for _, f := range ranking.feeders {
			if end, exists := dueEnds[f.name]; exists {
				if f.to = end; isSingleInterval {
					f.from = max(end, 1) - 1
				}
			}
		}
		if err := scan.visitWindows(ranking.addWindow); err != nil {
			return "", err
		}
		for _, row := range ranking.listRows() {
			if err := emit(&row); err != nil {
				return "", err
			}
		}
		return "", nil
	})
}

// findDueEnds returns, by the current name of each feeder, the first interval in which the deadline of one of its
// neighborhoods has not passed.
func (s *server) findDueEnds(spans []span, feeders site.Feeders) map[string]uint32 {
	now, dueEnds := s.Now(), map[string]uint32{}
	for _, selected := range spans {
		name := feeders.GetCurrentName(selected.site.Feeder)
		end := s.timing.IntervalAt(now.Add(-s.Store.GetDeadline(selected.neighborhood.Number)))
		if end >= selected.to || selected.from > end {
			end = s.timing.IntervalAt(now) // The feeder does not wait for a neighborhood that it lacks then.
		}
		dueEnds[name] = min(cmp.Or(dueEnds[name], end), end)
	}
	return dueEnds
}

// feederRanking finds the highest load of each feeder.
type feederRanking struct {
	timing  deployment.Timing
	feeders []*rankedFeeder
}

type rankedFeeder struct {
	row client.FeederLoad
	// name is the current one, and groups has an element for each name that a selected total has.
	name   string
	groups []*group
	// Only the intervals from <= t < to count.
	from, to uint32
	// ratingWatts is that of the latest interval, and ratings has the later ones.
	ratings     []*rpc.FeederRating
	ratingWatts uint64
	highest     *feederSample
}

// feederSample is one interval of a feeder.
type feederSample struct {
	interval        uint32
	ratingWatts     uint64
	coveragePercent float64
	// loading is zero without a rating.
	loading, loadKW float64
}

func newFeederRanking(timing deployment.Timing, feeders site.Feeders, groups []*group) *feederRanking {
	r, byName := &feederRanking{timing: timing}, map[string]*rankedFeeder{}
	for _, g := range groups {
		name := feeders.GetCurrentName(g.key)
		if name == "" {
			continue
		} else if byName[name] == nil {
			byName[name] = &rankedFeeder{name: name, to: math.MaxUint32, ratings: feeders[name].GetRatings()}
			r.feeders = append(r.feeders, byName[name])
		}
		byName[name].groups = append(byName[name].groups, g)
	}
	return r
}

// addWindow takes the intervals from <= t < to of the groups' windows, in order of time.
func (r *feederRanking) addWindow(from, to uint32) {
	for _, f := range r.feeders {
		for interval := max(from, f.from); interval < min(to, f.to); interval++ {
			f.addInterval(interval, int(interval-from), r.timing.Interval)
		}
	}
}

// findTotals returns the load at offset in the window of g, or nil if g has no total then.
func findTotals(g *group, offset int) *intervalLoad {
	if offset >= len(g.window) || g.window[offset].publishedCount+g.window[offset].unpublishedCount == 0 {
		return nil
	}
	return &g.window[offset]
}

func (f *rankedFeeder) addInterval(interval uint32, offset int, length time.Duration) {
	var totalWh, unpublishedCount int64
	hasTotals := false
	for _, g := range f.groups {
		if load := findTotals(g, offset); load != nil {
			if !hasTotals || g.key == f.name {
				f.row.Feeder = g.key
			}
			totalWh, unpublishedCount, hasTotals = totalWh+load.totalWh, unpublishedCount+load.unpublishedCount, true
		}
	}
	if !hasTotals {
		return
	}
	for ; len(f.ratings) > 0 && f.ratings[0].FirstInterval <= interval; f.ratings = f.ratings[1:] {
		f.ratingWatts = f.ratings[0].Watts
	}
	sample := feederSample{interval: interval, ratingWatts: f.ratingWatts, coveragePercent: 100}
	if sample.loadKW = site.ComputeKilowatts(totalWh, length); sample.ratingWatts > 0 {
		sample.loading = site.ComputeLoading(sample.loadKW, sample.ratingWatts)
	}
	if f.row.IntervalCount++; sample.loading > 1 {
		f.row.OverloadedCount++
	}
	if unpublishedCount > 0 {
		f.row.IncompleteCount++
	}
	if (unpublishedCount == 0 || sample.loading >= highLoading) && compareSamples(&sample, f.highest) > 0 {
		f.setHighest(sample, offset)
	}
}

// setHighest gives sample the lowest coverage of the feeder's groups at offset.
func (f *rankedFeeder) setHighest(sample feederSample, offset int) {
	for _, g := range f.groups {
		if load := findTotals(g, offset); load != nil {
			sample.coveragePercent = min(sample.coveragePercent,
				outcome.ComputeCoveragePercent(load.includedCount, load.readingCount))
		}
	}
	f.highest = &sample
}

// compareSamples orders by loading, and then by the magnitude of the load. nil is the lowest.
func compareSamples(a, b *feederSample) int {
	getKeys := func(sample *feederSample) (loading, magnitudeKW float64) {
		if sample == nil {
			return -1, 0
		}
		return sample.loading, math.Abs(sample.loadKW)
	}
	loadingA, magnitudeA := getKeys(a)
	loadingB, magnitudeB := getKeys(b)
	if loadingA != loadingB {
		return cmp.Compare(loadingA, loadingB)
	}
	return cmp.Compare(magnitudeA, magnitudeB)
}

// listRows returns the feeders with a high load, then the incomplete ones, and then the others, each by loading.
func (r *feederRanking) listRows() (rows []client.FeederLoad) {
	ranked := slices.DeleteFunc(r.feeders, func(f *rankedFeeder) bool { return f.row.IntervalCount == 0 })
	slices.SortFunc(ranked, func(a, b *rankedFeeder) int {
		return cmp.Or(cmp.Compare(b.getUrgency(), a.getUrgency()), compareSamples(b.highest, a.highest),
			cmp.Compare(a.row.Feeder, b.row.Feeder))
	})
	for _, f := range ranked {
		rows = append(rows, f.buildRow(r.timing))
	}
	return rows
}

func (f *rankedFeeder) isHigh() bool { return f.highest != nil && f.highest.loading >= highLoading }

func (f *rankedFeeder) getUrgency() int {
	if f.isHigh() {
		return 2
	}
	return min(f.row.IncompleteCount, 1)
}

func (f *rankedFeeder) buildRow(timing deployment.Timing) client.FeederLoad {
	row, ratingWatts := f.row, f.ratingWatts
	if f.highest != nil {
		ratingWatts = f.highest.ratingWatts
	}
	if ratingWatts > 0 {
		row.RatingKW = new(float64(ratingWatts) / 1000)
	}
	if sample := f.highest; sample != nil {
		row.Start, row.CoveragePercent = timing.StartTime(sample.interval), &sample.coveragePercent
		if row.LoadKW = new(roundToWatts(sample.loadKW)); ratingWatts > 0 {
			row.LoadingPercent = new(math.Round(10_000*sample.loading) / 100)
		}
	}
	switch {
	case row.OverloadedCount > 0:
		row.State = client.FeederOverloaded
	case row.IncompleteCount > 0:
		row.State = client.FeederIncomplete
	case f.isHigh():
		row.State = client.FeederHigh
	case ratingWatts > 0:
		row.State = client.FeederNormal
	default:
		row.State = client.FeederUnrated
	}
	return row
}
