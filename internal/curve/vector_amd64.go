//go:build !purego

package curve

import "golang.org/x/sys/cpu"

var hasVectorUnit = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

//go:noescape
func addVectors(result, a, b *vector)

//go:noescape
func subtractVectors(result, a, b *vector)

//go:noescape
func multiplyVectors(result, a, b *vector)

//go:noescape
func squareVector(result, a *vector)

// copyLanes copies the lanes in the bit mask lanes, in constant time.
//
//go:noescape
func copyLanes(result, source *vector, lanes uint16)
