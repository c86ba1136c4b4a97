package keys

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

var lowOrderEncodings = []string{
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

func TestKeyAgreementMatchesStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	_, peers := drawKeys(t, random, 60)
	peers = append(peers, Public(bytes.Repeat([]byte{0xff}, Size)), Public{9})
	onCurve := slices.DeleteFunc(slices.Clone(peers), func(peer Public) bool {
		return len(buildTables([]Public{peer})) == 0
	})
	if len(onCurve) < len(peers)/4 {
		t.Fatalf("only %d of %d peers have a table", len(onCurve), len(peers))
	}
	compareAgreements(t, random, onCurve)
	compareAgreements(t, random, append(peers, Public{2})) // 2 is on the twist.
}

func compareAgreements(t *testing.T, random *rand.ChaCha8, peers []Public) {
	var tables PeerTables
	for callCount := range 20 {
		encoded := drawBytes(random, Size)
		if callCount >= 18 {
			encoded = bytes.Repeat([]byte{byte(18 - callCount)}, Size)
		}
		key, _ := NewPrivate(encoded)
		standardKey, _ := ecdh.X25519().NewPrivateKey(encoded)
		secrets, err := tables.AgreeAll(key, peers)
		if err != nil || key.Public() != Public(standardKey.PublicKey().Bytes()) {
			t.Fatalf("public key differs from crypto/ecdh, or AgreeAll returned %v", err)
		}
		for index, peer := range peers {
			standardPeer, _ := ecdh.X25519().NewPublicKey(peer[:])
			if expected, _ := standardKey.ECDH(standardPeer); !bytes.Equal(secrets[index][:], expected) {
				t.Fatalf("call %d: secret %d differs from crypto/ecdh", callCount, index)
			}
		}
	}
}

func TestTablesExistOnlyWhileTheyAreReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tables PeerTables
		peers := []Public{{9}}
		if tables.getTables(peers) != nil || tables.getTables(peers) == nil {
			t.Error("expected tables from the second call on")
		}
		time.Sleep(2 * tableIdleTimeout)
		if tables.getTables(peers) != nil || tables.getTables([]Public{{10}}) != nil {
			t.Error("expected no tables after the idle timeout, or for other peers")
		}
	})
}

func TestLowOrderKeysAreRefused(t *testing.T) {
	key, peers := drawKeys(t, rand.NewChaCha8([32]byte{3}), 30)
	for index, text := range lowOrderEncodings {
		var peer Public
		if err := peer.UnmarshalText([]byte(text)); err != nil {
			t.Fatal(err)
		}
		_, agreeErr := key.Agree(peer)
		var tables PeerTables
		withPeer := slices.Insert(slices.Clone(peers), 3*index, peer)
		tables.getTables(withPeer)
		_, agreeAllErr := tables.AgreeAll(key, withPeer)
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

func BenchmarkAgree(b *testing.B) {
	key, _ := drawKeys(b, rand.NewChaCha8([32]byte{4}), 0)
	standardKey, _ := ecdh.X25519().NewPrivateKey(key.Bytes())
	b.Run("Agree", func(b *testing.B) {
		for b.Loop() {
			_, _ = key.Agree(key.Public())
		}
	})
	b.Run("crypto_ecdh", func(b *testing.B) {
		for b.Loop() {
			_, _ = standardKey.ECDH(standardKey.PublicKey())
		}
	})
}
