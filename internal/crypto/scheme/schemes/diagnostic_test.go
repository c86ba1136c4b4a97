package schemes_test

import (
	"bytes"
	"math/big"
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/crypto/rangeproof"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/crypto/scheme/paillier/ciphertext"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

var testChallenge = scheme.Challenge{Interval: testInterval, Nonce: 0x0123456789abcdef}

func drawSample(n *schemetest.Neighborhood, challenge scheme.Challenge, slot int, wh int64) scheme.Sample {
	diagnostic, commitment := n.CommitReport(slot, challenge.ComputeInput(), wh)
	return scheme.Sample{
		Slot: slot, Report: n.EncryptReading(slot, testInterval, wh), Diagnostic: diagnostic,
		Offsets: n.Meters[slot].Offsets,
		Opened:  rangeproof.Verify(commitment, n.OpenReport(slot, challenge, wh), challenge.ComputeFactor()),
	}
}

func unmaskSamples(
	n *schemetest.Neighborhood, challenge scheme.Challenge, samples ...scheme.Sample,
) (slots slotset.Set, unmasked []byte) {
	for _, sample := range samples {
		slots.Add(sample.Slot)
	}
	diagnostic := n.NewDiagnostic(challenge)
	var responses []scheme.Response
	for holder := range n.Params.Committee {
		value := schemetest.Must(diagnostic.Respond(n.Meters[holder].HolderState, slots))
		responses = append(responses, scheme.Response{Holder: holder, Value: value})
	}
	return slots, schemetest.Must(diagnostic.Unmask(samples, responses))
}

func checkSamples(n *schemetest.Neighborhood, challenge scheme.Challenge, samples ...scheme.Sample) bool {
	slots, unmasked := unmaskSamples(n, challenge, samples...)
	return schemetest.Must(n.CheckDiagnostic(challenge, slots, unmasked))
}

func TestDiagnosticPassesForExactlyTheSetsWithoutAFault(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		n := schemetest.NewNeighborhood(t, id, 5, 5)
		// With elgamal, these errors cancel in a sum without weights.
		faulty := slotset.New(1, 3)
		n.Meters[1].State[20]++
		n.Meters[3].State[20]--
		var samples []scheme.Sample
		for slot, wh := range []int64{-scheme.MaxReadingWh, 5, 0, 5, scheme.MaxReadingWh} {
			samples = append(samples, drawSample(n, testChallenge, slot, wh))
		}
		for bitmap := byte(1); bitmap < 1<<len(n.Meters); bitmap++ {
			slots := slotset.Set{bitmap}
			selected := slices.DeleteFunc(slices.Clone(samples), func(s scheme.Sample) bool {
				return !slots.Contains(s.Slot)
			})
			if hasPassed := checkSamples(n, testChallenge, selected...); hasPassed == slots.Intersects(faulty) {
				t.Errorf("CheckDiagnostic = %t for slots %05b", hasPassed, bitmap)
			}
		}
		slots, unmasked := unmaskSamples(n, testChallenge, samples[0])
		for _, other := range []scheme.Challenge{{Interval: testInterval}, {Nonce: testChallenge.Nonce}} {
			if schemetest.Must(n.CheckDiagnostic(other, slots, unmasked)) ||
				schemetest.Must(n.CheckDiagnostic(testChallenge, slots, nil)) {
				t.Errorf("a report passes at %+v, or without a ciphertext", other)
			}
		}
	})
}

func TestDiagnosticFailsForAnyOtherReport(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		n := schemetest.NewNeighborhood(t, id, 7, 7)
		sample := drawSample(n, testChallenge, 0, 1234)
		reports := map[string][]byte{
			"1 Wh more":        n.EncryptReading(0, testInterval, 1235),
			"2^50 Wh more":     schemetest.AddReading(&n.Params, n.Center.Scale, sample.Report, big.NewInt(1<<50)),
			"another interval": n.EncryptReading(0, testInterval+1, 1234),
			"another meter":    n.EncryptReading(1, testInterval, 1234),
		}
		if id == scheme.Paillier {
			reports["a wrong offset"] = slices.Clone(sample.Report)
			reports["a wrong offset"][len(sample.Report)-1] ^= 1
		}
		if !checkSamples(n, testChallenge, sample) {
			t.Fatal("the real report fails")
		}
		for name, report := range reports {
			if sample.Report = report; checkSamples(n, testChallenge, sample) {
				t.Errorf("a report with %s passes", name)
			}
		}
	})
}

// The meter adds p/2 modulo N to its plaintext, which a test with an even factor does not see.
func TestPaillierFractionThatPassesATestDoesNotSpoilTheTotal(t *testing.T) {
	n, included := schemetest.NewNeighborhood(t, scheme.Paillier, 5, 5), slotset.NewFull(5)
	challenge := testChallenge
	for challenge.ComputeFactor()%2 == 1 {
		challenge.Nonce++
	}
	sample, reports := drawSample(n, challenge, 0, 1), n.EncryptReadings(testInterval, []int64{1, 2, 3, 4, 5})
	half := new(big.Int).ModInverse(big.NewInt(2), new(big.Int).SetBytes(n.Params.PaillierKey))
	copy(sample.Report, schemetest.TransformPlaintext(&n.Params, sample.Report[:ciphertext.Size], one,
		half.Mul(half, maskOrder)))
	if reports[0] = sample.Report; !checkSamples(n, challenge, sample) {
		t.Fatal("the report fails its test")
	}
	total, err := n.RecoverTotal(testInterval, included, n.CombineReports(reports, included),
		n.CollectResponses(testInterval, included))
	if total != 15 || err != nil {
		t.Errorf("total = %d, %v, expected 15", total, err)
	}
}

func TestPadDigestsDifferOnlyForTheDamagedPair(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		const damagedHolder, damagedSlot = 2, 6
		n := schemetest.NewNeighborhood(t, id, 8, 5)
		schemetest.Must(masking.GetHolderPads(n.Meters[damagedHolder].HolderState)).Get(damagedSlot)[0] ^= 1
		diagnostic := n.NewDiagnostic(testChallenge)
		for slot, meter := range n.Meters {
			digests := schemetest.Must(diagnostic.DigestPads(meter.Secrets))
			for holder := range n.Params.Committee {
				value := schemetest.Must(diagnostic.Respond(n.Meters[holder].HolderState, slotset.New(slot)))
				isEqual := bytes.HasPrefix(digests[holder*scheme.DigestSize:], scheme.DigestResponse(value))
				if isEqual == (holder == damagedHolder && slot == damagedSlot) {
					t.Errorf("equality of the digests of slot %d and holder %d = %t", slot, holder, isEqual)
				}
			}
		}
	})
}

func TestEncryptRefusesADamagedScale(t *testing.T) {
	for id, position := range map[scheme.ID]int{scheme.Paillier: 3, scheme.ElGamal: 40} {
		n := schemetest.NewNeighborhood(t, id, 5, 5)
		n.Meters[0].State[position] ^= 1
		if _, err := n.Encrypt(nil, n.Meters[0].State, testInterval, 1); err == nil ||
			!strings.Contains(err.Error(), "scale") {
			t.Errorf("%s: error = %v, expected one that names the scale", id, err)
		}
	}
}
