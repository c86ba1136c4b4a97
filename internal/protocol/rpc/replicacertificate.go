package rpc

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
)

const replicaCertificateLabel = "fogsum/v1/replica-certificate\x00"

func (c *ReplicaCertificate) encodeSignedFields(deploymentID []byte) []byte {
	message := append([]byte(replicaCertificateLabel), deploymentID...)
	message = binary.BigEndian.AppendUint32(message, c.Neighborhood)
	message = binary.BigEndian.AppendUint64(message, c.ConfigVersion)
	message = binary.BigEndian.AppendUint64(message, c.Fence)
	message = binary.BigEndian.AppendUint32(message, c.Node)
	return append(message, c.RpcAddress...)
}

// Sign sets the signature of c.
func (c *ReplicaCertificate) Sign(deploymentID []byte, key ed25519.PrivateKey) {
	c.Signature = ed25519.Sign(key, c.encodeSignedFields(deploymentID))
}

// IsValidFor reports whether c names node, and one of publicKeys has signed it. c may be nil.
func (c *ReplicaCertificate) IsValidFor(node uint32, deploymentID []byte, publicKeys [][]byte) bool {
	return c != nil && c.Node == node && slices.ContainsFunc(publicKeys, func(key []byte) bool {
		return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, c.encodeSignedFields(deploymentID), c.Signature)
	})
}
