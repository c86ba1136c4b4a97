package outcome

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"testing"
)

func addReactive(signer Signer, o Outcome) (Signer, Outcome) {
	o.Reactive = Reactive{IsPresent: true, TotalVarh: -5}
	signer.Sign(&o, "n3", slices.Values([]string{"a", "bc"}))
	return signer, o
}

// The expected bytes follow docs/api.md, and do not use the package's encoder.
func TestReactiveSignatureFollowsSpecification(t *testing.T) {
	signer, o := addReactive(newSignedOutcome())
	numbers, _ := hex.DecodeString("000000d18c2e2800" + "000001a3185c5000" + "0100" + "00000002" + "00000003" +
		"fffffffffffffffe")
	message := "\x00\x00\x00\x1afogsum/v1/outcome-reactive0123456789abcdef\x00\x00\x00\x02n3" + string(numbers) +
		string(o.IncludedHash[:]) + "\xff\xff\xff\xff\xff\xff\xff\xfb"
	if !bytes.Equal(o.Reactive.Signature[:], ed25519.Sign(signer.Key, []byte(message))) {
		t.Errorf("signed message is %x, expected %x", o.encodeReactiveMessage(signer.Deployment, "n3"), message)
	}
	if _, plain := newSignedOutcome(); o.Signature != plain.Signature {
		t.Error("reactive energy changed the signature of the total")
	}
	if err := o.Verify(signer.Deployment, "n3"); err != nil {
		t.Error(err)
	}
	if o.Reactive.TotalVarh = 5; o.Verify(signer.Deployment, "n3") == nil {
		t.Error("another total_varh was accepted")
	}
}

func TestStoredReactiveRoundTrip(t *testing.T) {
	for _, newOutcome := range []func() (Signer, Outcome){newSignedOutcome, newOutcomeWithSubtotals} {
		_, o := addReactive(newOutcome())
		encoded := o.Append(nil)
		var parsed Outcome
		rest, err := parsed.Cut(o.Neighborhood, o.Interval, append(slices.Clip(encoded), "rest"...))
		if err != nil || parsed != o || string(rest) != "rest" {
			t.Errorf("parsed %+v with rest %q and error %v, expected %+v", parsed, rest, err, o)
		}
		for length := range encoded {
			if _, err := Parse(0, 0, encoded[:length]); err == nil {
				t.Errorf("the first %d of %d bytes were accepted", length, len(encoded))
			}
		}
		encoded[EncodedSize] |= 1 << 2
		if _, err := Parse(0, 0, encoded); err == nil {
			t.Error("an unknown section flag was accepted")
		}
	}
}

func TestPowerFactorIgnoresBothSigns(t *testing.T) {
	for energy, expected := range map[[2]int64]float64{
		{4, 3}: 0.8, {-4, 3}: 0.8, {4, -3}: 0.8, {7, 0}: 1, {0, 7}: 0, {1 << 52, 1 << 52}: 0.7071,
	} {
		if powerFactor, ok := ComputePowerFactor(energy[0], energy[1]); powerFactor != expected || !ok {
			t.Errorf("power factor of %v is %g (%t), expected %g", energy, powerFactor, ok, expected)
		}
	}
	if _, ok := ComputePowerFactor(0, 0); ok {
		t.Error("no energy has a power factor")
	}
}
