package api

import (
	"encoding/json"
	"io"
	"net/http"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/platform/table"
)

func (s *server) serveMeter(c *call) error {
	meterID := table.NormalizeID(c.parameters.Get("id"))
	if meterID == "" {
		return newParameterError("id is empty, expected the ID of a meter")
	}
	if err := c.lease.acquireWorker(c.ctx); err != nil {
		return err
	}
	found, err := s.Store.FindMeter(c.ctx, meterID)
	if err != nil {
		return err
	}
	if found == nil {
		return newError(http.StatusNotFound, "not_found", "meter %.128q has never been enrolled", meterID)
	}
	meter := client.Meter{
		ID: meterID, State: found.State, Remedy: found.Remedy, Neighborhood: found.NeighborhoodId,
		LastReportStart: s.getOptionalStart(found.LastReportedInterval), MissedCount: int(found.MissedCount),
		RecentTotals: []client.MeterTotal{},
	}
	for _, enrollment := range found.Enrollments {
		meter.Enrollments = append(meter.Enrollments, client.Enrollment{
			Neighborhood: enrollment.NeighborhoodId,
			Start:        s.timing.StartTime(enrollment.From), End: s.getOptionalStart(enrollment.Until),
		})
	}
	for _, total := range found.RecentTotals {
		meter.RecentTotals = append(meter.RecentTotals, client.MeterTotal{
			Neighborhood: total.NeighborhoodId, Start: s.timing.StartTime(total.Interval),
			Status: total.Status, Reason: total.Reason, Final: total.Final, Participation: total.Participation,
		})
	}
	return c.sendBody(jsonContentType, func(output io.Writer) error { return json.NewEncoder(output).Encode(meter) })
}

// getOptionalStart returns the start of interval, or the zero time for interval 0.
func (s *server) getOptionalStart(interval uint32) time.Time {
	if interval == 0 {
		return time.Time{}
	}
	return s.timing.StartTime(interval)
}
