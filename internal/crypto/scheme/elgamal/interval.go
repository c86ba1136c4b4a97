package elgamal

import (
	"crypto/sha256"
	"encoding/binary"
	"sync/atomic"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
)

const intervalPointLabel = "fogsum/v1/interval-point"

// hashToPoint returns H, a generator of the prime-order subgroup whose discrete
// logarithm nobody knows. Rejection sampling is safe because the input is public.
func hashToPoint(context [32]byte, interval uint32) *curve.Point {
	prefix := append(append(make([]byte, 0, 80), intervalPointLabel+"\x00"...), context[:]...)
	prefix = binary.BigEndian.AppendUint32(prefix, interval)
	for counter := uint32(0); ; counter++ {
		candidate := sha256.Sum256(binary.BigEndian.AppendUint32(prefix, counter))
		point, err := curve.DecodePoint(candidate[:])
		if err == nil && !point.ClearCofactor().IsIdentity() {
			return &point
		}
	}
}

// tableUseCount is the number of multiplications by one H after which its
// table is built. A lone meter makes at most two, so only the simulated meters
// that share an epoch pay for one. See journal/meter-encryption.md.
const tableUseCount = 4

// tableRows gives a table of 12 KiB.
const tableRows = 16

// intervalCache holds the public precomputation for one interval.
type intervalCache struct {
	interval uint32
	point    *curve.Point
	useCount atomic.Uint32
	table    atomic.Pointer[curve.Table]
}

// multiplyIntervalPoint returns secret*H plus terms, in constant time.
func (e *epoch) multiplyIntervalPoint(interval uint32, secret *edwards25519.Scalar, terms ...curve.Term) *curve.Point {
	entry := &e.caches[interval%uint32(len(e.caches))]
	cache := entry.Load()
	if cache == nil || cache.interval != interval {
		cache = &intervalCache{interval: interval, point: hashToPoint(e.Params.Context, interval)}
		entry.Store(cache)
	}
	if table := cache.table.Load(); table != nil {
		product := table.Multiply(secret)
		if len(terms) > 0 {
			product.Add(curve.SumTerms(terms...))
		}
		return &product
	}
	if cache.useCount.Add(1) == tableUseCount {
		cache.table.Store(new(curve.NewTable(*cache.point, tableRows)))
	}
	allTerms := append(make([]curve.Term, 0, 2), curve.NewTerm(secret, cache.point))
	return curve.SumTerms(append(allTerms, terms...)...)
}
