package main

// The literal design. It omits the outer encryption, which the center can remove
// from any single report, and the delivery of shares, which would add traffic.

import (
	"encoding/binary"
	"math/big"
	"math/rand/v2"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/crypto/shamir"
)

// fieldOrder gives shares of 8 bytes, which favors this design's traffic.
const (
	fieldOrder = 1<<61 - 1
	shareSize  = 8
)

type field struct{}

func (field) Zero() int64               { return 0 }
func (field) Add(a, b int64) int64      { return (a + b + fieldOrder) % fieldOrder }
func (field) Subtract(a, b int64) int64 { return (a - b + fieldOrder) % fieldOrder }
func (field) IsZero(a int64) bool       { return a == 0 }

func convertToSigned(value int64) int64 {
	return field{}.Add(value, fieldOrder/2) - fieldOrder/2
}

// sketch is one interval of one neighborhood.
type sketch struct {
	threshold int
	// reports holds reading plus mask, by slot. The masks sum to zero.
	reports []int64
	// shares holds each holder's share of each mask, by slot and holder.
	shares [][]int64
}

// deriveMasks gives each pair of meters a value that one adds and one subtracts.
func deriveMasks(random *rand.ChaCha8, meterCount int) []int64 {
	masks := make([]int64, meterCount)
	var earlierKeys []keys.Public
	for slot := range masks {
		key := schemetest.Must(keys.Generate(random))
		for peer, secret := range schemetest.Must(key.AgreeAll(earlierKeys)) {
			value := int64(binary.BigEndian.Uint64(secret.DeriveBytes("fogsum/experiment/pairwise", nil, 8)) %
				fieldOrder)
			masks[slot], masks[peer] = field{}.Add(masks[slot], value), field{}.Subtract(masks[peer], value)
		}
		earlierKeys = append(earlierKeys, key.Public())
	}
	return masks
}

func newSketch(random *rand.ChaCha8, readings, masks []int64, holderCount int) *sketch {
	s := &sketch{threshold: 2*holderCount/3 + 1}
	for slot, mask := range masks {
		// The coordinates are shifted by one, so that the mask is the first value.
		values := []int64{mask}
		for len(values) < s.threshold {
			values = append(values, int64(random.Uint64()%fieldOrder))
		}
		_, extraShares := shamir.ExtendShares(field{}, values, holderCount+1-s.threshold)
		s.shares = append(s.shares, append(values[1:], extraShares...))
		s.reports = append(s.reports, field{}.Add(readings[slot], mask))
	}
	return s
}

// reconstructMask interpolates the first threshold holders' shares of one mask.
func (s *sketch) reconstructMask(slot int) int64 {
	holders := make([]int, s.threshold)
	for holder := range holders {
		holders[holder] = holder
	}
	// The denominator is 1 for consecutive holders.
	numerators, _ := shamir.ComputeCoefficients(holders)
	mask := new(big.Int)
	for holder, numerator := range numerators {
		mask.Add(mask, numerator.Mul(numerator, big.NewInt(s.shares[slot][holder])))
	}
	return mask.Mod(mask, big.NewInt(fieldOrder)).Int64()
}

// recoverTotal returns the total without the missing slots, and the masks that
// the fog node has learned on the way.
func (s *sketch) recoverTotal(missing []int) (total int64, learnedMasks map[int]int64) {
	learnedMasks = map[int]int64{}
	for _, slot := range missing {
		learnedMasks[slot] = s.reconstructMask(slot)
	}
	for slot, term := range s.reports {
		if mask, isMissing := learnedMasks[slot]; isMissing {
			term = mask
		}
		total = field{}.Add(total, term)
	}
	return convertToSigned(total), learnedMasks
}
