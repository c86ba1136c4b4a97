package keys

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"testing"
)

func TestDeriveBytesEqualsHKDFWhenItsDigestsAreReused(t *testing.T) {
	var secret Secret
	for length := 1; length < 200; length++ {
		context := bytes.Repeat([]byte{byte(length)}, length/2)
		expected, err := hkdf.Key(sha256.New, secret[:], nil, "label\x00"+string(context), length)
		if derived := secret.DeriveBytes("label", context, length); err != nil || !bytes.Equal(derived, expected) {
			t.Fatalf("length %d: derived %x, expected %x (error %v)", length, derived, expected, err)
		}
		secret = (*Symmetric)(&secret).ComputePRF(expected)
	}
}

// BenchmarkDeriveInto has the sizes of a center pad and of a grant's keys.
func BenchmarkDeriveInto(b *testing.B) {
	var secret Secret
	var output [2 * Size]byte
	b.ReportAllocs()
	for b.Loop() {
		secret.DeriveInto(output[:], "fogsum/v1/center-pad", output[:Size+2])
	}
}
