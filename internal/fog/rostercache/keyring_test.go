package rostercache

import (
	"crypto/rand"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func TestFormerMeshKeyIsAcceptedOnlySoonAfterAChangeOfReplicas(t *testing.T) {
	const changedAt = time.Hour
	generateKey := func() *keys.Private { return schemetest.Must(keys.Generate(rand.Reader)) }
	newConfig := func(meshKey *keys.Private, keySerial uint16) *Config {
		route := &roster.Route{MeshKey: meshKey.Public(), KeySerial: keySerial}
		return &Config{Route: route, SyncServer: &rostersync.Server{}, meshKey: meshKey}
	}
	keyring, meterKey, formerKey, currentKey := Keyring{}, generateKey().Public(), generateKey(), generateKey()
	for name, c := range map[string]struct {
		taggingKey  *keys.Private
		keySerial   uint16
		formerSince time.Duration
		isAccepted  bool
	}{
		"current key":          {currentKey, 0, changedAt, true},
		"former key":           {formerKey, 0, changedAt - 1, true},
		"expired former key":   {formerKey, 0, changedAt, false},
		"new keys of a center": {formerKey, 1, -1, false},
		"other key":            {generateKey(), 0, -1, false},
	} {
		changed, latest := newConfig(currentKey, c.keySerial), newConfig(currentKey, c.keySerial)
		changed.Inherit(newConfig(formerKey, 0), changedAt)
		latest.Inherit(changed, 2*changedAt)
		e := &Epoch{Roster: &roster.Roster{}, linkKeys: make([]keys.Symmetric, 1)}
		e.Roster.Members = []roster.Member{{Key: meterKey}}
		untagged := wire.AppendHeader(nil, wire.Header{Type: wire.TypeReport})
		datagram := wire.AppendTag(untagged, new(keyring.deriveRelayKey(c.taggingKey, meterKey)))
		if isAccepted := keyring.VerifyRelayed(latest, e, 0, datagram, c.formerSince); isAccepted != c.isAccepted {
			t.Errorf("%s: VerifyRelayed returns %t, expected %t", name, isAccepted, c.isAccepted)
		}
	}
}
