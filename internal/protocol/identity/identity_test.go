package identity

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/trust"
)

var (
	meterKey       = schemetest.Must(keys.Generate(rand.NewChaCha8([32]byte{1})))
	epochKey       = schemetest.Must(keys.Generate(rand.NewChaCha8([32]byte{2}))).Public()
	root           = trust.RootID{3}
	testDeployment = &deployment.Deployment{ID: []byte("0123456789abcdef")}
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
	signed := SignEpochKey(meterKey, testDeployment, 7, 2, epochKey, keys.SignatureRandomness{})
	checkEveryByteIsVerified(t, signed.Append(nil), func(data []byte) error {
		parsed, err := ParseEpochKey(data)
		return errors.Join(err, parsed.Verify(testDeployment, meterKey.Public()))
	})
	if signed.Verify(&deployment.Deployment{ID: []byte("other deployment")}, meterKey.Public()) == nil ||
		signed.Verify(&deployment.Deployment{ID: testDeployment.ID, Root: trust.NewSingleKeyRoot(trust.PublicKey{1})},
			meterKey.Public()) == nil ||
		signed.Verify(testDeployment, epochKey) == nil {
		t.Error("the key was accepted for another deployment, root or meter")
	}
}

func TestSignedKeyOutsideTheSubgroupIsRefused(t *testing.T) {
	for _, key := range []keys.Public{{}, {1}, {2}} {
		if NewRecord(meterKey, root, key).Verify(root) == nil ||
			SignEpochKey(meterKey, testDeployment, 7, 2, key, keys.SignatureRandomness{}).
				Verify(testDeployment, meterKey.Public()) == nil {
			t.Errorf("epoch key %s was accepted", key)
		}
	}
}

func BenchmarkVerifyEpochKey(b *testing.B) {
	signed := SignEpochKey(meterKey, testDeployment, 7, 2, epochKey, keys.SignatureRandomness{})
	for b.Loop() {
		schemetest.Must(0, signed.Verify(testDeployment, meterKey.Public()))
	}
}

func TestLegacyEpochKeyParsesAndAttestsNoRoot(t *testing.T) {
	legacy := EpochKey{Neighborhood: 7, Epoch: 2, Key: epochKey, IsLegacy: true}
	legacy.Signature = meterKey.Sign(slices.Concat([]byte("fogsum/v2/epoch-key\x00"), testDeployment.ID,
		[]byte{0, 0, 0, 7, 0, 2}, epochKey[:]), keys.SignatureRandomness{})
	parsed, err := ParseEpochKey(legacy.Append(nil))
	if err = errors.Join(err, parsed.VerifyLegacy(testDeployment, meterKey.Public())); err != nil || parsed != legacy {
		t.Errorf("parsed %+v with error %v, expected %+v", parsed, err, legacy)
	}
	if parsed.Verify(testDeployment, meterKey.Public()) == nil {
		t.Error("a signature without a root was accepted as an attestation")
	}
}
