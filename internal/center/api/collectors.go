package api

import (
	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func (s *server) serveCollectors(c *call) error {
	return sendList(c, s.Store.ListCollectors(), func(status *rpc.CollectorStatus) *client.Collector {
		return &client.Collector{
			Mesh: status.Mesh, Prefix: status.Prefix, State: status.State,
			Start: s.timing.StartTime(status.Interval), MeterCount: int(status.MeterCount),
			ReportsPerSecond: status.ReportsPerSecond, RoundTripMs: int(status.RoundTripMs),
			ReportCount: int(status.ReportCount), Limited: status.IsLimited, WithheldCount: int(status.WithheldCount),
			IntervalCount: int(status.IntervalCount), LateCount: int(status.LateCount),
			CompletionMs: int(status.CompletionMs), DeadlineMs: int(status.DeadlineMs),
		}
	})
}
