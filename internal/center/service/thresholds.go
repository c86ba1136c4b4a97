package service

import (
	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// ReadThresholds returns the current timing of a neighborhood's mesh, and the limits of
// its rosters for at least the intervals from firstInterval on.
func (s *Service) ReadThresholds(
	reader keyvalue.Reader, neighborhood, firstInterval uint32,
) (deployment.Timing, []roster.DatedLimits, error) {
	state := s.ledger.GetState()
	group := state.GetGroup(neighborhood)
	limits, err := s.rosters.ListLimits(reader, group, firstInterval)
	return state.ApplyMeshTiming(group, s.config.Deployment.Timing), limits, err
}

// IndexRosters prepares a group for FindMeter, which would otherwise first read the
// rosters of the whole fleet.
func (s *Service) IndexRosters(reader keyvalue.Reader, group *ledger.Group) error {
	return s.rosters.UpdateGroup(reader, group)
}
