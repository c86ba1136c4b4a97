package rostercache

import (
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// linkKeyBatchSize is the number of key agreements between two steps of the node.
const linkKeyBatchSize = 64

// Keyring derives the keys that a fog node shares with meters, and caches them in their Epoch.
type Keyring struct {
	Key          *keys.Private
	DeploymentID []byte
}

// DeriveLinkKey returns the key that this node shares with the owner of meterKey.
func (k Keyring) DeriveLinkKey(meterKey keys.Public) (keys.Symmetric, error) {
	secret, err := k.Key.Agree(meterKey)
	if err != nil {
		return keys.Symmetric{}, err
	}
	return wire.DeriveLinkKey(secret, k.DeploymentID, meterKey, k.Key.Public()), nil
}

// GetLinkKey returns the key that this node shares with the meter in slot, or nil if there is no such meter.
func (k Keyring) GetLinkKey(e *Epoch, slot int) *keys.Symmetric {
	if e == nil || slot >= len(e.linkKeys) {
		return nil
	}
	if e.linkKeys[slot] == (keys.Symmetric{}) {
		linkKey, err := k.DeriveLinkKey(e.Roster.Members[slot].Key)
		if err != nil {
			return nil
		}
		e.linkKeys[slot] = linkKey
	}
	return &e.linkKeys[slot]
}

// VerifyRelayed reports whether datagram has the relay tag of the meter in slot of e. It also accepts the former mesh
// key if that was replaced after formerSince, because the meters learn of a new route only during a collection.
func (k Keyring) VerifyRelayed(config *Config, e *Epoch, slot int, datagram []byte, formerSince time.Duration) bool {
	verify := func(key *keys.Symmetric) bool { return *key != keys.Symmetric{} && wire.Verify(datagram, key) }
	meterKey := e.Roster.Members[slot].Key
	e.relayKeys = append(e.relayKeys, make([]keys.Symmetric, max(len(e.linkKeys)-len(e.relayKeys), 0))...)
	if e.relayKeys[slot] == (keys.Symmetric{}) {
		e.relayKeys[slot] = k.deriveRelayKey(config.meshKey, meterKey)
	}
	return verify(&e.relayKeys[slot]) ||
		config.meshKeyChangedAt > formerSince && verify(new(k.deriveRelayKey(config.formerMeshKey, meterKey)))
}

// deriveRelayKey returns the zero value if meshKey is nil, or meterKey is invalid.
func (k Keyring) deriveRelayKey(meshKey *keys.Private, meterKey keys.Public) keys.Symmetric {
	if meshKey == nil {
		return keys.Symmetric{}
	}
	secret, err := meshKey.Agree(meterKey)
	if err != nil {
		return keys.Symmetric{}
	}
	return wire.DeriveRelayKey(secret, k.DeploymentID, meterKey, meshKey.Public())
}

// DeriveBatch derives up to linkKeyBatchSize link keys of e ahead of their first use, and reports whether it found any.
func (k Keyring) DeriveBatch(e *Epoch) (hasDerived bool) {
	for end := min(e.derivedCount+linkKeyBatchSize, len(e.linkKeys)); e.derivedCount < end; e.derivedCount++ {
		k.GetLinkKey(e, e.derivedCount)
		hasDerived = true
	}
	return hasDerived
}
