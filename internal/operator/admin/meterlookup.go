package admin

import (
	"context"
	"encoding/hex"

	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// DescribeMeter returns a meter's state, neighborhood, last report and enrollments.
func (c *Client) DescribeMeter(ctx context.Context, meterID string) (*Description, error) {
	history, err := callUnary(ctx, c, rpcgrpc.AdminClient.FindMeter, &rpc.FindMeterRequest{MeterId: meterID})
	if err != nil {
		return nil, err
	}
	topology, err := c.FetchTopology(ctx)
	if err != nil {
		return nil, err
	}
	table := &Table{columns: []string{"neighborhood", "from", "until", "public_key"}}
	current, openInterval := history.Enrollments[0], c.getOpenInterval()
	for _, e := range history.Enrollments {
		table.addRow(e.NeighborhoodId, c.makeIntervalCell(e.From), c.makeIntervalCell(e.Until),
			hex.EncodeToString(e.Key))
		if e.From <= openInterval {
			current = e
		}
	}
	status, err := topology.FindNeighborhood(current.NeighborhoodId)
	if err != nil {
		return nil, err
	}
	s := site.BuildHistory(status.SiteChanges).FindSite(openInterval)
	return &Description{tableName: "enrollments", table: table, fields: []field{
		{"meter", meterID},
		{"state", classifyMeter(history, current, openInterval)},
		{"neighborhood", current.NeighborhoodId},
		{"name", s.Name},
		{"feeder", s.Feeder},
		{"substation", s.Substation},
		{"last_report", c.makeIntervalCell(history.LastReportedInterval)},
		{"missed_since", history.MissedCount},
	}}, nil
}

func classifyMeter(history *rpc.FindMeterResponse, current *rpc.EnrollmentPeriod, openInterval uint32) string {
	switch {
	case openInterval < current.From:
		return "scheduled"
	case current.Until != 0 && current.Until <= openInterval:
		return "retired"
	case history.MissedCount > 0:
		return "silent"
	case history.LastReportedInterval == 0:
		return "enrolled"
	}
	return "reporting"
}
