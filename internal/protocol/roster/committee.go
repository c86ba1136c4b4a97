package roster

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
)

// MaxCommitteeSize is the number of share holders in a neighborhood of at least
// that many meters. In a smaller one every initial member is a holder.
const MaxCommitteeSize = 64

// Seed is the authority's random input to committee selection.
type Seed [32]byte

// ComputeThreshold returns the number of responses that a recovery needs.
func ComputeThreshold(committeeSize int) int { return 2*committeeSize/3 + 1 }

// selectCommittee returns the slots of the members with the lowest hash of seed
// and ID, in ascending order of that hash.
func selectCommittee(seed Seed, initialMembers []Member) []int {
	ranks := make([]Hash, len(initialMembers))
	slots := make([]int, len(initialMembers))
	prefix := slices.Grow(labelMessage(committeeRankLabel, seed[:]), MaxIDLength)
	for slot := range initialMembers {
		slots[slot] = slot
		ranks[slot] = sha256.Sum256(append(prefix, initialMembers[slot].ID...))
	}
	slices.SortFunc(slots, func(a, b int) int { return bytes.Compare(ranks[a][:], ranks[b][:]) })
	return slices.Clone(slots[:min(len(slots), MaxCommitteeSize)])
}

func hashCommittee(committee []keys.Public) Hash {
	message := labelMessage(committeeHashLabel)
	for _, key := range committee {
		message = append(message, key[:]...)
	}
	return sha256.Sum256(message)
}

// VerifyCommittee checks that committee is the holders' keys, by committee index.
func (h *Header) VerifyCommittee(committee []keys.Public) error {
	if len(committee) != h.CommitteeSize || hashCommittee(committee) != h.CommitteeHash {
		return fmt.Errorf("the %d committee keys do not match the committee hash of roster version %d",
			len(committee), h.Version)
	}
	return nil
}
