package install_test

import (
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/meter/internal/install"
	"fogsum.example/fogsum/meter/internal/keyring"
	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/verifier"
)

const first = metertest.First

func verifyVersion(f *metertest.Fixture, installer *install.Installer, version uint16) *keyring.Candidate {
	section := f.Download(rostersync.SectionEnrollment, version)
	return metertest.Must(installer.VerifyEnrollment(f.GetNeighborhood(), section))
}

func TestRosterIsInstalledWithItsSecretsAndNeverAgain(t *testing.T) {
	f := metertest.NewUnenrolled(metertest.Options{})
	installer, n := f.Rosters.Installer, f.GetNeighborhood()
	c := verifyVersion(f, installer, 1)
	metertest.Must(0, installer.Accept(n, c, &f.Out))
	members := f.Download(rostersync.SectionMembers, 1)
	forged := slices.Concat([]byte{^members[0]}, members[1:])
	if installer.Install(f.Now, n, c, forged, false) == nil || len(n.Epochs) > 0 {
		t.Fatal("a roster was installed with a changed key")
	}
	metertest.Must(0, installer.Install(f.Now, n, c, members, false))
	f.Restart()
	metertest.Must(0, f.CheckInvariants())
	metertest.CheckEqual(t, "IsHolder", true, f.GetEpoch().IsHolder())
	metertest.CheckError(t, f.Rosters.Installer.Accept(f.GetNeighborhood(), c, &f.Out), "expected a version above 1")
}

func TestExpiredRosterGivesNoSlot(t *testing.T) {
	f := metertest.New(metertest.Options{})
	r := f.AddEpoch(first - 30*96 + 1) // It expires at first+1.
	f.Advance(2 * f.Deployment.Timing.Interval)
	f.Device.Uptime.Advance(f.Now)
	c := verifyVersion(f, f.Rosters.Installer, r.Version)
	metertest.Must(0, f.Rosters.Installer.Accept(f.GetNeighborhood(), c, &f.Out))
	if c.Key != nil || len(f.Out.Events) != 1 {
		t.Fatalf("events are %v, expected one refusal and no key", f.Out.Events)
	}
	metertest.CheckError(t, f.Out.Events[0].Err, "has expired")
}

func TestRevokedCertificateIsRefused(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.Directory.RevokeEarlierCertificates(&verifier.Header{CertificateRank: f.GetEpoch().Header.CertificateRank + 1})
	f.AddEpoch(first + 3)
	_, err := f.Rosters.Installer.VerifyEnrollment(f.GetNeighborhood(), f.Download(rostersync.SectionEnrollment, 2))
	metertest.CheckError(t, err, "was revoked")
}

func TestOnlyRostersThatConcernTheMeterAreNeeded(t *testing.T) {
	f := metertest.New(metertest.Options{})
	type entry = rostersync.ManifestEntry
	rank := f.GetEpoch().Header.CertificateRank
	for name, test := range map[string]struct {
		entry    entry
		isNeeded bool
	}{
		"installed":           {entry{Epoch: 1, Version: 1, CertificateRank: rank, IsMember: true}, false},
		"amendment":           {entry{Epoch: 1, Version: 2, CertificateRank: rank, IsMember: true}, true},
		"omission":            {entry{Epoch: 2, Version: 2, CertificateRank: rank}, true},
		"later certificate":   {entry{Epoch: 1, Version: 1, CertificateRank: rank + 1}, true},
		"revoked certificate": {entry{Epoch: 2, Version: 2, CertificateRank: rank - 1}, false},
	} {
		metertest.CheckEqual(t, name, test.isNeeded,
			f.Rosters.Installer.NeedsRoster(f.GetNeighborhood(), []entry{test.entry}, false))
	}
}
