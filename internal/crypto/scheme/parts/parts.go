// Package parts runs a scheme once for each part of an included set. An aggregate, a response and an unmasked
// aggregate are then concatenations, in the order of the parts. One part gives the scheme's own bytes.
//
// The aggregate always has every part. The responses have either every part, or one value for their union.
// With reactive energy, a response and an unmasked aggregate end with one more value, which is always for the union.
package parts

import (
	"bytes"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// Respond returns the concatenated responses for sets.
func Respond(epoch scheme.Epoch, state []byte, interval uint32, sets []slotset.Set) (payload []byte, err error) {
	var union slotset.Set
	for _, set := range sets {
		value, err := epoch.Respond(state, interval, set)
		if err != nil {
			return nil, err
		}
		payload, union = append(payload, value...), slotset.Unite(union, set)
	}
	if reactive := epoch.GetReactiveEpoch(); reactive != nil {
		value, err := reactive.Respond(state, interval, union)
		if err != nil {
			return nil, err
		}
		payload = append(payload, value...)
	}
	return payload, nil
}

// Aggregator has one aggregator for each part.
type Aggregator []scheme.Aggregator

// NewAggregator returns an empty aggregator of partCount parts.
func NewAggregator(epoch scheme.Epoch, partCount int) Aggregator {
	aggregator := make(Aggregator, partCount)
	for index := range aggregator {
		aggregator[index] = epoch.NewAggregator()
	}
	return aggregator
}

// Bytes returns the concatenated aggregates.
func (a Aggregator) Bytes() (encoded []byte) {
	for _, part := range a {
		encoded = append(encoded, part.Bytes()...)
	}
	return encoded
}

// Epoch is a scheme.Epoch whose Unmask and FindFaultyHolders take an aggregate of PartCount parts. They use the
// layout of most of the responses, because only the holders decide it. A response in another layout is malformed.
type Epoch struct {
	scheme.Epoch
	PartCount int
}

// part is the input of one run of the scheme.
type part struct {
	epoch     scheme.Epoch
	aggregate []byte
	responses []scheme.Response
}

func (e Epoch) listParts(aggregate []byte, responses []scheme.Response) ([]part, error) {
	sizes := e.Sizes()
	if err := scheme.CheckSize("aggregate", aggregate, e.PartCount*(sizes.Report+sizes.Offsets)); err != nil {
		return nil, err
	}
	parts := make([]part, 0, e.PartCount+1)
	for encoded := range slices.Chunk(aggregate, sizes.Report+sizes.Offsets) {
		parts = append(parts, part{epoch: e.Epoch, aggregate: encoded})
	}
	merged := e.NewAggregator()
	for _, p := range parts {
		if err := merged.Add(p.aggregate[:sizes.Report], p.aggregate[sizes.Report:]); err != nil {
			return nil, fmt.Errorf("aggregate: %w", err)
		}
	}
	var reactiveParts []part
	if reactive := e.GetReactiveEpoch(); reactive != nil {
		reactiveParts = []part{{epoch: reactive, aggregate: merged.Bytes()}}
	}
	mergedCount := 0
	for _, response := range responses {
		if len(response.Value) == (1+len(reactiveParts))*sizes.Response {
			mergedCount++
		}
	}
	if 2*mergedCount > len(responses) {
		parts = []part{{epoch: e.Epoch, aggregate: merged.Bytes()}}
	}
	parts = append(parts, reactiveParts...)
	for index := range parts {
		parts[index].responses = make([]scheme.Response, len(responses))
		for position, response := range responses {
			parts[index].responses[position].Holder = response.Holder
			if len(response.Value) == len(parts)*sizes.Response {
				parts[index].responses[position].Value = response.Value[index*sizes.Response:][:sizes.Response]
			}
		}
	}
	return parts, nil
}

// Unmask returns one unmasked aggregate for each value of a response.
func (e Epoch) Unmask(interval uint32, aggregate []byte, responses []scheme.Response) ([]byte, error) {
	parts, err := e.listParts(aggregate, responses)
	unmasked := make([][]byte, len(parts))
	for index := 0; err == nil && index < len(parts); index++ {
		unmasked[index], err = parts[index].epoch.Unmask(interval, parts[index].aggregate, parts[index].responses)
	}
	if err != nil {
		return nil, err
	}
	return bytes.Join(unmasked, nil), nil
}

// FindFaultyHolders returns the holders that are wrong in any part. Each is left out of the later parts.
func (e Epoch) FindFaultyHolders(interval uint32, aggregate []byte, responses []scheme.Response) ([]int, error) {
	parts, err := e.listParts(aggregate, responses)
	var faulty []int
	for index := 0; err == nil && index < len(parts); index++ {
		var located []int
		located, err = parts[index].epoch.FindFaultyHolders(interval, parts[index].aggregate,
			slices.DeleteFunc(slices.Clone(parts[index].responses), func(response scheme.Response) bool {
				return slices.Contains(faulty, response.Holder)
			}))
		faulty = append(faulty, located...)
	}
	slices.Sort(faulty)
	return faulty, err
}

// Sums are the plaintexts of an unmasked aggregate.
type Sums struct {
	// Wh has one sum for each part, or that of their union alone.
	Wh []int64
	// Varh is the reactive energy of the union, or 0 if the epoch has none.
	Varh int64
}

// Decrypt returns the sum of each of sets if unmasked has that many parts, and otherwise only that of included.
// sets is empty or divides included, and hintWh is an estimate of the sum of included. It returns all sums or none.
func Decrypt(
	decrypter scheme.Decrypter, interval uint32, included slotset.Set, sets []slotset.Set, unmasked []byte,
	hintWh int64,
) (sums Sums, err error) {
	size := decrypter.GetUnmaskedSize()
	if reactive := decrypter.GetReactiveDecrypter(); reactive != nil {
		activeSize := max(len(unmasked)-size, 0)
		if sums.Varh, err = reactive.Decrypt(interval, included, unmasked[activeSize:], 0); err != nil {
			return Sums{}, err
		}
		unmasked = unmasked[:activeSize]
	}
	if len(sets) == 0 || len(unmasked) != len(sets)*size {
		sets, size = []slotset.Set{included}, len(unmasked)
	}
	for index, set := range sets {
		sumWh, err := decrypter.Decrypt(interval, set, unmasked[index*size:][:size],
			hintWh*int64(set.Count())/int64(max(included.Count(), 1)))
		if err != nil {
			return Sums{}, err
		}
		sums.Wh = append(sums.Wh, sumWh)
	}
	return sums, nil
}
