package authority_test

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/recordfile"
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
	f.applyExceptionally(f.proposeChanges(repeatRow(300, "add,more-%d,large")...), "peers:large")
	f.requireText(f.applyChanges(f.listSwaps(6, true)...), "amends epoch 2 (58 of 64")
	f.requireText(f.applyExceptionally(f.proposeChanges(f.listSwaps(1, true)...), "holders:large"),
		"starts epoch 3 (too few share holders")
}

func TestMoveAndReturn(t *testing.T) {
	f := newFixture(t)
	f.applyExceptionally(f.proposeChanges("move,large-3,small"), "move:small")
	left, joined := f.findRoster("large").Members[3], f.findRoster("small").Members[12]
	if left.Until != f.options.EffectiveInterval || joined.From != left.Until || joined.Key != left.Key ||
		!joined.HasEpochKey() || joined.EpochKey == left.EpochKey {
		t.Errorf("the meter left as %+v and joined as %+v", left, joined)
	}
	f.requireText(f.applyExceptionally(f.proposeChanges("move,large-3,large"), "move:large", "size:small"),
		`the ID or key of meter "large-3" is already in the epoch`)
}

func TestReviewNotes(t *testing.T) {
	f := newFixture(t)
	diff := f.applyChanges("swap,large-5,,large-5")
	f.requireText(diff, `keeps its ID and gets another key: 1 ("large")`)
	f.requireText(diff, `gain a meter, whose other meters must still be at homes: 1 ("large")`)
	diff = f.applyExceptionally(f.proposeChanges("add,alone,hut,,f,s2"), "size:hut")
	f.requireText(diff, `must be installed at homes: 1 ("hut")`)
	f.requireText(diff, `one dropout withholds: 1 ("hut")`)
	f.options.Scheme = new(scheme.Paillier)
	f.fleet.Deployment.CenterPaillierKey, _ = schemetest.PaillierKeys()
	f.fleet.Deployment.PreviousCenterKeys = make([]deployment.PreviousCenterKeys, 1)
	diff = f.applyProposal(f.proposeRotation("large"))
	f.requireText(diff, "starts epoch 3 (the scheme was elgamal)")
	f.requireText(diff, "The center has new keys: serial 1")
}

func TestSummaryFitsOnAScreen(t *testing.T) {
	f := newFixture(t)
	rows := slices.Concat(repeatRow(100, "add,m%d,n%[1]d,,f,s2"), repeatRow(100, "add,fake-%d,x%[1]d,,f,s2"))
	_, output, err := f.signProposal(f.proposeChanges(rows...))
	f.requireText(err, "violations: 200")
	_, summary, _ := strings.Cut(output, "\nProposal ")
	f.requireText(summary, "Needs a decision: registry 100, size 100")
	if lineCount := strings.Count(summary, "\n"); lineCount > 24 {
		t.Errorf("the summary has %d lines, expected at most 24:\n%s", lineCount, summary)
	}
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

func TestAnotherEncodingDoesNotRedrawTheCommittee(t *testing.T) {
	f := newFixture(t)
	proposal := f.proposeChanges(repeatRow(20, "add,extra-%d,large")...)
	first, _, err := f.signProposal(proposal)
	f.requireSuccess(err)
	// Concatenated messages are merged, so this moves one field to the front.
	prefix, err := proto.Marshal(&enrollmentpb.RosterProposal{ExpiryInterval: proposal.ExpiryInterval})
	f.requireSuccess(err)
	proposal.ExpiryInterval = 0
	suffix, err := proto.Marshal(proposal)
	f.requireSuccess(err)
	path := filepath.Join(t.TempDir(), "proposal")
	schemetest.Must(recordfile.Write(path, []byte("fogsum roster proposal v5\n"), func(w *recordfile.Writer) error {
		return w.Add(enrollmentpb.HeadKey, slices.Concat(prefix, suffix))
	}))
	second, _, err := f.signFile(path)
	f.requireSuccess(err)
	if !bytes.Equal(first.Rosters[0].Roster, second.Rosters[0].Roster) {
		t.Error("two encodings of one proposal gave two different rosters")
	}
}

func TestInvalidProposalsAreRefused(t *testing.T) {
	f := newFixture(t)
	valid := f.proposeChanges("add,extra,small")
	replaceInDeployment := func(old, replacement string) []byte {
		return bytes.Replace(valid.Deployment, []byte(old), []byte(replacement), 1)
	}
	for expected, alter := range map[string]func(*enrollmentpb.RosterProposal){
		"min_included is 4": func(p *enrollmentpb.RosterProposal) { p.Rosters[0].MinIncluded = new(uint32(4)) },
		"max_missing_permille is 101": func(p *enrollmentpb.RosterProposal) {
			p.Rosters[0].MaxMissingPermille = new(uint32(101))
		},
		"is unknown":    func(p *enrollmentpb.RosterProposal) { p.Rosters[0].Scheme = new(uint32(257)) },
		"has 0 bytes":   func(p *enrollmentpb.RosterProposal) { p.Rosters[0].Joining[0].Key = nil },
		"not printable": func(p *enrollmentpb.RosterProposal) { p.Rosters[0].Joining[0].Id = "\x1b[1A" },
		"expected at most 2030-01-03T06:15:00Z": func(p *enrollmentpb.RosterProposal) {
			p.EffectiveInterval = p.PlannedInterval + 194
		},
		"over 45 days after":      func(p *enrollmentpb.RosterProposal) { p.ExpiryInterval++ },
		"before they take effect": func(p *enrollmentpb.RosterProposal) { p.ExpiryInterval = 6 },
		"an earlier release":      func(p *enrollmentpb.RosterProposal) { p.Kind = 0 },
		"fogsum roster supersede": func(p *enrollmentpb.RosterProposal) { p.Rosters[0].BaseDigest[0]++ },
		"outdated or mistyped": func(p *enrollmentpb.RosterProposal) {
			p.Deployment = replaceInDeployment(`center_signing_key: "0`, `center_signing_key: "1`)
		},
		"would be in both": func(p *enrollmentpb.RosterProposal) {
			p.Rosters = append(p.Rosters, proto.CloneOf(p.Rosters[0]))
			p.Rosters[1].Neighborhood, p.Rosters[1].NeighborhoodId, p.Rosters[1].BaseVersion = 9, "copy", 0
			p.Rosters[1].BaseDigest = nil
		},
		"twice": func(p *enrollmentpb.RosterProposal) {
			p.Rosters = append(p.Rosters, p.Rosters[0])
		},
		`has the ID "small"`:  func(p *enrollmentpb.RosterProposal) { p.Rosters[0].NeighborhoodId = "other" },
		"use the latest copy": func(p *enrollmentpb.RosterProposal) { p.Rosters[0].BaseVersion = 2 },
		"deployment file differs": func(p *enrollmentpb.RosterProposal) {
			p.Deployment = replaceInDeployment("15m0s", "1s")
		},
	} {
		proposal := proto.CloneOf(valid)
		alter(proposal)
		_, _, err := f.signProposal(proposal)
		f.requireText(err, expected)
	}
	_, _, err := newEmptyFixture(t).signProposal(valid)
	f.requireText(err, "not this one")
	f.requireText(authority.Create(f.authorityPath, f.fleet.Deployment.Root), "is not empty")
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
		"add,a,small,,f,s0":             `row 2: neighborhood "small" is at substation "s1", not "s0"`,
		"retire,small-1,,,,s0":          `row 2: neighborhood "small" is at substation "s1", not "s0"`,
		"add,a,n,,f,s0 add,b,n,,f,s1":   `row 3: neighborhood "n" has substation "s1" here`,
	} {
		_, err := f.planChanges(strings.Fields(rows)...)
		f.requireText(err, expected)
	}
	f.requireText(schemetest.Must(f.planChanges(repeatRow(12, "retire,small-%d")...)).Warnings, `"small" closes`)
}
