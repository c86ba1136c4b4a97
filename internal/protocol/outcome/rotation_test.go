package outcome

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/trust"
)

func TestPreviousKeyVerifiesUntilItsRevocation(t *testing.T) {
	previous, current := ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, 32))
	d := &deployment.Deployment{
		Timing: deployment.DefaultTiming(), CenterSigningKey: deployment.Hex(current.Public().(ed25519.PublicKey)),
	}
	d.PreviousCenterKeys = []deployment.PreviousCenterKeys{
		{SigningKey: trust.GetPublicKey(previous), RevokedAt: d.Timing.StartTime(100)},
	}
	signer, ids := Signer{
		Deployment: d, Key: current, PreviousKeys: []ed25519.PrivateKey{previous},
	}, []string{"a", "b", "c", "d", "e"}
	for _, c := range []struct {
		serial   uint16
		interval uint32
		expected error
	}{{0, 100, nil}, {0, 101, ErrSignature}, {1, 100, nil}, {1, 101, nil}} {
		o := Outcome{
			Interval: c.interval, Status: Published, ReportedCount: 5, EnrolledCount: 5,
		}
		signer.SelectKey(c.serial).Sign(&o, "elm", slices.Values(ids))
		if err := o.Verify(d, "elm"); !errors.Is(err, c.expected) {
			t.Errorf("%+v: error is %v", c, err)
		}
		if HashIncluded(signer.FindSalt(&o, ids), slices.Values(ids)) != o.IncludedHash {
			t.Errorf("%+v: FindSalt does not return the salt of the signed list", c)
		}
	}
}
