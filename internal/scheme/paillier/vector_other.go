//go:build !amd64 || purego

package paillier

// hasVectorUnit is false, so multiplyDigits is unreachable.
const hasVectorUnit = false

func multiplyDigits(_, _, _ *digitVector, _ uint64) {
	panic("paillier: vector operation without a vector unit")
}
