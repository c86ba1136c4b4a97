package paillier

import (
	"fmt"

	"fogsum.example/fogsum/internal/scheme"
	"fogsum.example/fogsum/internal/scheme/masking"
)

// encodeReport encodes a report or an aggregate, which have the same layout.
func encodeReport(ciphertext *residue, offsets []element) []byte {
	encoded := make([]byte, 0, ciphertextSize+len(offsets)*elementSize)
	return appendElements(ciphertext.appendBytes(encoded), offsets...)
}

// decodeReport validates a report or an aggregate, sets ciphertext, and returns
// the encoded offsets.
func (e *epoch) decodeReport(name string, encoded []byte, ciphertext *residue) (offsets []byte, err error) {
	if err := scheme.CheckSize(name, encoded, e.Sizes().Report); err != nil {
		return nil, err
	}
	if err := e.key.decodeCiphertext(ciphertext, encoded[:ciphertextSize]); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	offsets = encoded[ciphertextSize:]
	return offsets, checkElements(name, offsets, e.Params.OffsetCount())
}

// aggregator multiplies ciphertexts without converting them to Montgomery form.
// Each multiplication therefore divides by R, and Bytes multiplies by R^count.
type aggregator struct {
	epoch   *epoch
	product residue
	count   uint
	offsets []element
}

func (e *epoch) NewAggregator() scheme.Aggregator {
	return &aggregator{epoch: e, product: residue{1}, offsets: make([]element, e.Params.OffsetCount())}
}

func (a *aggregator) Add(report, offsets []byte) error {
	if err := scheme.CheckSize("offsets payload", offsets, 0); err != nil {
		return err
	}
	var ciphertext residue
	offsets, err := a.epoch.decodeReport("report", report, &ciphertext)
	if err != nil {
		return err
	}
	a.epoch.key.square.multiply(&a.product, &a.product, &ciphertext)
	a.count++
	for index, sum := range a.offsets {
		a.offsets[index] = sum.add(reduceBytes(offsets[index*elementSize:]))
	}
	return nil
}

func (a *aggregator) AddAll(contributions []scheme.Contribution) (malformed []int) {
	for index, contribution := range contributions {
		if a.Add(contribution.Report, contribution.Offsets) != nil {
			malformed = append(malformed, index)
		}
	}
	return malformed
}

func (a *aggregator) Bytes() []byte {
	square := a.epoch.key.square
	ciphertext := square.computeRadixPower(a.count + 1)
	square.multiply(ciphertext, ciphertext, &a.product)
	return encodeReport(ciphertext, a.offsets)
}

func (e *epoch) Unmask(_ uint32, aggregate []byte, responses []scheme.Response) ([]byte, error) {
	var ciphertext residue
	offsets, err := e.decodeReport("aggregate", aggregate, &ciphertext)
	if err != nil {
		return nil, err
	}
	numerators, denominator, err := masking.ComputeCoefficients(e.Params, responses)
	if err != nil {
		return nil, err
	}
	responses = responses[:len(numerators)]
	var sum element
	for position, response := range responses {
		share, err := e.decodeShare(response, offsets)
		if err != nil {
			return nil, fmt.Errorf("holder %d: %w", response.Holder, err)
		}
		sum = sum.add(share.multiply(convertInteger(numerators[position])))
	}
	mask := e.key.encodePlaintext(sum.multiply(convertInteger(denominator).invert()))
	e.key.square.multiply(&ciphertext, &ciphertext, &e.key.square.radixSquared)
	e.key.square.multiply(&ciphertext, &ciphertext, mask)
	return ciphertext.appendBytes(nil), nil
}

func (e *epoch) FindFaultyHolders(_ uint32, aggregate []byte, responses []scheme.Response) ([]int, error) {
	offsets, err := e.decodeReport("aggregate", aggregate, new(residue))
	if err != nil {
		return nil, err
	}
	return masking.FindFaultyHolders(e.Params, fieldGroup{}, responses, func(response scheme.Response) (element, error) {
		return e.decodeShare(response, offsets)
	})
}

// decodeShare returns a response's value minus the holder's summed offset.
func (e *epoch) decodeShare(response scheme.Response, offsets []byte) (element, error) {
	if err := checkElements("response", response.Value, 1); err != nil {
		return element{}, err
	}
	share := reduceBytes(response.Value)
	if index := response.Holder - e.Params.Threshold; index >= 0 {
		share = share.subtract(reduceBytes(offsets[index*elementSize:]))
	}
	return share, nil
}
