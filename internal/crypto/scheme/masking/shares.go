package masking

import (
	"crypto/sha256"
	"fmt"
	"math/big"
	"slices"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/shamir"
)

// ComputeOffsets takes a meter's pad values by committee index. The first
// threshold of them are shares, and define mask. For each other holder, offsets
// has the holder's share minus its pad value.
func ComputeOffsets[E any](group shamir.Group[E], padValues []E, threshold int) (mask E, offsets []E) {
	mask, offsets = shamir.ExtendShares(group, padValues[:threshold], len(padValues)-threshold)
	for index, share := range offsets {
		offsets[index] = group.Subtract(share, padValues[threshold+index])
	}
	return mask, offsets
}

const consistencyLabel = "fogsum/v2/consistency"

// ComputeCoefficients returns shamir.ComputeCheckedCoefficients for the holders of
// responses. The challenge is a hash of the responses, so that no holder can adapt
// its error to its coefficient.
func ComputeCoefficients(
	params *scheme.Params, responses []scheme.Response,
) (numerators []*big.Int, denominator *big.Int, err error) {
	if len(responses) < params.Threshold {
		return nil, nil, fmt.Errorf("%d responses are fewer than the threshold of %d", len(responses), params.Threshold)
	}
	if err := checkHolders(params, responses); err != nil {
		return nil, nil, err
	}
	holders, digest := make([]int, len(responses)), sha256.New()
	digest.Write([]byte(consistencyLabel + "\x00"))
	for position, response := range responses {
		holders[position] = response.Holder
		digest.Write([]byte{byte(response.Holder)})
		digest.Write(response.Value)
	}
	challenge := new(big.Int).SetBytes(digest.Sum(nil)[:16])
	numerators, denominator = shamir.ComputeCheckedCoefficients(holders, params.Threshold, challenge)
	return numerators, denominator, nil
}

// FindFaultyHolders implements the method of scheme.Epoch. decodeShare returns
// a response's value with the holder's summed offset applied. The holders of
// malformed responses are returned even with scheme.ErrInconsistent.
func FindFaultyHolders[E any](
	params *scheme.Params, group shamir.Group[E], responses []scheme.Response,
	decodeShare func(scheme.Response) (E, error),
) ([]int, error) {
	if err := checkHolders(params, responses); err != nil {
		return nil, err
	}
	var faulty []int
	var shares []shamir.Share[E]
	for _, response := range responses {
		if value, err := decodeShare(response); err != nil {
			faulty = append(faulty, response.Holder)
		} else {
			shares = append(shares, shamir.Share[E]{Index: response.Holder, Value: value})
		}
	}
	wrong, ok := shamir.LocateErrors(group, shares, params.Threshold)
	faulty = append(faulty, wrong...)
	slices.Sort(faulty)
	if !ok {
		return faulty, scheme.ErrInconsistent
	}
	return faulty, nil
}

func checkHolders(params *scheme.Params, responses []scheme.Response) error {
	var isSeen [scheme.MaxCommitteeSize]bool
	for _, response := range responses {
		if response.Holder < 0 || response.Holder >= len(params.Committee) {
			return fmt.Errorf("holder %d is outside the committee of %d", response.Holder, len(params.Committee))
		}
		if isSeen[response.Holder] {
			return fmt.Errorf("holder %d has two responses", response.Holder)
		}
		isSeen[response.Holder] = true
	}
	return nil
}
