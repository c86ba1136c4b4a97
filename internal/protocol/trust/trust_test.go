package trust

import (
	"crypto/ed25519"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"
)

var notAfter = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func makeKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{seed}, ed25519.SeedSize))
}

func makeRoot(t *testing.T, threshold int, seeds ...byte) Root {
	t.Helper()
	var keys []PublicKey
	for _, seed := range seeds {
		keys = append(keys, GetPublicKey(makeKey(seed)))
	}
	root, err := NewRoot(threshold, keys...)
	if err != nil {
		t.Fatal(err)
	}
	return root
}

func issueCertificate(t *testing.T, root Root, seeds ...byte) Certificate {
	t.Helper()
	c := Certificate{Serial: 7, NotAfter: notAfter, Key: GetPublicKey(makeKey(9))}
	for _, seed := range seeds {
		if err := c.Sign(root, makeKey(seed)); err != nil {
			t.Fatal(err)
		}
	}
	return c
}

func TestVerify(t *testing.T) {
	root := makeRoot(t, 2, 1, 2, 3)
	repeated := issueCertificate(t, root, 1)
	repeated.Signatures = slices.Repeat(repeated.Signatures, 2)
	for name, c := range map[string]struct {
		certificate Certificate
		expiry      time.Time
		expected    error
	}{
		"two holders":        {issueCertificate(t, root, 3, 1), notAfter, nil},
		"three holders":      {issueCertificate(t, root, 2, 3, 1), notAfter, nil},
		"one holder, twice":  {issueCertificate(t, root, 1, 1), notAfter, ErrWrongRoot},
		"repeated signature": {repeated, notAfter, ErrWrongRoot},
		"another threshold":  {issueCertificate(t, makeRoot(t, 1, 1, 2, 3), 1, 2), notAfter, ErrWrongRoot},
		"later roster":       {issueCertificate(t, root, 1, 2), notAfter.Add(time.Second), ErrExpired},
	} {
		if err := c.certificate.Verify(root, c.expiry); !errors.Is(err, c.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, c.expected)
		}
	}
	if unsigned := issueCertificate(t, root); unsigned.Verify(Root{}, notAfter) == nil {
		t.Error("the zero Root accepts a certificate without signatures")
	}
}

func TestEveryEncodedBitIsAuthenticated(t *testing.T) {
	root := makeRoot(t, 2, 1, 2, 3)
	certificate := issueCertificate(t, root, 1, 2)
	encoded := certificate.Append(nil)
	decoded, rest, err := CutCertificate(append(slices.Clone(encoded), 42))
	if err != nil || !reflect.DeepEqual(decoded, certificate) || !slices.Equal(rest, []byte{42}) {
		t.Fatalf("decoded %+v, rest %v, error %v; expected %+v", decoded, rest, err, certificate)
	}
	for bit := range 8 * len(encoded) {
		altered := slices.Clone(encoded)
		altered[bit/8] ^= 1 << (bit % 8)
		if c, _, err := CutCertificate(altered); err == nil && c.Verify(root, time.Unix(0, 0)) == nil {
			t.Errorf("the certificate verifies with bit %d inverted", bit)
		}
		if _, _, err := CutCertificate(encoded[:bit/8]); err == nil {
			t.Errorf("the first %d bytes decode", bit/8)
		}
	}
}

func TestNewRootRejectsRepeatedKey(t *testing.T) {
	if _, err := NewRoot(2, GetPublicKey(makeKey(1)), GetPublicKey(makeKey(1))); err == nil {
		t.Error("one key counts as two holders")
	}
}
