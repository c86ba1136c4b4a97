package api_test

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/site"
)

func TestRollupIsNotFinalWhileANeighborhoodCanJoinItsGroup(t *testing.T) {
	for _, groupBy := range []string{"feeder", "substation", "fleet"} {
		// The first hour has ended, but a site change may take effect after the latest settled interval.
		state := apitest.NewState(2, 5, firstInterval)
		state.Neighborhoods[0].ClosingInterval = firstInterval + 1
		state.Neighborhoods[1].FirstInterval = firstInterval + 4
		state.Neighborhoods[1].Sites = site.History{{Feeder: "other", Substation: "other"}}
		state.Publish(0, firstInterval, 7)
		checkFirstHour := func(expected string) {
			t.Helper()
			rollup := apitest.CollectRows(t, apitest.StartCluster(t, 1, state).Client.ListRollups(t.Context(),
				client.Query{From: firstStart, To: firstStart.Add(time.Hour), Period: "hour", GroupBy: groupBy}))[0]
			checkEqual(t, groupBy+": final, complete and total_wh", expected,
				fmt.Sprintf("%t %t %s", rollup.Final, rollup.Complete, formatNullable(rollup.TotalWh)))
		}
		checkFirstHour("false false " + formatNullable((*int64)(nil)))
		state.Publish(1, firstInterval+4, 1)
		checkFirstHour("true true 7")
		// After a restore, an import can move the second neighborhood.
		state.HeldFrom, state.HeldBefore = firstInterval+3, firstInterval+4
		checkFirstHour("false false " + formatNullable((*int64)(nil)))
		state.HeldFrom, state.HeldBefore = firstInterval+4, firstInterval+5
		checkFirstHour("true true 7")
	}
}

func TestReopeningChangesNoFinalRollupOrRow(t *testing.T) {
	state := apitest.NewState(2, 5, firstInterval)
	state.Neighborhoods[0].ClosingInterval = firstInterval + 1
	state.Publish(0, firstInterval, 7)
	for offset := range uint32(9) {
		state.Publish(1, firstInterval+offset, 1)
	}
	readFinal := func() (rollups []client.Rollup, totals []client.Total) {
		reader := apitest.StartCluster(t, 1, state).Client
		for _, groupBy := range []string{"neighborhood", "fleet"} {
			for _, period := range []string{"hour", "day"} {
				query := client.Query{From: firstStart, Period: period, GroupBy: groupBy}
				for _, rollup := range apitest.CollectRows(t, reader.ListRollups(t.Context(), query)) {
					if rollup.Final {
						rollups = append(rollups, rollup)
					}
				}
			}
		}
		return rollups, apitest.CollectRows(t, reader.ListTotals(t.Context(), client.Query{From: firstStart}))
	}
	expectedRollups, expectedTotals := readFinal()
	checkEqual(t, "final roll-ups and rows", "5 10", fmt.Sprint(len(expectedRollups), len(expectedTotals)))
	state.Neighborhoods[0].ClosingInterval = 0
	state.Neighborhoods[0].Closures = []api.Closure{{From: firstInterval + 1, Until: firstInterval + 12}}
	rollups, totals := readFinal()
	checkEqual(t, "final roll-ups", expectedRollups, rollups)
	checkEqual(t, "rows", expectedTotals, totals)
}

func TestFeedAndTotalsMarkTheLastRowBeforeEachClosure(t *testing.T) {
	state := apitest.NewState(1, 5, firstInterval)
	state.Neighborhoods[0].Closures = []api.Closure{{From: firstInterval + 2, Until: firstInterval + 3}}
	state.Neighborhoods[0].ClosingInterval = firstInterval + 5
	for _, offset := range []uint32{0, 1, 3, 4} {
		state.Publish(0, firstInterval+offset, 1)
	}
	reader := apitest.StartCluster(t, 1, state).Client
	totals := apitest.CollectRows(t, reader.ListTotals(t.Context(), client.Query{From: firstStart}))
	for batch, err := range reader.FollowFeed(t.Context(), client.FeedOptions{}) {
		apitest.RequireNoError(t, err)
		totals = append(totals, batch.Totals...)
		break
	}
	var marks []bool
	for _, total := range totals {
		marks = append(marks, total.Closing)
	}
	checkEqual(t, "closing", "[false true false true false true false true]", fmt.Sprint(marks))
}
