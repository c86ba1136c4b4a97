package api_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/segment/summary"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/partition"
)

// newLabelledState is newRandomState with subtotals and reactive energy.
func newLabelledState(seed uint64, random *rand.Rand) apitest.State {
	state, _ := newRandomState(seed)
	for index, o := range state.Outcomes {
		if drawn := centertest.DrawOutcome(random, o.Neighborhood, o.Interval); o.Status == drawn.Status {
			if drawn.TotalWh%3 != 0 {
				drawn.Reactive = outcome.Reactive{IsPresent: true, TotalVarh: drawn.TotalWh % (1 << 34)}
			}
			state.Outcomes[index] = drawn
		}
	}
	return state
}

// summarize returns layerCount parts for the intervals from <= t < to. Each outcome is in the one that chooseLayer
// returns, if that exists.
func summarize(state *apitest.State, from, to uint32, layerCount int, chooseLayer func() int) (parts []summary.Part) {
	var builders []*summary.Builder
	for range layerCount {
		builders = append(builders, summary.NewBuilder(from, to))
	}
	for _, o := range slices.SortedFunc(slices.Values(state.Outcomes),
		func(a, b outcome.Outcome) int { return cmp.Compare(a.Interval, b.Interval) }) {
		if layer := chooseLayer(); from <= o.Interval && o.Interval < to && layer < layerCount {
			builders[layer].AddOutcome(&o, state.Neighborhoods[o.Neighborhood].Sites.FindSite(o.Interval))
		}
	}
	for _, builder := range builders {
		parts = append(parts, builder.BuildPart())
	}
	return parts
}

func drawRollupQuery(random *rand.Rand) client.Query {
	draw := func(values ...string) string { return values[random.IntN(len(values))] }
	query := client.Query{
		From:   firstStart.Add(time.Duration(random.IntN(2)*random.IntN(250)) * 15 * time.Minute),
		Period: draw("interval", "hour", "day", "month"), GroupBy: draw("feeder", "substation", "fleet"),
		TimeZone:  draw("UTC", "America/New_York", "Asia/Kathmandu", "Australia/Lord_Howe", "Pacific/Kiritimati"),
		Subtotals: draw("", "phase", "tariff_class"), Provisional: random.IntN(2) == 0, PageSize: 40 * random.IntN(2),
	}
	if query.OmitMissing = random.IntN(4) == 0; random.IntN(2) == 0 {
		query.To = query.From.Add(time.Duration(1+random.IntN(250)) * 15 * time.Minute)
	}
	if query.GroupBy == "feeder" && random.IntN(2) == 0 {
		query.Feeders = []string{draw("f0", "f1", "f2")}
	}
	return query
}

func TestRollupsFromSummariesEqualAScan(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 1))
		state := newLabelledState(seed, random)
		scanning := apitest.StartCluster(t, 1, state)
		for from := firstInterval - 8; from < firstInterval+250; {
			to, layerCount, missingShare := from+4*(1+random.Uint32N(12)), random.IntN(4), random.IntN(2)
			state.Summaries = append(state.Summaries, summarize(&state, from, to, layerCount,
				func() int { return random.IntN(max(8*layerCount+missingShare, 1)) / 8 })...)
			from = to
		}
		if seed%4 == 3 { // The summaries then contradict the directory.
			state.Neighborhoods[0].Sites = site.History{{Name: "n0", Feeder: "f1", Substation: "s1"}}
		}
		summarizing := apitest.StartCluster(t, 1, state)
		for range 25 {
			query := drawRollupQuery(random)
			checkEqual(t, fmt.Sprintf("seed %d: %+v", seed, query),
				apitest.CollectRows(t, scanning.Client.ListRollups(t.Context(), query)),
				apitest.CollectRows(t, summarizing.Client.ListRollups(t.Context(), query)))
			scanned, err := scanning.Client.ListFeederLoads(t.Context(), query.From, query.To)
			summarized, summaryErr := summarizing.Client.ListFeederLoads(t.Context(), query.From, query.To)
			apitest.RequireNoError(t, errors.Join(err, summaryErr))
			checkEqual(t, fmt.Sprintf("seed %d: feeder loads of %+v", seed, query), scanned, summarized)
		}
	}
}

func TestSummarizedOutcomesAreNotScanned(t *testing.T) {
	state := newLargeState(3, 60*96)
	for index := range state.Outcomes {
		state.Outcomes[index].TotalWh = 1
	}
	state.Summaries = summarize(&state, firstInterval, firstInterval+60*96, 1, func() int { return 0 })
	state.ScanError = errors.New("the outcomes were scanned")
	cluster := apitest.StartCluster(t, 1, state)
	var february bytes.Buffer
	apitest.RequireNoError(t, cluster.Client.ExportRollups(t.Context(), client.Query{
		To: time.Date(2027, 2, 15, 0, 0, 0, 0, time.UTC), Period: "month", GroupBy: "fleet", TimeZone: "Asia/Kathmandu",
	}, "csv", &february))
	expected := fmt.Sprintf("2027-02-01T00:00:00+05:45,2027-03-01T00:00:00+05:45,%d,true,%d,", 28*96, 3*28*96)
	if !strings.Contains(february.String(), expected) {
		t.Errorf("the export is %s, expected %s", &february, expected)
	}
}

func TestLabelsAddUpToTheirGroup(t *testing.T) {
	state := newLabelledState(1, rand.New(rand.NewPCG(1, 1)))
	type key struct{ feeder, label string }
	expected, actual := map[key][2]int64{}, map[key][2]int64{}
	add := func(sums map[key][2]int64, k key, totalWh, includedCount int64) {
		sums[k] = [2]int64{sums[k][0] + totalWh, sums[k][1] + includedCount}
	}
	for _, o := range state.Outcomes {
		feeder, s := state.Neighborhoods[o.Neighborhood].Sites.FindSite(o.Interval).Feeder, o.Subtotals
		if s.Kind != partition.Phase || !s.IsReleased() {
			add(expected, key{feeder, ""}, o.TotalWh, int64(o.IncludedCount()))
			continue
		}
		for index, label := range s.Labels[:s.CountLabels()] {
			add(expected, key{feeder, label}, s.Values[index].TotalWh, int64(s.Values[index].IncludedCount))
		}
	}
	completeCount := 0
	for _, row := range apitest.CollectRows(t, apitest.StartCluster(t, 1, state).Client.ListRollups(t.Context(),
		client.Query{From: firstStart, GroupBy: "feeder", Subtotals: "phase"})) {
		if row.PublishedWh != nil {
			add(actual, key{row.Feeder, row.Label}, *row.PublishedWh, row.IncludedCount)
		}
		if row.Complete != (row.TotalWh != nil) ||
			row.Complete && (row.Label == "" || row.UnsplitCount > 0 || row.PublishedCount < row.ExpectedCount) {
			t.Fatalf("%+v is complete, although a total lacks subtotals", row)
		} else if row.Complete {
			completeCount++
		}
	}
	if checkEqual(t, "sums", fmt.Sprint(expected), fmt.Sprint(actual)); completeCount == 0 {
		t.Error("no row is complete")
	}
}

func TestDeletedOrMissingHistoryIsNeverPending(t *testing.T) {
	state := newLargeState(1, 96)
	state.Now = apitest.Timing.StartTime(firstInterval + 96)
	state.Outcomes = append(state.Outcomes[1:], state.Outcomes[0]) // The first total is late.
	state.Retention = api.Retention{OutcomesFrom: firstInterval + 8, MeterListsFrom: firstInterval + 16, FeedAfter: 7}
	cluster := apitest.StartCluster(t, 2, state)
	getStart := func(offset uint32) time.Time { return apitest.Timing.StartTime(firstInterval + offset) }
	var output bytes.Buffer
	for name, err := range map[string]error{
		"totals": cluster.Client.ExportTotals(t.Context(), client.Query{From: getStart(7)}, "csv", &output),
		"lists": cluster.Client.ExportTotals(t.Context(), client.Query{From: getStart(15), Included: true}, "jsonl",
			&output),
		"a day": cluster.Client.ExportRollups(t.Context(), client.Query{From: getStart(20), Period: "day"}, "csv",
			&output),
	} {
		if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.StatusCode != http.StatusGone {
			t.Errorf("a request for %s returned %v, expected status 410", name, err)
		}
	}
	cluster.Stores[0].Update(func(state *apitest.State) {
		state.HistoryError = fmt.Errorf("no segment: %w", api.ErrHistoryUnavailable)
		state.ScanError = errors.New("the request was not refused")
	})
	totals := apitest.CollectRows(t, cluster.Client.ListTotals(t.Context(), client.Query{From: getStart(8)}))
	checkEqual(t, "the first total, from the second node", client.StatusPublished, totals[0].Status)
	cluster.StopNode(0)
	for batch, err := range cluster.Client.FollowFeed(t.Context(), client.FeedOptions{}) {
		apitest.RequireNoError(t, err)
		checkEqual(t, "the retained feed", totals, batch.Totals)
		withLists, err := cluster.Client.GetIncluded(t.Context(), batch)
		apitest.RequireNoError(t, err)
		checkEqual(t, "the rows whose lists are deleted", totals[:8], withLists[:8])
		checkEqual(t, "the length of the first kept list's salt", 32, len(withLists[8].IncludedSalt))
		break
	}
}
