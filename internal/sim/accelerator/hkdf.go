package accelerator

// HKDF-SHA-256 without the 19 allocations of crypto/hkdf, because the key setup of
// 2.4 million meters derives 307 million pads. See journal/library-cryptography.md.

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"

	"fogsum.example/fogsum/internal/crypto/keys"
)

var (
	innerPadding = [sha256.BlockSize]byte(bytes.Repeat([]byte{0x36}, sha256.BlockSize))
	outerPadding = [sha256.BlockSize]byte(bytes.Repeat([]byte{0x5c}, sha256.BlockSize))
)

// DeriveMaterial implements scheme.Accelerator.
func (*Neighborhood) DeriveMaterial(secret keys.Secret, label string, context []byte) (material [64]byte) {
	extracted := computeHMAC([keys.Size]byte{}, secret[:])
	// message is previous block || info || counter. The first block has no predecessor.
	message := make([]byte, sha256.Size, 256)
	message = append(append(message, label...), 0)
	message = append(append(message, context...), 1)
	first := computeHMAC(extracted, message[sha256.Size:])
	copy(message, first[:])
	message[len(message)-1]++
	second := computeHMAC(extracted, message)
	copy(material[copy(material[:], first[:]):], second[:])
	return material
}

func computeHMAC(key [keys.Size]byte, message []byte) [sha256.Size]byte {
	inner := hashWithKey(key, innerPadding, message)
	return hashWithKey(key, outerPadding, inner[:])
}

func hashWithKey(key [keys.Size]byte, block [sha256.BlockSize]byte, message []byte) (sum [sha256.Size]byte) {
	subtle.XORBytes(block[:], block[:], key[:])
	digest := sha256.New()
	digest.Write(block[:])
	digest.Write(message)
	digest.Sum(sum[:0])
	return sum
}
