package roster

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

func TestReactiveFlagIsSignedAndFixedForTheEpoch(t *testing.T) {
	for expectedThreshold, spec := range map[int]Spec{43: buildSpec(200), 47: buildLabelledSpec(100, 100)} {
		spec.Scheme, spec.HasReactive = scheme.ElGamal, true
		r := signLabelled(t, spec)
		parsed := schemetest.Must(Parse(schemetest.Must(r.MarshalBinary())))
		requireNoError(t, parsed.Verify(testDeployment))
		if !reflect.DeepEqual(parsed, r) || r.Format != ExtendedFormat || r.Threshold != expectedThreshold {
			t.Errorf("parsed header %+v, expected %+v with threshold %d", parsed.Header, r.Header, expectedThreshold)
		}
		parsed.HasReactive = false
		if parsed.Verify(testDeployment) == nil {
			t.Error("a roster without its flag was accepted")
		}
		if parsed.ComputeContext(testDeployment.ID) == r.ComputeContext(testDeployment.ID) {
			t.Error("the context does not depend on the flag")
		}
		parsed.Version++
		expectError(t, CheckHeaderSuccessor(&r.Header, &parsed.Header), "reactive energy changed")
	}
}

func TestReactiveEnergyNeedsElGamal(t *testing.T) {
	spec := buildSpec(20)
	spec.Scheme, spec.HasReactive = scheme.Paillier, true
	_, err := New(spec, rand.NewChaCha8([32]byte{}))
	expectError(t, err, "expected elgamal for reactive energy")
}
