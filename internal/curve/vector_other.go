//go:build !amd64 || purego

package curve

// hasVectorUnit is false, so the functions below are unreachable.
const hasVectorUnit = false

const unsupportedMessage = "curve: vector operation without a vector unit"

func addVectors(_, _, _ *vector)       { panic(unsupportedMessage) }
func subtractVectors(_, _, _ *vector)  { panic(unsupportedMessage) }
func multiplyVectors(_, _, _ *vector)  { panic(unsupportedMessage) }
func squareVector(_, _ *vector)        { panic(unsupportedMessage) }
func copyLanes(_, _ *vector, _ uint16) { panic(unsupportedMessage) }
