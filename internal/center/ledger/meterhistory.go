package ledger

import (
	"cmp"
	"context"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// Membership is a meter's slot in one epoch, for the intervals From <= t < Until.
type Membership struct {
	Roster *roster.Roster
	Slot   int
	// Until is math.MaxUint32 if no end is scheduled.
	From, Until uint32
}

// ReadMemberships returns every membership of a meter, in order of time.
func (i *RosterIndex) ReadMemberships(
	ctx context.Context, reader keyvalue.Reader, state *State, meterID string,
) (memberships []Membership, err error) {
	hash := hashName(meterID)
	for number, group := range state.Groups() {
		summary, err := i.loadSummary(reader, group)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if containsSorted(summary.meterHashes, hash) {
			found, err := readGroupMemberships(reader, number, meterID)
			if err != nil {
				return nil, err
			}
			memberships = append(memberships, found...)
		}
	}
	slices.SortFunc(memberships, func(a, b Membership) int { return cmp.Compare(a.From, b.From) })
	return memberships, nil
}

func readGroupMemberships(reader keyvalue.Reader, neighborhood uint32, meterID string) ([]Membership, error) {
	var memberships []Membership
	epochs, err := readEpochs(reader, neighborhood)
	for _, epoch := range epochs {
		r, err := epoch.readRoster(reader)
		if err != nil {
			return nil, err
		}
		for index, earlier := range memberships {
			memberships[index].Until = min(earlier.Until, r.FirstInterval)
		}
		for slot, member := range r.Members {
			if member.ID == meterID {
				until := cmp.Or(member.Until, math.MaxUint32)
				memberships = append(memberships, Membership{r, slot, member.From, until})
			}
		}
	}
	return slices.DeleteFunc(memberships, func(m Membership) bool { return m.From >= m.Until }), err
}
