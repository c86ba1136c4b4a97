package admin

import (
	"cmp"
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
	table := newTable(output, "MESH", "COLLECTOR", "METERS", "REPORTS", "REPORTS/S", "LINK", "ROUND TRIP",
		"SLOWEST TOTAL", "STATE")
	for _, c := range collectors {
		rate, link, state := "-", "-", c.State
		if c.ReportsPerSecond > 0 {
			rate, link = fmt.Sprintf("%.1f", c.ReportsPerSecond), "not full"
		}
		if c.IsLimited {
			link = "full"
		}
		if count := cmp.Or(c.LateCount, c.WithheldCount); count > 0 {
			state += fmt.Sprintf(" (%d of %d intervals)", count, c.IntervalCount)
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%s\t%s\t%d ms\t%.1f s (%.0f%% of the deadline)\t%s\n", c.Mesh,
			cmp.Or(c.Prefix, "-"), c.MeterCount, c.ReportCount, rate, link, c.RoundTripMs,
			float64(c.CompletionMs)/1000, 100*c.ComputeDeadlineRatio(), state)
	}
	return table.Flush()
}
