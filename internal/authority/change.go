package authority

import (
	"fmt"
	"io"
	"math"
	"runtime"

	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// change is the step from the last signed roster of one neighborhood, which is
// nil if there is none, to the proposed one.
type change struct {
	proposed       *enrollmentpb.ProposedRoster
	previous, next *roster.Roster
	// A meter whose key changes is in both added and removed.
	added, removed []roster.Member
	// epochReason says why next starts an epoch. It is "" for an amendment.
	epochReason string
}

// buildRoster returns the unsigned next roster: an amendment if that is
// possible, or else a new epoch whose seed it reads from random.
func (c *change) buildRoster(proposal *enrollmentpb.RosterProposal, random io.Reader) (*roster.Roster, error) {
	spec, err := newSpec(proposal, c.proposed)
	if err != nil {
		return nil, err
	}
	if c.previous == nil {
		c.added, c.epochReason = spec.Members, "first roster"
		return roster.New(spec, random)
	}
	remaining := c.previous.ListRemainingMembers()
	c.added, c.removed = subtractMembers(spec.Members, remaining), subtractMembers(remaining, spec.Members)
	if c.epochReason = c.findEpochReason(spec); c.epochReason == "" {
		amendment := roster.Amendment{
			Interval: spec.FirstInterval, Add: c.added,
			ExpiryInterval: max(spec.ExpiryInterval, c.previous.ExpiryInterval),
		}
		for _, member := range c.removed {
			amendment.Remove = append(amendment.Remove, member.ID)
		}
		// A retired holder may keep its key, and so counts as colluding. A committee
		// is thin long before their number reaches the collusion bound: at 7, not 22.
		next, err := c.previous.Amend(amendment)
		if err != nil || !next.IsCommitteeThin(next.CountRemainingHolders()) {
			return next, err
		}
		c.epochReason = "too few share holders would remain"
	}
	spec.Epoch, spec.Version = c.previous.Epoch+1, c.previous.Version+1
	if c.isPreviousUnapplied() {
		// The unapplied epoch may start later than this one, which supersedes it.
		return roster.New(spec, random)
	}
	next, err := roster.New(spec, random)
	if err != nil {
		return nil, err
	}
	return next, roster.CheckSuccessor(c.previous, next, spec.FirstInterval)
}

// isPreviousUnapplied reports whether the operator planned without the last
// signed roster. Asking again is also how an operator would redraw a committee.
func (c *change) isPreviousUnapplied() bool {
	return c.previous != nil && c.proposed.BaseVersion < uint32(c.previous.Version)
}

func (c *change) findEpochReason(spec roster.Spec) string {
	previous := c.previous
	switch {
	case c.isPreviousUnapplied():
		return fmt.Sprintf("version %d was never applied", previous.Version)
	case spec.Scheme != previous.Scheme:
		return fmt.Sprintf("the scheme was %s", previous.Scheme)
	case spec.Limits != previous.Limits:
		return "the limits were " + formatLimits(previous.Limits)
	case c.proposed.Rotate:
		return "rotation"
	case previous.ExpiryInterval < spec.FirstInterval:
		return "the previous roster expires first"
	case previous.CountChanges()+len(c.added)+len(c.removed) > previous.GetChangeLimit():
		return fmt.Sprintf("an epoch of this size allows %d joins and removals", previous.GetChangeLimit())
	}
	usedIDs, usedKeys := map[string]bool{}, map[keys.Public]bool{}
	for _, member := range previous.Members {
		usedIDs[member.ID], usedKeys[member.Key] = true, true
	}
	for _, member := range c.added {
		if usedIDs[member.ID] || usedKeys[member.Key] {
			return fmt.Sprintf("the ID or key of meter %q is already in the epoch", member.ID)
		}
	}
	return ""
}

func newSpec(proposal *enrollmentpb.RosterProposal, proposed *enrollmentpb.ProposedRoster) (roster.Spec, error) {
	spec := roster.Spec{
		Neighborhood: proposed.Neighborhood, NeighborhoodID: proposed.NeighborhoodId, Epoch: 1, Version: 1,
		Scheme: scheme.ID(min(proposed.Scheme, math.MaxUint8)), Limits: enrollment.GetLimits(proposed),
		FirstInterval: proposal.EffectiveInterval, ExpiryInterval: proposal.ExpiryInterval,
		Members: make([]roster.Member, len(proposed.MeterIds)),
	}
	if len(proposed.MeterKeys) != len(proposed.MeterIds)*keys.Size {
		return spec, fmt.Errorf("%d bytes of keys for %d meters", len(proposed.MeterKeys), len(proposed.MeterIds))
	}
	for index, id := range proposed.MeterIds {
		key := keys.Public(proposed.MeterKeys[index*keys.Size:])
		spec.Members[index] = roster.Member{ID: id, Key: key, EpochKey: key}
	}
	return spec, spec.Limits.Validate()
}

// subtractMembers returns the members whose pair of ID and key is not in excluded.
func subtractMembers(members, excluded []roster.Member) (difference []roster.Member) {
	keyByID := make(map[string]keys.Public, len(excluded))
	for _, member := range excluded {
		keyByID[member.ID] = member.Key
	}
	for _, member := range members {
		if key, ok := keyByID[member.ID]; !ok || key != member.Key {
			difference = append(difference, member)
		}
	}
	return difference
}

func runInParallel(changes []*change, process func(*change) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, c := range changes {
		group.Go(func() error {
			if err := process(c); err != nil {
				return fmt.Errorf("neighborhood %.128q: %w", c.proposed.NeighborhoodId, err)
			}
			return nil
		})
	}
	return group.Wait()
}
