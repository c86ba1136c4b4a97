package authority_test

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

func TestSwapsAmendUntilTheChangeLimit(t *testing.T) {
	f := newFixture(t)
	committee := f.findRoster("large").Committee
	diff := f.applyChanges(f.listSwaps(5, false)...)
	f.requireText(diff, "version 2 amends epoch 1 (64 of 64 share holders remain)")
	if strings.Count(diff, "\n+ ") != 5 || strings.Count(diff, "\n- ") != 5 || strings.Contains(diff, "small") {
		t.Errorf("the diff does not list exactly the five swaps:\n%s", diff)
	}
	f.requireText(f.applyChanges("add,extra,large"), "version 3 starts epoch 2 (an epoch of this size allows 10")
	if r := f.findRoster("large"); r.MemberCount != 201 || slices.Equal(r.Committee, committee) {
		t.Errorf("the new epoch has %d members and committee %v, expected 201 and another committee",
			r.MemberCount, r.Committee)
	}
}

func TestRetiringHoldersStartsAnEpoch(t *testing.T) {
	f := newFixture(t)
	f.applyChanges(repeatRow(300, "add,more-%d,large")...)
	f.requireText(f.applyChanges(f.listSwaps(6, true)...), "amends epoch 2 (58 of 64")
	f.requireText(f.applyChanges(f.listSwaps(1, true)...), "starts epoch 3 (too few share holders")
}

func TestMoveAndReturn(t *testing.T) {
	f := newFixture(t)
	f.applyChanges("move,large-3,small")
	left, joined := f.findRoster("large").Members[3], f.findRoster("small").Members[12]
	if left.Until != f.options.EffectiveInterval || joined.From != left.Until || joined.Key != left.Key {
		t.Errorf("the meter left as %+v and joined as %+v", left, joined)
	}
	f.requireText(f.applyChanges("move,large-3,large"), `the ID or key of meter "large-3" is already in the epoch`)
}

func TestReviewWarnings(t *testing.T) {
	f := newFixture(t)
	f.requireText(f.applyChanges("swap,large-5,,large-5"), `meter "large-5" keeps its ID and gets another key`)
	f.requireText(f.applyChanges(repeatRow(4, "swap,fake-%d,,small-%[1]d")...), "a third or more of its 12")
	f.requireText(f.applyChanges(repeatRow(3, "retire,fake-%d")...), "has 9 meters and a total needs all of them")
	f.requireText(f.applyChanges("add,alone,hut,,f,s2"), "every total will be withheld")
}

func TestRenewalAndRotation(t *testing.T) {
	f := newFixture(t)
	seed := f.findRoster("small").Seed
	f.options.ExpiryInterval = 2000
	plan, err := enrollment.PlanRenewal(f.fleet, []string{"small"}, 1001, f.advanceOptions())
	f.requireSuccess(err)
	f.applyProposal(plan.Proposal)
	if large, small := f.findRoster("large"), f.findRoster("small"); large.Epoch != 1 || large.ExpiryInterval != 2000 ||
		small.Epoch != 2 || small.Seed == seed {
		t.Errorf("the rosters are %+v and %+v, expected an extension and a new epoch with a new seed",
			large.Header, small.Header)
	}
	f.options.Scheme = new(scheme.Paillier)
	plan, err = enrollment.PlanRenewal(f.fleet, []string{"large"}, 1001, f.advanceOptions())
	f.requireSuccess(err)
	diff := f.applyProposal(plan.Proposal)
	f.requireText(diff, "starts epoch 2 (the scheme was elgamal)")
	f.requireText(diff, "amendments: 0, new epochs: 1")
}

func TestSigningAgainDoesNotRedrawTheCommittee(t *testing.T) {
	f := newFixture(t)
	proposal := f.proposeChanges(repeatRow(20, "add,extra-%d,large")...)
	first, _, err := f.signProposal(proposal)
	f.requireSuccess(err)
	second, _, err := f.signProposal(proposal)
	f.requireSuccess(err)
	if !bytes.Equal(first.Rosters[0].Roster, second.Rosters[0].Roster) {
		t.Error("one proposal gave two different rosters")
	}
}

func TestProposalHasOneDigest(t *testing.T) {
	proposal := &enrollmentpb.RosterProposal{HeldVersions: map[uint32]uint32{}}
	for number := range uint32(100) {
		proposal.HeldVersions[number] = 1
	}
	digests := map[enrollmentpb.Digest]bool{}
	for range 5 {
		digest, err := enrollmentpb.WriteFile(filepath.Join(t.TempDir(), "proposal"), proposal)
		if err != nil {
			t.Fatal(err)
		}
		digests[digest] = true
	}
	if len(digests) != 1 {
		t.Errorf("one proposal has %d digests", len(digests))
	}
}

func TestAnotherEncodingDoesNotRedrawTheCommittee(t *testing.T) {
	f := newFixture(t)
	proposal := f.proposeChanges(repeatRow(20, "add,extra-%d,large")...)
	first, _, err := f.signProposal(proposal)
	f.requireSuccess(err)
	// Concatenated messages are merged, so this moves the last field to the front.
	prefix, err := (&enrollmentpb.RosterProposal{HeldVersions: proposal.HeldVersions}).MarshalVT()
	f.requireSuccess(err)
	proposal.HeldVersions = nil
	suffix, err := proposal.MarshalVT()
	f.requireSuccess(err)
	path, checksum := filepath.Join(t.TempDir(), "proposal"), sha256.Sum256(slices.Concat(prefix, suffix))
	f.requireSuccess(os.WriteFile(path,
		slices.Concat([]byte("fogsum roster proposal v1\n"), prefix, suffix, checksum[:]), 0o600))
	second, _, err := f.signFile(path)
	f.requireSuccess(err)
	if !bytes.Equal(first.Rosters[0].Roster, second.Rosters[0].Roster) {
		t.Error("two encodings of one proposal gave two different rosters")
	}
}

func TestUnappliedRosterIsSuperseded(t *testing.T) {
	f := newFixture(t)
	_, _, err := f.signProposal(f.proposeChanges("retire,large-1"))
	f.requireSuccess(err)
	diff := f.applyChanges("retire,large-2")
	f.requireText(diff, "version 3 starts epoch 2 (version 2 was never applied)")
	f.requireText(diff, "warning: neighborhood \"large\": the operator did not apply version 2")
}

func TestConcurrentProposalsCanBePlannedAgain(t *testing.T) {
	f := newFixture(t)
	first, second := f.proposeChanges("add,a,ash,,f,s0"), f.proposeChanges("add,b,birch,,f,s0")
	f.applyProposal(first)
	// Both took the same neighborhood number, so the center refuses the second.
	_, _, err := f.signProposal(second)
	f.requireSuccess(err)
	f.requireText(f.applyChanges("add,b,birch,,f,s0"),
		`neighborhood "birch": the operator has not applied its last roster`)
	f.requireText(f.applyChanges("add,c,ash"), `neighborhood "ash": version 3`)
}

func TestInvalidProposalsAreRefused(t *testing.T) {
	f := newFixture(t)
	valid := f.proposeChanges("add,extra,small")
	replaceInDeployment := func(old, replacement string) []byte {
		return bytes.Replace(valid.Deployment, []byte(old), []byte(replacement), 1)
	}
	foreignKey := f.findRoster("large").Members[0].Key
	foreignKey[keys.Size-1] ^= 0x80 // X25519 ignores this bit.
	for expected, alter := range map[string]func(*enrollmentpb.RosterProposal){
		"min_included is 4":           func(p *enrollmentpb.RosterProposal) { p.Rosters[0].MinIncluded = 4 },
		"max_missing_permille is 101": func(p *enrollmentpb.RosterProposal) { p.Rosters[0].MaxMissingPermille = 101 },
		"is unknown":                  func(p *enrollmentpb.RosterProposal) { p.Rosters[0].Scheme = 257 },
		"bytes of keys":               func(p *enrollmentpb.RosterProposal) { p.Rosters[0].MeterKeys = nil },
		"not printable":               func(p *enrollmentpb.RosterProposal) { p.Rosters[0].MeterIds[0] = "\x1b[1A" },
		"would be in both": func(p *enrollmentpb.RosterProposal) {
			copy(p.Rosters[0].MeterKeys, foreignKey[:])
		},
		"twice": func(p *enrollmentpb.RosterProposal) {
			p.Rosters = append(p.Rosters, p.Rosters[0])
		},
		`number 1 is "small"`: func(p *enrollmentpb.RosterProposal) { p.Rosters[0].NeighborhoodId = "other" },
		"use the latest copy": func(p *enrollmentpb.RosterProposal) { p.Rosters[0].BaseVersion = 2 },
		"is not after":        func(p *enrollmentpb.RosterProposal) { p.EffectiveInterval = 5 },
		"deployment file differs": func(p *enrollmentpb.RosterProposal) {
			p.Deployment = replaceInDeployment("15m0s", "1s")
		},
	} {
		proposal := valid.CloneVT()
		alter(proposal)
		_, _, err := f.signProposal(proposal)
		f.requireText(err, expected)
	}
	_, _, err := newFixture(t).signProposal(valid)
	f.requireText(err, "not this one")
	_, err = authority.Create(f.authorityPath)
	f.requireText(err, "is not empty")
	f.requireText(f.applyProposal(valid), "version 2 starts epoch 2")
}

func TestInvalidRowsAreNamed(t *testing.T) {
	f := newFixture(t)
	for rows, expected := range map[string]string{
		"add,large-1,small":             `row 2: meter "large-1" is already enrolled in neighborhood "large"`,
		"add,a,small add,a,large":       `row 3: meter "a" is also in row 2`,
		"add,LARGE-1,small":             `row 2: meter "LARGE-1" has the public_key of meter "large-1"`,
		"retire,absent":                 `row 2: meter "absent" is not enrolled`,
		"retire,small-1 retire,small-1": "row 3: meter \"small-1\" is already removed by row 2",
		"swap,a,large,small-1":          `row 2: meter "small-1" is in neighborhood "small", not "large"`,
		"move,small-1,small":            "is already in neighborhood",
		"add,a,Small,,f,s0":             `row 2: neighborhood "Small" differs from "small" only in letter case`,
		"add,a,new,,F,s0":               `row 2: feeder "F" differs from "f" only in letter case`,
		"add,a,smal":                    `row 2: neighborhood "smal" does not exist`,
		"add,a,new,,f,s9":               `row 2: substation "s9" has no fog node`,
		"add,a,small,,g":                `is on feeder "f", not "g"`,
		"add,a,n,,f,s0 add,b,n,,f,s1":   `row 3: neighborhood "n" has substation "s1" here`,

		strings.Join(repeatRow(12, "retire,small-%d"), " "): `neighborhood "small": would have 0 meters`,
	} {
		_, err := f.planChanges(strings.Fields(rows)...)
		f.requireText(err, expected)
	}
	f.options.EffectiveInterval = 0
	_, err := f.planChanges("retire,large-1")
	f.requireText(err, "an earlier change takes effect at")
}
