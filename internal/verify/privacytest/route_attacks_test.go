package privacytest

// The attacker has stolen the center's signing key. Each attack succeeds if the victim
// still sends to the attacker's node after the key has been replaced.

import (
	"crypto/ed25519"
	"math"
	"net/netip"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/trust"
)

const attackerNode = 666

// forgeRoute signs a route of the highest version with the center's current key.
func (f *fixture) forgeRoute(claimedSerial uint16) []byte {
	route := roster.Route{
		Neighborhood: homeNeighborhood, KeySerial: claimedSerial, Version: math.MaxUint32,
		Replicas: []roster.Endpoint{
			{Node: attackerNode, Address: netip.AddrPortFrom(netip.IPv6Loopback(), 1), Key: f.fogKey.Public()},
		},
	}
	f.requireNoError(route.Sign(f.deployment.ID, f.centerSigningKey))
	return schemetest.Must(route.MarshalBinary())
}

// replaceSigningKey rotates and revokes the center's key. Running meters keep their deployment file.
func (f *fixture) replaceSigningKey() {
	rotated := *f.deployment
	rotated.PreviousCenterKeys = []deployment.PreviousCenterKeys{{
		SigningKey: trust.GetPublicKey(f.centerSigningKey), AgreementKey: rotated.CenterAgreementKey,
		PaillierKey: rotated.CenterPaillierKey, RevokedAt: f.now.Wall,
	}}
	f.centerSigningKey = ed25519.NewKeyFromSeed(f.generateKey().Bytes())
	rotated.CenterSigningKey = deployment.Hex(f.centerSigningKey[ed25519.SeedSize:])
	f.deployment = &rotated
}

func (f *fixture) startEpochWithNewSigningKey() {
	f.replaceSigningKey()
	spec := f.makeSpec(f.listMembers())
	spec.Epoch, spec.Version, spec.FirstInterval = 2, 2, targetInterval
	f.startEpoch(spec)
}

func (f *fixture) checkVictimRoute() (*int64, int64) {
	victim := f.getVictim()
	victim.outbox = nil
	f.recordReading(victim, targetInterval)
	if len(victim.outbox) == 0 {
		f.t.Fatal("the victim sent no datagram")
	}
	return reportSuccess(victim.outbox[0].Node == attackerNode)
}

// blockRoutesUntilRotation lets the victim learn the next key and its route from a sync.
func blockRoutesUntilRotation(f *fixture) (*int64, int64) {
	f.startEpoch(f.makeSpec(f.addDevices(6, 0)))
	f.requireNoError(f.getVictim().meter.UpdateRoute(f.forgeRoute(0)))
	f.startEpochWithNewSigningKey()
	return f.checkVictimRoute()
}

// blockConfiguredRoute cuts the victim off, so that it gets the next key and route as files.
func blockConfiguredRoute(claimedSerial uint16) attackFunc {
	return func(f *fixture) (*int64, int64) {
		f.startEpoch(f.makeSpec(f.addDevices(6, 0)))
		_ = f.getVictim().meter.UpdateRoute(f.forgeRoute(claimedSerial)) // An error is a refusal.
		f.replaceSigningKey()
		f.rebootMeters(homeNeighborhood)
		return f.checkVictimRoute()
	}
}

// replaceRouteAfterRotation uses the key while the victim still holds an epoch that has it.
func replaceRouteAfterRotation(f *fixture) (*int64, int64) {
	f.startEpoch(f.makeSpec(f.addDevices(6, 0)))
	forged := f.forgeRoute(0)
	f.startEpochWithNewSigningKey()
	f.requireNoError(f.getVictim().meter.UpdateRoute(forged))
	return f.checkVictimRoute()
}

// A move during a rotation leaves a meter with a route under a key that its neighborhood does not use yet.
func TestRouteUnderTheRostersKeyReplacesOneUnderALaterKey(t *testing.T) {
	f := newFixture(t, scheme.ElGamal)
	f.startEpoch(f.makeSpec(f.addDevices(6, 0)))
	route := f.forgeRoute(0)
	f.replaceSigningKey()
	f.deployment.PreviousCenterKeys[0].RevokedAt = time.Time{}
	f.rebootMeters(homeNeighborhood)
	f.requireNoError(f.getVictim().meter.UpdateRoute(route))
	if isReplaced, _ := f.checkVictimRoute(); isReplaced == nil {
		t.Error("the meter kept the route of serial 1")
	}
}

// blockRoutesByForgedRoster has the authority's key instead. Its roster names the attacker's
// key as the center's next one.
func blockRoutesByForgedRoster(f *fixture) (*int64, int64) {
	f.startEpoch(f.makeSpec(f.addDevices(6, 0)))
	spec := f.makeSpec(f.listMembers())
	spec.Epoch, spec.Version, spec.FirstInterval = 2, 2, targetInterval
	genuine, genuineKey := f.deployment, f.centerSigningKey
	f.replaceSigningKey()
	f.signRoster(buildRoster(spec), f.authorityKey).deliverRoster()
	f.requireNoError(f.getVictim().meter.UpdateRoute(f.forgeRoute(1)))
	f.deployment, f.centerSigningKey = genuine, genuineKey
	f.signSpec(spec, f.issueCertificate(2, nil, f.authorityKey)).deliverRoster()
	return f.checkVictimRoute()
}
