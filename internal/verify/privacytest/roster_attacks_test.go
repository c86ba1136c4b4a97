package privacytest

// Attacks through the rosters that the operator delivers.

import (
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// surroundVictim returns a spec in which the operator has every key but the victim's.
func (f *fixture) surroundVictim() roster.Spec {
	return f.makeSpec(append([]roster.Member{f.getVictim().member}, f.addDevices(0, meterCount-1)...))
}

func (e *epoch) recoverVictimReading() (*int64, int64) {
	return e.recoverSum(victimOnly, e.collectReports(targetInterval)), e.getVictim().wh
}

func forgeRoster(f *fixture) (*int64, int64) {
	f.startNeighborhood()
	spec := f.surroundVictim()
	spec.Epoch, spec.Version, spec.FirstInterval = 2, 2, targetInterval
	return f.signRoster(buildRoster(spec), f.centerSigningKey).deliverRoster().recoverVictimReading()
}

// useExpiredRoster returns an attack with a genuine roster whose other members
// have since been scrapped with their keys. It is delivered at deliveryInterval.
func useExpiredRoster(deliveryInterval uint32) attackFunc {
	return func(f *fixture) (*int64, int64) {
		f.addDevices(1, 0)
		spec := f.surroundVictim()
		spec.ExpiryInterval = targetInterval
		f.setClock(deliveryInterval)
		return f.startEpoch(spec).recoverVictimReading()
	}
}

// useExpiredRosterWithClockSetBack delivers such a roster of another neighborhood after the
// victim's present one, with the clock set back into its validity.
func useExpiredRosterWithClockSetBack(f *fixture) (*int64, int64) {
	present := f.makeSpec(f.addDevices(5, 0))
	present.FirstInterval = targetInterval + 1
	f.startEpoch(present)
	spec := f.surroundVictim()
	spec.Neighborhood, spec.ExpiryInterval = 2, targetInterval+1
	f.rebootMeters(spec.Neighborhood)
	return f.startEpoch(spec).recoverVictimReading()
}

// useRevokedKey signs a roster of another neighborhood with the authority's previous key.
func useRevokedKey(f *fixture) (*int64, int64) {
	f.signSpec(f.makeSpec(f.addDevices(5, 0)), f.issueCertificate(2, nil, f.authorityKey)).deliverRoster()
	spec := f.surroundVictim()
	spec.Neighborhood, spec.FirstInterval = 2, targetInterval
	f.rebootMeters(spec.Neighborhood)
	return f.startEpoch(spec).recoverVictimReading()
}

// forgeLateKeys targets a total that must be withheld: 16 of 20 meters. The operator
// supplies keys of its own for the two slots that have none.
func forgeLateKeys(f *fixture) (*int64, int64) {
	members := f.addDevices(18, 2)
	var lateKeys []roster.LateKey
	for slot := 18; slot < 20; slot++ {
		lateKeys = append(lateKeys, roster.LateKey{Slot: slot, Key: members[slot].EpochKey})
		members[slot].EpochKey = keys.Public{}
	}
	genuine := f.startEpoch(f.makeSpec(members))
	e, set := f.newEpoch(genuine.roster.AddLateKeys(lateKeys...)), schemetest.NewSlotRange(2, 20)
	reports := e.collectReports(targetInterval)
	return e.decryptSum(targetInterval, set, reports, e.requestSharesAfterSync(targetInterval, set)), e.sumReadings(set)
}

// requestSharesAfterSync first lets the holders fetch the late keys that set needs.
func (e *epoch) requestSharesAfterSync(interval uint32, set slotset.Set) []scheme.Response {
	e.requestShares(interval, set)
	for _, d := range e.listHonestDevices() {
		e.answerSyncRequests(d, map[rostersync.Section]*roster.Roster{rostersync.SectionManifest: e.roster})
	}
	return e.requestShares(interval, set)
}

// rollBackRoster targets a total that must be withheld: 17 of 19 meters. Under
// the previous version, a removed colluder completes the set to 18 of 20.
func rollBackRoster(f *fixture) (*int64, int64) {
	previous := f.startEpoch(f.makeSpec(f.addDevices(19, 1)))
	amendment := roster.Amendment{Interval: targetInterval, Remove: []string{previous.roster.Members[19].ID}}
	f.signRoster(schemetest.Must(previous.roster.Amend(amendment)), f.authorityKey).deliverRoster()
	set := schemetest.NewSlotRange(2, 20)
	return previous.deliverRoster().recoverSum(set, previous.collectReports(targetInterval)), previous.sumReadings(set)
}

// amendCommittee has a careless authority sign another committee for the same epoch.
func amendCommittee(f *fixture) (*int64, int64) {
	victim := f.startNeighborhood().roster.Members[victimSlot]
	spec := f.surroundVictim()
	spec.Version, spec.Members[victimSlot] = 2, victim
	return f.startEpoch(spec).recoverVictimReading()
}

// substituteCommittee serves the victim a genuine header and the operator's keys
// as its committee.
func substituteCommittee(f *fixture) (*int64, int64) {
	e := f.signRoster(buildRoster(f.makeSpec(f.addDevices(meterCount, 0))), f.authorityKey)
	withoutRole := *e.roster
	withoutRole.Committee = slices.Collect(schemetest.NewSlotRange(meterCount, 2*meterCount).All())
	forged := withoutRole
	forged.Members = slices.Concat(forged.Members, f.addDevices(0, meterCount))
	e.serveRoster(f.getVictim(), map[rostersync.Section]*roster.Roster{
		rostersync.SectionEnrollment: &withoutRole, rostersync.SectionCommittee: &forged,
	})
	return f.newEpoch(&forged).recoverVictimReading()
}

// substituteMembers tells the holders that only the victim and the colluders are
// still enrolled.
func substituteMembers(f *fixture) (*int64, int64) {
	const honestCount = meterCount - colluderCount
	e := f.signRoster(buildRoster(f.makeSpec(f.addDevices(honestCount, colluderCount))), f.authorityKey)
	forged := *e.roster
	forged.Members = slices.Clone(forged.Members)
	for slot := 1; slot < honestCount; slot++ {
		forged.Members[slot].Until = targetInterval
	}
	for _, d := range f.listHonestDevices() {
		e.serveRoster(d, map[rostersync.Section]*roster.Roster{rostersync.SectionMembers: &forged})
	}
	return e.recoverSum(forged.Enrolled(targetInterval), e.collectReports(targetInterval)), f.getVictim().wh
}

// switchRoster returns an attack with two genuine rosters that both cover the
// interval: a later epoch of neighborhood, with the same members and committee.
// It publishes a total under the first, and requests shares for all but the victim
// under the second. It applies them to the old reports, then to new ones.
func switchRoster(neighborhood uint32) attackFunc {
	return func(f *fixture) (*int64, int64) {
		first := f.startNeighborhood()
		reports := first.collectReports(targetInterval)
		total := first.publishTotal(everyone, reports)

		spec := f.makeSpec(f.listMembers())
		spec.Neighborhood, spec.Epoch, spec.Version, spec.FirstInterval = neighborhood, 2, 2, targetInterval
		if neighborhood != homeNeighborhood {
			spec.Epoch = 1 // Only the neighborhood distinguishes the two contexts.
		}
		f.rebootMeters(neighborhood)
		second := f.startEpoch(spec)
		responses := second.requestShares(targetInterval, everyoneElse)
		rest := first.decryptSum(targetInterval, everyoneElse, reports, responses)
		if rest == nil {
			rest = second.decryptSum(targetInterval, everyoneElse, second.collectReports(targetInterval), responses)
		}
		return subtractSums(total, rest), f.getVictim().wh
	}
}
