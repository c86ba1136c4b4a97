package keys

import (
	"fmt"

	"filippo.io/edwards25519/field"
)

// lowOrderKeys holds the canonical u coordinates of the points, on the curve or
// its twist, whose order divides 8.
var lowOrderKeys = decodeKeySet(
	"0000000000000000000000000000000000000000000000000000000000000000",
	"0100000000000000000000000000000000000000000000000000000000000000",
	"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
	"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
)

func decodeKeySet(encodings ...string) map[Public]bool {
	set := map[Public]bool{}
	for _, encoding := range encodings {
		var key Public
		if err := key.UnmarshalText([]byte(encoding)); err != nil {
			panic(err)
		}
		set[key] = true
	}
	return set
}

// Validate returns an error if p is not a canonical field element, or if it has
// low order, in which case Agree fails for every private key.
func (p Public) Validate() error {
	var u field.Element
	if _, err := u.SetBytes(p[:]); err != nil || Public(u.Bytes()) != p {
		return fmt.Errorf("public key %s is not canonically encoded", p)
	}
	if lowOrderKeys[p] {
		return fmt.Errorf("public key %s has low order", p)
	}
	return nil
}
