package api_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

func TestLocalDaysFollowClockChanges(t *testing.T) {
	state := newLargeState(1, 365*96)
	for index := range state.Outcomes {
		state.Outcomes[index].TotalWh = 1
	}
	cluster := apitest.StartCluster(t, 1, state)
	for _, day := range []struct {
		timeZone, start          string
		intervalCount, hourCount int
	}{
		{"Europe/Zurich", "2027-03-28T00:00:00+01:00", 92, 23},
		{"Europe/Zurich", "2027-03-29T00:00:00+02:00", 96, 24},
		{"Europe/Zurich", "2027-10-31T00:00:00+02:00", 100, 25},
		{"America/Havana", "2027-03-14T01:00:00-04:00", 92, 23},  // Midnight is skipped.
		{"America/Havana", "2027-11-07T00:00:00-04:00", 100, 25}, // Midnight occurs twice.
		{"Asia/Kathmandu", "2027-06-01T00:00:00+05:45", 96, 24},
		{"Australia/Lord_Howe", "2027-04-04T00:00:00+11:00", 98, 25},
	} {
		start, err := time.Parse(time.RFC3339, day.start)
		apitest.RequireNoError(t, err)
		days := apitest.CollectRows(t, cluster.Client.ListRollups(t.Context(), client.Query{
			To: start.Add(12 * time.Hour), Period: "day", TimeZone: day.timeZone,
		}))
		checkEqual(t, day.timeZone, fmt.Sprintln(1, day.start, day.intervalCount, day.intervalCount),
			fmt.Sprintln(len(days), days[0].Start.Format(time.RFC3339), days[0].IntervalCount,
				formatNullable(days[0].TotalWh)))
		hours := apitest.CollectRows(t, cluster.Client.ListRollups(t.Context(), client.Query{
			From: start, To: days[0].End, Period: "hour", TimeZone: day.timeZone,
		}))
		checkEqual(t, "hours from "+day.start, day.hourCount, len(hours))
	}
}

// newRandomState has 250 closed intervals with runs of each status. n4 starts late,
// n3 closes early, n1 and n2 close and open again, and n1 is renamed, switched to another feeder and switched back.
func newRandomState(seed uint64) (state apitest.State, publishedWh int64) {
	random := rand.New(rand.NewPCG(seed, 0))
	state = apitest.NewState(5, 2, firstInterval)
	state.Neighborhoods[4].FirstInterval += 101
	state.Neighborhoods[3].ClosingInterval = firstInterval + 150
	state.Neighborhoods[1].Closures = []api.Closure{{From: firstInterval + 58, Until: firstInterval + 63}}
	state.Neighborhoods[2].Closures = []api.Closure{
		{From: firstInterval + 5, Until: firstInterval + 7}, {From: firstInterval + 8, Until: firstInterval + 215},
	}
	state.Neighborhoods[1].Sites = append(state.Neighborhoods[1].Sites,
		site.Site{FirstInterval: firstInterval + 33, Name: "Elm", Feeder: "f0", Substation: "s0"},
		site.Site{FirstInterval: firstInterval + 61, Name: "Elm", Feeder: "f2", Substation: "s1"},
		site.Site{FirstInterval: firstInterval + 90, Name: "Elm", Feeder: "f0", Substation: "s0"},
		site.Site{FirstInterval: firstInterval + 260, Name: "Elm", Feeder: "f1", Substation: "s0"})
	for _, neighborhood := range state.Neighborhoods {
		end := cmp.Or(neighborhood.ClosingInterval, firstInterval+250)
		for interval, kind := neighborhood.FirstInterval, 3; interval < end; interval++ {
			if random.IntN(3) == 0 {
				kind = random.IntN(12)
			}
			if isInClosure(neighborhood, interval) {
				continue
			}
			switch kind {
			case 0:
			case 4:
				state.WithholdProvisionally(neighborhood.Number, interval, outcome.ReasonDropout)
			case 1, 2:
				state.Withhold(neighborhood.Number, interval, outcome.Reason(kind))
			default:
				totalWh := random.Int64N(1<<36) - 1<<35
				state.Publish(neighborhood.Number, interval, totalWh)
				publishedWh += totalWh
			}
		}
	}
	return state, publishedWh
}

func isInClosure(neighborhood api.Neighborhood, interval uint32) bool {
	return slices.ContainsFunc(neighborhood.Closures, func(closure api.Closure) bool {
		return closure.From <= interval && interval < closure.Until
	})
}

func TestRollupsAccountForEveryTotal(t *testing.T) {
	for seed := range uint64(2) {
		state, expectedWh := newRandomState(seed)
		cluster := apitest.StartCluster(t, 1, state)
		for _, period := range []string{"interval", "hour", "day"} {
			for _, groupBy := range []string{"neighborhood", "feeder", "substation", "fleet"} {
				query := client.Query{
					From: firstStart, Period: period, GroupBy: groupBy, TimeZone: "America/New_York",
					PageSize: 2 * int(seed), Provisional: seed == 1,
				}
				var sumWh int64
				for _, rollup := range apitest.CollectRows(t, cluster.Client.ListRollups(t.Context(), query)) {
					sumWh += checkRollup(t, &state, rollup, query.Provisional)
				}
				checkEqual(t, fmt.Sprintf("sum of %+v", query), expectedWh, sumWh)
			}
		}
	}
}

// checkRollup recomputes actual one total at a time, and returns its sum.
func checkRollup(t *testing.T, state *apitest.State, actual client.Rollup, withProvisional bool) (sumWh int64) {
	type cell struct {
		Neighborhood string
		Interval     uint32
	}
	from, to := apitest.Timing.IntervalAt(actual.Start), apitest.Timing.IntervalAt(actual.End)
	outcomes := map[cell]outcome.Outcome{}
	for _, o := range slices.Concat(state.Outcomes, state.Provisional) {
		if from <= o.Interval && o.Interval < to {
			outcomes[cell{state.Neighborhoods[o.Neighborhood].ID, o.Interval}] = o
		}
	}
	expected := client.Rollup{
		Neighborhood: actual.Neighborhood, Feeder: actual.Feeder, Start: actual.Start, End: actual.End,
		IntervalCount: int(to - from), Missing: actual.Missing, Name: actual.Name, Substation: actual.Substation,
	}
	// TestLoadOfAPeriodFollowsFromItsIntervals checks these.
	expected.AverageKW, expected.PeakKW, expected.MinKW = actual.AverageKW, actual.PeakKW, actual.MinKW
	expected.PeakStart, expected.PeakCoveragePercent = actual.PeakStart, actual.PeakCoveragePercent
	expectedGaps, actualGaps := map[cell]string{}, map[cell]string{}
	for _, n := range state.Neighborhoods {
		if actual.Neighborhood != "" && actual.Neighborhood != n.ID || n.FirstInterval >= to {
			continue
		}
		for key := (cell{n.ID, from}); key.Interval < to; key.Interval++ {
			s, isClosed := n.Sites.FindSite(key.Interval), n.ClosingInterval != 0 && key.Interval >= n.ClosingInterval
			isClosed = isClosed || isInClosure(n, key.Interval)
			isElsewhere := cmp.Or(actual.Feeder, s.Feeder) != s.Feeder ||
				cmp.Or(actual.Substation, s.Substation) != s.Substation
			switch o := outcomes[key]; {
			case actual.Neighborhood == "" && (isClosed || isElsewhere):
			case key.Interval < n.FirstInterval || isClosed:
				expectedGaps[key] = "unenrolled no_roster final"
			case o.Status == outcome.Published:
				sumWh, expected.PublishedWh, expected.PublishedCount = sumWh+o.TotalWh, &sumWh,
					expected.PublishedCount+1
			case o.IsProvisional && !withProvisional:
				expectedGaps[key], expected.PendingCount = "pending below_floor", expected.PendingCount+1
			case o.IsProvisional:
				expectedGaps[key], expected.WithheldCount = "withheld dropout", expected.WithheldCount+1
				expected.ProvisionalCount++
			case o.Status == outcome.Withheld:
				expectedGaps[key] = "withheld " + o.Reason.String() + " final"
				expected.WithheldCount++
			case apitest.Timing.CloseTime(key.Interval).After(state.Now):
				expectedGaps[key], expected.PendingCount = "pending open", expected.PendingCount+1
			default:
				expectedGaps[key], expected.PendingCount = "pending no_leader", expected.PendingCount+1
			}
		}
	}
	expected.ExpectedCount = expected.PublishedCount + expected.WithheldCount + expected.PendingCount
	expected.Final = expected.PendingCount == 0 && expected.ProvisionalCount == 0
	expected.IncludedCount, expected.EnrolledCount = 19*expected.PublishedCount, 20*expected.PublishedCount
	expected.CoveragePercent = float64(9500*expected.PublishedCount/expected.ExpectedCount) / 100
	if len(expectedGaps) == 0 {
		expected.Complete, expected.TotalWh = true, &sumWh
	}
	for _, gap := range actual.Missing {
		key, text := cell{gap.Neighborhood, apitest.Timing.IntervalAt(gap.Start)}, gap.Status+" "+gap.Reason
		if gap.Final {
			text += " final"
		}
		if actualGaps[cell{key.Neighborhood, key.Interval - 1}] == text {
			t.Errorf("gap %+v is not merged with the previous one", gap)
		}
		for ; key.Interval < apitest.Timing.IntervalAt(gap.End); key.Interval++ {
			actualGaps[key] += text
		}
	}
	checkEqual(t, "roll-up", expected, actual)
	checkEqual(t, "gaps", expectedGaps, actualGaps)
	return sumWh
}
