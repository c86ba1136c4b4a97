package keys

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"hash"
	"sync"
)

// DeriveBytes returns length bytes of HKDF-SHA-256 with an empty salt and the
// info string label || 0x00 || context. Labels are versioned: "fogsum/v1/...".
func (s Secret) DeriveBytes(label string, context []byte, length int) []byte {
	pair := digestPairs.Get().(*digestPair)
	defer digestPairs.Put(pair)
	output, err := hkdf.Expand(pair.takeDigest, pair.extractKey(s), label+"\x00"+string(context), length)
	if err != nil {
		panic(fmt.Sprintf("keys: derive %d bytes: %v", length, err))
	}
	return output
}

// DeriveKey returns the first Size bytes of DeriveBytes as a key.
func (s Secret) DeriveKey(label string, context []byte) Symmetric {
	return Symmetric(s.DeriveBytes(label, context, Size))
}

// DeriveInto fills output with the result of DeriveBytes.
func (s Secret) DeriveInto(output []byte, label string, context []byte) {
	copy(output, s.DeriveBytes(label, context, len(output)))
}

// digestPair supplies hmac.New with its two digests. A fog node uses another key
// for every datagram, and reusing them saves it a third of a tag's cost.
type digestPair struct {
	first, second hash.Hash
	sum           [sha256.Size]byte
	// extractor is HMAC under the empty salt, or nil. A center node derives 24 million pads when it starts.
	extractor hash.Hash
}

var digestPairs = sync.Pool{New: func() any { return &digestPair{first: sha256.New(), second: sha256.New()} }}

func (p *digestPair) takeDigest() hash.Hash {
	p.first, p.second = p.second, p.first
	p.first.Reset()
	return p.first
}

// extractKey returns HKDF-Extract of secret, which is valid until the next use of p.
func (p *digestPair) extractKey(secret Secret) []byte {
	if p.extractor == nil {
		p.extractor = hmac.New(sha256.New, nil)
	}
	p.sum = secret
	p.extractor.Reset()
	p.extractor.Write(p.sum[:])
	return p.extractor.Sum(p.sum[:0])
}

// ComputePRF returns HMAC-SHA-256 of message.
func (k *Symmetric) ComputePRF(message []byte) [sha256.Size]byte {
	pair := digestPairs.Get().(*digestPair)
	defer digestPairs.Put(pair)
	mac := hmac.New(pair.takeDigest, k[:])
	mac.Write(message)
	return [sha256.Size]byte(mac.Sum(pair.sum[:0]))
}

// ComputeTag returns the tag of message.
func (k *Symmetric) ComputeTag(message []byte) Tag {
	sum := k.ComputePRF(message)
	return Tag(sum[:TagSize])
}

// VerifyTag reports in constant time whether tag authenticates message.
func (k *Symmetric) VerifyTag(message []byte, tag Tag) bool {
	expected := k.ComputeTag(message)
	return hmac.Equal(expected[:], tag[:])
}
