package enrollment

import (
	"fmt"
	"maps"
	"slices"
)

// confirmFeeders asks before the neighborhoods that the rows create get a feeder that may be mistyped, or one of
// another substation. Roll-ups sum by feeder ID, so an inventory that numbers the feeders within each substation would
// add up unrelated ones.
func (p *changePlanner) confirmFeeders() error {
	firstByFeeder, newFeeders := map[string]*neighborhood{}, map[string]bool{}
	var shared []string
	for _, n := range p.listNeighborhoods(func(n *neighborhood) bool {
		return n.latest == nil ||
			!n.latest.IsClosing()
	}) {
		feeder := p.Feeders.GetCurrentName(n.waiting.Feeder)
		first := firstByFeeder[feeder]
		if first == nil {
			firstByFeeder[feeder] = n
		}
		if !p.isCreated[n] {
			continue
		}
		if !p.knownFeeders[feeder] && len(p.Rosters) > 0 {
			newFeeders[feeder] = true
		}
		if first != nil && first.waiting.Substation != n.waiting.Substation {
			shared = append(shared, fmt.Sprintf("feeder %q is at substation %q in neighborhood %q, and at %q in %q",
				feeder, first.waiting.Substation, first.id, n.waiting.Substation, n.id))
		}
	}
	if len(shared) > 0 {
		if err := p.confirm(fmt.Sprintf("Neighborhoods that share a feeder with another substation: %d. For "+
			"example, %s. Its roll-ups would sum both. If each substation numbers its own feeders, put its name in "+
			"their IDs.", len(shared), shared[0])); err != nil {
			return err
		}
	}
	if len(newFeeders) == 0 {
		return nil
	}
	return p.confirm(fmt.Sprintf("No neighborhood has been on the feeders %q, so this creates them.",
		slices.Sorted(maps.Keys(newFeeders))))
}

func (p *planner) confirm(question string) error {
	if p.AskConfirmation == nil {
		return nil
	}
	return p.AskConfirmation(question)
}
