package service

import (
	"fmt"
	"maps"
	"slices"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const feederOverloadRemedy = "Switch neighborhoods to another feeder and record that (fogsum neighborhood update), " +
	"or correct the rating (fogsum feeder rate)."

// feederInterval sums the totals of one feeder and interval.
type feederInterval struct {
	totalWh                       int64
	expectedCount, publishedCount int
}

// checkFeeders reports each feeder whose published totals exceed its rating, unless a later interval is complete and
// within it. So a pending or withheld total ends no finding. records is the result of readRecentRecords.
func (b *statusBuilder) checkFeeders(records map[uint32][]*ledger.Record) {
	sumsByFeeder := sumRecentLoads(b.state, records)
	for _, name := range slices.Sorted(maps.Keys(sumsByFeeder)) {
		for age, sums := range sumsByFeeder[name] {
			interval := b.state.Metadata.LatestInterval - uint32(age)
			ratingWatts := b.state.Feeders.FindRating(name, interval)
			loadKW := site.ComputeKilowatts(sums.totalWh, b.config.Deployment.Timing.Interval)
			if ratingWatts > 0 && site.ComputeLoading(loadKW, ratingWatts) > 1 {
				b.appendFinding(&rpc.Finding{
					Kind: "feeder_overload", Subject: "feeder " + name,
					Detail: fmt.Sprintf("At %s, %d of its %d totals had a net load of %.1f kW. Its rating is %v kW.",
						b.formatStart(interval), sums.publishedCount, sums.expectedCount, loadKW,
						float64(ratingWatts)/1000),
				})
				break
			} else if ratingWatts == 0 || sums.publishedCount == sums.expectedCount {
				break
			}
		}
	}
}

// sumRecentLoads returns the sums of each stored feeder, by its current name, from the latest interval backwards.
func sumRecentLoads(state *ledger.State, records map[uint32][]*ledger.Record) map[string][]feederInterval {
	sumsByFeeder, latest := map[string][]feederInterval{}, state.Metadata.LatestInterval
	if len(state.Feeders) == 0 {
		return nil
	}
	intervalCount := min(latest, recentIntervalCount) + 1
	for number, group := range state.Groups() {
		history := site.BuildHistory(state.ListSiteChanges(group))
		for age := range intervalCount {
			interval := latest - age
			name := state.Feeders.GetCurrentName(history.FindSite(interval).Feeder)
			if state.Feeders[name] == nil || !hasTotal(group, interval) {
				continue
			} else if sumsByFeeder[name] == nil {
				sumsByFeeder[name] = make([]feederInterval, intervalCount)
			}
			sums := &sumsByFeeder[name][age]
			sums.expectedCount++
			for _, record := range records[number] {
				if record.Interval == interval && record.Status == outcome.Published {
					sums.totalWh, sums.publishedCount = sums.totalWh+record.TotalWh, sums.publishedCount+1
				}
			}
		}
	}
	return sumsByFeeder
}

// hasTotal reports whether the neighborhood of group is open in interval.
func hasTotal(group *ledger.Group, interval uint32) bool {
	return group.HasIntervals() && group.FirstInterval <= interval && group.LimitToOpen(interval+1) > interval &&
		group.FindClosure(interval) == nil
}
