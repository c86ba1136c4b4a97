package enrollmentpb

import (
	fmt "fmt"
	"math"
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
)

// MaxLead bounds how far ahead a proposed roster may take effect.
const MaxLead = 90 * 24 * time.Hour

// GetPeriod returns the first interval and the expiry interval of one of p's rosters.
func (p *RosterProposal) GetPeriod(proposed *ProposedRoster) (first, expiry uint32) {
	return p.EffectiveInterval + proposed.DelayIntervalCount, p.ExpiryInterval + proposed.DelayIntervalCount
}

// FindFirstInterval returns the earliest interval at which one of p's rosters takes effect.
func (p *RosterProposal) FindFirstInterval() uint32 {
	earliest := uint32(math.MaxUint32)
	for _, proposed := range p.Rosters {
		first, _ := p.GetPeriod(proposed)
		earliest = min(earliest, first)
	}
	return earliest
}

// GetLimits returns the privacy limits of a proposed roster.
func (proposed *ProposedRoster) GetLimits() roster.Limits {
	return roster.Limits{MinIncluded: int(proposed.MinIncluded), MaxMissingPermille: int(proposed.MaxMissingPermille)}
}

// FormatSizeWarning returns a warning if a proposed roster is too small to
// publish a total with one meter missing, or else "".
func (proposed *ProposedRoster) FormatSizeWarning() string {
	count := len(proposed.MeterIds)
	switch required := proposed.GetLimits().CountRequired(count); {
	case required > count:
		return fmt.Sprintf("neighborhood %q has %d meters and a total needs %d: every total will be withheld",
			proposed.NeighborhoodId, count, required)
	case required == count:
		return fmt.Sprintf("neighborhood %q has %d meters and a total needs all of them: one dropout withholds it",
			proposed.NeighborhoodId, count)
	}
	return ""
}

// ListChanges returns Changes, which a first roster omits because each of its meters joins.
func (proposed *ProposedRoster) ListChanges() (changes []*MeterChange) {
	if proposed.BaseVersion > 0 {
		return proposed.Changes
	}
	for _, id := range proposed.MeterIds {
		changes = append(changes, &MeterChange{JoiningId: id})
	}
	return changes
}
