package rosterclient

import (
	"errors"
	"testing"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/meter/internal/keyring"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/verifier"
)

func TestEnterClearsThePhaseThatItLeaves(t *testing.T) {
	s := &session{manifest: &rostersync.Manifest{}}
	s.enter(phasePeers, rostersync.NewDownload(rostersync.SectionMembers, 1, nil))
	if s.checkInvariants() == nil {
		t.Error("phasePeers is valid without a candidate")
	}
	s.candidate = &keyring.Candidate{}
	s.enterLateKeys(phaseLateKeys, &membership.Epoch{Header: &verifier.Header{}}, false)
	first := s.checkInvariants()
	s.enter(phaseRoute, rostersync.NewDownload(rostersync.SectionRoute, 1, nil))
	if err := errors.Join(first, s.checkInvariants()); err != nil {
		t.Error(err)
	}
	if s.enter(phaseManifest, rostersync.NewDownload(rostersync.SectionManifest, 1, nil)); s.checkInvariants() == nil {
		t.Error("phaseManifest is valid with a manifest")
	}
}
