package partition

import "fogsum.example/fogsum/internal/protocol/slotset"

// The constants of the release rule. journal/threshold.md shows that with them, and at most 21 colluding holders and
// 10% colluding meters, no sum of fewer than 20 honest homes can be decrypted.
const (
	// CommitteeSize is the number of holders in every neighborhood with labels.
	CommitteeSize = 64
	// Threshold is the number of their responses that a recovery needs.
	Threshold = 47
	// MinIncludedCount is the number of readings in the smallest subtotal.
	MinIncludedCount = 90

	minLabelSize = 100
)

// CountRequiredMembers returns the number of established members that each label needs in a roster of slotCount slots.
func CountRequiredMembers(slotCount int) int { return max(minLabelSize, (slotCount+3)/4) }

// Indexes has the label index of each slot. It is nil in a neighborhood without labels.
type Indexes []uint8

// Split returns the slots of set by label index. It ignores those beyond x.
func (x Indexes) Split(set slotset.Set, labelCount int) []slotset.Set {
	parts := make([]slotset.Set, labelCount)
	for slot, index := range x {
		if set.Contains(slot) {
			parts[index].Add(slot)
		}
	}
	return parts
}
