package api

// Invariant: the sum of an incomplete interval is never shown as a load, unless that part alone is high.

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// highLoading leaves room for the tenth of the meters that a published total may lack.
const highLoading = 0.8

func (s *server) serveFeeders(c *call) error {
	selected, err := s.parseSelection(c, false)
	if err != nil {
		return err
	}
	if !c.parameters.Has("to") { // Until its deadline, an interval is incomplete in normal operation.
		selected.to = min(selected.to, s.timing.IntervalAt(s.Now().Add(-s.timing.Deadline)))
		if !c.parameters.Has("from") {
			selected.from = max(selected.to, 1) - 1
		}
	}
	sums := newAccumulator(selected.spans, "feeder", calendar{s.timing, "interval", time.UTC})
	sums.omitMissing = true
	scan, err := s.newRollupScan(c, selected, sums, math.MaxInt)
	if err != nil {
		return err
	}
	return sendPage(c, func(emit func(*client.FeederLoad) error) (string, error) {
		ranking := feederRanking{s.timing, s.Store.GetFeeders(), map[string]*rankedFeeder{}}
		if _, err := scan.emitRollups(ranking.addRollup); err != nil {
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

// feederRanking finds the highest load of each feeder.
type feederRanking struct {
	timing  deployment.Timing
	feeders site.Feeders
	// byName uses the current names.
	byName map[string]*rankedFeeder
}

type rankedFeeder struct {
	row client.FeederLoad
	// latest is not yet counted, because another roll-up of its interval may have another name of the feeder.
	latest  feederSample
	highest *feederSample
}

// feederSample is one interval of a feeder.
type feederSample struct {
	interval        uint32
	totalWh         int64
	ratingWatts     uint64
	isIncomplete    bool
	coveragePercent float64
	// loading is zero without a rating.
	loading, loadKW float64
}

// addRollup takes the roll-ups of single intervals, in order of time.
func (r *feederRanking) addRollup(rollup *client.Rollup) error {
	if rollup.Feeder == "" {
		return nil
	}
	name, interval := r.feeders.GetCurrentName(rollup.Feeder), r.timing.IntervalAt(rollup.Start)
	f := r.byName[name]
	if f == nil {
		f = &rankedFeeder{}
		r.byName[name] = f
	} else if f.latest.interval != interval {
		f.countLatest(r.timing.Interval)
	}
	if f.latest.interval != interval || rollup.Feeder == name {
		f.row.Feeder = rollup.Feeder
	}
	if f.latest.interval != interval {
		f.latest = feederSample{
			interval: interval, ratingWatts: r.feeders.FindRating(name, interval), coveragePercent: 100,
		}
	}
	if rollup.PublishedWh != nil {
		f.latest.totalWh += *rollup.PublishedWh
	}
	f.latest.isIncomplete = f.latest.isIncomplete || rollup.PublishedCount < rollup.ExpectedCount
	f.latest.coveragePercent = min(f.latest.coveragePercent, rollup.CoveragePercent)
	return nil
}

func (f *rankedFeeder) countLatest(length time.Duration) {
	sample := &f.latest
	if sample.loadKW = site.ComputeKilowatts(sample.totalWh, length); sample.ratingWatts > 0 {
		sample.loading = site.ComputeLoading(sample.loadKW, sample.ratingWatts)
	}
	if f.row.IntervalCount++; sample.loading > 1 {
		f.row.OverloadedCount++
	}
	if sample.isIncomplete {
		f.row.IncompleteCount++
	}
	if (!sample.isIncomplete || sample.loading >= highLoading) && compareSamples(sample, f.highest) > 0 {
		f.highest = new(*sample)
	}
}

// compareSamples orders by loading, and then by the magnitude of the load. nil is the lowest.
func compareSamples(a, b *feederSample) int {
	getKeys := func(sample *feederSample) []float64 {
		if sample == nil {
			return []float64{-1}
		}
		return []float64{sample.loading, math.Abs(sample.loadKW)}
	}
	return slices.Compare(getKeys(a), getKeys(b))
}

// listRows returns the feeders with a high load, then the incomplete ones, and then the others, each by loading.
func (r *feederRanking) listRows() (rows []client.FeederLoad) {
	ranked := slices.Collect(maps.Values(r.byName))
	for _, f := range ranked {
		f.countLatest(r.timing.Interval)
	}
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
	row, ratingWatts := f.row, cmp.Or(f.highest, &f.latest).ratingWatts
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
