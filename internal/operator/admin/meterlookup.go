package admin

import (
	"context"
	"encoding/hex"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// DescribeMeter returns a meter's state, neighborhood, enrollments and recent totals.
func (c *Client) DescribeMeter(ctx context.Context, meterID string) (*Description, error) {
	meter, err := callUnary(ctx, c, rpcgrpc.AdminClient.FindMeter, &rpc.FindMeterRequest{MeterId: meterID})
	if err != nil {
		return nil, err
	}
	topology, err := c.FetchTopology(ctx)
	if err != nil {
		return nil, err
	}
	status, err := topology.FindNeighborhood(meter.NeighborhoodId)
	if err != nil {
		return nil, err
	}
	enrollments := &Table{columns: []string{"neighborhood", "from", "until", "public_key"}}
	for _, e := range meter.Enrollments {
		enrollments.addRow(e.NeighborhoodId, c.makeIntervalCell(e.From), c.makeIntervalCell(e.Until),
			hex.EncodeToString(e.Key))
	}
	s := site.BuildHistory(status.SiteChanges).FindSite(c.getOpenInterval())
	return &Description{fields: []field{
		{"meter", meterID},
		{"state", meter.State},
		{"remedy", meter.Remedy},
		{"neighborhood", meter.NeighborhoodId},
		{"name", s.Name},
		{"feeder", s.Feeder},
		{"substation", s.Substation},
		{"last_report", c.makeIntervalCell(meter.LastReportedInterval)},
		{"missed_since", meter.MissedCount},
		{"enrollments", enrollments},
		{"recent_totals", c.tabulateTotals(meter.RecentTotals)},
	}}, nil
}

// tabulateTotals returns one row for each run of totals that differ only in their interval.
func (c *Client) tabulateTotals(totals []*rpc.MeterTotal) *Table {
	table := &Table{
		columns: []string{"neighborhood", "from", "until", "totals", "participation", "status", "final", "reason"},
	}
	for len(totals) > 0 {
		first, successor := totals[0], proto.CloneOf(totals[0])
		length := 0
		for length < len(totals) && proto.Equal(totals[length], successor) {
			length++
			successor.Interval++
		}
		table.addRow(first.NeighborhoodId, c.makeIntervalCell(first.Interval), c.makeIntervalCell(successor.Interval),
			length, first.Participation, first.Status, first.Final, first.Reason)
		totals = totals[length:]
	}
	return table
}
