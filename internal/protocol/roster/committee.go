package roster

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// MaxCommitteeSize is the number of share holders in a neighborhood of at least
// that many established meters. In a smaller one each of them that has an epoch key is a holder.
const MaxCommitteeSize = 64

// Seed is the authority's random input to committee selection.
type Seed [32]byte

// ComputeThreshold returns the number of responses that a recovery needs in a neighborhood without labels.
func ComputeThreshold(committeeSize int) int { return 2*committeeSize/3 + 1 }

// ComputeExposureLimit returns the number of holders at which a committee counts as exposed, if
// the operator may have had their meters in hand. It is half of those that break privacy, and at most
// 7, which leaves the rest of the margin for the colluders that the draw selects by chance.
func ComputeExposureLimit(committeeSize int) int {
	collusionBound := 2*ComputeThreshold(committeeSize) - committeeSize
	return min((collusionBound+1)/2, 7)
}

// computeMinCommitteeSize allows for half of the members being newcomers, and a tenth lacking a key.
func computeMinCommitteeSize(memberCount int) int { return min((memberCount+2)/3, MaxCommitteeSize) }

// rankSlots returns the slots with an epoch key, in ascending order of the hash of seed and ID.
func rankSlots(seed Seed, initialMembers []Member) []int {
	ranks, slots := make([]Hash, len(initialMembers)), listKeyedSlots(initialMembers)
	prefix := slices.Grow(labelMessage(committeeRankLabel, seed[:]), MaxIDLength)
	for _, slot := range slots {
		ranks[slot] = sha256.Sum256(append(prefix, initialMembers[slot].ID...))
	}
	slices.SortFunc(slots, func(a, b int) int { return bytes.Compare(ranks[a][:], ranks[b][:]) })
	return slots
}

// selectCommittee returns the slots of the lowest ranks. It skips the newcomers
// that would reach the exposure limit.
func selectCommittee(seed Seed, initialMembers []Member, newcomers slotset.Set) (committee []int) {
	ranked := rankSlots(seed, initialMembers)
	establishedCount := slotset.New(ranked...).Subtract(newcomers).Count()
	newcomerSeatCount := ComputeExposureLimit(min(establishedCount, MaxCommitteeSize)) - 1
	for _, slot := range ranked {
		if len(committee) == MaxCommitteeSize {
			break
		}
		if newcomers.Contains(slot) {
			if newcomerSeatCount == 0 {
				continue
			}
			newcomerSeatCount--
		}
		committee = append(committee, slot)
	}
	return committee
}

// CanFormCommittee reports whether a committee is large enough despite the limit on the seats of newcomers.
func CanFormCommittee(members []Member, newcomers slotset.Set) bool {
	return len(selectCommittee(Seed{}, members, newcomers)) >= computeMinCommitteeSize(len(members))
}

// isCommitteeRanked reports whether the committee is a subsequence of the ranking.
// Only the authority knows which members are newcomers.
func (r *Roster) isCommitteeRanked(initialMembers []Member) bool {
	remaining := r.Committee
	for _, slot := range rankSlots(r.Seed, initialMembers) {
		if len(remaining) > 0 && remaining[0] == slot {
			remaining = remaining[1:]
		}
	}
	return len(remaining) == 0 && len(r.Committee) == r.CommitteeSize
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
