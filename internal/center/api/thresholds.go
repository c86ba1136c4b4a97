package api

import (
	"time"

	"fogsum.example/fogsum/client"
)

// thresholdsPerStep bounds the time for which a request keeps its worker, because the
// limits of past epochs may have to be read from the disk.
const thresholdsPerStep = 128

func (s *server) serveThresholds(c *call) error {
	firstInterval, _, err := s.parseRange(c, s.getOpenInterval())
	if err != nil {
		return err
	}
	return sendPage(c, func(emit func(*client.Thresholds) error) (string, error) {
		for index, neighborhood := range s.Store.ListNeighborhoods() {
			if index%thresholdsPerStep == 0 {
				if err := c.lease.acquireWorker(c.ctx); err != nil {
					return "", err
				}
			}
			timing, datedLimits, err := s.Store.ReadThresholds(neighborhood.Number, firstInterval)
			if err != nil {
				return "", err
			}
			row := &client.Thresholds{
				Neighborhood: neighborhood.ID, Limits: []client.Limits{},
				CutoffMs:   float64(timing.Cutoff) / float64(time.Millisecond),
				DeadlineMs: float64(timing.Deadline) / float64(time.Millisecond),
			}
			for _, limits := range datedLimits {
				row.Limits = append(row.Limits, client.Limits{
					Start:       s.timing.StartTime(limits.FirstInterval),
					MinIncluded: limits.MinIncluded, MaxMissingPermille: limits.MaxMissingPermille,
				})
			}
			if err := emit(row); err != nil {
				return "", err
			}
		}
		return "", nil
	})
}
