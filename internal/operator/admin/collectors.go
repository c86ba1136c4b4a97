package admin

import (
	"fmt"
	"io"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// writeCollectors writes a table of collectors, or nothing if there are none.
func writeCollectors(output io.Writer, collectors []*rpc.CollectorStatus) error {
	if len(collectors) == 0 {
		return nil
	}
	fmt.Fprintln(output)
	table := newTable(output, "MESH", "COLLECTOR", "METERS", "REPORTS/S", "ROUND TRIP", "SLOWEST TOTAL", "STATE")
	for _, c := range collectors {
		rate, state := "-", c.State
		if c.ReportsPerSecond > 0 {
			rate = fmt.Sprintf("%.1f", c.ReportsPerSecond)
		}
		if c.LateCount > 0 {
			state += fmt.Sprintf(" (%d of %d intervals)", c.LateCount, c.IntervalCount)
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%d ms\t%.1f s (%.0f%% of the deadline)\t%s\n", c.Mesh, c.Prefix,
			c.MeterCount, rate, c.RoundTripMs, float64(c.CompletionMs)/1000, 100*c.ComputeDeadlineRatio(), state)
	}
	return table.Flush()
}
