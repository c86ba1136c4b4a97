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

func TestProposalsThatPredateTheCenterKeysGetThem(t *testing.T) {
	f := newFixture(t)
	f.extraLead = 10 * day
	swap := f.proposeChanges("swap,a,,large-9")
	creation := f.proposeChanges(repeatRow(50, "add,third-%d,third,,f,s2")...)
	f.rotateCenterKeys()
	f.extraLead = 0
	f.applyProposal(f.proposeRotation())
	f.requireText(f.applyProposal(swap), "predates the center's keys of serial 1")
	f.applyProposal(creation)
	f.requireMembers("large", 200, "a")
	f.requireCurrentCenterKeys("third")
}

func TestUnappliedRosterWithRevokedCenterKeysIsReplaced(t *testing.T) {
	f := newFixture(t)
	rows := repeatRow(50, "add,third-%d,third,,f,s2")
	first := f.scheduleLater(f.proposeChanges, rows...)
	f.requireSignature(first)
	f.rotateCenterKeys()
	f.applyProposal(f.proposeRotation())
	f.fleet.Deployment.PreviousCenterKeys[0].RevokedAt = f.now
	second := f.scheduleLater(f.proposeChanges, rows...)
	_, err := f.newCheck(first).ReviewProposal(second)
	f.requireSuccess(err)
	f.applyProposal(second)
	f.requireCurrentCenterKeys("third")
}

func TestRotationGivesAScheduledClosureTheCurrentCenterKeys(t *testing.T) {
	f := newFixture(t)
	f.applyProposal(f.scheduleLater(f.proposeMerge, "", "small"), "closure:small")
	f.rotateCenterKeys()
	f.applyProposal(f.proposeRotation())
	if serial := f.findRoster("small").Center.Serial; serial != 1 {
		t.Errorf("the closure has the center keys of serial %d, expected 1", serial)
	}
	f.requireSchedule("large 2:200 2:200 small 1:12 3:0")
}
