package fleet

import (
	"fmt"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/reports"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// damageDatagram alters the meter's own ciphertexts or share in place, under valid tags, as a
// fault in its memory would.
func (m *simulatedMeter) damageDatagram(datagram []byte, action scenario.Action) error {
	var values, relayed [][]byte
	header, body, _ := wire.Split(datagram)
	if action == scenario.CorruptReports {
		for reporter, report := range m.listReporters(datagram) {
			if reporter != m {
				continue
			}
			if values = append(values, report.Payload); report.Relayed != nil {
				relayed = append(relayed, report.Relayed)
			}
		}
	} else if response, err := wire.ParseShareResponse(body); err == nil && header.Type == wire.TypeShareResponse {
		values = append(values, response.Value)
	}
	if len(values) == 0 {
		return nil
	}
	linkKey, relayKey, err := m.deriveTagKeys(datagram)
	if err != nil {
		return err
	}
	for _, value := range values {
		reports.DamageValue(value)
	}
	for _, report := range relayed {
		copy(report, wire.AppendTag(wire.StripTag(report), &relayKey))
	}
	if !wire.IsLinkLocal(datagram) {
		copy(datagram, wire.AppendTag(wire.StripTag(datagram), &linkKey))
	}
	return nil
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
