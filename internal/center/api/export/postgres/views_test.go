package postgres_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/partition"
)

func startExported(t *testing.T, state apitest.State) *fixture {
	t.Parallel()
	f := newFixture(t, 1, state)
	f.startExport(f.options)
	f.waitForCursor("totals_cursor")
	return f
}

func TestViewsNeverShowAMissingTotalAsALightLoad(t *testing.T) {
	state := apitest.NewState(2, 2, firstInterval)
	for _, offset := range []uint32{0, 1, 2, 3, 5} { // The whole fleet lacks interval 4.
		state.PublishReactive(0, firstInterval+offset, 300, -100)
	}
	state.PublishReactive(1, firstInterval, 100, -200)
	state.Withhold(1, firstInterval+1, outcome.ReasonDropout)
	state.WithholdProvisionally(1, firstInterval+2, outcome.ReasonDropout)
	state.Publish(1, firstInterval+3, -300)
	f := startExported(t, state)
	const columns = `SELECT complete, total_wh, load_kw, total_varh, power_factor, coverage_percent, expected_count,
		withheld_count, pending_count FROM fogsum.`
	for _, view := range []string{"feeder_load", "substation_load", "fleet_load"} {
		f.checkQuery(columns+view+" ORDER BY interval_start", `
t|400|1.6|-300|0.8|95|2|0|0
f|NULL|NULL|NULL|NULL|NULL|2|1|0
f|NULL|NULL|NULL|NULL|NULL|2|0|1
t|0|0|NULL|NULL|95|2|0|0
f|NULL|NULL|NULL|NULL|NULL|2|0|2
f|NULL|NULL|NULL|NULL|NULL|2|0|1`)
	}
	f.updateCenter(func(s *apitest.State) { s.Publish(1, firstInterval+2, 50) })
	f.waitForCursor("totals_cursor")
	f.checkQuery(columns+"feeder_load WHERE interval_start = '2027-01-04 00:30'", "t|350|1.4|NULL|NULL|95|2|0|0")
}

func TestPendingRowsFollowTheDirectory(t *testing.T) {
	state := apitest.NewState(6, 2, firstInterval)
	state.Neighborhoods[1].FirstInterval += 2
	state.Neighborhoods[2].ClosingInterval = firstInterval + 3
	state.Neighborhoods[3].Closures = []api.Closure{{From: firstInterval + 1, Until: firstInterval + 4}}
	state.Neighborhoods[4].Sites = append(state.Neighborhoods[4].Sites,
		site.Site{FirstInterval: firstInterval + 2, Name: `Zürich'); -- "{a,b}" \`, Feeder: "NULL", Substation: "s9"})
	state.Neighborhoods[5].FirstInterval = 0
	state.Publish(0, firstInterval+5, 1)
	f := startExported(t, state)
	f.checkAgainstCenter()
	f.updateCenter(func(s *apitest.State) {
		s.Neighborhoods = slices.Clone(s.Neighborhoods)
		s.Neighborhoods[5].FirstInterval = firstInterval + 6
		s.Publish(4, firstInterval+6, 1)
	})
	f.waitForCursor("totals_cursor")
	f.checkAgainstCenter()
}

func TestDaysAreCompleteOnlyWithEveryInterval(t *testing.T) {
	// Zurich's 28 March 2027 has 92 intervals. The range begins and ends within a day.
	start := firstInterval + 82*96 + 10
	state := apitest.NewState(3, 1, start)
	state.Neighborhoods[2].Closures = []api.Closure{{From: start + 100, Until: start + 101}}
	for offset := range uint32(2 * 96) {
		state.PublishReactive(0, start+offset, 1000+int64(offset/100), 2)
		if offset != 100 {
			state.Publish(1, start+offset, 1)
			state.Publish(2, start+offset, 1)
		}
	}
	startExported(t, state).checkQuery(`SET TimeZone = 'Europe/Zurich'; SELECT * FROM fogsum.feeder_days
		WHERE feeder = 'f0' OR day = '2027-03-28' ORDER BY 1, 2`, `
f0|2027-03-27|f|NULL|NULL|NULL|NULL|0|0
f0|2027-03-28|t|92074|4.004|184|95|0|0
f0|2027-03-29|f|NULL|NULL|NULL|NULL|0|0
f1|2027-03-28|f|NULL|NULL|NULL|NULL|0|1
f2|2027-03-28|f|NULL|NULL|NULL|NULL|0|0`)
}

func TestSubtotalsAddUpOnlyIfEveryTotalHasThem(t *testing.T) {
	state := apitest.NewState(2, 2, firstInterval)
	phases := partition.Partition{Kind: partition.Phase, Labels: [3]string{"A", "B", "C"}}
	twoPhases := partition.Partition{Kind: partition.Phase, Labels: [3]string{"A", "C"}}
	for offset := range uint32(5) {
		state.PublishSplit(0, firstInterval+offset, phases, 700, 0, -40)
	}
	state.PublishSplit(1, firstInterval, twoPhases, 1, 2)
	state.PublishSplit(1, firstInterval+1, twoPhases)
	state.PublishReactive(1, firstInterval+2, 5, 6)
	state.Withhold(1, firstInterval+3, outcome.ReasonDropout)
	f := startExported(t, state)
	f.checkQuery(`SELECT string_agg(format('%s=%s', label, total_wh), ' ' ORDER BY label), bool_or(complete),
		min(split_count), min(expected_count) FROM fogsum.feeder_subtotals GROUP BY interval_start
		ORDER BY interval_start`, "A=701 B=0 C=-38|t|2|2"+strings.Repeat("\nA= B= C=|f|1|2", 4))
	f.checkQuery(`SELECT label, total_wh, subtotals_reason, included_count FROM fogsum.subtotals
		WHERE neighborhood = 'n1' ORDER BY interval_start, label`,
		"A|1|NULL|9\nC|2|NULL|10\nA|NULL|dropout|9\nC|NULL|dropout|10")

	for format, command := range map[string]string{
		"csv": `\copy fogsum.totals TO STDOUT CSV HEADER`, "jsonl": "SELECT to_json(totals) FROM fogsum.totals",
	} {
		report := f.verifyCopy(command, format)
		counts := fmt.Sprint(report.PublishedCount, report.WithheldCount, report.SubtotalsCount, report.ReactiveCount)
		if counts != "8 1 7 1" {
			t.Errorf("%s: report is %+v, expected 8 published, 1 withheld, 7 split and 1 reactive", format, report)
		}
	}
	var header strings.Builder
	apitest.RequireNoError(t, f.cluster.Client.ExportTotals(t.Context(), client.Query{}, "csv", &header))
	names, _, _ := strings.Cut(header.String(), "\n")
	names = strings.Replace(names, ",no_supply_count,supply_outage", "", 1) // Only provisional rows have these.
	f.checkQuery(`SELECT column_name FROM information_schema.columns WHERE table_name = 'totals' ORDER BY 1`,
		strings.Join(slices.Sorted(strings.SplitSeq(names, ",")), "\n"))
}
