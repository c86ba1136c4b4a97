package authority_test

import (
	"errors"
	"path/filepath"
	"testing"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/trust"
)

func (f *fixture) requestCertificate(successor *trust.Root) (request *authority.CertificateRequest) {
	f.requireSuccess(f.useAuthority(func(a *authority.Authority) (err error) {
		request, err = a.RequestCertificate(authority.DefaultCertificateValidity, successor)
		return err
	}))
	return request
}

// installCertificate first passes request through a file to each of the root key holders.
func (f *fixture) installCertificate(request *authority.CertificateRequest, holders ...string) error {
	path := filepath.Join(f.TempDir(), "request")
	for _, holder := range holders {
		f.requireSuccess(request.WriteFile(path))
		request = schemetest.Must(authority.ReadCertificateRequest(path))
		f.requireSuccess(request.Sign(filepath.Join(f.authorityPath, holder)))
	}
	return f.useAuthority(func(a *authority.Authority) error { return a.InstallCertificate(request) })
}

func TestCertificateExpiresAndIsReplaced(t *testing.T) {
	f := newFixture(t)
	f.now = f.now.Add(670 * day)
	f.requireText(f.applyProposal(f.proposeRotation()), "warning: this authority's certificate expires")
	f.now = f.now.Add(20 * day)
	proposal, previous := f.proposeRotation("large"), f.findRoster("large").Certificate
	if _, _, err := f.signProposal(proposal); !errors.Is(err, trust.ErrExpired) {
		t.Fatalf("error is %v, expected ErrExpired", err)
	}

	staleRequest, request := f.requestCertificate(nil), f.requestCertificate(nil)
	f.requireText(request.Sign(filepath.Join(newEmptyFixture(t).authorityPath, "root-1")), "is not in root")
	f.requireText(f.installCertificate(request, "root-3", "root-3"), "has 1 signatures, expected 2")
	f.requireSuccess(f.installCertificate(request, "root-3", "root-1"))
	f.requireText(f.installCertificate(staleRequest, "root-1", "root-2"), "expected more than the installed 2")

	f.requireText(f.applyChanges(f.listSwaps(1, false)...), "amends")
	f.applyProposal(f.proposeRotation("large"))
	if next := f.findRoster("large").Certificate; next.Serial != 2 || next.Key == previous.Key {
		t.Errorf("the roster has certificate %+v, expected serial 2 with a new key", next)
	}
	if paths := schemetest.Must(filepath.Glob(filepath.Join(f.authorityPath, "signing-key-*"))); len(paths) != 1 {
		t.Errorf("the signing keys are %v, expected only the installed one", paths)
	}
}

func TestRootHandsOverOnce(t *testing.T) {
	f := newFixture(t)
	var publicKeys []trust.PublicKey
	for _, holder := range []string{"next-1", "next-2", "next-3"} {
		path := filepath.Join(f.authorityPath, holder)
		publicKeys = append(publicKeys, schemetest.Must(authority.CreateRootKey(path)))
	}
	successor := schemetest.Must(trust.NewRoot(2, publicKeys...))
	record := makeRecord(deriveKey("later"), successor.ComputeID()).String()
	f.requireText(f.registerRecords(record), "pinned another root")
	withoutHandover := f.requestCertificate(nil)
	f.requireText(f.installCertificate(f.requestCertificate(&successor), "next-1", "next-2", "root-1"), "succession")
	f.requireText(f.installCertificate(f.requestCertificate(&successor), "root-1", "root-2"), "has 0 signatures")
	f.requireSuccess(f.installCertificate(f.requestCertificate(&successor), "next-1", "root-1", "next-3", "root-2"))
	f.requireSuccess(f.registerRecords(record))
	f.applyChanges(f.listSwaps(1, false)...)

	withoutHandover.Certificate.Serial = 9
	f.requireText(f.installCertificate(withoutHandover, "root-1", "root-2"), "meters accept no other")
	f.requireSuccess(f.installCertificate(f.requestCertificate(nil), "next-2", "next-3"))
	f.applyChanges(f.listSwaps(1, false)...)
	if c := f.findRoster("large").Certificate; c.Serial != 3 || c.GetSuccessorID() != successor.ComputeID() {
		t.Errorf("the roster has certificate %+v, expected serial 3 of the successor", c)
	}
}

func TestDirectoryIsLocked(t *testing.T) {
	f := newEmptyFixture(t)
	f.requireText(f.useAuthority(func(*authority.Authority) error {
		_, err := authority.Open(f.authorityPath, f.now)
		return err
	}), "locked by another process")
}
