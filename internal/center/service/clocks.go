package service

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/clock"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// MeasureClockSkews returns, by node name, the offsets in milliseconds from the center's
// time of this node and of each skewed node.
func (s *Service) MeasureClockSkews() map[string]int64 {
	if s.config.Clock == nil {
		return nil
	}
	offsets, state, skewed := s.config.Clock.MeasureOffsets(), s.ledger.GetState(), make(map[string]int64)
	offsets.Peers[s.config.Node] = offsets.Local
	maps.DeleteFunc(offsets.FogNodes, func(node uint32, _ int64) bool { return state.GetFogNode(node) == nil })
	for role, byNode := range map[pki.Role]map[uint32]int64{
		pki.RoleCenter: offsets.Peers, pki.RoleFog: offsets.FogNodes,
	} {
		for node, offsetMs := range byNode {
			if isSkewed(offsetMs) || role == pki.RoleCenter && node == s.config.Node {
				skewed[pki.Identity{Role: role, Node: node}.String()] = offsetMs
			}
		}
	}
	return skewed
}

// getMetersUnixMs returns ledgerpb.Command.MetersUnixMs.
func (s *Service) getMetersUnixMs() int64 {
	if s.config.Clock != nil && s.ledger.GetState().HasVersion(clusterversion.V6) {
		if metersTime, found := s.config.Clock.GetMetersTime(countMetersByLeader(s.ledger.GetState())); found {
			return metersTime.UnixMilli()
		}
	}
	return 0
}

// checkNotAhead refuses a change that counts from the center's time, while that is ahead of the meters'. The change
// would otherwise keep that error after the correction.
func (s *Service) checkNotAhead(change *rpc.ApplyRequest) error {
	isUndated := func(siteChange *rpc.SiteChange) bool { return siteChange.FirstInterval == 0 }
	if s.config.Clock == nil ||
		change.RepairSuspension.GetDurationMs() == 0 && !slices.ContainsFunc(change.SiteChanges, isUndated) {
		return nil
	}
	metersTime, found := s.config.Clock.GetMetersTime(countMetersByLeader(s.ledger.GetState()))
	lead := s.config.Clock.Now().Sub(metersTime)
	if found && lead > max(s.config.Deployment.Timing.Interval/2, clock.MaxSkew) {
		return ledger.Rejectf("the change counts from the center's time, which is %s ahead of the meters' clocks; "+
			"correct the wrong clocks first", lead.Round(time.Second))
	}
	return nil
}

// countMetersByLeader returns the number of meters in the meshes that each fog node leads.
func countMetersByLeader(state *ledger.State) map[uint32]int {
	meterCounts := make(map[uint32]int)
	for number, mesh := range state.Meshes() {
		if members := state.ListCurrentMembers(mesh); len(members) > 0 {
			meterCounts[members[0]] += state.CountMeshMeters(number)
		}
	}
	return meterCounts
}

func isSkewed(offsetMs int64) bool { return max(offsetMs, -offsetMs) > clock.MaxSkew.Milliseconds() }

func (b *statusBuilder) checkClocks() {
	skewed := b.MeasureClockSkews()
	maps.DeleteFunc(skewed, func(_ string, offsetMs int64) bool { return !isSkewed(offsetMs) })
	for _, name := range slices.Sorted(maps.Keys(skewed)) {
		b.appendFinding(&rpc.Finding{
			Kind: "clock_skew", Subject: name,
			Detail: fmt.Sprintf("Its clock shows %s, which differs from the center's time by %+d s.",
				formatTime(time.UnixMilli(b.now.UnixMilli()+skewed[name])), skewed[name]/1000),
		})
	}
}
