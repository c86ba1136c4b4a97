package outcome

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

func newSignedOutcome() (Signer, Outcome) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signer := Signer{Key: key, Deployment: &deployment.Deployment{
		ID: []byte("0123456789abcdef"), Timing: deployment.DefaultTiming(),
		CenterSigningKey: []byte(key.Public().(ed25519.PublicKey)),
	}}
	o := Outcome{
		Neighborhood: 3, Interval: 1, Status: Published, ReportedCount: 2, EnrolledCount: 3, TotalWh: -2,
		SettledUnixMs: 99,
	}
	signer.Sign(&o, "n3", slices.Values([]string{"a", "bc"}))
	return signer, o
}

// The expected bytes follow docs/api.md, and do not use the package's encoder.
func TestSignatureFollowsSpecification(t *testing.T) {
	signer, o := newSignedOutcome()
	salt := signer.DeriveSalt(3, 1)
	hash := sha256.Sum256([]byte("\x00\x00\x00\x1afogsum/v1/outcome-included" + string(salt[:]) +
		"\x00\x00\x00\x01a\x00\x00\x00\x02bc"))
	numbers, _ := hex.DecodeString("000000d18c2e2800" + "000001a3185c5000" + "0100" + "00000002" + "00000003" +
		"fffffffffffffffe")
	message := "\x00\x00\x00\x11fogsum/v1/outcome0123456789abcdef\x00\x00\x00\x02n3" + string(numbers) + string(hash[:])
	if !bytes.Equal(o.Signature[:], ed25519.Sign(signer.Key, []byte(message))) {
		t.Errorf("signed message is %x, expected %x",
			o.encodeMessage(signatureLabel, signer.Deployment, "n3"), message)
	}
}

func TestVerifyRejectsOtherContext(t *testing.T) {
	signer, o := newSignedOutcome()
	if err := o.Verify(signer.Deployment, "n3"); err != nil {
		t.Fatal(err)
	}
	otherID, otherTiming := *signer.Deployment, *signer.Deployment
	otherID.ID, otherTiming.Timing.Interval = make([]byte, deployment.IDSize), time.Hour
	for name, err := range map[string]error{
		"neighborhood": o.Verify(signer.Deployment, "n4"), "deployment": o.Verify(&otherID, "n3"),
		"timing": o.Verify(&otherTiming, "n3"),
	} {
		if !errors.Is(err, ErrSignature) {
			t.Errorf("other %s: error is %v, expected ErrSignature", name, err)
		}
	}
}

func TestSaltDependsOnKeyNeighborhoodAndInterval(t *testing.T) {
	signer, _ := newSignedOutcome()
	other := Signer{Key: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))}
	salts := map[Salt]bool{
		signer.DeriveSalt(1, 1): true, signer.DeriveSalt(1, 2): true, signer.DeriveSalt(2, 1): true,
		other.DeriveSalt(1, 1): true,
	}
	if len(salts) != 4 {
		t.Errorf("%d distinct salts, expected 4", len(salts))
	}
}

func TestStoredFormRoundTrips(t *testing.T) {
	_, o := newSignedOutcome()
	if parsed, err := Parse(o.Neighborhood, o.Interval, o.Append(nil)); err != nil || parsed != o {
		t.Errorf("parsed %+v, %v; expected %+v", parsed, err, o)
	}
}

func FuzzParse(f *testing.F) {
	_, o := newSignedOutcome()
	f.Add(o.Append(nil))
	f.Add(o.Append(nil)[:EncodedSize-1])
	_, split := newOutcomeWithSubtotals()
	f.Add(split.Append(nil))
	o.Reason = 200
	f.Add(o.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := Parse(0, 0, data)
		if err == nil && (!bytes.HasPrefix(data, parsed.Append(nil)) ||
			parsed.Reason.Status() != parsed.Status) {
			t.Errorf("%x was parsed as %+v", data, parsed)
		}
	})
}

func TestIncludedHashOfEveryLengthFollowsSpecification(t *testing.T) {
	message, meterIDs := "\x00\x00\x00\x1afogsum/v1/outcome-included"+string(make([]byte, len(Salt{}))), []string{}
	for range 300 {
		if HashIncluded(Salt{}, slices.Values(meterIDs)) != sha256.Sum256([]byte(message)) {
			t.Fatalf("the hash of %d meter IDs differs from the specification", len(meterIDs))
		}
		message, meterIDs = message+"\x00\x00\x00\x03abc", append(meterIDs, "abc")
	}
}
