package enrollment

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// findUnsupported returns those of members that are known to lack capability, and those that have stated nothing.
func (p *planner) findUnsupported(
	n *neighborhood, members []roster.Member, capability wire.Capabilities,
) (lacking, unheard []roster.Member, err error) {
	var stated map[string]wire.Capabilities
	if n.latest != nil {
		if stated, err = p.FetchCapabilities(n.id); err != nil {
			return nil, nil, err
		}
	}
	unheard = slices.DeleteFunc(slices.Clone(members), func(m roster.Member) bool { return stated[m.ID] != 0 })
	lacking = slices.DeleteFunc(slices.Clone(members), func(m roster.Member) bool {
		return stated[m.ID] == 0 || stated[m.ID].Has(capability)
	})
	// The firmware of the previous release states nothing, and shows by the key that it has uploaded. Under a roster
	// that it cannot install, the fog states wire.CapabilityBase for it.
	if len(unheard) > 0 && n.latest != nil && n.latest.Format != roster.ExtendedFormat {
		uploaded, err := p.FetchEpochKeys([]uint32{n.number})
		if err != nil {
			return nil, nil, err
		}
		for _, member := range unheard {
			if _, isUploaded := uploaded[member.Key]; isUploaded {
				lacking = append(lacking, member)
			}
		}
	}
	return lacking, unheard, nil
}
