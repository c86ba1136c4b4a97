package fleet

import (
	"fmt"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/reports"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// damageDatagram returns datagram with the meter's own ciphertexts or share altered, under valid tags, as a fault in
// its memory would.
func (m *simulatedMeter) damageDatagram(datagram []byte, action scenario.Action) ([]byte, error) {
	linkKey, relayKey, err := m.deriveTagKeys(datagram)
	damagedType := wire.TypeShareResponse
	if action == scenario.CorruptReports {
		damagedType = wire.TypeReport
	}
	damaged, isChanged := reports.DamageOwnValues(datagram, damagedType, &relayKey, m.neighborhood.getPayloadSize)
	switch {
	case !isChanged:
		return datagram, nil
	case wire.IsLinkLocal(datagram):
		return damaged, err
	}
	return wire.AppendTag(damaged, &linkKey), err
}

// deriveTagKeys returns the key of a routed datagram's tag, and that of the meter's relayed reports.
func (m *simulatedMeter) deriveTagKeys(datagram []byte) (linkKey, relayKey keys.Symmetric, err error) {
	key, err := keys.NewPrivate(m.keySeed[:])
	if err != nil {
		return linkKey, relayKey, err
	}
	route, err := roster.ParseRoute(m.route)
	if err != nil {
		return linkKey, relayKey, err
	}
	deploymentID := m.shard.fleet.Deployment.ID
	secret, err := key.Agree(route.MeshKey)
	relayKey = wire.DeriveRelayKey(secret, deploymentID, key.Public(), route.MeshKey)
	if err != nil || wire.IsLinkLocal(datagram) {
		return linkKey, relayKey, err
	}
	for _, replica := range route.Replicas {
		secret, err = key.Agree(replica.Key)
		linkKey = wire.DeriveLinkKey(secret, deploymentID, key.Public(), replica.Key)
		if err != nil || wire.Verify(datagram, &linkKey) {
			return linkKey, relayKey, err
		}
	}
	return linkKey, relayKey, fmt.Errorf("the destination is not among the %d initial replicas", len(route.Replicas))
}
