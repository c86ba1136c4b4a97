package trust

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
)

const rootSignatureSize = 1 + ed25519.SignatureSize

// RootSignature is the signature of Root.Keys[KeyIndex].
type RootSignature struct {
	KeyIndex  uint8
	Signature [ed25519.SignatureSize]byte
}

// Signatures are those of one root's keys for one message, in ascending order of KeyIndex.
type Signatures []RootSignature

func (s Signatures) appendEncoding(dst []byte) []byte {
	dst = append(dst, byte(len(s)))
	for _, signature := range s {
		dst = append(append(dst, signature.KeyIndex), signature.Signature[:]...)
	}
	return dst
}

// cutList splits data after a count byte and that many elements of elementSize bytes.
func cutList(name string, data []byte, elementSize int) (elements, rest []byte, err error) {
	if len(data) == 0 {
		return nil, nil, fmt.Errorf("certificate is truncated before its %s", name)
	}
	count, data := int(data[0]), data[1:]
	if count > MaxRootKeyCount {
		return nil, nil, fmt.Errorf("certificate has %d %s, expected at most %d", count, name, MaxRootKeyCount)
	}
	size := count * elementSize
	if len(data) < size {
		return nil, nil, fmt.Errorf("certificate has %d bytes of %s, expected %d", len(data), name, size)
	}
	return data[:size], data[size:], nil
}

func cutSignatures(data []byte) (signatures Signatures, rest []byte, err error) {
	elements, rest, err := cutList("signatures", data, rootSignatureSize)
	for encoded := range slices.Chunk(elements, rootSignatureSize) {
		signatures = append(signatures, RootSignature{encoded[0], [ed25519.SignatureSize]byte(encoded[1:])})
	}
	return signatures, rest, err
}

// addSignature signs message, and returns false if key is not one of root's.
func (s *Signatures) addSignature(root Root, key ed25519.PrivateKey, message []byte) bool {
	keyIndex := slices.Index(root.Keys, GetPublicKey(key))
	if keyIndex < 0 {
		return false
	}
	added := RootSignature{uint8(keyIndex), [ed25519.SignatureSize]byte(ed25519.Sign(key, message))}
	*s = append(slices.DeleteFunc(slices.Clone(*s), func(other RootSignature) bool {
		return other.KeyIndex == added.KeyIndex
	}), added)
	slices.SortFunc(*s, func(a, b RootSignature) int { return cmp.Compare(a.KeyIndex, b.KeyIndex) })
	return true
}

// verifyThreshold checks that root.Threshold keys have signed message. The error wraps ErrWrongRoot.
func (s Signatures) verifyThreshold(root Root, message []byte) error {
	if err := root.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrWrongRoot, err)
	}
	for index, signature := range s {
		if int(signature.KeyIndex) >= len(root.Keys) || index > 0 && signature.KeyIndex <= s[index-1].KeyIndex ||
			!ed25519.Verify(root.Keys[signature.KeyIndex][:], message, signature.Signature[:]) {
			return fmt.Errorf("%w %s: signature %d is not valid", ErrWrongRoot, root.ComputeID(), index)
		}
	}
	if len(s) < root.Threshold {
		return fmt.Errorf("%w %s: it has %d signatures, expected %d",
			ErrWrongRoot, root.ComputeID(), len(s), root.Threshold)
	}
	return nil
}
