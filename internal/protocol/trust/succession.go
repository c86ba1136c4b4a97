package trust

import (
	"crypto/ed25519"
	"errors"
	"slices"
)

const successionLabel = "fogsum/v3/root-succession\x00"

// Succession is the statement by which a deployment's first root hands over to Root,
// once. A meter that has accepted it trusts no other certificate of the first root.
type Succession struct {
	Root Root
	// Signatures are those of the first root.
	Signatures Signatures
}

func (s *Succession) encodeMessage(first Root) []byte {
	firstID, successorID := first.ComputeID(), s.Root.ComputeID()
	return slices.Concat([]byte(successionLabel), firstID[:], successorID[:])
}

func (s *Succession) appendEncoding(dst []byte) []byte {
	return s.Signatures.appendEncoding(s.Root.appendEncoding(dst))
}

func cutSuccession(data []byte) (s *Succession, rest []byte, err error) {
	if len(data) == 0 {
		return nil, nil, errors.New("certificate is truncated before its succession")
	}
	keys, rest, err := cutList("root keys", data[1:], ed25519.PublicKeySize)
	if err != nil {
		return nil, nil, err
	}
	s = &Succession{Root: Root{Threshold: int(data[0])}}
	for key := range slices.Chunk(keys, ed25519.PublicKeySize) {
		s.Root.Keys = append(s.Root.Keys, PublicKey(key))
	}
	s.Signatures, rest, err = cutSignatures(rest)
	return s, rest, err
}
