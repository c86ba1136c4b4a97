package dashboard_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// runBrowserScript runs a script in Chromium. To keep its screenshots, set
// FOGSUM_SCREENSHOT_DIRECTORY to an absolute path.
func runBrowserScript(t *testing.T, path string, variables ...string) {
	t.Helper()
	apitest.RequireProgram(t, "node_modules/.bin/playwright-core")
	command := exec.CommandContext(t.Context(), apitest.RequireProgram(t, "node"), path)
	command.Env = append(append(os.Environ(), variables...),
		"CHROMIUM="+apitest.RequireProgram(t, "chromium"),
		"SCREENSHOT_DIRECTORY="+cmp.Or(os.Getenv("FOGSUM_SCREENSHOT_DIRECTORY"), t.TempDir()))
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestBrowserShowsNothingHealthierThanItIs(t *testing.T) {
	runBrowserScript(t, "testdata/health.js",
		"FLEET_URL="+startLoopback(t, apitest.StartCluster(t, 1, generateFleet(48, 4))))
}

func TestBrowser(t *testing.T) {
	runBrowserScript(t, "testdata/browser.js",
		"FLEET_URL="+startLoopback(t, apitest.StartCluster(t, 1, generateFleet(4800, 12))),
		"SMALL_FLEET_URL="+startLoopback(t, apitest.StartCluster(t, 1, generateFleet(48, 4))),
		"EMPTY_FLEET_URL="+startLoopback(t, apitest.StartCluster(t, 1, apitest.NewState(0, 1, 2_000_000))))
}

// generateFleet returns a synthetic, unsigned day. In its last 12 intervals a storm
// brings 3% of the neighborhoods near the dropout limit or over it. The last four
// neighborhoods end it overdue, and n7 has a gap of six intervals. n8 to n10 have phases.
func generateFleet(neighborhoodCount, neighborhoodsPerFeeder int) apitest.State {
	firstInterval := apitest.Timing.IntervalAt(time.Date(2027, 1, 6, 19, 30, 0, 0, time.UTC))
	state := apitest.NewState(neighborhoodCount, neighborhoodsPerFeeder, firstInterval)
	state.Now, state.EnrolledCount = apitest.Timing.CloseTime(firstInterval+95).Add(3*time.Minute), 500
	state.Neighborhoods[1].Sites[0].Name = `<img src=x onerror=alert(1)>&"`
	state.Neighborhoods[4].Sites[0].Name = "Zürichberg Gardens East"
	state.Neighborhoods[5].Sites[0].Name = "Zürichberg Gardens West"
	state.OverdueIntervals = map[uint32][]uint32{}
	state.Findings = []*rpc.Finding{
		{
			Kind: "quarantined_meters", NeighborhoodId: "n9", MeterIds: []string{"meter-9-4"},
			Detail: "Meters that failed diagnosis: 1.", Remedy: "Repair or swap the meters.",
		},
		{
			Kind: "clock_skew", Subject: "fog-2",
			Detail: "Its clock is 41 s ahead.", Remedy: "Repair the node's time synchronization.",
		},
	}
	fogNodeCount := neighborhoodCount / 4
	for node := range fogNodeCount {
		state.FogNodes = append(state.FogNodes, &rpc.FogNodeStatus{
			Node: &rpc.FogNode{Node: uint32(node)}, Incarnation: 1, ReplicaCount: 12, MemberCount: 12,
			LastContactUnixMs: state.Now.UnixMilli(),
		})
	}
	for _, node := range state.FogNodes[fogNodeCount-3:] {
		node.MemberCount, node.Silent, node.LastContactUnixMs = 0, true, state.Now.Add(-25*time.Minute).UnixMilli()
	}
	state.FogNodes[fogNodeCount/3].MemberCount = 9
	for number := range state.Neighborhoods {
		for offset := range 3 {
			replica := uint32((number/4 + fogNodeCount - offset) % fogNodeCount)
			state.Neighborhoods[number].Replicas = append(state.Neighborhoods[number].Replicas, replica)
		}
	}

	random := rand.New(rand.NewPCG(1, 2))
	state.Collectors = generateCollectors(neighborhoodCount, firstInterval+95)
	state.Feeders = generateRatings(neighborhoodCount/neighborhoodsPerFeeder, neighborhoodsPerFeeder)
	stormSize := neighborhoodCount/32 + 4
	for step := range uint32(96) {
		hour := math.Mod(19.5+float64(step)/4, 24)
		computePeak := func(center, width float64) float64 {
			return math.Exp(-(hour - center) * (hour - center) / width)
		}
		meterWh := 75 + 70*computePeak(7.5, 4) + 40*computePeak(12.5, 9) + 150*computePeak(18.7, 8)
		for number := range neighborhoodCount {
			missingCount := uint32(min(24, 5*random.ExpFloat64()))
			stormIndex := number - neighborhoodCount*2/5
			switch {
			case step >= 94 && number >= neighborhoodCount-4:
				state.OverdueIntervals[uint32(number)] = []uint32{firstInterval + 94, firstInterval + 95}
				continue
			case step >= 84 && stormIndex >= 0 && stormIndex < stormSize &&
				stormIndex%7 == 0, number == 7 && step >= 56 && step < 62:
				missingCount = 51 + random.Uint32N(25)
			case step >= 84 && stormIndex >= 0 && stormIndex < stormSize:
				missingCount = 25 + random.Uint32N(26)
			}
			o := outcome.Outcome{
				Neighborhood: uint32(number), Interval: firstInterval + step, Status: outcome.Withheld,
				Reason:        outcome.ReasonDropout,
				ReportedCount: 500 - missingCount, EnrolledCount: 500,
				SettledUnixMs: apitest.Timing.CloseTime(firstInterval+step).UnixMilli() + 31000 +
					15000*int64(min(missingCount, 1)) + int64(600*random.ExpFloat64()),
			}
			if missingCount <= 50 {
				o.Status, o.Reason = outcome.Published, outcome.ReasonNone
				o.TotalWh = int64(meterWh * float64(o.ReportedCount) * (1 + random.NormFloat64()/25))
				if number >= 8 && number < 11 {
					splitByPhase(&o, hour)
				}
			}
			if o.Status == outcome.Withheld {
				o.IsProvisional, o.SettledUnixMs = true, 0
				state.Provisional = append(state.Provisional, o)
			} else {
				state.Outcomes = append(state.Outcomes, o)
			}
		}
	}
	return state
}

// generateRatings rates all feeders but the first. A neighborhood's last total is about 440 kW, so f3 is
// overloaded, and f2 and f7 are high.
func generateRatings(feederCount, neighborhoodsPerFeeder int) site.Feeders {
	var feeders []*rpc.Feeder
	for number := 1; number < feederCount; number++ {
		wattsEach := cmp.Or(map[int]int{3: 380_000, 2: 480_000, 7: 510_000}[number], 600_000+10_000*(number%40))
		feeders = append(feeders, &rpc.Feeder{
			Names:   []string{fmt.Sprint("f", number)},
			Ratings: []*rpc.FeederRating{{Watts: uint64(wattsEach * neighborhoodsPerFeeder)}},
		})
	}
	return site.IndexFeeders(feeders)
}

// splitByPhase gives phase A a share of o that peaks in the evening.
func splitByPhase(o *outcome.Outcome, hour float64) {
	firstWh := int64(float64(o.TotalWh) * (0.36 + 0.04*math.Cos((hour-19)*math.Pi/12)))
	secondWh := (o.TotalWh - firstWh) * 11 / 20
	o.Subtotals = outcome.Subtotals{
		Partition: partition.Partition{Kind: partition.Phase, Labels: [3]string{"A", "B", "C"}},
		Values: [3]outcome.Subtotal{
			{IncludedCount: o.ReportedCount - 333, EnrolledCount: 167, TotalWh: firstWh},
			{IncludedCount: 167, EnrolledCount: 167, TotalWh: secondWh},
			{IncludedCount: 166, EnrolledCount: 166, TotalWh: o.TotalWh - firstWh - secondWh},
		},
	}
}

// generateCollectors returns four collectors for each mesh. The second is late, and the next two are close.
func generateCollectors(count int, interval uint32) (collectors []*rpc.CollectorStatus) {
	random := rand.New(rand.NewPCG(3, 4))
	for index := range count {
		collector := &rpc.CollectorStatus{
			Mesh: fmt.Sprint("s", index/4), Prefix: fmt.Sprintf("2001:db8:%x::/64", index+1), MeterCount: 500,
			Interval: interval, IntervalCount: 4, CompletionMs: 46000 + uint32(4000*random.ExpFloat64()),
			DeadlineMs: 120000, State: "on_time",
		}
		switch index {
		case 1:
			collector.CompletionMs, collector.LateCount, collector.State = 134000, 1, "late"
		case 2, 3:
			collector.CompletionMs, collector.State = 92000+5000*uint32(index), "close"
		}
		collector.ReportsPerSecond = 600000 / float32(collector.CompletionMs)
		collector.ReportCount, collector.IsLimited = 496, collector.State != "on_time"
		collector.RoundTripMs = collector.CompletionMs / 60
		collectors = append(collectors, collector)
	}
	return collectors
}
