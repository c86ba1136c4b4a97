package verifier_test

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/verifier"
)

func TestCacheHitNeedsTheSameBytesAndDeployment(t *testing.T) {
	f := metertest.New(metertest.Options{})
	v, encoded := verifier.Verifier{Deployment: f.Deployment, Cache: &verifier.Cache{}}, f.GetEpoch().Header.Encoded
	if first := metertest.Must(v.VerifyHeader(encoded)); metertest.Must(v.VerifyHeader(bytes.Clone(encoded))) != first {
		t.Error("the same header was verified twice")
	}
	forged := bytes.Clone(encoded)
	forged[len(forged)-1] ^= 1
	for range 2 {
		if _, err := v.VerifyHeader(forged); err == nil {
			t.Error("a header with a flipped bit was accepted")
		}
	}
	other := *f.Deployment
	other.ID, v.Deployment = []byte("fedcba9876543210"), &other
	if _, err := v.VerifyHeader(encoded); err == nil {
		t.Error("the header of another deployment was accepted")
	}
}

func TestCachedRouteIsVerifiedAgainForOtherKeys(t *testing.T) {
	f := metertest.NewUnenrolled(metertest.Options{})
	v, route := verifier.Verifier{Deployment: f.Deployment, Cache: &verifier.Cache{}}, f.GetNeighborhood().Route
	metertest.Must(0, v.VerifyRoute(route, []ed25519.PublicKey{[]byte(f.Deployment.CenterSigningKey)}))
	if v.VerifyRoute(route, nil) == nil {
		t.Error("a route was accepted without a signing key")
	}
}
