package api_test

import (
	"encoding/json"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
)

// A power factor over all active energy would be too high where only some totals have reactive energy.
func TestRollupHasTheReactiveEnergyOfTheTotalsThatHaveAny(t *testing.T) {
	state := apitest.NewState(2, 3, firstInterval)
	state.PublishReactive(0, firstInterval, 100, 500)
	state.PublishReactive(1, firstInterval, 300, -200)
	state.PublishReactive(0, firstInterval+1, 30, 40)
	state.Publish(1, firstInterval+1, 9000)
	state.Publish(0, firstInterval+2, 1)
	state.Publish(1, firstInterval+2, 2)
	c := apitest.StartCluster(t, 1, state).Client
	for subtotals, expected := range map[string]string{
		"":      "[[2,300,300,0.8],[1,null,40,0.6],[0,null,null,null]]",
		"phase": "[[0,null,null,null],[0,null,null,null],[0,null,null,null]]",
	} {
		var rows [][]any
		query := client.Query{From: firstStart, Period: "interval", GroupBy: "fleet", Subtotals: subtotals}
		for _, row := range apitest.CollectRows(t, c.ListRollups(t.Context(), query))[:3] {
			rows = append(rows, []any{row.ReactiveCount, row.TotalVarh, row.PublishedVarh, row.PowerFactor})
		}
		actual, _ := json.Marshal(rows)
		checkEqual(t, "reactive_count, total_varh, published_varh and power_factor", expected, string(actual))
	}
}
