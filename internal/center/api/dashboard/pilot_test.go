package dashboard_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// The pilot has the intervals from 00:00 to 06:00.
var (
	pilotFirstInterval = apitest.Timing.IntervalAt(time.Date(2027, 1, 7, 0, 0, 0, 0, time.UTC))
	pilotLastInterval  = pilotFirstInterval + 23
)

func TestBrowserShowsEachNeighborhoodsOwnState(t *testing.T) {
	changing := apitest.StartCluster(t, 1, generatePilot())
	control := http.NewServeMux()
	control.HandleFunc("POST /publish", func(http.ResponseWriter, *http.Request) {
		changing.Stores[0].Update(func(state *apitest.State) { state.Publish(3, pilotLastInterval, 7777) })
	})
	control.HandleFunc("POST /advance", func(http.ResponseWriter, *http.Request) {
		changing.Stores[0].Update(func(state *apitest.State) { state.Now = state.Now.Add(apitest.Timing.Interval) })
	})
	control.HandleFunc("POST /rename", func(http.ResponseWriter, *http.Request) {
		changing.Stores[0].Update(func(state *apitest.State) {
			state.Neighborhoods = slices.Clone(state.Neighborhoods)
			state.Neighborhoods[5].Sites = site.History{{Name: "Mill Lane", Feeder: "f2", Substation: "s1"}}
		})
	})
	controlServer := httptest.NewServer(control)
	defer controlServer.Close()
	runBrowserScript(t, "testdata/pilot.js", "PILOT_URL="+startLoopback(t, apitest.StartCluster(t, 1, generatePilot())),
		"CHANGING_URL="+startLoopback(t, changing), "CONTROL_URL="+controlServer.URL)
}

// generatePilot returns six neighborhoods of 100 meters, 150 s after the last close:
//
//   - n0 lacks 1 meter, and publishes after 130 s, which is late.
//   - n1 does the same, but its deadline is 180 s, and from 03:00 its limit is 2%.
//   - n2 is closed from 04:00.
//   - n3 has a final withheld total at 01:00, and a provisional one at the end.
//   - n4 and n5 lack their last two totals, and two of their three replicas. n4 has the deadline of n1.
func generatePilot() apitest.State {
	state := apitest.NewState(6, 2, pilotFirstInterval)
	state.EnrolledCount, state.PendingReason = 100, outcome.ReasonNoMajority
	slowTiming := deployment.Timing{Cutoff: 70 * time.Second, Deadline: 180 * time.Second}
	state.Timings = map[uint32]deployment.Timing{1: slowTiming, 4: slowTiming}
	state.LimitChanges = map[uint32][]roster.DatedLimits{
		1: {{FirstInterval: pilotFirstInterval + 12, Limits: roster.Limits{MinIncluded: 5, MaxMissingPermille: 20}}},
	}
	state.Neighborhoods[2].ClosingInterval = pilotFirstInterval + 16
	for interval := pilotFirstInterval; interval <= pilotLastInterval; interval++ {
		for number := range uint32(6) {
			switch step := interval - pilotFirstInterval; {
			case number == 2 && step >= 16, number >= 4 && step >= 22:
			case number == 3 && step == 4:
				state.Withhold(number, interval, outcome.ReasonDropout)
			case number == 3 && step == 23:
				state.WithholdProvisionally(number, interval, outcome.ReasonDropout)
			default:
				state.Publish(number, interval, int64(10001+100*step+number))
				if number <= 1 {
					settledAt := apitest.Timing.CloseTime(interval).Add(130 * time.Second)
					state.Outcomes[len(state.Outcomes)-1].SettledUnixMs = settledAt.UnixMilli()
				}
			}
		}
	}
	state.Now = apitest.Timing.CloseTime(pilotLastInterval).Add(150 * time.Second)
	state.OverdueIntervals = map[uint32][]uint32{
		4: {pilotLastInterval - 1}, 5: {pilotLastInterval - 1, pilotLastInterval},
	}
	for node := range uint32(3) {
		state.FogNodes = append(state.FogNodes, &rpc.FogNodeStatus{
			Node: &rpc.FogNode{Node: node}, Incarnation: 1, ReplicaCount: 2, MemberCount: 2, Silent: node > 0,
		})
	}
	state.FogNodes[0].LastContactUnixMs = state.Now.UnixMilli()
	state.Neighborhoods[4].Replicas, state.Neighborhoods[5].Replicas = []uint32{0, 1, 2}, []uint32{0, 1, 2}
	state.Findings = []*rpc.Finding{
		{Kind: "silent_meters", NeighborhoodId: "n0", MeterIds: []string{"a", "b", "c", "d"}},
		{Kind: "silent_meters", NeighborhoodId: "n1", MeterIds: []string{"e"}},
	}
	state.Collectors = generateCollectors(12, pilotLastInterval)
	state.Meters = map[string]*rpc.FindMeterResponse{"E0042/<b>&1": generateMovedMeter()}
	state.Tokens = append(state.Tokens,
		&rpc.Token{Name: "totals", Hash: api.HashToken("totals-only"), Scopes: []string{api.ScopeTotals}})
	return state
}

// generateMovedMeter returns a meter that moved from n2 to n1 at 04:00, and is quarantined from 05:15.
func generateMovedMeter() *rpc.FindMeterResponse {
	moveInterval := pilotFirstInterval + 16
	meter := &rpc.FindMeterResponse{
		State: "quarantined", Remedy: "Repair or swap the meters.", NeighborhoodId: "n1",
		LastReportedInterval: pilotLastInterval - 3, MissedCount: 3,
		Enrollments: []*rpc.EnrollmentPeriod{
			{NeighborhoodId: "n2", From: pilotFirstInterval, Until: moveInterval},
			{NeighborhoodId: "n1", From: moveInterval},
		},
	}
	for interval := pilotFirstInterval; interval <= pilotLastInterval; interval++ {
		total := &rpc.MeterTotal{
			NeighborhoodId: "n1", Interval: interval, Status: "published", Final: true, Participation: "included",
		}
		if interval < moveInterval {
			total.NeighborhoodId = "n2"
		} else if interval > meter.LastReportedInterval {
			total.Participation = "missing"
		}
		meter.RecentTotals = append(meter.RecentTotals, total)
	}
	return meter
}
