package wire

// A multicast datagram is header || body || sender || signature. Meters share no key
// that could authenticate it, so the sending fog node signs it.

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
)

const (
	multicastSenderSize = 16
	// MulticastOverhead is the length in bytes of a multicast datagram with an empty body.
	MulticastOverhead = HeaderSize + multicastSenderSize + ed25519.SignatureSize

	multicastKeyLabel       = "fogsum/v2/multicast-key"
	multicastSignatureLabel = "fogsum/v2/multicast\x00"
)

// MulticastSender names a fog node, and orders its multicast datagrams.
type MulticastSender struct {
	Node        uint32
	Counter     uint32
	Incarnation uint64
}

// IsAfter reports whether s was sent after other, which is from the same node.
func (s MulticastSender) IsAfter(other MulticastSender) bool {
	return s.Incarnation > other.Incarnation || s.Incarnation == other.Incarnation && s.Counter > other.Counter
}

// DeriveSigningKey returns the key with which a fog node signs multicast datagrams.
func DeriveSigningKey(fogKey *keys.Private) ed25519.PrivateKey {
	secret := keys.Secret(fogKey.Bytes())
	seed := secret.DeriveKey(multicastKeyLabel, nil)
	return ed25519.NewKeyFromSeed(seed[:])
}

// SignMulticast returns a complete multicast datagram.
func SignMulticast(
	header Header, body []byte, sender MulticastSender, deploymentID []byte, key ed25519.PrivateKey,
) []byte {
	data := binary.BigEndian.AppendUint32(append(AppendHeader(nil, header), body...), sender.Node)
	data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(data, sender.Incarnation), sender.Counter)
	return append(data, ed25519.Sign(key, Multicast{signed: data}.GetSignedMessage(deploymentID))...)
}

// Multicast is a multicast datagram whose signature has not been verified.
type Multicast struct {
	Body      []byte
	Sender    MulticastSender
	Signature []byte
	signed    []byte
}

// ParseMulticast splits a datagram whose header has MulticastSlot.
func ParseMulticast(datagram []byte) (Multicast, error) {
	if len(datagram) < MulticastOverhead {
		return Multicast{}, ErrSize
	}
	signed := datagram[:len(datagram)-ed25519.SignatureSize]
	sender := signed[len(signed)-multicastSenderSize:]
	return Multicast{
		Body: signed[HeaderSize : len(signed)-multicastSenderSize], Signature: datagram[len(signed):], signed: signed,
		Sender: MulticastSender{
			Node: binary.BigEndian.Uint32(sender), Incarnation: binary.BigEndian.Uint64(sender[4:]),
			Counter: binary.BigEndian.Uint32(sender[12:]),
		},
	}, nil
}

// GetSignedMessage returns the message that Signature signs.
func (m Multicast) GetSignedMessage(deploymentID []byte) []byte {
	return slices.Concat([]byte(multicastSignatureLabel), deploymentID, m.signed)
}
