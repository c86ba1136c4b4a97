package authority_test

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

func (f *fixture) rotateCenterKeys() {
	d := f.fleet.Deployment
	d.PreviousCenterKeys = append(d.PreviousCenterKeys,
		deployment.PreviousCenterKeys{SigningKey: d.GetCenterKeys().Signing})
	d.CenterSigningKey = bytes.Repeat([]byte{byte(len(d.PreviousCenterKeys))}, ed25519.PublicKeySize)
}

func (f *fixture) requireCurrentCenterKeys(neighborhoodID string) {
	f.Helper()
	expected := f.fleet.Deployment.GetCenterKeys()
	if schedule := f.findSchedule(neighborhoodID); len(schedule) != 1 || schedule[0].Center != expected {
		f.Errorf("%s has %d rosters, expected one, with the center keys of serial %d",
			neighborhoodID, len(schedule), expected.Serial)
	}
}

func TestProposalThatPredatesTheCenterKeysGetsThem(t *testing.T) {
	f := newFixture(t)
	creation := f.proposeChanges(repeatRow(50, "add,third-%d,third,,f,s2")...)
	f.rotateCenterKeys()
	f.applyProposal(f.proposeRotation())
	signed, diff := f.requireSignature(creation)
	f.requireText(diff, "predates the center's keys of serial 1")
	f.applySigned(signed)
	f.requireCurrentCenterKeys("third")
}

func TestUnappliedRosterWithRevokedCenterKeysIsSuperseded(t *testing.T) {
	f := newFixture(t)
	f.extraLead = day
	f.requireSignature(f.proposeChanges(repeatRow(50, "add,third-%d,third,,f,s2")...))
	f.keepQueue()
	f.rotateCenterKeys()
	f.fleet.Deployment.PreviousCenterKeys[0].RevokedAt = f.now
	f.applyProposal(f.proposeSupersede())
	f.requireCurrentCenterKeys("third")
}

func TestRotationGivesAPendingClosureTheCurrentCenterKeys(t *testing.T) {
	f := newFixture(t)
	f.extraLead = day
	f.applyProposal(f.proposeMerge("", "small"), "closure:small")
	closure := f.findRoster("small")
	f.rotateCenterKeys()
	f.extraLead = 0
	f.applyProposal(f.proposeRotation())
	if r := f.findRoster("small"); r.Center.Serial != 1 || r.FirstInterval != closure.FirstInterval || !r.IsClosing() {
		t.Errorf("the last roster is %+v, expected the closure with the center keys of serial 1", r.Header)
	}
}
