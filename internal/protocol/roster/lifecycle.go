package roster

import (
	"crypto/sha256"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// MinLead is the number of intervals from the open one to the first that a new
// roster may change. Meters encrypt that far ahead without checking their epoch.
const MinLead = 3

// maxIssueLead is the time by which the authority's clock may be ahead.
const maxIssueLead = 6 * time.Hour

// IsIssuedAhead reports whether h claims to be issued well after interval. Meters take that time as
// proof that their keys are due for erasure.
func (h *Header) IsIssuedAhead(interval uint32) bool {
	return h.IssuedInterval > interval+deployment.Timing{Interval: h.IntervalLength}.CountIntervals(maxIssueLead)
}

// IsClosing reports whether the epoch has no members, and so closes its neighborhood.
func (h *Header) IsClosing() bool { return h.MemberCount == 0 }

// IsBackfillOf reports whether r was signed as the backfill epoch before next, which gives them one seed.
func (r *Roster) IsBackfillOf(next *Roster) bool {
	return r.Neighborhood == next.Neighborhood && r.Epoch+1 == next.Epoch && r.Seed == next.Seed &&
		r.Version < next.Version && r.CountChanges() == 0
}

// ListRemainingMembers returns the members that no amendment has removed. r may be nil.
func (r *Roster) ListRemainingMembers() []Member {
	if r == nil {
		return nil
	}
	return SelectRemaining(r.Members)
}

// SelectRemaining returns the members whose enrollment has no end.
func SelectRemaining(members []Member) []Member {
	return slices.DeleteFunc(slices.Clone(members), func(member Member) bool { return member.Until != 0 })
}

// ComputeDigest identifies a signed roster, without its late keys. It returns nil if r is nil.
func (r *Roster) ComputeDigest() []byte {
	if r == nil {
		return nil
	}
	digest := sha256.Sum256(slices.Concat(r.GetSignedHeader().encodeSignedPart(), r.Signature))
	return digest[:]
}

// FindLastChange returns the last interval at which the membership changes.
func (r *Roster) FindLastChange() uint32 {
	last := r.FirstInterval
	for _, member := range r.Members {
		last = max(last, member.From, member.Until)
	}
	return last
}

// CountRemainingHolders returns the number of holders that no amendment has removed.
func (r *Roster) CountRemainingHolders() (count int) {
	for _, slot := range r.Committee {
		if r.Members[slot].Until == 0 {
			count++
		}
	}
	return count
}

// IsCommitteeThin reports whether, with holderCount working holders, a third of
// the committee's margin over the threshold is gone: at 57 or fewer of 64.
func (h *Header) IsCommitteeThin(holderCount int) bool {
	lostCount := h.CommitteeSize - holderCount
	return lostCount > 0 && 3*lostCount >= h.CommitteeSize-h.Threshold
}

// SubtractMembers returns the members whose pair of ID and key is not in excluded.
func SubtractMembers(members, excluded []Member) (difference []Member) {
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
