package identity

import (
	"encoding/binary"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

const (
	// EpochKeySize is the length in bytes of an encoded EpochKey.
	EpochKeySize = 1 + legacyEpochKeySize

	epochKeyFormat = 2
	epochKeyLabel  = "fogsum/v3/epoch-key\x00"

	legacyEpochKeySize  = 6 + keys.Size + len(keys.Signature{})
	legacyEpochKeyLabel = "fogsum/v2/epoch-key\x00"
)

// EpochKey is a meter's statement that Key is its X25519 key for one epoch. If the
// meter moves before that epoch, it uses Key in its new neighborhood instead.
//
// The signature also covers the root that the meter trusts. A meter that is older than
// enrollment records has no other way to attest it.
type EpochKey struct {
	Neighborhood uint32
	Epoch        uint16
	Key          keys.Public
	Signature    keys.Signature
	// IsLegacy marks a stored key of protocol version 2, which has no format byte and attests no root.
	IsLegacy bool
}

// SignEpochKey signs key with the long-term key identity. A fog node can ask for that any
// number of times, so a meter must supply fresh randomness.
func SignEpochKey(
	identity *keys.Private, d *deployment.Deployment, neighborhood uint32, epoch uint16, key keys.Public,
	randomness keys.SignatureRandomness,
) EpochKey {
	signed := EpochKey{Neighborhood: neighborhood, Epoch: epoch, Key: key}
	signed.Signature = identity.Sign(signed.encodeMessage(d), randomness)
	return signed
}

func (k EpochKey) appendFields(dst []byte) []byte {
	if !k.IsLegacy {
		dst = append(dst, epochKeyFormat)
	}
	dst = binary.BigEndian.AppendUint32(dst, k.Neighborhood)
	return append(binary.BigEndian.AppendUint16(dst, k.Epoch), k.Key[:]...)
}

func (k EpochKey) encodeMessage(d *deployment.Deployment) []byte {
	if k.IsLegacy {
		return k.appendFields(append([]byte(legacyEpochKeyLabel), d.ID...))
	}
	rootID := d.Root.ComputeID()
	return k.appendFields(slices.Concat([]byte(epochKeyLabel), d.ID, rootID[:]))
}

// Append appends the encoding that ParseEpochKey accepts.
func (k EpochKey) Append(dst []byte) []byte { return append(k.appendFields(dst), k.Signature[:]...) }

// ParseEpochKey decodes a signed epoch key. It does not check the signature.
func ParseEpochKey(data []byte) (EpochKey, error) {
	isLegacy := len(data) == legacyEpochKeySize
	if len(data) == EpochKeySize && data[0] == epochKeyFormat {
		data = data[1:]
	} else if !isLegacy {
		return EpochKey{}, fmt.Errorf("signed epoch key has %d bytes, expected %d in format %d",
			len(data), EpochKeySize, epochKeyFormat)
	}
	return EpochKey{
		Neighborhood: binary.BigEndian.Uint32(data), Epoch: binary.BigEndian.Uint16(data[4:]),
		Key: keys.Public(data[6:]), Signature: keys.Signature(data[6+keys.Size:]), IsLegacy: isLegacy,
	}, nil
}

// Verify checks that identity signed k and attested d.Root, and that Key is in the prime-order subgroup.
func (k EpochKey) Verify(d *deployment.Deployment, identity keys.Public) error {
	k.IsLegacy = false
	return k.verifySignature(d, identity)
}

// VerifyLegacy is Verify for a signature of protocol version 2, which attests no root.
func (k EpochKey) VerifyLegacy(d *deployment.Deployment, identity keys.Public) error {
	k.IsLegacy = true
	return k.verifySignature(d, identity)
}

func (k EpochKey) verifySignature(d *deployment.Deployment, identity keys.Public) error {
	if !identity.Verify(k.encodeMessage(d), k.Signature) {
		return fmt.Errorf("meter %s did not sign key %s for epoch %d of neighborhood %d under this deployment's root",
			identity, k.Key, k.Epoch, k.Neighborhood)
	}
	return k.Key.CheckSubgroup()
}
