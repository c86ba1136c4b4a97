package identity

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/trust"
)

var (
	meterKey     = schemetest.Must(keys.Generate(rand.NewChaCha8([32]byte{1})))
	epochKey     = schemetest.Must(keys.Generate(rand.NewChaCha8([32]byte{2}))).Public()
	root         = trust.RootID{3}
	deploymentID = []byte("0123456789abcdef")
)

// checkEveryByteIsVerified checks that verify accepts data, and no alteration of it.
func checkEveryByteIsVerified(t *testing.T, data []byte, verify func([]byte) error) {
	if err := verify(data); err != nil {
		t.Fatal(err)
	}
	for offset := range data {
		altered := slices.Clone(data)
		altered[offset] ^= 1 << (offset % 8)
		if verify(altered) == nil || verify(data[:offset]) == nil {
			t.Errorf("a change or truncation at byte %d was accepted", offset)
		}
	}
}

func TestRecord(t *testing.T) {
	record := NewRecord(meterKey, root, epochKey)
	checkEveryByteIsVerified(t, record.Append(nil), func(data []byte) error {
		parsed, err := ParseRecord(data)
		return errors.Join(err, parsed.Verify(root))
	})
	var parsed Record
	if err := parsed.UnmarshalText(schemetest.Must(record.MarshalText())); err != nil || parsed != record {
		t.Errorf("the text form decodes to %s with error %v, expected %s", parsed, err, record)
	}
	if err := record.Verify(trust.RootID{4}); !errors.Is(err, ErrWrongRoot) {
		t.Errorf("error is %v, expected ErrWrongRoot", err)
	}
}

func TestEpochKey(t *testing.T) {
	signed := SignEpochKey(meterKey, deploymentID, 7, 2, epochKey)
	checkEveryByteIsVerified(t, signed.Append(nil), func(data []byte) error {
		parsed, err := ParseEpochKey(data)
		return errors.Join(err, parsed.Verify(deploymentID, meterKey.Public()))
	})
	if signed.Verify([]byte("other deployment"), meterKey.Public()) == nil ||
		signed.Verify(deploymentID, epochKey) == nil {
		t.Error("the key was accepted for another deployment or meter")
	}
}

func TestSignedKeyOutsideTheSubgroupIsRefused(t *testing.T) {
	for _, key := range []keys.Public{{}, {1}, {2}} {
		if NewRecord(meterKey, root, key).Verify(root) == nil ||
			SignEpochKey(meterKey, deploymentID, 7, 2, key).Verify(deploymentID, meterKey.Public()) == nil {
			t.Errorf("epoch key %s was accepted", key)
		}
	}
}

func BenchmarkVerifyEpochKey(b *testing.B) {
	signed := SignEpochKey(meterKey, deploymentID, 7, 2, epochKey)
	for b.Loop() {
		schemetest.Must(0, signed.Verify(deploymentID, meterKey.Public()))
	}
}
