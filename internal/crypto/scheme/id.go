package scheme

import (
	"fmt"
	"strings"
)

// ID selects a scheme in a roster.
type ID uint8

// The supported schemes.
const (
	Paillier ID = 1
	ElGamal  ID = 2
)

// Default is the scheme of a roster for which none is requested.
const Default = ElGamal

// String returns the name that ParseID accepts.
func (id ID) String() string {
	switch id {
	case Paillier:
		return "paillier"
	case ElGamal:
		return "elgamal"
	default:
		return fmt.Sprintf("scheme(%d)", uint8(id))
	}
}

// ParseID returns the scheme with the given name, in any letter case.
func ParseID(name string) (ID, error) {
	for _, id := range []ID{Paillier, ElGamal} {
		if strings.EqualFold(name, id.String()) {
			return id, nil
		}
	}
	return 0, fmt.Errorf("unknown scheme %q: expected %q or %q", name, ElGamal, Paillier)
}
