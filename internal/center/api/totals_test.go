package api_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

var (
	firstStart    = time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)
	firstInterval = apitest.Timing.IntervalAt(firstStart)
)

// newSampleState has two closed intervals. n2 starts with the second, and n3 has no roster.
func newSampleState() apitest.State {
	state := apitest.NewState(4, 2, firstInterval)
	state.Neighborhoods[2].FirstInterval, state.Neighborhoods[3].FirstInterval = firstInterval+1, 0
	state.Neighborhoods[0].Replicas, state.Neighborhoods[1].Replicas = []uint32{0}, []uint32{0}
	state.FogNodes = []*rpc.FogNodeStatus{
		{Incarnation: 1, ReplicaCount: 2, MemberCount: 1}, {Node: &rpc.FogNode{Node: 1}},
		{Node: &rpc.FogNode{Node: 2}, Incarnation: 1, ReplicaCount: 2, MemberCount: 2},
	}
	state.Findings = []*rpc.Finding{{Kind: "silent_meters", NeighborhoodId: "n0", MeterIds: []string{"meter-0-19"}}}
	state.OverdueIntervals = map[uint32][]uint32{0: {firstInterval + 1}}
	state.Publish(0, firstInterval, -7)
	state.Withhold(1, firstInterval, outcome.ReasonDropout)
	state.Publish(1, firstInterval+1, 0)
	state.Publish(2, firstInterval+1, 30)
	return state
}

// newLargeState has unsigned totals, each equal to its row's index.
func newLargeState(neighborhoodCount, intervalCount int) apitest.State {
	state := apitest.NewState(neighborhoodCount, 10, firstInterval)
	state.Outcomes = make([]outcome.Outcome, neighborhoodCount*intervalCount)
	for index := range state.Outcomes {
		state.Outcomes[index] = outcome.Outcome{
			Neighborhood: uint32(index % neighborhoodCount), Interval: firstInterval + uint32(index/neighborhoodCount),
			Status: outcome.Published, TotalWh: int64(index),
		}
	}
	return state
}

func formatNullable[Number int64 | float64](value *Number) string {
	if value == nil {
		return "null"
	}
	return fmt.Sprint(*value)
}

func TestEveryIntervalHasOneRow(t *testing.T) {
	cluster := apitest.StartCluster(t, 1, newSampleState())
	rows := []string{
		"n0 00:00 published() -7 19/20", "n1 00:00 withheld(dropout) null 0/20",
		"n0 00:15 pending(no_leader) null 0/20", "n1 00:15 published() 0 19/20", "n2 00:15 published() 30 19/20",
		"n0 00:30 pending(open) null 0/20", "n1 00:30 pending(open) null 0/20", "n2 00:30 pending(open) null 0/20",
	}
	for name, testCase := range map[string]struct {
		query    client.Query
		expected []string
	}{
		"latest":       {client.Query{}, rows[2:5]},
		"since":        {client.Query{From: firstStart.AddDate(-1, 0, 0)}, rows[:5]},
		"future":       {client.Query{From: firstStart, To: firstStart.AddDate(1, 0, 0)}, rows},
		"exclusive to": {client.Query{To: firstStart.Add(15 * time.Minute)}, rows[:2]},
		"overlap": {
			client.Query{From: firstStart.Add(14 * time.Minute), To: firstStart.Add(16 * time.Minute)}, rows[:5],
		},
		"union":     {client.Query{Neighborhoods: []string{"n2", "n1", "n1"}, Feeders: []string{"f1"}}, rows[3:5]},
		"no roster": {client.Query{Neighborhoods: []string{"n3"}}, nil},
	} {
		for testCase.query.PageSize = range 5 {
			var actual []string
			for _, total := range apitest.CollectRows(t, cluster.Client.ListTotals(t.Context(), testCase.query)) {
				actual = append(actual,
					fmt.Sprintf("%s %s %s(%s) %s %d/%d", total.Neighborhood, total.Start.Format("15:04"),
						total.Status, total.Reason, formatNullable(total.TotalWh), total.IncludedCount,
						total.EnrolledCount))
			}
			checkEqual(t, fmt.Sprint(name, " with page size ", testCase.query.PageSize), testCase.expected, actual)
		}
	}
}

func TestRowsKeepTheSiteOfTheirInterval(t *testing.T) {
	state := newSampleState()
	state.Neighborhoods[0].ClosingInterval = firstInterval + 1
	state.Neighborhoods[1].Sites = append(state.Neighborhoods[1].Sites,
		site.Site{FirstInterval: firstInterval + 1, Name: "Elm", Feeder: "f9", Substation: "s9"})
	cluster := apitest.StartCluster(t, 1, state)
	rows := []string{"n0 00:00 n0 f0 s0", "n1 00:00 n1 f0 s0", "n1 00:15 Elm f9 s9", "n2 00:15 n2 f1 s0"}
	for _, testCase := range []struct {
		query    client.Query
		expected []string
	}{
		{client.Query{}, rows},
		{client.Query{Feeders: []string{"f0"}}, rows[:2]},
		{client.Query{Substations: []string{"s9"}}, rows[2:3]},
		{client.Query{Neighborhoods: []string{"Elm"}}, rows[1:3]},
		{client.Query{Neighborhoods: []string{"n1"}, PageSize: 1}, rows[1:3]},
	} {
		testCase.query.From = firstStart
		var actual []string
		for _, total := range apitest.CollectRows(t, cluster.Client.ListTotals(t.Context(), testCase.query)) {
			actual = append(actual, fmt.Sprintf("%s %s %s %s %s",
				total.Neighborhood, total.Start.Format("15:04"), total.Name, total.Feeder, total.Substation))
		}
		checkEqual(t, fmt.Sprintf("%+v", testCase.query), testCase.expected, actual)
	}
	checkResponse(t, cluster, apitest.Token, "/v1/feed", http.StatusOK, `"neighborhood":"n1","feeder":"f0"`)
	checkResponse(t, cluster, apitest.Token, "/v1/feed", http.StatusOK, `"neighborhood":"n1","feeder":"f9"`)
}

func TestOnlyMetersScopeNamesMissingMeters(t *testing.T) {
	state := newSampleState()
	state.Tokens = append(state.Tokens, &rpc.Token{
		Name: "limited", Hash: api.HashToken("limited"), Scopes: []string{api.ScopeTotals, api.ScopeHealth},
	})
	cluster := apitest.StartCluster(t, 1, state)
	totals := apitest.CollectRows(t,
		cluster.Client.ListTotals(t.Context(), client.Query{From: firstStart, Included: true}))
	checkEqual(t, "missing meters of a published total", []string{"meter-0-19"}, totals[0].MissingMeters)
	checkEqual(t, "missing meters of a withheld total", 10, len(totals[1].MissingMeters))
	for _, target := range []string{"/v1/totals", "/v1/feed", "/v1/findings"} {
		statusCode, body := sendRequest(t, cluster, "limited", target)
		if statusCode != http.StatusOK || strings.Contains(body, "meter-") {
			t.Errorf("%s: status %d with body %q, expected 200 and no meter ID", target, statusCode, body)
		}
	}
}

func TestPagesSpanTilesAndKeepTheirRange(t *testing.T) {
	state := newLargeState(700, 37)
	cluster := apitest.StartCluster(t, 1, state)
	rowCount := 0
	for total, err := range cluster.Client.ListTotals(t.Context(), client.Query{From: firstStart, PageSize: 12345}) {
		apitest.RequireNoError(t, err)
		if total.TotalWh == nil || *total.TotalWh != int64(rowCount) {
			t.Fatalf("row %d is %+v", rowCount, total)
		}
		rowCount++
		cluster.Stores[0].Update(func(s *apitest.State) { s.Now = firstStart.AddDate(0, 0, 1) })
	}
	checkEqual(t, "row count", len(state.Outcomes), rowCount)
}

func TestStaleNodeNeverCallsPublishedTotalPending(t *testing.T) {
	current, stale := newSampleState(), newSampleState()
	stale.Outcomes, stale.HasNoQuorum, stale.CatchUp = nil, true, func(s *apitest.State) { *s = current }
	cluster := apitest.StartCluster(t, 1, stale)
	for _, target := range []string{"/v1/totals", "/v1/rollups", "/v1/feed"} {
		checkResponse(t, cluster, apitest.Token, target, http.StatusServiceUnavailable, "no quorum")
	}
	cluster.Stores[0].Update(func(s *apitest.State) { s.HasNoQuorum = false })
	checkResponse(t, cluster, apitest.Token, "/v1/totals?neighborhood=n2", http.StatusOK, `"total_wh":30`)
}

func TestFailedExportDoesNotLookComplete(t *testing.T) {
	state := newSampleState()
	state.ScanError = errors.New("checksum mismatch")
	cluster := apitest.StartCluster(t, 1, state)
	if err := cluster.Client.ExportTotals(t.Context(), client.Query{}, "csv", io.Discard); err == nil {
		t.Error("the export succeeded although the store failed")
	}
}
