//go:build !purego

package paillier

import "golang.org/x/sys/cpu"

var hasVectorUnit = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA

// multiplyDigits sets x to (x*y + q*modulus) / 2^4108, for the q below 2^4108
// that makes the division exact. The resulting digits are below 2^61, and their
// carries are not propagated.
//
//go:noescape
func multiplyDigits(x, y, modulus *digitVector, negatedInverse uint64)
