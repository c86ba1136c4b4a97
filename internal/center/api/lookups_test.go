package api_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestMeterLookupNeedsItsScopeAndAnExactID(t *testing.T) {
	state := newSampleState()
	state.Tokens = append(state.Tokens, &rpc.Token{
		Name: "totals", Hash: api.HashToken("totals"), Scopes: []string{api.ScopeTotals, api.ScopeHealth},
	})
	state.Meters = map[string]*rpc.FindMeterResponse{"a/b &c": {
		State: "silent", NeighborhoodId: "n1", MissedCount: 1,
		Enrollments: []*rpc.EnrollmentPeriod{{NeighborhoodId: "n1", From: firstInterval}},
		RecentTotals: []*rpc.MeterTotal{
			{NeighborhoodId: "n1", Interval: firstInterval, Status: "published", Final: true, Participation: "missing"},
		},
	}}
	cluster := apitest.StartCluster(t, 1, state)
	const target = "/v1/meter?id=a%2Fb+%26c"
	checkResponse(t, cluster, apitest.Token, target, http.StatusOK,
		`"missed_count":1,"enrollments":[{"neighborhood":"n1","start":"2027-01-04T00:00:00Z"}],"recent_totals":[{`)
	checkResponse(t, cluster, "totals", target, http.StatusForbidden, "missing_scope")
	checkResponse(t, cluster, "totals", "/v1/meter?id=a", http.StatusForbidden, "missing_scope")
	checkResponse(t, cluster, apitest.Token, "/v1/meter?id=a", http.StatusNotFound, "has never been enrolled")
	checkResponse(t, cluster, apitest.Token, "/v1/meter", http.StatusBadRequest, "id is empty")
	meter, err := cluster.Client.FindMeter(t.Context(), "a/b &c")
	apitest.RequireNoError(t, err)
	checkEqual(t, "participation", "missing", meter.RecentTotals[0].Participation)
}

func TestThresholdsAreThoseOfEachNeighborhood(t *testing.T) {
	state := newSampleState()
	state.Timings = map[uint32]deployment.Timing{1: {Cutoff: 70 * time.Second, Deadline: 3 * time.Minute}}
	state.LimitChanges = map[uint32][]roster.DatedLimits{
		1: {{FirstInterval: firstInterval + 1, Limits: roster.Limits{MinIncluded: 8, MaxMissingPermille: 20}}},
	}
	cluster := apitest.StartCluster(t, 1, state)
	for _, expectedText := range []string{
		`{"neighborhood":"n0","cutoff_ms":45000,"deadline_ms":120000,`,
		`{"neighborhood":"n1","cutoff_ms":70000,"deadline_ms":180000,`,
		`{"start":"2027-01-04T00:15:00Z","min_included":8,"max_missing_permille":20}]}`,
	} {
		checkResponse(t, cluster, apitest.Token, "/v1/thresholds?from=2027-01-04T00:00:00Z", http.StatusOK,
			expectedText)
	}
	thresholds, err := cluster.Client.ListThresholds(t.Context(), firstStart)
	apitest.RequireNoError(t, err)
	checkEqual(t, "max_missing_permille", 20, thresholds[1].Limits[1].MaxMissingPermille)
}

func TestCollectorsCarryTheirMeasurements(t *testing.T) {
	state := newSampleState()
	state.Collectors = []*rpc.CollectorStatus{{
		Mesh: "north", Prefix: "nat", MeterCount: 400, ReportsPerSecond: 7.1, RoundTripMs: 900, Interval: firstInterval,
		IntervalCount: 4, LateCount: 1, CompletionMs: 130000, DeadlineMs: 120000, State: "late",
		ReportCount: 390, IsLimited: true,
	}}
	cluster := apitest.StartCluster(t, 1, state)
	collectors, err := cluster.Client.ListCollectors(t.Context())
	apitest.RequireNoError(t, err)
	checkEqual(t, "state", "late", collectors[0].State)
	checkResponse(t, cluster, apitest.Token, "/v1/collectors", http.StatusOK,
		`{"mesh":"north","prefix":"nat","state":"late","interval_start":"2027-01-04T00:00:00Z","meter_count":400,`+
			`"report_count":390,"reports_per_second":7.1,"limited":true,"round_trip_ms":900,"interval_count":4,`+
			`"late_count":1,"completion_ms":130000,"deadline_ms":120000,"withheld_count":0}`)
}

func TestFogNodeWithoutContactSinceARestartIsNotServing(t *testing.T) {
	checkResponse(t, apitest.StartCluster(t, 1, newSampleState()), apitest.Token, "/v1/fog-nodes", http.StatusOK,
		`"node":2,"name":"","failure_domain":"","state":"unknown"`)
}

func TestFindingsCountTheMetersOfUnlistedFindings(t *testing.T) {
	state := newSampleState()
	state.Findings = slices.Repeat([]*rpc.Finding{{Kind: "silent_meters", MeterIds: []string{"a", "b", "c"}}}, 150)
	_, body := sendRequest(t, apitest.StartCluster(t, 1, state), apitest.Token, "/v1/findings")
	checkEqual(t, "row count", 100, strings.Count(body, `"kind_count":150,"kind_meter_count":450`))
}
