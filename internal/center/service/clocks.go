package service

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/clock"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// FindSkewedClocks returns, by node name, the offsets from the center's time that
// exceed clock.MaxSkew, in milliseconds.
func (s *Service) FindSkewedClocks() map[string]int64 {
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
			if max(offsetMs, -offsetMs) > clock.MaxSkew.Milliseconds() {
				skewed[pki.Identity{Role: role, Node: node}.String()] = offsetMs
			}
		}
	}
	return skewed
}

func (b *statusBuilder) checkClocks() {
	skewed := b.FindSkewedClocks()
	for _, name := range slices.Sorted(maps.Keys(skewed)) {
		b.appendFinding(&rpc.Finding{
			Kind: "clock_skew", Subject: name,
			Detail: fmt.Sprintf("Its clock shows %s, which differs from the center's time by %+d s.",
				formatTime(time.UnixMilli(b.now.UnixMilli()+skewed[name])), skewed[name]/1000),
		})
	}
}
