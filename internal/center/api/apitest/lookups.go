package apitest

import (
	"cmp"
	"context"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// ListCollectors implements api.Store.
func (s *Store) ListCollectors() []*rpc.CollectorStatus { return s.GetState().Collectors }

// FindMeter implements api.Store.
func (s *Store) FindMeter(_ context.Context, meterID string) (*rpc.FindMeterResponse, error) {
	return s.GetState().Meters[meterID], nil
}

// ReadThresholds implements api.Store.
func (s *Store) ReadThresholds(neighborhood, _ uint32) (deployment.Timing, []roster.DatedLimits, error) {
	state := s.GetState()
	first := roster.DatedLimits{
		FirstInterval: state.Neighborhoods[neighborhood].FirstInterval, Limits: roster.DefaultLimits(),
	}
	return cmp.Or(state.Timings[neighborhood], Timing),
		append([]roster.DatedLimits{first}, state.LimitChanges[neighborhood]...), nil
}

// GetDeadline implements api.Store.
func (s *Store) GetDeadline(neighborhood uint32) time.Duration {
	return cmp.Or(s.GetState().Timings[neighborhood], Timing).Deadline
}
