package api_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// TestRollupsAccountForEveryTotal checks the sums of single intervals, and TestRollupsFromSummariesEqualAScan
// that summaries give the same peaks.
func TestLoadOfAPeriodFollowsFromItsIntervals(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 1))
	cluster := apitest.StartCluster(t, 1, newLabelledState(5, random))
	for range 30 {
		query := drawRollupQuery(random)
		query.From, query.To = firstStart, time.Time{}
		if random.IntN(4) == 0 {
			query.GroupBy, query.Feeders = "neighborhood", nil
		}
		periods := apitest.CollectRows(t, cluster.Client.ListRollups(t.Context(), query))
		query.Period = "interval"
		getKey := func(r *client.Rollup) [3]string {
			if r.Neighborhood != "" {
				return [3]string{r.Neighborhood, r.Label}
			}
			return [3]string{r.Feeder, r.Label, r.Substation}
		}
		intervalsByKey := map[[3]string][]client.Rollup{}
		for _, row := range apitest.CollectRows(t, cluster.Client.ListRollups(t.Context(), query)) {
			intervalsByKey[getKey(&row)] = append(intervalsByKey[getKey(&row)], row)
		}
		for _, actual := range periods {
			checkEqual(t, fmt.Sprintf("%+v", query), recomputeLoad(actual, intervalsByKey[getKey(&actual)]), actual)
		}
	}
}

// recomputeLoad returns period with the load that follows from the sums of intervals.
func recomputeLoad(period client.Rollup, intervals []client.Rollup) client.Rollup {
	period.AverageKW, period.PeakKW, period.MinKW, period.PeakCoveragePercent = nil, nil, nil, nil
	period.PeakStart = time.Time{}
	count := 0.0
	for _, row := range intervals {
		if row.PublishedWh == nil || row.Start.Before(period.Start) || !row.Start.Before(period.End) {
			continue
		}
		kilowatts := float64(4**row.PublishedWh) / 1000
		if count++; period.PeakKW == nil || kilowatts > *period.PeakKW {
			period.PeakKW, period.PeakStart, period.PeakCoveragePercent = &kilowatts, row.Start, &row.CoveragePercent
		}
		if period.MinKW == nil || kilowatts < *period.MinKW {
			period.MinKW = &kilowatts
		}
		period.AverageKW = new(math.Round(float64(4**period.PublishedWh)/count) / 1000)
	}
	return period
}

// newFeederState has two neighborhoods on each of f0 to f5, and three intervals. f0 to f4 are rated 100 kW.
func newFeederState() apitest.State {
	const withheld = math.MaxInt64
	state := apitest.NewState(12, 2, firstInterval)
	for offset, loadsKW := range [][]int64{
		{10, 10, 50, 50, 10, 10, -60, -50, 40, 41, 900, 900},
		{10, 11, 30, 30, 10, 10, 10, 10, 90, withheld, 900, 901},
		{10, 10, 30, 30, 30, withheld, 10, 10, 10, 10, 900, 900},
	} {
		for number, loadKW := range loadsKW {
			if interval := firstInterval + uint32(offset); loadKW == withheld {
				state.WithholdProvisionally(uint32(number), interval, outcome.ReasonDropout)
			} else {
				state.Publish(uint32(number), interval, 250*loadKW)
			}
		}
	}
	var changes []*rpc.FeederChange
	for number := range 5 {
		changes = append(changes,
			&rpc.FeederChange{Name: fmt.Sprint("f", number), Ratings: []*rpc.FeederRating{{Watts: 100_000}}})
	}
	state.Feeders, _ = site.Feeders{}.ApplyChanges(changes)
	state.Now = apitest.Timing.CloseTime(firstInterval + 3).Add(time.Minute)
	return state
}

func formatFeederLoads(t *testing.T, state apitest.State, from, to time.Time) (lines []string) {
	rows, err := apitest.StartCluster(t, 1, state).Client.ListFeederLoads(t.Context(), from, to)
	apitest.RequireNoError(t, err)
	for _, r := range rows {
		lines = append(lines, fmt.Sprintf("%s %s %v%% %v/%v kW %s %v%% %d/%d/%d", r.Feeder, r.State,
			formatNullable(r.LoadingPercent), formatNullable(r.LoadKW), formatNullable(r.RatingKW),
			r.Start.Format("15:04"), formatNullable(r.CoveragePercent), r.OverloadedCount, r.IncompleteCount,
			r.IntervalCount))
	}
	return lines
}

func TestFeedersAreRankedAndAnIncompleteOneHasNoLightLoad(t *testing.T) {
	state := newFeederState()
	checkEqual(t, "the range", []string{
		"f3 overloaded 110% -110/100 kW 00:00 95% 1/0/3",
		"f1 high 100% 100/100 kW 00:00 95% 0/0/3",
		"f4 incomplete 90% 90/100 kW 00:15 47.5% 0/1/3",
		"f2 incomplete 20% 20/100 kW 00:00 95% 0/1/3",
		"f0 normal 21% 21/100 kW 00:15 95% 0/0/3",
		"f5 unrated null% 1801/null kW 00:15 95% 0/0/3",
	}, formatFeederLoads(t, state, firstStart, time.Time{}))
	checkEqual(t, "the latest interval past its deadline", []string{
		"f2 incomplete null% null/100 kW 00:00 null% 0/1/1", "f1 normal 60% 60/100 kW 00:30 95% 0/0/1",
	}, formatFeederLoads(t, state, time.Time{}, time.Time{})[:2])

	cluster := apitest.StartCluster(t, 1, state)
	checkResponse(t, cluster, apitest.Token, "/v1/feeders", http.StatusOK, `"state":"incomplete","load_kw":null`)
	checkResponse(t, cluster, apitest.Token, "/v1/feeders?from=9000-01-01T00:00:00Z", http.StatusOK, `"rows":[]`)
	checkResponse(t, cluster, apitest.Token, "/v1/provisional", http.StatusOK,
		`"n9","interval_count":1,"oldest_interval_start":"2027-01-04T00:15:00Z","reason":"below_floor"`)
	var table bytes.Buffer
	apitest.RequireNoError(t, cluster.Client.ExportRollups(t.Context(), client.Query{
		To: firstStart.Add(time.Hour), GroupBy: "feeder", Feeders: []string{"f4"}, Period: "hour",
	}, "table", &table))
	expected := "63.667 90.000 2027-01-04T00:15:00Z 47.50 incomplete"
	if !strings.Contains(strings.Join(strings.Fields(table.String()), " "), expected) {
		t.Errorf("the table is\n%s, expected %q", &table, expected)
	}
}

func TestFeederLoadFollowsDatedRatingsAndRenames(t *testing.T) {
	state := newFeederState()
	// Only one of its neighborhoods has the new name.
	state.Neighborhoods[1].Sites = append(state.Neighborhoods[1].Sites,
		site.Site{FirstInterval: firstInterval + 1, Name: "n1", Feeder: "east", Substation: "s0"})
	var err error
	state.Feeders, err = state.Feeders.ApplyChanges([]*rpc.FeederChange{
		{Name: "f0", NewName: "east", Ratings: []*rpc.FeederRating{{FirstInterval: firstInterval + 2, Watts: 10_000}}},
	})
	apitest.RequireNoError(t, err)
	checkEqual(t, "the first feeder", "east overloaded 200% 20/10 kW 00:30 95% 1/0/3",
		formatFeederLoads(t, state, firstStart, time.Time{})[0])
}

func TestTableListsTheFirstTwoGaps(t *testing.T) {
	state, _ := newRandomState(1)
	cluster := apitest.StartCluster(t, 1, state)
	exportGaps := func(format string) (gaps string) {
		var output bytes.Buffer
		apitest.RequireNoError(t, cluster.Client.ExportRollups(t.Context(),
			client.Query{To: firstStart.Add(time.Hour), GroupBy: "fleet", Period: "day"}, format, &output))
		return output.String()
	}
	_, listed, _ := strings.Cut(exportGaps("table"), "false  ")
	if first, hasMore := strings.CutSuffix(listed, "and more\n"); !hasMore || strings.Count(first, "; ") != 2 ||
		!strings.Contains(exportGaps("csv"), `"`+first) {
		t.Errorf("the table has the gaps %q, expected the first two of the CSV file", listed)
	}
}

func TestEveryNameOfAFeederSelectsItsWholeHistory(t *testing.T) {
	state := newFeederState()
	for _, index := range []int{0, 1} {
		state.Neighborhoods[index].Sites = append(state.Neighborhoods[index].Sites,
			site.Site{FirstInterval: firstInterval + 1, Name: state.Neighborhoods[index].ID, Feeder: "east"})
	}
	state.Feeders = site.IndexFeeders([]*rpc.Feeder{{Names: []string{"f0", "east", "scheduled"}}})
	cluster := apitest.StartCluster(t, 1, state)
	for _, name := range []string{"f0", "east", "scheduled"} {
		path := "/v1/rollups?group_by=feeder&period=interval&from=2027-01-04T00:00:00Z&feeder=" + name
		checkResponse(t, cluster, apitest.Token, path, http.StatusOK, `"feeder":"f0"`)
		checkResponse(t, cluster, apitest.Token, path, http.StatusOK, `"feeder":"east"`)
	}
}

func TestFeederLoadWaitsForTheDeadlineOfItsOwnMeshes(t *testing.T) {
	state, timing := newFeederState(), apitest.Timing
	state.Now, timing.Deadline = timing.CloseTime(firstInterval+2).Add(3*time.Minute), 5*time.Minute
	state.Timings = map[uint32]deployment.Timing{4: timing} // It is on f2, which lacks a total of the latest interval.
	rows := strings.Join(formatFeederLoads(t, state, time.Time{}, time.Time{}), "\n")
	for _, expected := range []string{"f2 normal 20% 20/100 kW 00:15", "f1 normal 60% 60/100 kW 00:30"} {
		if !strings.Contains(rows, expected) {
			t.Errorf("the loads are\n%s\nexpected %q", rows, expected)
		}
	}
}

func TestRenameSplitsNoRollup(t *testing.T) {
	for seed := range uint64(10) {
		state, _ := newRandomState(seed)
		exportRollups := func() string {
			var output bytes.Buffer
			query := client.Query{From: firstStart, GroupBy: "feeder", Feeders: []string{"f0"}, Period: "day"}
			apitest.RequireNoError(t,
				apitest.StartCluster(t, 1, state).Client.ExportRollups(t.Context(), query, "csv", &output))
			return output.String()
		}
		expected := strings.ReplaceAll(exportRollups(), ",f0,", ",east,")
		state.Feeders = site.IndexFeeders([]*rpc.Feeder{{Names: []string{"f0", "east"}}}).
			WithDatedName("east", firstInterval+2)
		state.Neighborhoods = slices.Clone(state.Neighborhoods)
		for index, neighborhood := range state.Neighborhoods {
			var changes []*rpc.SiteChange
			for _, s := range neighborhood.Sites {
				changes = append(changes, &rpc.SiteChange{
					FirstInterval: s.FirstInterval, Name: s.Name, Feeder: s.Feeder, Substation: s.Substation,
				})
			}
			state.Neighborhoods[index].Sites = site.BuildHistory(state.Feeders.ResolveNames(changes, 0))
		}
		if actual := exportRollups(); actual != expected || !strings.Contains(actual, ",east,") {
			t.Errorf("seed %d: after the rename the roll-ups are\n%s\nexpected\n%s", seed, actual, expected)
		}
	}
}

func TestOverloadFindingShowsItsLoadOnlyWithTheScopeTotals(t *testing.T) {
	state := newFeederState()
	state.Findings = []*rpc.Finding{{Kind: "feeder_overload", Subject: "feeder f0", Detail: "110.0 kW"}}
	state.Tokens = append(state.Tokens,
		&rpc.Token{Name: "health", Hash: api.HashToken("health"), Scopes: []string{api.ScopeHealth}})
	cluster := apitest.StartCluster(t, 1, state)
	checkResponse(t, cluster, apitest.Token, "/v1/findings", http.StatusOK, `"detail":"110.0 kW"`)
	checkResponse(t, cluster, "health", "/v1/findings", http.StatusOK, `"detail":"Its load exceeds its rating."`)
}
