// Package roster defines the signed lists that tell meters and nodes who is in
// a neighborhood: rosters, signed by the enrollment authority, and routes,
// signed by the center.
//
// Invariants within an epoch:
//   - Scheme, committee, threshold and limits never change.
//   - Members are only appended, and a slot's ID, key and From never change.
//   - Joins plus removals are at most 5% of the initial size, rounded down.
//
// The epoch in force for an interval is the highest whose FirstInterval is not
// above it. A signed Roster is immutable, and safe for concurrent use.
package roster

import (
	"crypto/ed25519"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/slotset"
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
	ID  string
	Key keys.Public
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
	// Committee lists the holders' slots, by committee index.
	Committee []int
	// Signature is the authority's signature of Header, or nil before Sign.
	Signature []byte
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

// MemberKeys returns the members' keys, by slot.
func (r *Roster) MemberKeys() []keys.Public {
	memberKeys := make([]keys.Public, len(r.Members))
	for slot := range r.Members {
		memberKeys[slot] = r.Members[slot].Key
	}
	return memberKeys
}

// CommitteeKeys returns the holders' keys, by committee index.
func (r *Roster) CommitteeKeys() []keys.Public {
	committeeKeys := make([]keys.Public, len(r.Committee))
	for index, slot := range r.Committee {
		committeeKeys[index] = r.Members[slot].Key
	}
	return committeeKeys
}

// SchemeParams returns the public parameters of the roster's epoch.
func (r *Roster) SchemeParams(d *deployment.Deployment) scheme.Params {
	return r.BuildSchemeParams(d, r.CommitteeKeys())
}

// Sign validates the roster, recomputes the header's hashes and sets Signature.
// The authority must sign only what it built itself with New or Amend: the Seed
// of a roster built by the operator could have been chosen for its committee.
func (r *Roster) Sign(deploymentID []byte, key ed25519.PrivateKey) (err error) {
	if err := r.finalize(); err != nil {
		return err
	}
	r.Signature, err = signMessage(key, headerSignatureLabel, deploymentID, r.appendFields(nil))
	return err
}

// Verify checks the authority's signature and then calls Validate.
func (r *Roster) Verify(d *deployment.Deployment) error {
	if err := r.GetSignedHeader().Verify(d); err != nil {
		return err
	}
	return r.Validate()
}

// GetSignedHeader returns the part of the roster that every meter holds.
func (r *Roster) GetSignedHeader() *SignedHeader {
	return &SignedHeader{Header: r.Header, Signature: r.Signature}
}
