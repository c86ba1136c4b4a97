package wire

import "fmt"

// Capabilities is the set of optional features that a meter's firmware has. The meter states it in
// Header.Epoch of each sync request, a field that a fog node without capabilities only echoes.
//
// The statement is not signed, and it may be outdated or replayed. So it may select how a meter is
// served, but no privacy rule may depend on it.
type Capabilities uint16

// A new feature takes the next bit, and a name in capabilityNames. No bit is ever reused.
const (
	// CapabilityBase is set by every meter that states its capabilities.
	CapabilityBase Capabilities = 1 << iota
	// CapabilityAlternateParents is set by a meter that relays, and can hand its reports to any neighbor.
	CapabilityAlternateParents
	// CapabilitySubtotals is set by a meter that installs rosters with labels, and as a holder answers per label.
	CapabilitySubtotals
	// CapabilityReactive is set by a meter that measures reactive energy, and supports rosters that ask for it.
	CapabilityReactive
	// CapabilityOverload is set by a meter that reads Ack.IsOverloaded and Ack.IncludedCount.
	CapabilityOverload
	// CapabilitySupplyStatements is set by a meter that sends NoSupply.
	CapabilitySupplyStatements
)

var capabilityNames = []string{
	"base", "alternate_parents", "subtotals", "reactive", "overload", "supply_statements",
}

// storedFlag is set in Header.Epoch of a sync reply if the center has the capabilities of the request.
const storedFlag = 1 << 15

// rendezvousFlag is set there if the fog node has a list of rendezvous nodes.
const rendezvousFlag = 1 << 14

// Has reports whether c includes all of required.
func (c Capabilities) Has(required Capabilities) bool { return c&required == required }

// ListNames returns the name of each capability in c.
func (c Capabilities) ListNames() (names []string) {
	for bit := 0; c>>bit != 0; bit++ {
		switch {
		case !c.Has(1 << bit):
		case bit < len(capabilityNames):
			names = append(names, capabilityNames[bit])
		default:
			names = append(names, fmt.Sprint("bit_", bit))
		}
	}
	return names
}

// GetCapabilities returns the capabilities in the header of a sync request or reply.
// isStored is the fog node's confirmation in a reply.
func (h Header) GetCapabilities() (c Capabilities, isStored bool) {
	return Capabilities(h.Epoch &^ (storedFlag | rendezvousFlag)), h.Epoch&storedFlag != 0
}

// ConfirmCapabilities returns the header of a sync reply with the confirmation. A meter that
// states no capabilities gets its own header back.
func (h Header) ConfirmCapabilities() Header {
	if h.Epoch != 0 {
		h.Epoch |= storedFlag
	}
	return h
}

// AnnounceRendezvousNodes is ConfirmCapabilities for the flag that HasRendezvousNodes reads.
func (h Header) AnnounceRendezvousNodes() Header {
	if h.Epoch != 0 {
		h.Epoch |= rendezvousFlag
	}
	return h
}

// HasRendezvousNodes reports whether the sender of a sync reply has a list of rendezvous nodes.
func (h Header) HasRendezvousNodes() bool { return h.Epoch&rendezvousFlag != 0 }
