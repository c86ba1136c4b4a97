package roster

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/trust"
)

var (
	root, authority = trust.SelfCertify(ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize)))
	centerKey       = ed25519.NewKeyFromSeed(slices.Repeat([]byte{2}, ed25519.SeedSize))
	testDeployment  = &deployment.Deployment{
		ID:               make([]byte, deployment.IDSize),
		Root:             root,
		Timing:           deployment.DefaultTiming(),
		CenterSigningKey: []byte(centerKey.Public().(ed25519.PublicKey)),
	}
)

func deriveKey(name string) *keys.Private {
	seed := sha256.Sum256([]byte(name))
	return schemetest.Must(keys.NewPrivate(seed[:]))
}

func buildMembers(prefix string, memberCount int) []Member {
	members := make([]Member, memberCount)
	for slot := range members {
		id := fmt.Sprint(prefix, slot)
		members[slot] = Member{ID: id, Key: deriveKey(id).Public(), EpochKey: deriveKey(id + "/epoch").Public()}
	}
	return members
}

func buildSpec(memberCount int) Spec {
	return Spec{
		Neighborhood: 7, NeighborhoodID: "n7", Epoch: 1, Version: 1, Scheme: scheme.ElGamal,
		FirstInterval: 100, ExpiryInterval: 1000, Members: buildMembers("m", memberCount),
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectError(t testing.TB, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected it to contain %q", err, expectedText)
	}
}

func buildRoster(t testing.TB, spec Spec, seed byte) *Roster {
	t.Helper()
	r, err := New(spec, rand.NewChaCha8([32]byte{seed}))
	requireNoError(t, err)
	requireNoError(t, r.Sign(testDeployment, authority))
	return r
}

func TestCommitteeSizeAndThreshold(t *testing.T) {
	for _, test := range []struct{ memberCount, committeeSize, threshold int }{
		{1, 1, 1}, {4, 4, 3}, {5, 5, 4}, {6, 6, 5}, {64, 64, 43}, {65, 64, 43}, {8000, 64, 43},
	} {
		r := buildRoster(t, buildSpec(test.memberCount), 0)
		requireNoError(t, r.Verify(testDeployment))
		if params := r.SchemeParams(testDeployment); len(params.Committee) != test.committeeSize ||
			params.Threshold != test.threshold {
			t.Errorf("threshold is %d of %d, expected %+v", params.Threshold, len(params.Committee), test)
		}
	}
}

func TestCommitteeSelectionIsUniformOverSeeds(t *testing.T) {
	selectionCounts := make([]int, 128)
	for seed := range byte(200) {
		for _, slot := range buildRoster(t, buildSpec(128), seed).Committee {
			selectionCounts[slot]++
		}
	}
	if slices.Min(selectionCounts) < 70 || slices.Max(selectionCounts) > 130 {
		t.Errorf("selection counts are %v, expected 100 +- 30", selectionCounts)
	}
}

func TestLimitsPermit(t *testing.T) {
	for _, test := range []struct {
		limits                       Limits
		enrolledCount, requiredCount int
	}{
		{DefaultLimits(), 0, 5}, {DefaultLimits(), 4, 5}, {DefaultLimits(), 5, 5}, {DefaultLimits(), 9, 9},
		{DefaultLimits(), 10, 9}, {DefaultLimits(), 499, 450}, {DefaultLimits(), 500, 450},
		{Limits{460, 100}, 500, 460}, {Limits{5, 0}, 500, 500}, {Limits{}, 4, 5},
	} {
		for includedCount := range test.enrolledCount + 2 {
			expected := includedCount >= test.requiredCount && includedCount <= test.enrolledCount
			if test.limits.Permit(includedCount, test.enrolledCount) != expected {
				t.Errorf("%+v.Permit(%d, %d) is not %t", test.limits, includedCount, test.enrolledCount, expected)
			}
		}
	}
}

func TestNewRejectsInvalidSpecs(t *testing.T) {
	for expectedText, modify := range map[string]func(*Spec){
		"member count is 8001":        func(s *Spec) { s.Members = buildMembers("m", 8001) },
		"epoch is 0":                  func(s *Spec) { s.Epoch = 0 },
		"version is 0":                func(s *Spec) { s.Version = 0 },
		"scheme 9":                    func(s *Spec) { s.Scheme = 9 },
		"expiry interval 100":         func(s *Spec) { s.ExpiryInterval = 100 },
		"min_included is 4":           func(s *Spec) { s.Limits = Limits{4, 100} },
		"max_missing_permille is 101": func(s *Spec) { s.Limits = Limits{5, 101} },
		"neighborhood ID":             func(s *Spec) { s.NeighborhoodID = "" },
		`duplicate meter ID "m0"`:     func(s *Spec) { s.Members[3].ID = "m0" },
		`meters "m0" and "m3"`:        func(s *Spec) { s.Members[3].Key = s.Members[0].Key },
		`meters "m1" and "m3"`: func(s *Spec) {
			s.Members[3].Key = s.Members[1].Key
			s.Members[3].Key[31] ^= 0x80
		},
		"low order":             func(s *Spec) { s.Members[3].Key = keys.Public{} },
		"prime-order subgroup":  func(s *Spec) { s.Members[3].Key = keys.Public{2} },
		"epoch key: public key": func(s *Spec) { s.Members[3].EpochKey = keys.Public{1} },
		"duplicate epoch key":   func(s *Spec) { s.Members[3].EpochKey = s.Members[4].EpochKey },
		"8 of 10, expected at least 9": func(s *Spec) {
			s.Members[3].EpochKey, s.Members[4].EpochKey = keys.Public{}, keys.Public{}
		},
		"not printable":  func(s *Spec) { s.Members[3].ID = "a\nb" },
		"trailing space": func(s *Spec) { s.Members[3].ID = "m0 " },
		"129 bytes":      func(s *Spec) { s.Members[3].ID = strings.Repeat("x", 129) },
	} {
		spec := buildSpec(10)
		modify(&spec)
		_, err := New(spec, rand.NewChaCha8([32]byte{}))
		expectError(t, err, expectedText)
	}
}

func TestVerifyRejectsOtherSignersAndDeployments(t *testing.T) {
	r := buildRoster(t, buildSpec(10), 0)
	requireNoError(t, r.Sign(testDeployment, trust.Signer{Key: centerKey, Certificate: authority.Certificate}))
	if err := r.Verify(testDeployment); !errors.Is(err, ErrSignature) {
		t.Errorf("signed by the center: error %v, expected ErrSignature", err)
	}
	_, selfCertified := trust.SelfCertify(centerKey)
	requireNoError(t, r.Sign(testDeployment, selfCertified))
	if err := r.Verify(testDeployment); !errors.Is(err, trust.ErrWrongRoot) {
		t.Errorf("certified by the center: error %v, expected ErrWrongRoot", err)
	}
	requireNoError(t, r.Sign(&deployment.Deployment{ID: []byte("other deployment")}, authority))
	if err := r.Verify(testDeployment); !errors.Is(err, ErrSignature) {
		t.Errorf("signed for another deployment: error %v, expected ErrSignature", err)
	}
}

func TestSignRejectsAChosenCommittee(t *testing.T) {
	r := buildRoster(t, buildSpec(100), 0)
	for index := range r.Committee {
		r.Committee[index] = index
	}
	expectError(t, r.Sign(testDeployment, authority), "the seed selects")
}

func TestContextSeparatesEpochs(t *testing.T) {
	base := buildRoster(t, buildSpec(100), 0).Header
	contexts := map[Hash]bool{
		base.ComputeContext(testDeployment.ID): true, base.ComputeContext([]byte("other deployment")): true,
	}
	for _, modify := range []func(*Header){
		func(h *Header) { h.Neighborhood++ }, func(h *Header) { h.Epoch++ },
		func(h *Header) { h.Scheme = scheme.Paillier },
		func(h *Header) { h.Threshold++ }, func(h *Header) { h.CommitteeHash[0]++ },
		func(h *Header) { h.IntervalLength++ }, func(h *Header) { h.Center.Signing[0]++ },
		func(h *Header) { h.Center.Agreement[0]++ }, func(h *Header) { h.Center.Paillier = "modulus" },
	} {
		header := base
		modify(&header)
		contexts[header.ComputeContext(testDeployment.ID)] = true
	}
	if len(contexts) != 11 {
		t.Errorf("%d distinct contexts, expected 11", len(contexts))
	}
}

func TestHeaderAloneVerifiesEachPart(t *testing.T) {
	for memberCount := 2; memberCount <= 35; memberCount++ {
		r := buildRoster(t, buildSpec(memberCount), 0)
		header, tree, committee := r.Header, r.BuildTree(), r.ListCommitteeKeys()
		_, err := header.ParsePeers(r.EncodePeers())
		requireNoError(t, errors.Join(header.VerifyCommittee(committee), err))
		for slot, member := range r.Members {
			proof := tree.AppendProof(nil, slot)
			requireNoError(t, header.VerifyMember(slot, member, proof))
			expectError(t, header.VerifyMember(slot+1, member, proof), "slot")
			expectError(t, header.VerifyMember(slot, member, proof[1:]), "too short")
			expectError(t, header.VerifyMember(slot, member, append(proof, 0)), "does not match")
			member.Until = 200
			expectError(t, header.VerifyMember(slot, member, proof), "does not match")
		}
		slices.Reverse(committee)
		slices.Reverse(r.Members)
		expectError(t, header.VerifyCommittee(committee), "do not match")
		_, err = header.ParsePeers(r.EncodePeers())
		expectError(t, err, "do not match")
	}
}
