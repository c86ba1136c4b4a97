package keys

import (
	"fmt"

	"filippo.io/edwards25519/field"
)

// Validate returns an error if p is not a canonical field element, or if it has
// low order, in which case Agree fails for every private key.
func (p Public) Validate() error {
	var x, z field.Element
	if _, err := x.SetBytes(p[:]); err != nil || Public(x.Bytes()) != p {
		return fmt.Errorf("public key %s is not canonically encoded", p)
	}
	// The order divides 8 exactly if three doublings (RFC 7748, section 5) give z = 0.
	z.One()
	for range 3 {
		var sum, difference, cross field.Element
		sum.Square(sum.Add(&x, &z))
		difference.Square(difference.Subtract(&x, &z))
		cross.Subtract(&sum, &difference)
		x.Multiply(&sum, &difference)
		z.Multiply(&cross, z.Add(&sum, z.Mult32(&cross, 121665)))
	}
	if z.Equal(new(field.Element)) == 1 {
		return fmt.Errorf("public key %s has low order", p)
	}
	return nil
}
