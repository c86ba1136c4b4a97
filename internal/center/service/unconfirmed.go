package service

// A fog replica can invent the report of a meter that its leader cannot reach, which makes the total undecodable.
// An honest replica may equally be the only one with that report, so the center only records who supplied it.

import (
	"fmt"
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	unconfirmedReportsRemedy = "If no meter is found faulty, a fog node that supplied unconfirmed reports may have " +
		"invented them: drain it (fogsum node drain) and inspect it."
	// maxNamedMeterCount is the number of meter IDs that an explanation lists for one fog node.
	maxNamedMeterCount = 5
)

// selectUnconfirmedReports returns the part of a leader's claims that an outcome stores. Each slot of included has at
// most one supplier, and each fog node one entry, which bounds the size of the record.
func (s *Service) selectUnconfirmedReports(
	included slotset.Set, claims []*rpc.SuppliedReports,
) (selected []*rpc.SuppliedReports) {
	state := s.ledger.GetState()
	if state.RequireVersion(clusterversion.V5, "the suppliers of reports") != nil {
		return nil
	}
	for _, claim := range claims {
		slots := included.Intersect(claim.Slots)
		hasSameNode := func(other *rpc.SuppliedReports) bool { return other.Node == claim.Node }
		if slots.Count() > 0 && state.GetFogNode(claim.Node) != nil && !slices.ContainsFunc(selected, hasSameNode) {
			selected = append(selected, &rpc.SuppliedReports{Node: claim.Node, Slots: slots})
			included = included.Subtract(slots)
		}
	}
	return selected
}

func describeUnconfirmedReports(state *ledger.State, r *roster.Roster, unconfirmed []*rpc.SuppliedReports) string {
	var sentences []string
	for _, supplied := range unconfirmed {
		ids := ledger.ListMeterIDs(r, supplied.Slots)
		names := strings.Join(ids[:min(len(ids), maxNamedMeterCount)], ", ")
		if len(ids) > maxNamedMeterCount {
			names += fmt.Sprintf(" and %d more", len(ids)-maxNamedMeterCount)
		}
		sentences = append(sentences, fmt.Sprintf(
			"Fog node %s supplied reports that these meters have not confirmed: %s.",
			formatNodes(state, supplied.Node), names))
	}
	return strings.Join(sentences, " ")
}
