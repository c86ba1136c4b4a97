// Package accelerator lets one process simulate millions of meters. It computes
// the same bytes as the cryptographic libraries that a real meter uses, from tables
// of public values that the meters of a neighborhood share. It holds no secret.
// See journal/key-setup.md and journal/library-cryptography.md.
package accelerator

import (
	"crypto/ed25519"
	"crypto/sha256"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/sim/accelerator/comb"
)

// This fails to compile if a reading does not fit comb.NewShortTerm.
const _ uint = 1<<comb.ShortFactorBits - 1 - scheme.MaxReadingWh

const (
	// baseTableRows gives a table of 12 KiB.
	baseTableRows = 16
	// Capacities of the caches, in entries.
	baseTableCount, signatureCount = 4, 16
)

// Neighborhood implements simhook.Accelerator. The zero value is ready for use.
type Neighborhood struct {
	committeeTables, memberTables peerTables
	holderCount                   atomic.Uint32
	baseTables                    recentValues[comb.Table]
	signatures                    recentValues[bool]
}

// AgreeAll implements scheme.Accelerator.
func (n *Neighborhood) AgreeAll(key *keys.Private, peers []keys.Public) ([]keys.Secret, error) {
	if len(peers) <= shortListLength {
		return n.committeeTables.agreeAll(key, peers)
	}
	if isLastHolder := n.holderCount.Add(1)%shortListLength == 0; isLastHolder {
		defer n.memberTables.releaseTables()
	}
	return n.memberTables.agreeAll(key, peers)
}

// SumScalars implements scheme.Accelerator.
func (*Neighborhood) SumScalars(scalars []byte, included slotset.Set) *edwards25519.Scalar {
	// Few slots are absent, so the runs between them are long.
	var sum curve.PublicSum
	runStart := 0
	for index, octet := range append(slices.Clip(included), 0) {
		for absent := ^octet; absent != 0; absent &= absent - 1 {
			runEnd := (8*index + bits.TrailingZeros8(absent)) * curve.ScalarSize
			if runEnd > runStart {
				sum.Add(scalars[runStart:runEnd])
			}
			runStart = runEnd + curve.ScalarSize
		}
	}
	return sum.Reduce()
}

// MultiplyPoints implements scheme.Accelerator.
func (n *Neighborhood) MultiplyPoints(
	factor *edwards25519.Scalar, base [32]byte, wh int64, scalePoint []byte,
) ([]byte, error) {
	product := n.baseTables.getOrCompute(base, baseTableCount, func() comb.Table {
		point, _ := comb.DecodePoint(base[:]) // The caller has encoded a point.
		return comb.NewTable(point, baseTableRows)
	}).Multiply(factor)
	if scalePoint != nil {
		point, err := comb.DecodeAffine([comb.AffineSize]byte(scalePoint))
		if err != nil {
			return nil, err
		}
		product.Add(comb.SumTerms(comb.NewShortTerm(wh, &point)))
	}
	return product.Bytes(), nil
}

// VerifySignature implements simhook.Accelerator.
func (n *Neighborhood) VerifySignature(key ed25519.PublicKey, message, signature []byte) bool {
	if len(signature) != ed25519.SignatureSize {
		return false
	}
	var sum [sha256.Size]byte
	digest := sha256.New()
	digest.Write(key)
	digest.Write(signature)
	digest.Write(message)
	digest.Sum(sum[:0])
	return n.signatures.getOrCompute(sum, signatureCount, func() bool {
		return ed25519.Verify(key, message, signature)
	})
}

// recentValues is a first-in, first-out cache.
type recentValues[V any] struct {
	mutex  sync.Mutex
	keys   [][32]byte
	values []V
}

func (r *recentValues[V]) getOrCompute(key [32]byte, capacity int, compute func() V) V {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := slices.Index(r.keys, key); index >= 0 {
		return r.values[index]
	}
	if len(r.keys) == capacity {
		r.keys, r.values = slices.Delete(r.keys, 0, 1), slices.Delete(r.values, 0, 1)
	}
	value := compute()
	r.keys, r.values = append(r.keys, key), append(r.values, value)
	return value
}
