// Package roster defines the signed lists that tell meters and nodes who is in
// a neighborhood: rosters, signed by the enrollment authority, and routes,
// signed by the center.
//
// Invariants within an epoch:
//   - Scheme, committee, threshold, limits, labels and the center's keys never change.
//   - Members are only appended, and a slot's ID, keys and From never change.
//   - Joins plus removals are at most 5% of the initial size, rounded down.
//
// The epoch in force for an interval is the highest whose FirstInterval is not
// above it. A signed Roster is immutable, and safe for concurrent use.
package roster

import (
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/trust"
)

const (
	// MaxInitialMemberCount is the size of the largest neighborhood.
	MaxInitialMemberCount = 8000
	// MaxSlotCount bounds an epoch's slots, joins included.
	MaxSlotCount = MaxInitialMemberCount + MaxInitialMemberCount*maxChangePercent/100
	// MaxIDLength is the length in bytes of the longest meter or neighborhood ID.
	MaxIDLength = 128

	maxChangePercent = 5
)

// Member is the meter in one slot.
type Member struct {
	ID string
	// Key is the meter's long-term key. It authenticates its datagrams and its epoch keys.
	Key keys.Public
	// EpochKey is the source of the meter's pads in this epoch. It may be zero: see epochkeys.go.
	EpochKey keys.Public
	// The meter is enrolled for From <= interval < Until. Until 0 means no end.
	From, Until uint32
}

// IsEnrolled reports whether interval is in the member's enrollment period.
func (m Member) IsEnrolled(interval uint32) bool {
	return m.From <= interval && (m.Until == 0 || interval < m.Until)
}

// Roster is one version of a neighborhood's membership.
type Roster struct {
	Header
	NeighborhoodID string
	// Seed ranks the initial members for the committee.
	Seed Seed
	// Members is indexed by slot.
	Members []Member
	// Partition names the labels, and LabelIndexes has that of each slot. Both are zero if LabelCount is.
	Partition    partition.Partition
	LabelIndexes partition.Indexes
	// Committee lists the holders' slots, by committee index.
	Committee []int
	// Certificate is that of the key that made Signature.
	Certificate trust.Certificate
	// Signature is the authority's signature of Header and Certificate, or nil before Sign.
	Signature []byte
	// LateKeys is in order of arrival at the center. The authority does not sign it.
	LateKeys []LateKey
}

// IsEnrolled reports whether slot exists and is enrolled for interval. It
// ignores expiry and later epochs: see Header.Covers.
func (r *Roster) IsEnrolled(slot int, interval uint32) bool {
	return slot >= 0 && slot < len(r.Members) && r.Members[slot].IsEnrolled(interval)
}

// Enrolled returns the slots for which IsEnrolled holds.
func (r *Roster) Enrolled(interval uint32) slotset.Set { return FindEnrolled(r.Members, interval) }

// FindEnrolled returns the slots of the members that are enrolled for interval.
func FindEnrolled(members []Member, interval uint32) slotset.Set {
	enrolled := make(slotset.Set, 0, (len(members)+7)/8)
	for slot := range members {
		if members[slot].IsEnrolled(interval) {
			enrolled.Add(slot)
		}
	}
	return enrolled
}

// ListCommitteeKeys returns the holders' epoch keys, by committee index.
func (r *Roster) ListCommitteeKeys() []keys.Public {
	committeeKeys := make([]keys.Public, len(r.Committee))
	for index, slot := range r.Committee {
		committeeKeys[index] = r.Members[slot].EpochKey
	}
	return committeeKeys
}

// SchemeParams returns the public parameters of the roster's epoch.
func (r *Roster) SchemeParams(d *deployment.Deployment) scheme.Params {
	return r.BuildSchemeParams(d, r.ListCommitteeKeys())
}

// Sign validates the roster, recomputes the header's hashes and sets Signature. A new
// epoch takes the interval length and the center's keys from d.
//
// The authority must sign only what it built itself with New or Amend: the Seed
// of a roster built by the operator could have been chosen for its committee.
func (r *Roster) Sign(d *deployment.Deployment, signer trust.Signer) (err error) {
	if isNewEpoch := r.IntervalLength == 0; isNewEpoch {
		if r.IntervalLength, r.Center = d.Timing.Interval, d.GetCenterKeys(); r.Scheme != scheme.Paillier {
			r.Center.Paillier = ""
		}
	}
	if err := r.finalize(); err != nil {
		return err
	}
	r.Certificate = signer.Certificate
	r.Signature, err = signMessage(signer.Key, headerSignatureLabel, d.ID, r.GetSignedHeader().encodeSignedPart())
	return err
}

// Verify checks the signatures of the authority and of the late keys, and calls Validate.
func (r *Roster) Verify(d *deployment.Deployment) error {
	if err := r.GetSignedHeader().Verify(d); err != nil {
		return err
	}
	for _, late := range r.LateKeys {
		if err := r.VerifyLateKey(d, r.Members[late.Slot].Key, late); err != nil {
			return r.wrapError(err)
		}
	}
	return r.Validate()
}

// GetSignedHeader returns the part of the roster that every meter holds.
func (r *Roster) GetSignedHeader() *SignedHeader {
	return &SignedHeader{Header: r.Header, Certificate: r.Certificate, Signature: r.Signature}
}
