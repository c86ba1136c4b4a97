// Package parts runs a scheme once for each part of an included set. An aggregate, a response and an unmasked
// aggregate are then concatenations, in the order of the parts. One part gives the scheme's own bytes.
//
// The aggregate always has every part. The responses have either every part, or one value for their union.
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
	for _, set := range sets {
		value, err := epoch.Respond(state, interval, set)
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
	aggregate []byte
	responses []scheme.Response
}

func (e Epoch) listParts(aggregate []byte, responses []scheme.Response) ([]part, error) {
	sizes := e.Sizes()
	if err := scheme.CheckSize("aggregate", aggregate, e.PartCount*(sizes.Report+sizes.Offsets)); err != nil {
		return nil, err
	}
	aggregates, mergedCount := slices.Collect(slices.Chunk(aggregate, sizes.Report+sizes.Offsets)), 0
	for _, response := range responses {
		if len(response.Value) == sizes.Response {
			mergedCount++
		}
	}
	if 2*mergedCount > len(responses) {
		merged := e.NewAggregator()
		for _, encoded := range aggregates {
			if err := merged.Add(encoded[:sizes.Report], encoded[sizes.Report:]); err != nil {
				return nil, fmt.Errorf("aggregate: %w", err)
			}
		}
		return []part{{merged.Bytes(), responses}}, nil
	}
	parts := make([]part, e.PartCount)
	for index := range parts {
		parts[index] = part{aggregates[index], make([]scheme.Response, len(responses))}
		for position, response := range responses {
			parts[index].responses[position].Holder = response.Holder
			if len(response.Value) == e.PartCount*sizes.Response {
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
		unmasked[index], err = e.Epoch.Unmask(interval, parts[index].aggregate, parts[index].responses)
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
		located, err = e.Epoch.FindFaultyHolders(interval, parts[index].aggregate,
			slices.DeleteFunc(slices.Clone(parts[index].responses), func(response scheme.Response) bool {
				return slices.Contains(faulty, response.Holder)
			}))
		faulty = append(faulty, located...)
	}
	slices.Sort(faulty)
	return faulty, err
}

// Decrypt returns the sum of each of sets if unmasked has that many parts, and otherwise only that of included.
// sets is empty or divides included, and hintWh is an estimate of the sum of included.
func Decrypt(
	decrypter scheme.Decrypter, interval uint32, included slotset.Set, sets []slotset.Set, unmasked []byte,
	hintWh int64,
) (sumsWh []int64, err error) {
	size := decrypter.GetUnmaskedSize()
	if len(sets) == 0 || len(unmasked) != len(sets)*size {
		sets, size = []slotset.Set{included}, len(unmasked)
	}
	for index, set := range sets {
		sumWh, err := decrypter.Decrypt(interval, set, unmasked[index*size:][:size],
			hintWh*int64(set.Count())/int64(max(included.Count(), 1)))
		if err != nil {
			return nil, err
		}
		sumsWh = append(sumsWh, sumWh)
	}
	return sumsWh, nil
}
