package ledger

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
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

// ReadMemberships returns every membership of a meter, in order of time. It reads all
// stored rosters and parses only those that contain meterID, so the ledger needs no
// index of its 2.4 million meters. See journal/grid-changes.md.
func ReadMemberships(ctx context.Context, reader keyvalue.Reader, meterID string) ([]Membership, error) {
	var memberships []Membership
	err := scanRange(reader, makeKey(prefixRoster), makeKey(prefixRoster+1), func(key, value []byte) error {
		neighborhood := binary.BigEndian.Uint32(key[1:])
		isLaterEpoch := len(memberships) > 0 && memberships[len(memberships)-1].Roster.Neighborhood == neighborhood
		if !isLaterEpoch && !bytes.Contains(value, []byte(meterID)) {
			return ctx.Err()
		}
		r, err := roster.Parse(slices.Clone(value))
		if err != nil {
			return err
		}
		for index, earlier := range memberships {
			if earlier.Roster.Neighborhood == neighborhood {
				memberships[index].Until = min(earlier.Until, r.FirstInterval)
			}
		}
		if slot := slices.IndexFunc(r.Members, func(m roster.Member) bool { return m.ID == meterID }); slot >= 0 {
			member := r.Members[slot]
			memberships = append(memberships, Membership{r, slot, member.From, cmp.Or(member.Until, math.MaxUint32)})
		}
		return nil
	})
	memberships = slices.DeleteFunc(memberships, func(m Membership) bool { return m.From >= m.Until })
	slices.SortFunc(memberships, func(a, b Membership) int { return cmp.Compare(a.From, b.From) })
	return memberships, err
}
