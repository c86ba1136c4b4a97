// Package schemes selects the implementation of a scheme.ID.
package schemes

import (
	"fmt"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/elgamal"
	"fogsum.example/fogsum/internal/crypto/scheme/paillier"
)

// NewEpoch instantiates the scheme that params selects.
func NewEpoch(params scheme.Params) (scheme.Epoch, error) {
	switch params.Scheme {
	case scheme.Paillier:
		return paillier.NewEpoch(params)
	case scheme.ElGamal:
		return elgamal.NewEpoch(params)
	default:
		return nil, fmt.Errorf("unknown scheme ID %d", uint8(params.Scheme))
	}
}
