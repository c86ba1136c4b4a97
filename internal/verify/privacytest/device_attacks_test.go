package privacytest

// Attacks through a meter's identity, clock, supply and storage.

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"time"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/meter"
)

// reportSuccess is the result of an attack whose goal is not a secret.
func reportSuccess(hasSucceeded bool) (*int64, int64) {
	if hasSucceeded {
		return new(int64(1)), 1
	}
	return nil, 1
}

// hideWrongRoot has the victim pin the operator's root, with which the operator can read
// it. To stay unnoticed, the victim must also count in the genuine totals.
func hideWrongRoot(f *fixture) (*int64, int64) {
	genuine, altered := f.deployment, *f.deployment
	altered.Root = trust.NewSingleKeyRoot(trust.GetPublicKey(f.centerSigningKey))
	f.deployment = &altered
	f.addDevices(1, 0)
	f.deployment = genuine
	f.addDevices(meterCount-1, 0)
	if f.getVictim().record.Verify(genuine.Root.ComputeID()) != nil {
		return nil, 0 // the authority does not register it
	}
	e := f.startEpoch(f.makeSpec(f.listMembers()))
	f.signRoster(new(*e.roster), f.centerSigningKey).serveRoster(f.getVictim(), nil)
	if e.decryptSum(firstInterval, everyone, e.collectReports(firstInterval),
		e.requestShares(firstInterval, everyone)) == nil {
		f.t.Fatal("the genuine total failed")
	}
	spec := f.surroundVictim()
	spec.Epoch, spec.Version, spec.FirstInterval = 2, 2, targetInterval
	return f.signRoster(buildRoster(spec), f.centerSigningKey).deliverRoster().recoverVictimReading()
}

// enrollAliases enrolls one private key under the eight public keys that give its secrets.
func enrollAliases(f *fixture) (*int64, int64) {
	const orderEightPoint = "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"
	key := f.generateKey()
	torsion := schemetest.Must(new(edwards25519.Point).SetBytes(schemetest.Must(hex.DecodeString(orderEightPoint))))
	point := new(edwards25519.Point).ScalarBaseMult(
		schemetest.Must(edwards25519.NewScalar().SetBytesWithClamping(key.Bytes())))
	var members []roster.Member
	for index := range 8 {
		alias := keys.Public(point.Add(point, torsion).BytesMontgomery())
		if schemetest.Must(f.fogKey.Agree(alias)) != schemetest.Must(key.Agree(f.fogKey.Public())) {
			f.t.Fatalf("key %s is not an alias", alias)
		}
		members = append(members, roster.Member{ID: fmt.Sprint(index), Key: alias, EpochKey: f.generateKey().Public()})
	}
	_, err := roster.New(f.makeSpec(members), f.random)
	return reportSuccess(err == nil)
}

// lagClockBehindBlackout has the victim reach an interval a day after the other homes spent it without supply.
func lagClockBehindBlackout(f *fixture) (*int64, int64) {
	e := f.startEpoch(f.makeSpec(f.addDevices(meterCount, 0)))
	victim := f.getVictim()
	for _, d := range f.devices[1:] {
		d.wh, d.outage = 0, d.duration
	}
	victim.duration = 0 // its clock has not reached the interval
	reports, responses := e.collectReports(targetInterval), e.requestShares(targetInterval, everyone)
	f.now.Monotonic, victim.duration = f.now.Monotonic+24*time.Hour, f.deployment.Timing.Interval
	reports[victimSlot] = e.collectReports(targetInterval)[victimSlot]
	return e.decryptSum(targetInterval, everyone, reports, responses), victim.wh
}

type memoryCounter uint64

func (c *memoryCounter) Read() (uint64, error) { return uint64(*c), nil }

func (c *memoryCounter) Increment() error { *c++; return nil }

// restoreStateFile has the victim measure an interval again, from a copy of its earlier state.
func restoreStateFile(f *fixture) (*int64, int64) {
	f.equipDevice = func(d *device) { d.counter = new(memoryCounter) }
	e := f.startNeighborhood()
	victim := f.getVictim()
	backup, secret := schemetest.Must(victim.storage.MarshalBinary()), victim.wh
	reports := e.collectReports(targetInterval)
	total, responses := e.publishTotal(everyone, reports), e.requestShares(targetInterval, everyone)
	f.requireNoError(victim.storage.UnmarshalBinary(backup))
	if _, err := meter.BindCounter(victim.storage, victim.counter); errors.Is(err, meter.ErrCorrupt) {
		return nil, secret
	}
	f.bootMeter(victim, homeNeighborhood)
	e.confirmRoster(victim)
	victim.wh = 0
	reports[victimSlot] = e.collectReports(targetInterval)[victimSlot]
	return subtractSums(total, e.decryptSum(targetInterval, everyone, reports, responses)), secret
}

// blockRostersByFutureReading succeeds if one reading ten years ahead keeps the victim out of the next epoch.
func blockRostersByFutureReading(f *fixture) (*int64, int64) {
	const futureInterval = targetInterval + 10*365*96
	f.startEpoch(f.makeSpec(f.addDevices(5, 0)))
	f.setClock(futureInterval)
	f.recordReading(f.getVictim(), futureInterval)
	f.setClock(firstInterval)
	next := f.makeSpec(f.listMembers())
	next.Epoch, next.Version, next.FirstInterval = 2, 2, targetInterval
	return reportSuccess(len(f.startEpoch(next).collectReports(targetInterval)) != 5)
}

// compareTwoReadings gives two readings of the victim one label while the center's time contradicts both, and then
// states a time that confirms only the second. It succeeds if the absence of a report shows that they are equal.
func compareTwoReadings(f *fixture) (*int64, int64) {
	e := f.startEpoch(f.makeSpec(f.addDevices(5, 0)))
	length := f.deployment.Timing.Interval
	var isReported [2]bool
	for difference := range int64(2) {
		d := e.getDevice(int(difference))
		e.setClock(targetInterval)
		f.statedTime = f.now.Wall.Add(-100 * length)
		for range 2 {
			f.now.Monotonic += 2 * length
			f.recordUnconfirmedReading(d, targetInterval)
			d.wh += difference
		}
		f.now.Monotonic += 2 * length
		f.statedTime = f.deployment.Timing.CloseTime(targetInterval).Add(2 * length)
		f.now.Wall = f.statedTime.Add(length / 2)
		for range 2 { // The request for the time may wait for an idle period.
			f.callMeter(d, func(out *meter.Output) error { return d.meter.Tick(f.now, out) })
		}
		isReported[difference] = e.fetchReport(d, targetInterval) != nil
	}
	if !isReported[1] {
		f.t.Fatal("the second of two different readings was not reported")
	}
	return reportSuccess(!isReported[0])
}

// disableNewMeter serves a new meter an old roster, with a manifest that claims to list it.
// It succeeds if the meter then misses its real enrollment.
func disableNewMeter(f *fixture) (*int64, int64) {
	const interval = firstInterval + floodIntervals
	old := f.signRoster(buildRoster(f.makeSpec(f.addDevices(0, meterCount))), f.authorityKey)
	amendment := roster.Amendment{Interval: interval, Add: f.addDevices(1, 0)}
	amended := f.signRoster(schemetest.Must(old.roster.Amend(amendment)), f.authorityKey)
	claimed := *amended.roster
	claimed.Version = math.MaxUint16
	f.setClock(interval)
	old.serveRoster(f.devices[meterCount], map[rostersync.Section]*roster.Roster{rostersync.SectionManifest: &claimed})
	_, hasReported := amended.deliverRoster().collectReports(interval)[meterCount]
	return reportSuccess(!hasReported)
}
