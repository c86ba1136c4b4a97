package identity

import (
	"encoding/binary"
	"fmt"

	"fogsum.example/fogsum/internal/crypto/keys"
)

const (
	// EpochKeySize is the length in bytes of an encoded EpochKey.
	EpochKeySize = 6 + keys.Size + len(keys.Signature{})

	epochKeyLabel = "fogsum/v2/epoch-key\x00"
)

// EpochKey is a meter's statement that Key is its X25519 key for one epoch. If the
// meter moves before that epoch, it uses Key in its new neighborhood instead.
type EpochKey struct {
	Neighborhood uint32
	Epoch        uint16
	Key          keys.Public
	Signature    keys.Signature
}

// SignEpochKey signs key with the long-term key identity.
func SignEpochKey(
	identity *keys.Private, deploymentID []byte, neighborhood uint32, epoch uint16, key keys.Public,
) EpochKey {
	signed := EpochKey{Neighborhood: neighborhood, Epoch: epoch, Key: key}
	signed.Signature = identity.Sign(signed.encodeMessage(deploymentID))
	return signed
}

func (k EpochKey) appendFields(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(dst, k.Neighborhood)
	return append(binary.BigEndian.AppendUint16(dst, k.Epoch), k.Key[:]...)
}

func (k EpochKey) encodeMessage(deploymentID []byte) []byte {
	return k.appendFields(append([]byte(epochKeyLabel), deploymentID...))
}

// Append appends the EpochKeySize bytes that ParseEpochKey accepts.
func (k EpochKey) Append(dst []byte) []byte { return append(k.appendFields(dst), k.Signature[:]...) }

// ParseEpochKey decodes a signed epoch key. It does not check the signature.
func ParseEpochKey(data []byte) (EpochKey, error) {
	if len(data) != EpochKeySize {
		return EpochKey{}, fmt.Errorf("signed epoch key has %d bytes, expected %d", len(data), EpochKeySize)
	}
	return EpochKey{
		Neighborhood: binary.BigEndian.Uint32(data), Epoch: binary.BigEndian.Uint16(data[4:]),
		Key: keys.Public(data[6:]), Signature: keys.Signature(data[6+keys.Size:]),
	}, nil
}

// Verify checks that identity signed k, and that Key is in the prime-order subgroup.
func (k EpochKey) Verify(deploymentID []byte, identity keys.Public) error {
	if !identity.Verify(k.encodeMessage(deploymentID), k.Signature) {
		return fmt.Errorf("meter %s did not sign key %s for epoch %d of neighborhood %d",
			identity, k.Key, k.Epoch, k.Neighborhood)
	}
	return k.Key.CheckSubgroup()
}
