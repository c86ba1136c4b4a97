package privacytest

// Attacks through the rosters that the operator delivers.

import (
	"slices"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
)

// surroundVictim returns a spec in which the operator has every key but the victim's.
func (w *world) surroundVictim() roster.Spec {
	return w.makeSpec(append([]roster.Member{w.getVictim().member}, w.addDevices(0, meterCount-1)...))
}

func (e *epoch) recoverVictimReading() (*int64, int64) {
	return e.recoverSum(victimOnly, e.collectReports(targetInterval)), e.getVictim().wh
}

func forgeRoster(w *world) (*int64, int64) {
	w.startNeighborhood()
	spec := w.surroundVictim()
	spec.Epoch, spec.Version, spec.FirstInterval = 2, 2, targetInterval
	return w.signRoster(buildRoster(spec), w.centerSigningKey).deliverRoster().recoverVictimReading()
}

// useExpiredRoster returns an attack with a genuine roster whose other members
// have since been scrapped with their keys. It is delivered at deliveryInterval.
func useExpiredRoster(deliveryInterval uint32) attackFunc {
	return func(w *world) (*int64, int64) {
		w.addDevices(1, 0)
		spec := w.surroundVictim()
		spec.ExpiryInterval = targetInterval
		w.setClock(deliveryInterval)
		return w.startEpoch(spec).recoverVictimReading()
	}
}

// rollBackRoster targets a total that must be withheld: 17 of 19 meters. Under
// the previous version, a removed colluder completes the set to 18 of 20.
func rollBackRoster(w *world) (*int64, int64) {
	previous := w.startEpoch(w.makeSpec(w.addDevices(19, 1)))
	amendment := roster.Amendment{Interval: targetInterval, Remove: []string{previous.roster.Members[19].ID}}
	w.signRoster(schemetest.Must(previous.roster.Amend(amendment)), w.authorityKey).deliverRoster()
	set := schemetest.NewSlotRange(2, 20)
	return previous.deliverRoster().recoverSum(set, previous.collectReports(targetInterval)), previous.sumReadings(set)
}

// amendCommittee has a careless authority sign another committee for the same epoch.
func amendCommittee(w *world) (*int64, int64) {
	w.startNeighborhood()
	spec := w.surroundVictim()
	spec.Version = 2
	return w.startEpoch(spec).recoverVictimReading()
}

// substituteCommittee serves the victim a genuine header and the operator's keys
// as its committee.
func substituteCommittee(w *world) (*int64, int64) {
	e := w.signRoster(buildRoster(w.makeSpec(w.addDevices(meterCount, 0))), w.authorityKey)
	withoutRole := *e.roster
	withoutRole.Committee = slices.Collect(schemetest.NewSlotRange(meterCount, 2*meterCount).All())
	forged := withoutRole
	forged.Members = slices.Concat(forged.Members, w.addDevices(0, meterCount))
	e.serveRoster(w.getVictim(), map[rostersync.Section]*roster.Roster{
		rostersync.SectionEnrollment: &withoutRole, rostersync.SectionCommittee: &forged,
	})
	return w.newEpoch(&forged).recoverVictimReading()
}

// substituteMembers tells the holders that only the victim and the colluders are
// still enrolled.
func substituteMembers(w *world) (*int64, int64) {
	const honestCount = meterCount - colluderCount
	e := w.signRoster(buildRoster(w.makeSpec(w.addDevices(honestCount, colluderCount))), w.authorityKey)
	forged := *e.roster
	forged.Members = slices.Clone(forged.Members)
	for slot := 1; slot < honestCount; slot++ {
		forged.Members[slot].Until = targetInterval
	}
	for _, d := range w.listHonestDevices() {
		e.serveRoster(d, map[rostersync.Section]*roster.Roster{rostersync.SectionMembers: &forged})
	}
	return e.recoverSum(forged.Enrolled(targetInterval), e.collectReports(targetInterval)), w.getVictim().wh
}

// switchRoster returns an attack with two genuine rosters that both cover the
// interval: a later epoch of neighborhood, with the same members and committee.
// It publishes a total under the first, and requests shares for all but the victim
// under the second. It applies them to the old reports, then to new ones.
func switchRoster(neighborhood uint32) attackFunc {
	return func(w *world) (*int64, int64) {
		first := w.startNeighborhood()
		reports := first.collectReports(targetInterval)
		total := first.publishTotal(everyone, reports)

		spec := w.makeSpec(first.roster.Members)
		spec.Neighborhood, spec.Epoch, spec.Version, spec.FirstInterval = neighborhood, 2, 2, targetInterval
		if neighborhood != homeNeighborhood {
			spec.Epoch = 1 // Only the neighborhood distinguishes the two contexts.
		}
		w.rebootMeters(neighborhood)
		second := w.startEpoch(spec)
		responses := second.requestShares(targetInterval, everyoneElse)
		rest := first.decryptSum(targetInterval, everyoneElse, reports, responses)
		if rest == nil {
			rest = second.decryptSum(targetInterval, everyoneElse, second.collectReports(targetInterval), responses)
		}
		return subtractSums(total, rest), w.getVictim().wh
	}
}
