package elgamal

import (
	"crypto/sha256"
	"encoding/binary"

	"filippo.io/edwards25519"
)

const intervalPointLabel = "fogsum/v1/interval-point"

// hashToPoint returns H, a generator of the prime-order subgroup whose discrete
// logarithm nobody knows. Rejection sampling is safe because the input is public.
func hashToPoint(context [32]byte, interval uint32) *edwards25519.Point {
	prefix := append(append(make([]byte, 0, 80), intervalPointLabel+"\x00"...), context[:]...)
	prefix = binary.BigEndian.AppendUint32(prefix, interval)
	for counter := uint32(0); ; counter++ {
		candidate := sha256.Sum256(binary.BigEndian.AppendUint32(prefix, counter))
		point, err := decodePoint(candidate[:])
		if err == nil && point.MultByCofactor(&point).Equal(identity) == 0 {
			return &point
		}
	}
}

// multiplyIntervalPoint returns secret*H in constant time.
func (e *epoch) multiplyIntervalPoint(interval uint32, secret *edwards25519.Scalar) *edwards25519.Point {
	return new(edwards25519.Point).ScalarMult(secret, hashToPoint(e.Params.Context, interval))
}
