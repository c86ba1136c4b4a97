package outcome

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/protocol/partition"
)

func newOutcomeWithSubtotals() (Signer, Outcome) {
	signer, o := newSignedOutcome()
	o.Subtotals = Subtotals{
		Partition: partition.Partition{Kind: partition.TariffClass, Labels: [3]string{"flat", "tou"}},
		Values:    [3]Subtotal{{1, 1, 5}, {1, 2, -7}},
	}
	signer.Sign(&o, "n3", slices.Values([]string{"a", "bc"}))
	return signer, o
}

// The expected bytes follow docs/api.md, and do not use the package's encoder.
func TestSubtotalsSignatureFollowsSpecification(t *testing.T) {
	signer, o := newOutcomeWithSubtotals()
	numbers, _ := hex.DecodeString("000000d18c2e2800" + "000001a3185c5000" + "0100" + "00000002" + "00000003" +
		"fffffffffffffffe")
	values, _ := hex.DecodeString("00" + "00000001" + "00000001" + "0000000000000005" + "00000001" + "00000002" +
		"fffffffffffffff9")
	message := "\x00\x00\x00\x1bfogsum/v1/outcome-subtotals0123456789abcdef\x00\x00\x00\x02n3" + string(numbers) +
		string(o.IncludedHash[:]) + "\x02\x02\x04flat\x03tou" + string(values)
	if !bytes.Equal(o.Subtotals.Signature[:], ed25519.Sign(signer.Key, []byte(message))) {
		t.Errorf("signed message is %x, expected %x", o.encodeSubtotalsMessage(signer.Deployment, "n3"), message)
	}
	if _, plain := newSignedOutcome(); o.Signature != plain.Signature {
		t.Error("subtotals changed the signature of the total")
	}
}

func TestStoredSubtotalsRoundTrip(t *testing.T) {
	_, o := newOutcomeWithSubtotals()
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
}

func TestVerifyRejectsAlteredSubtotals(t *testing.T) {
	for name, alter := range map[string]func(*Subtotals){
		"shifted energy": func(s *Subtotals) { s.Values[0].TotalWh++; s.Values[1].TotalWh-- },
		"wrong sum":      func(s *Subtotals) { s.Values[0].TotalWh++ },
		"swapped values": func(s *Subtotals) { s.Values[0], s.Values[1] = s.Values[1], s.Values[0] },
		"renamed label":  func(s *Subtotals) { s.Labels[0] = "day" },
		"other kind":     func(s *Subtotals) { s.Kind = partition.Phase },
		"withheld": func(s *Subtotals) {
			s.Reason, s.Values[0].TotalWh, s.Values[1].TotalWh = ReasonDropout, 0, 0
		},
	} {
		signer, o := newOutcomeWithSubtotals()
		if err := o.Verify(signer.Deployment, "n3"); err != nil {
			t.Fatal(err)
		}
		if alter(&o.Subtotals); o.Verify(signer.Deployment, "n3") == nil {
			t.Errorf("%s: the subtotals were accepted", name)
		}
	}
}
