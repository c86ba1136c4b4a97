// Package simhook is the one point at which a simulator, which runs thousands of
// meters in one process, changes how a meter computes. No hook changes a result.
// A real meter has the zero Hook, and code outside this module cannot name the type.
package simhook

import (
	"crypto/ed25519"

	"fogsum.example/fogsum/internal/crypto/scheme"
)

// Hook holds a simulator's replacements. Each field is optional.
type Hook struct {
	Accelerator Accelerator
	// SyncSlot is the slot field of roster downloads, by which a process that runs
	// many meters on one socket demultiplexes the replies.
	SyncSlot uint16
	// AcquireKeySetup orders the key agreements of meters that share a processor.
	// A meter that has downloaded its peers' keys calls it. After false, the meter
	// suspends that sync, and calls again at each Tick. It must not call the meter.
	AcquireKeySetup func(syncSlot uint16, isHolder bool) bool
}

// Accelerator shares public precomputation between the meters of a neighborhood.
type Accelerator interface {
	scheme.Accelerator
	// VerifySignature returns the result of ed25519.Verify.
	VerifySignature(key ed25519.PublicKey, message, signature []byte) bool
}

// VerifySignature returns the result of ed25519.Verify.
func (h *Hook) VerifySignature(key ed25519.PublicKey, message, signature []byte) bool {
	if h.Accelerator != nil {
		return h.Accelerator.VerifySignature(key, message, signature)
	}
	return ed25519.Verify(key, message, signature)
}
