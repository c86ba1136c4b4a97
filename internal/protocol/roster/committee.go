package roster

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
)

// MaxCommitteeSize is the number of share holders in a neighborhood of at least
// that many meters. In a smaller one every initial member with an epoch key is a holder.
const MaxCommitteeSize = 64

// Seed is the authority's random input to committee selection.
type Seed [32]byte

// ComputeThreshold returns the number of responses that a recovery needs.
func ComputeThreshold(committeeSize int) int { return 2*committeeSize/3 + 1 }

// selectCommittee returns, among the slots with an epoch key, those with the lowest
// hash of seed and ID, in ascending order of that hash.
func selectCommittee(seed Seed, initialMembers []Member) []int {
	ranks, slots := make([]Hash, len(initialMembers)), listKeyedSlots(initialMembers)
	prefix := slices.Grow(labelMessage(committeeRankLabel, seed[:]), MaxIDLength)
	for _, slot := range slots {
		ranks[slot] = sha256.Sum256(append(prefix, initialMembers[slot].ID...))
	}
	slices.SortFunc(slots, func(a, b int) int { return bytes.Compare(ranks[a][:], ranks[b][:]) })
	return slices.Clone(slots[:min(len(slots), MaxCommitteeSize)])
}

func (r *Roster) appendCommittee(dst []byte) []byte {
	for _, slot := range r.Committee {
		dst = binary.BigEndian.AppendUint16(dst, uint16(slot))
	}
	return dst
}

func (h *Header) parseCommittee(data []byte) ([]int, error) {
	committee := make([]int, h.CommitteeSize)
	for index := range committee {
		committee[index] = int(binary.BigEndian.Uint16(data[2*index:]))
		if err := checkRange("roster committee slot", committee[index], 0, h.InitialMemberCount-1); err != nil {
			return nil, err
		}
	}
	return committee, nil
}

func hashCommittee(committee []keys.Public) Hash {
	message := labelMessage(committeeHashLabel)
	for _, key := range committee {
		message = append(message, key[:]...)
	}
	return sha256.Sum256(message)
}

// VerifyCommittee checks that committee is the holders' epoch keys, by committee index.
func (h *Header) VerifyCommittee(committee []keys.Public) error {
	if len(committee) != h.CommitteeSize || hashCommittee(committee) != h.CommitteeHash {
		return fmt.Errorf("the %d committee keys do not match the committee hash of roster version %d",
			len(committee), h.Version)
	}
	return nil
}
