package keys

// HMAC (RFC 2104) and HKDF (RFC 5869) are composed here from crypto/sha256
// because crypto/hmac and crypto/hkdf allocate for every new key, and a fog node
// uses a different key for every datagram. Tests compare both with the standard
// library. See journal/symmetric-primitives.md.

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
)

const (
	innerPadding = 0x3636363636363636
	outerPadding = 0x5c5c5c5c5c5c5c5c

	maxDerivedLength = 255 * sha256.Size
)

// DeriveBytes returns length bytes of HKDF-SHA-256 with an empty salt and the
// info string label || 0x00 || context. Labels are versioned: "fogsum/v1/...".
func (s Secret) DeriveBytes(label string, context []byte, length int) []byte {
	output := make([]byte, length)
	s.DeriveInto(output, label, context)
	return output
}

// DeriveKey returns the first Size bytes of DeriveBytes as a key.
func (s Secret) DeriveKey(label string, context []byte) (key Symmetric) {
	s.DeriveInto(key[:], label, context)
	return key
}

// DeriveInto fills output with the result of DeriveBytes.
func (s Secret) DeriveInto(output []byte, label string, context []byte) {
	if len(output) > maxDerivedLength {
		panic(fmt.Sprintf("keys: output has %d bytes, HKDF allows %d", len(output), maxDerivedLength))
	}
	var emptySalt Symmetric
	extracted := Symmetric(emptySalt.ComputePRF(s[:]))

	// message is previous block || info || counter. The first block has no predecessor.
	message := make([]byte, sha256.Size, 256)
	message = append(append(message, label...), 0)
	message = append(append(message, context...), 1)
	for start := sha256.Size; len(output) > 0; start = 0 {
		block := extracted.ComputePRF(message[start:])
		output = output[copy(output, block[:]):]
		copy(message, block[:])
		message[len(message)-1]++
	}
}

// ComputePRF returns HMAC-SHA-256 of message.
func (k *Symmetric) ComputePRF(message []byte) (sum [sha256.Size]byte) {
	var block [sha256.BlockSize]byte
	digest := sha256.New()
	k.fillKeyBlock(&block, innerPadding)
	digest.Write(block[:])
	digest.Write(message)
	digest.Sum(sum[:0])

	digest.Reset()
	k.fillKeyBlock(&block, outerPadding)
	digest.Write(block[:])
	digest.Write(sum[:])
	digest.Sum(sum[:0])
	return sum
}

// fillKeyBlock sets block to the zero-extended key XOR padding.
func (k *Symmetric) fillKeyBlock(block *[sha256.BlockSize]byte, padding uint64) {
	for offset := 0; offset < Size; offset += 8 {
		binary.LittleEndian.PutUint64(block[offset:], binary.LittleEndian.Uint64(k[offset:])^padding)
		binary.LittleEndian.PutUint64(block[Size+offset:], padding)
	}
}

// ComputeTag returns the tag of message.
func (k *Symmetric) ComputeTag(message []byte) Tag {
	sum := k.ComputePRF(message)
	return Tag(sum[:TagSize])
}

// VerifyTag reports in constant time whether tag authenticates message.
func (k *Symmetric) VerifyTag(message []byte, tag Tag) bool {
	expected := k.ComputeTag(message)
	return subtle.ConstantTimeCompare(expected[:], tag[:]) == 1
}
