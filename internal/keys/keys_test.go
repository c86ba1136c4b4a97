package keys

import (
	"bytes"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var lowOrderKeys = []string{
	"0000000000000000000000000000000000000000000000000000000000000000",
	"0100000000000000000000000000000000000000000000000000000000000000",
	"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
	"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"0100000000000000000000000000000000000000000000000000000000000080",
}

func drawBytes(random *rand.ChaCha8, length int) []byte {
	data := make([]byte, length)
	_, _ = random.Read(data)
	return data
}

// drawKeys returns a private key and arbitrary peers: half of them are on the
// twist, and half have the unused top bit set.
func drawKeys(tb testing.TB, random *rand.ChaCha8, peerCount int) (*Private, []Public) {
	key, err := Generate(random)
	if err != nil {
		tb.Fatal(err)
	}
	peers := make([]Public, peerCount)
	for index := range peers {
		peers[index] = Public(drawBytes(random, Size))
	}
	return key, peers
}

func computeStandardMAC(key *Symmetric, message []byte) []byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write(message)
	return mac.Sum(nil)
}

func TestSymmetricPrimitivesMatchStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	for length := range 400 {
		key, message := Symmetric(drawBytes(random, Size)), drawBytes(random, length)
		expected := computeStandardMAC(&key, message)
		if sum := key.ComputePRF(message); !bytes.Equal(sum[:], expected) {
			t.Fatalf("ComputePRF differs from crypto/hmac for %d bytes", length)
		}
		if !key.VerifyTag(message, Tag(expected)) || key.VerifyTag(append(message, 0), Tag(expected)) {
			t.Fatalf("VerifyTag is wrong for %d bytes", length)
		}
		expected, err := hkdf.Key(sha256.New, key[:], nil, "label\x00"+string(message), length)
		if err != nil || !bytes.Equal(Secret(key).DeriveBytes("label", message, length), expected) {
			t.Fatalf("DeriveBytes differs from crypto/hkdf for %d bytes, error %v", length, err)
		}
	}
}

func TestAgreeAllMatchesAgree(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	for peerCount := range 70 {
		key, peers := drawKeys(t, random, peerCount)
		peers = append(peers, Public(bytes.Repeat([]byte{0xff}, Size)), Public{9}, key.Public())
		secrets, err := key.AgreeAll(peers[:peerCount+peerCount%4])
		if err != nil || len(secrets) != peerCount+peerCount%4 {
			t.Fatalf("AgreeAll returned %d secrets, error %v", len(secrets), err)
		}
		for index, secret := range secrets {
			if expected, err := key.Agree(peers[index]); err != nil || secret != expected {
				t.Fatalf("secret %d of %d differs from Agree, error %v", index, len(secrets), err)
			}
		}
	}
}

func TestLowOrderKeysAreRefused(t *testing.T) {
	key, peers := drawKeys(t, rand.NewChaCha8([32]byte{3}), 30)
	for index, text := range lowOrderKeys {
		var peer Public
		if err := peer.UnmarshalText([]byte(text)); err != nil {
			t.Fatal(err)
		}
		_, agreeErr := key.Agree(peer)
		_, agreeAllErr := key.AgreeAll(slices.Insert(slices.Clone(peers), 3*index, peer))
		for _, err := range []error{peer.Validate(), agreeErr, agreeAllErr} {
			if err == nil || !strings.Contains(err.Error(), text) {
				t.Errorf("error = %v, expected one that names %s", err, text)
			}
		}
	}
	public := key.Public()
	if err := public.Validate(); err != nil {
		t.Error(err)
	}
	if public[Size-1] |= 0x80; public.Validate() == nil {
		t.Error("Validate accepted a second encoding of a valid key")
	}
}

func BenchmarkSymmetric(b *testing.B) {
	key, message := Symmetric{1}, make([]byte, 100)
	for _, benchmark := range []struct {
		name      string
		operation func()
	}{
		{"ComputeTag", func() { key.ComputeTag(message[:45]) }},
		{"crypto_hmac", func() { computeStandardMAC(&key, message[:45]) }},
		{"DeriveKey", func() { Secret(key).DeriveKey("fogsum/v1/pad", message) }},
		{"crypto_hkdf", func() { _, _ = hkdf.Key(sha256.New, key[:], nil, "fogsum/v1/pad\x00"+string(message), Size) }},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				benchmark.operation()
			}
		})
	}
}

func BenchmarkAgreeAll(b *testing.B) {
	for _, peerCount := range []int{1, 3, 64, 500} {
		b.Run(fmt.Sprint(peerCount), func(b *testing.B) {
			key, peers := drawKeys(b, rand.NewChaCha8([32]byte{4}), peerCount)
			expected, _ := key.Agree(peers[0])
			for b.Loop() {
				if secrets, err := key.AgreeAll(peers); err != nil || secrets[0] != expected {
					b.Fatalf("AgreeAll differs from Agree, error %v", err)
				}
			}
		})
	}
}
