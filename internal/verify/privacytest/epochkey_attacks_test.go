package privacytest

// Attacks that keep an epoch key in existence, or in use, after the erasure of its epoch.

import (
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	intervalsPerDay = 96
	erasureInterval = rotationInterval + deployment.DefaultRetainedIntervals
)

// signEpoch returns an undelivered epoch of all devices, with their latest keys.
func (f *fixture) signEpoch(neighborhood uint32, number uint16, first, expiry uint32) *epoch {
	spec := f.makeSpec(f.listMembers())
	spec.Neighborhood, spec.Epoch, spec.Version = neighborhood, number, number
	spec.IssuedInterval, spec.FirstInterval, spec.ExpiryInterval = firstInterval, first, expiry
	return f.signRoster(buildRoster(spec), f.authorityKey)
}

// prepareSecondEpoch runs six meters through one epoch, and signs the one that the operator targets.
func (f *fixture) prepareSecondEpoch() *seizure {
	s := f.newSeizure()
	f.addDevices(6, 0)
	f.signEpoch(homeNeighborhood, 1, firstInterval, targetInterval).deliverRoster()
	s.epoch = f.signEpoch(homeNeighborhood, 2, targetInterval, rotationInterval)
	return s
}

// decryptWithPeerKeys returns the victim's reading if the other holders still have their epoch keys.
func (s *seizure) decryptWithPeerKeys() *int64 {
	if s.reports[victimSlot].Report == nil {
		s.t.Fatal("the victim has not reported")
	}
	states := map[int][]byte{}
	for holder, slot := range s.roster.Committee {
		if secrets := s.listSecrets(slot, s.extractValues(slot)); slot != victimSlot && len(secrets) > 0 {
			states[holder] = schemetest.Must(s.scheme.SetUpHolder(secrets[0], holder, s.roster.ListEpochKeys(), nil))
		}
	}
	return s.decryptWithHolderStates(victimSlot, states)
}

// interleaveSyncs delivers the targeted epoch while each meter is downloading a later roster
// of another neighborhood, which lists the same unused key.
func interleaveSyncs(f *fixture) (*int64, int64) {
	s := f.prepareSecondEpoch()
	later := f.signEpoch(homeNeighborhood+1, 1, rotationInterval, rotationInterval+45*intervalsPerDay)
	for _, d := range f.devices {
		later.beforeReply = func(section rostersync.Section) {
			if section == rostersync.SectionMembers {
				s.serveRoster(d, nil)
			}
		}
		f.requireNoError(d.meter.UpdateRoute(f.signRoute(later.roster.Neighborhood)))
		later.serveRoster(d, nil)
	}
	s.reports = s.collectReports(targetInterval)
	f.runTimersUntil(erasureInterval)
	return s.decryptWithPeerKeys(), f.getVictim().wh
}

// withholdEpochFromHolders delivers an epoch to the victim alone. The other holders never
// learn that their unused keys hide its readings.
func withholdEpochFromHolders(f *fixture) (*int64, int64) {
	s := f.prepareSecondEpoch()
	s.serveRoster(f.getVictim(), nil)
	s.reports = s.collectReports(targetInterval)
	f.runTimersUntil(erasureInterval)
	f.runTimersUntil(erasureInterval + 45*intervalsPerDay - 1)
	if s.decryptWithPeerKeys() == nil {
		f.t.Fatal("the holders erased their unused keys early, so a dark meter would miss its epoch")
	}
	f.runTimersUntil(erasureInterval + 45*intervalsPerDay)
	return s.decryptWithPeerKeys(), f.getVictim().wh
}

// presignKeys has the victim's peers sign their unused keys for the second epoch before they
// spend them on the first. The operator then extracts those keys, and no long-term key.
func presignKeys(hideSlot func(roster.Roster) map[rostersync.Section]*roster.Roster) attackFunc {
	return func(f *fixture) (*int64, int64) {
		p := newProposer(f.t, []authority.Rule{authority.RuleSize})
		p.schemeID = f.schemeID
		homes := p.registerMeters(6, 0)
		s := &seizure{epoch: p.submitProposal(firstInterval-10, p.makeRoster(homeNeighborhood, homes))}
		s.serveRoster(p.getVictim(), nil)
		for slot := victimSlot + 1; slot < len(homes); slot++ {
			d := s.getDevice(slot)
			s.serveRoster(d, hideSlot(*s.roster))
			presignedKey := d.uploadedKey
			p.bootMeter(d, homeNeighborhood)
			if s.serveRoster(d, nil); d.member.EpochKey == homes[slot].EpochKey {
				f.t.Fatalf("slot %d has not spent its first key", slot)
			}
			if presignedKey != nil {
				d.uploadedKey, d.colluderIdentity = presignedKey, p.generateKey()
				d.colluderKey = s.listSecrets(slot, listValues(d.storage))[0].Key
			}
		}
		rotation := p.makeRoster(homeNeighborhood, homes)
		rotation.Rotate = true
		return readSum(p.submitProposal(firstInterval, rotation), victimOnly), p.getVictim().wh
	}
}

// hideRoster serves a manifest without an entry, as for a roster of format 1.
func hideRoster(r roster.Roster) map[rostersync.Section]*roster.Roster {
	r.Format = roster.LegacyFormat
	return map[rostersync.Section]*roster.Roster{rostersync.SectionManifest: &r}
}

// hideMembers serves the signed header with the claim that it lists no meter.
func hideMembers(r roster.Roster) map[rostersync.Section]*roster.Roster {
	r.Members = make([]roster.Member, len(r.Members))
	return map[rostersync.Section]*roster.Roster{rostersync.SectionEnrollment: &r}
}

// This is the exposure that the threat model states.
func TestClockSetAheadExposesAnEpochFor142Days(t *testing.T) {
	f := newFixture(t, scheme.ElGamal)
	s := f.newSeizure()
	spec := f.makeSpec(f.addDevices(6, 0))
	spec.IssuedInterval = firstInterval - 90*intervalsPerDay
	f.setClock(spec.IssuedInterval - 1)
	s.epoch = f.startEpoch(spec)
	f.setClock(targetInterval)
	for _, d := range f.devices {
		// The meter fetches an anchor, and the operator states the same wrong time.
		f.recordReading(d, targetInterval-1)
		s.confirmRoster(d)
	}
	s.reports = s.collectReports(targetInterval)
	s.publishTotal(slotset.NewFull(len(f.devices)), s.reports)
	var exposures []bool
	for _, dayCount := range []uint32{141, 142} {
		f.runTimersUntil(targetInterval + 1 + dayCount*intervalsPerDay)
		exposures = append(exposures, s.decryptWithPeerKeys() != nil)
	}
	if !slices.Equal(exposures, []bool{true, false}) {
		t.Errorf("exposure after 141 and 142 days is %v, expected true and false", exposures)
	}
}

// This is the exposure that the threat model states.
func TestRebootInEveryIntervalExposesAnEpochAfterItsErasureTime(t *testing.T) {
	f := newFixture(t, scheme.ElGamal)
	s := f.recordEpoch(6)
	for interval := uint32(targetInterval + 2); interval <= erasureInterval; interval++ {
		f.rebootMeters(homeNeighborhood)
		f.runTimersUntil(interval)
		f.runTimersUntil(interval + 1)
	}
	if s.decryptWithPeerKeys() == nil {
		t.Error("the epoch is erased, so the threat model overstates the exposure")
	}
}
