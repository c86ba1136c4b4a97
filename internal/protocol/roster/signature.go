package roster

import (
	"crypto/ed25519"
	"errors"
	"fmt"
)

// Domain separation labels of signatures and hashes.
const (
	headerSignatureLabel = "fogsum/v1/roster"
	routeSignatureLabel  = "fogsum/v1/route"
	committeeRankLabel   = "fogsum/v1/committee-rank"
	committeeHashLabel   = "fogsum/v1/committee"
	metadataHashLabel    = "fogsum/v1/roster-metadata"
	peersHashLabel       = "fogsum/v2/peers"
	contextLabel         = "fogsum/v1/epoch-context"
)

// ErrSignature means that a roster or route was altered, or was signed by
// another key or for another deployment.
var ErrSignature = errors.New("signature is not valid for this deployment")

// labelMessage returns label || 0x00 || parts.
func labelMessage(label string, parts ...[]byte) []byte {
	message := append([]byte(label), 0)
	for _, part := range parts {
		message = append(message, part...)
	}
	return message
}

func signMessage(key ed25519.PrivateKey, label string, deploymentID, fields []byte) ([]byte, error) {
	if len(key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("signing key has %d bytes, expected %d", len(key), ed25519.PrivateKeySize)
	}
	return ed25519.Sign(key, labelMessage(label, deploymentID, fields)), nil
}

func isSignatureValid(key []byte, label string, deploymentID, fields, signature []byte) bool {
	return len(key) == ed25519.PublicKeySize &&
		ed25519.Verify(key, labelMessage(label, deploymentID, fields), signature)
}

func appendSignature(dst, signature []byte) ([]byte, error) {
	if len(signature) != ed25519.SignatureSize {
		return nil, fmt.Errorf("signature has %d bytes, expected %d", len(signature), ed25519.SignatureSize)
	}
	return append(dst, signature...), nil
}
