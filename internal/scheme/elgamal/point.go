package elgamal

import "filippo.io/edwards25519"

var identity = edwards25519.NewIdentityPoint()

// pointGroup is the shamir.Group of the points of prime order.
type pointGroup struct{}

func (pointGroup) Zero() edwards25519.Point { return *identity }

func (pointGroup) Add(a, b edwards25519.Point) edwards25519.Point { return *a.Add(&a, &b) }

func (pointGroup) Subtract(a, b edwards25519.Point) edwards25519.Point { return *a.Subtract(&a, &b) }

func (pointGroup) IsZero(a edwards25519.Point) bool { return a.Equal(identity) == 1 }
