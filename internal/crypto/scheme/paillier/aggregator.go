package paillier

import (
	"fmt"
	"math/big"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/crypto/scheme/paillier/ciphertext"
)

// decodeReport validates a report or an aggregate, which have the same layout. It sets c,
// and returns the encoded offsets.
func (e *epoch) decodeReport(name string, encoded []byte, c *ciphertext.Pair) (offsets []byte, err error) {
	if err := scheme.CheckSize(name, encoded, e.Sizes().Report); err != nil {
		return nil, err
	}
	if err := e.key.Decode(c, encoded[:ciphertext.Size]); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	offsets = encoded[ciphertext.Size:]
	return offsets, checkElements(name, offsets, e.Params.OffsetCount())
}

type aggregator struct {
	epoch   *epoch
	product *ciphertext.Product
	// offsets are public, and their sums are reduced only in Bytes.
	offsets []big.Int
	// decoded and offset are reused between calls of Add.
	decoded ciphertext.Pair
	offset  big.Int
}

func (e *epoch) NewAggregator() scheme.Aggregator {
	return &aggregator{epoch: e, product: e.key.NewProduct(), offsets: make([]big.Int, e.Params.OffsetCount())}
}

func (a *aggregator) Add(report, offsets []byte) error {
	if err := scheme.CheckSize("offsets payload", offsets, 0); err != nil {
		return err
	}
	offsets, err := a.epoch.decodeReport("report", report, &a.decoded)
	if err != nil {
		return err
	}
	a.product.Multiply(&a.decoded)
	for index := range a.offsets {
		a.offsets[index].Add(&a.offsets[index], a.offset.SetBytes(offsets[index*elementSize:][:elementSize]))
	}
	return nil
}

func (a *aggregator) Bytes() []byte {
	offsets := make([]element, len(a.offsets))
	for index := range offsets {
		offsets[index] = convertInteger(&a.offsets[index])
	}
	return appendElements(a.product.Reduce().Append(nil), offsets...)
}

func (e *epoch) Unmask(_ uint32, aggregate []byte, responses []scheme.Response) ([]byte, error) {
	var masked ciphertext.Pair
	offsets, err := e.decodeReport("aggregate", aggregate, &masked)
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
	mask := sum.multiply(convertInteger(denominator).invert())
	return e.key.AddPlaintext(&masked, mask.toInteger()).Append(nil), nil
}

func (e *epoch) FindFaultyHolders(_ uint32, aggregate []byte, responses []scheme.Response) ([]int, error) {
	offsets, err := e.decodeReport("aggregate", aggregate, new(ciphertext.Pair))
	if err != nil {
		return nil, err
	}
	return masking.FindFaultyHolders(e.Params, fieldGroup{}, responses,
		func(response scheme.Response) (element, error) {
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
