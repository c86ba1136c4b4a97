package roster

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// Spec describes the first version of an epoch. It is what an operator proposes
// to the authority, and therefore has no seed and no committee.
type Spec struct {
	Neighborhood                  uint32
	NeighborhoodID                string
	Epoch, Version                uint16
	Scheme                        scheme.ID
	FirstInterval, ExpiryInterval uint32
	// IssuedInterval is the authority's time, and defaults to FirstInterval.
	IssuedInterval uint32
	// Limits defaults to DefaultLimits if it is the zero value.
	Limits Limits
	// Members is indexed by slot. From and Until are ignored.
	Members []Member
	// Newcomers has the slots that the operator may have chosen recently. They get few seats in the committee.
	Newcomers slotset.Set
	// IsPreview skips the subgroup check of the long-term keys, which is most of the cost. Never sign such a roster.
	IsPreview bool
	Labels    Labels
	// HasReactive needs scheme.ElGamal.
	HasReactive bool
}

// New returns the unsigned first version of an epoch. It reads the committee
// seed from random, so the authority calls it when it signs.
func New(spec Spec, random io.Reader) (_ *Roster, err error) {
	r := &Roster{
		Header: Header{
			Format:             CurrentFormat,
			IssuedInterval:     cmp.Or(spec.IssuedInterval, spec.FirstInterval),
			Neighborhood:       spec.Neighborhood,
			Epoch:              spec.Epoch,
			Version:            spec.Version,
			Scheme:             spec.Scheme,
			FirstInterval:      spec.FirstInterval,
			ExpiryInterval:     spec.ExpiryInterval,
			MemberCount:        len(spec.Members),
			InitialMemberCount: len(spec.Members),
			Limits:             cmp.Or(spec.Limits, DefaultLimits()),
			HasReactive:        spec.HasReactive,
		},
		NeighborhoodID: spec.NeighborhoodID,
		Members:        enrollMembers(spec.Members, spec.FirstInterval),
	}
	if _, err := io.ReadFull(random, r.Seed[:]); err != nil {
		return nil, r.wrapError(fmt.Errorf("read committee seed: %w", err))
	}
	if r.Partition, r.LabelIndexes, err = spec.Labels.buildPartition(r.Members); err != nil {
		return nil, r.wrapError(err)
	}
	if r.LabelCount = r.Partition.CountLabels(); r.needsExtension() {
		r.Format = ExtendedFormat
	}
	r.Committee = selectCommittee(r.Seed, r.Members, spec.Newcomers)
	r.CommitteeSize = len(r.Committee)
	r.Threshold = r.computeThreshold()
	if err := r.finalize(); err != nil {
		return nil, err
	}
	if spec.IsPreview {
		return r, nil
	} else if err := checkSubgroups(spec.Members); err != nil {
		return nil, r.wrapError(err)
	}
	return r, nil
}

// checkSubgroups keeps one device from enrolling under several public keys. Validate
// omits it, because it costs a scalar multiplication per member.
func checkSubgroups(members []Member) error {
	for _, member := range members {
		if err := member.Key.CheckSubgroup(); err != nil {
			return fmt.Errorf("meter %q: %w", member.ID, err)
		}
	}
	return nil
}

func enrollMembers(members []Member, from uint32) []Member {
	enrolled := make([]Member, len(members))
	for index, member := range members {
		enrolled[index] = Member{ID: member.ID, Key: member.Key, EpochKey: member.EpochKey, From: from}
	}
	return enrolled
}

// Amendment is a change within an epoch.
type Amendment struct {
	// Interval is the first interval with Add enrolled and Remove not enrolled.
	Interval uint32
	// Add lists joining meters. From and Until are ignored.
	Add []Member
	// Labels has the label of each joining meter. A roster without labels ignores it.
	Labels Labels
	// Remove lists the IDs of leaving meters. It may bring a later removal forward.
	Remove []string
	// ExpiryInterval, unless it is 0, extends the roster's validity.
	ExpiryInterval uint32
	// IssuedInterval is the authority's time, and defaults to that of the previous version.
	IssuedInterval uint32
}

// Amend returns the unsigned next version, and leaves r unchanged. The error is
// ErrChangeLimit if the amendment is too large for the epoch.
func (r *Roster) Amend(amendment Amendment) (_ *Roster, err error) {
	if r.Format == LegacyFormat {
		return nil, r.wrapError(fmt.Errorf("format %d cannot be amended: start a new epoch", r.Format))
	}
	next := *r
	next.IssuedInterval = cmp.Or(amendment.IssuedInterval, r.IssuedInterval)
	next.Version++
	next.Signature = nil
	next.ExpiryInterval = cmp.Or(amendment.ExpiryInterval, r.ExpiryInterval)
	for _, id := range amendment.Remove {
		if err := r.checkRemoval(id, amendment.Interval); err != nil {
			return nil, next.wrapError(err)
		}
	}
	next.Members = Operation{Join: amendment.Add, Leave: amendment.Remove}.Apply(r.Members, amendment.Interval)
	if next.MemberCount = len(next.Members); next.MemberCount != len(r.Members)+len(amendment.Add) {
		return nil, next.wrapError(errors.New("duplicate meter ID: a joining meter is already a member"))
	}
	next.LabelIndexes, err = amendment.Labels.appendIndexes(slices.Clip(r.LabelIndexes), r.Partition, amendment.Add)
	if err != nil {
		return nil, next.wrapError(err)
	}
	if err := next.finalize(); err != nil {
		return nil, err
	}
	if err := checkSubgroups(amendment.Add); err != nil {
		return nil, next.wrapError(err)
	}
	if err := CheckSuccessor(r, &next, amendment.Interval); err != nil {
		return nil, err
	}
	return &next, nil
}

func (r *Roster) checkRemoval(id string, until uint32) error {
	slot := slices.IndexFunc(r.Members, func(member Member) bool { return member.ID == id })
	switch {
	case slot < 0:
		return fmt.Errorf("remove meter %q: not a member", id)
	case r.Members[slot].Until != 0 && r.Members[slot].Until <= until:
		return fmt.Errorf("remove meter %q: already removed from interval %d", id, r.Members[slot].Until)
	case until == 0:
		return fmt.Errorf("remove meter %q: the amendment's interval is 0", id)
	}
	return nil
}
