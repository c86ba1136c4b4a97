package scenario

import (
	"slices"
	"time"
)

// DisconnectingActions are those during which a meter neither sends, receives nor forwards.
var DisconnectingActions = []Action{MetersDark, MetersReboot, MetersLoseSupply}

// DisconnectsMeters reports whether a is one of DisconnectingActions.
func (a Action) DisconnectsMeters() bool { return slices.Contains(DisconnectingActions, a) }

// RebootsMeters reports whether the meters lose their volatile state at the end of a.
func (a Action) RebootsMeters() bool { return a == MetersReboot || a == MetersLoseSupply }

// SupplyOutages are the periods in which one home had no supply, on any one clock.
type SupplyOutages []struct{ Start, End time.Duration }

// Add appends a period.
func (o *SupplyOutages) Add(start, end time.Duration) {
	*o = append(*o, struct{ Start, End time.Duration }{start, end})
}

// PreventsReading reports whether any outage overlaps the interval of length that closes at closeTime. The meter's
// timer restarts with its supply, so even a short outage costs the reading.
func (o SupplyOutages) PreventsReading(closeTime, length time.Duration) bool {
	for _, outage := range o {
		if outage.Start < closeTime && outage.End > closeTime-length {
			return true
		}
	}
	return false
}
