package authority_test

import (
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/trust"
)

func TestRegistry(t *testing.T) {
	f := newFixture(t)
	proposal := f.proposeChanges("add,fake,large", "add,genuine,small")
	f.requireRefusal(proposal, "registry:large")
	key := deriveKey("add", "fake")
	f.requireText(f.registerRecords(makeRecord(key, trust.RootID{1}).String()),
		"row 2: the meter has pinned another root")
	f.requireText(f.registerRecords(key.Public().String()), "row 2")
	f.requireRefusal(proposal, "registry:large")
	_, err := authority.ParseException("registry:large")
	f.requireText(err, "expected RULE:NEIGHBORHOOD")

	f.omittedIDs = []string{"large"}
	f.applyProposal(proposal)
	if large, small := f.findRoster("large"), f.findRoster("small"); large.Version != 1 || small.Version != 2 {
		t.Errorf("the versions are %d and %d, expected 1 for the omitted roster and 2", large.Version, small.Version)
	}
}

func TestRetiredMeterStaysRetired(t *testing.T) {
	f := newFixture(t)
	f.applyChanges("retire,large-1")
	f.now = f.now.Add(400 * day)
	f.applyProposal(f.proposeRotation())
	// planChanges registers the meter's record again.
	f.applyExceptionally(f.proposeChanges("add,large-1,large"), "retired:large")
	var log strings.Builder
	f.requireSuccess(f.useAuthority(func(a *authority.Authority) error { return a.WriteLog(&log) }))
	f.requireText(log.String()[strings.LastIndex(log.String(), "exception"):],
		`exception retired:large (meters that were retired: 1, such as "large-1"): "site inspection"`)
}

func TestMeterThatIsMovedAndThenRemovedIsRetired(t *testing.T) {
	t.Parallel()
	for _, destination := range []string{"large", "small"} {
		t.Run(destination, func(t *testing.T) {
			f := newFixture(t)
			f.applyExceptionally(f.proposeChanges("move,large-1,small"), "move:small")
			f.now = f.now.Add(2 * day)
			f.applyExceptionally(f.proposeChanges("retire,large-1"), "size:small")
			f.now = f.now.Add(400 * day)
			f.applyProposal(f.proposeRotation())
			expected := []string{"retired:" + destination}
			if destination == "large" {
				expected = append(expected, "move:large")
			}
			f.requireRefusal(f.proposeChanges("add,large-1,"+destination), expected...)
		})
	}
}

// The enrollment at the destination never begins, so the end of the former one retires the meter.
func TestMeterThatIsRemovedAsItsMoveTakesEffectIsRetired(t *testing.T) {
	f := newFixture(t)
	f.extraLead = day
	f.applyExceptionally(f.proposeChanges("move,large-1,small"), "move:small")
	f.extraLead = 0 // The removal waits for the move.
	f.applyExceptionally(f.proposeChanges("retire,large-1"), "size:small")
	f.now = f.now.Add(400 * day)
	f.applyProposal(f.proposeRotation())
	f.requireRefusal(f.proposeChanges("add,large-1,large"), "retired:large", "move:large")
}

func TestRetirementCanBeUndoneUntilItTakesEffect(t *testing.T) {
	f := newFixture(t)
	f.extraLead = day
	f.applyChanges("retire,large-1", "add,new,large")
	f.extraLead = 0
	f.applyChanges("add,large-1,large", "retire,new")
	f.requireMembers("large", 200, "large-1")
	f.now = f.now.Add(day)
	f.applyChanges("add,new,large")
}

func TestOverlap(t *testing.T) {
	f := newFixture(t)
	f.applyChanges(repeatRow(50, "add,third-%d,third,,f,s2")...)
	withoutSource := f.proposeChanges("move,large-3,third")
	withoutSource.Rosters = withoutSource.Rosters[1:]
	f.requireRefusal(withoutSource, "overlap:third", "move:third")

	f.applyExceptionally(f.proposeChanges("move,large-3,third"), "move:third")
	// Version 1 of "large" is superseded, and still live.
	f.requireRefusal(f.proposeChanges("move,large-3,small"), "overlap:small", "move:small")
	f.now = f.now.Add(roster.MaxEpochLength)
	f.requireRefusal(f.proposeChanges("move,large-3,small"), "move:small")
}

func TestMeterJoinsNoNeighborhoodBeforeItLeavesAnother(t *testing.T) {
	f := newFixture(t)
	f.extraLead = day
	f.applyChanges("retire,large-3")
	f.extraLead = 0
	f.requireRefusal(f.proposeChanges("add,large-3,small"), "overlap:small", "move:small")
}

func TestSize(t *testing.T) {
	f := newFixture(t)
	f.requireRefusal(f.proposeChanges(repeatRow(49, "add,new-%d,new,,f,s2")...), "size:new")
	f.applyChanges(repeatRow(50, "add,new-%d,new,,f,s2")...)
	shrinking := f.proposeChanges("retire,new-0")
	_, _, err := f.signProposal(shrinking, "size:small", "peers:new")
	f.requireText(err, "size:new")
	f.applyExceptionally(shrinking, "size:new")
	f.applyChanges("swap,other,,new-1")
}

func TestPeersAreCountedAcrossProposals(t *testing.T) {
	t.Parallel()
	// Each home has 199 established peers.
	for name, c := range map[string]struct {
		format       string
		allowedCount int
	}{
		"loss":     {"retire,large-%d", 99},
		"minority": {"add,idle-%d,large", 199},
		"swaps":    {"swap,idle-%d,,large-%[1]d", 99},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.standingExceptions = []string{"holders:large"}
			rows := repeatRow(c.allowedCount+2, c.format)
			for batch := range slices.Chunk(rows[:c.allowedCount], 40) {
				f.now = f.now.Add(30 * day)
				f.applyChanges(batch...)
			}
			f.applyExceptionally(f.proposeChanges(rows[c.allowedCount]), "peers:large")
			f.applyChanges(rows[c.allowedCount+1])
		})
	}
}

func TestMoveExceptionDoesNotWaiveLostPeers(t *testing.T) {
	f := newFixture(t)
	proposal := f.proposeChanges(append(repeatRow(11, "add,idle-%d,small"), "move,large-1,small")...)
	f.applyExceptionally(proposal, "move:small", "peers:small")
}

func TestEstablishedPeersMeetThePrivacyFloor(t *testing.T) {
	f := newFixture(t)
	f.applyExceptionally(f.proposeChanges(repeatRow(6, "add,hut-%d,hut,,f,s2")...), "size:hut")
	f.standingExceptions = []string{"holders:hut"}
	f.applyChanges("swap,a,,hut-0")
	f.requireRefusal(f.proposeChanges("swap,b,,hut-1"), "peers:hut")
}

func TestPeersBecomeEstablishedAfterAYear(t *testing.T) {
	f := newFixture(t)
	f.applyChanges(repeatRow(199, "add,new-%d,large")...)
	f.now = f.now.Add(364 * day)
	f.requireRefusal(f.proposeChanges("add,last,large"), "peers:large")
	f.now = f.now.Add(day)
	f.applyChanges("add,last,large")
}

func TestDrawsCountWhetherAppliedOrNot(t *testing.T) {
	f := newFixture(t)
	_, _, err := f.signProposal(f.proposeRotation("large"))
	f.requireSuccess(err)
	f.applyProposal(f.proposeSupersede("large"))
	f.now = f.now.Add(29 * day)
	f.requireRefusal(f.proposeRotation("large"), "draws:large")
	f.requireText(f.applyChanges(f.listSwaps(1, false)...), "amends")
	f.now = f.now.Add(day)
	f.applyProposal(f.proposeRotation("large"))
}

func TestStaleEpochKeys(t *testing.T) {
	f := newFixture(t)
	claim := f.proposeSupersede("large")
	first := f.proposeRotation("large")
	f.applyProposal(first)
	replayed := f.proposeRotation("large")
	replayed.Rosters[0].UploadedKeys[7] = first.Rosters[0].UploadedKeys[7]
	f.requireRefusal(replayed, "stale-key:large")

	// A claim that the keys' roster was never applied holds for 30 days only.
	f.now = f.now.Add(30 * day)
	replayed = f.proposeSupersede("large")
	replayed.Rosters = claim.Rosters
	f.requireRefusal(replayed, "stale-key:large")
	replayed.Rosters[0] = &enrollmentpb.ProposedRoster{NeighborhoodId: "large"}
	f.requireRefusal(replayed, "stale-key:large")
}

func TestClaimOfAMissedFileProlongsNoKey(t *testing.T) {
	f := newFixture(t)
	claim := f.proposeSupersede("large")
	f.applyProposal(f.proposeRotation("large"))
	applied := f.findRoster("large")
	f.now = f.now.Add(29 * day)
	replayed := f.proposeSupersede("large")
	replayed.Rosters = claim.Rosters
	f.applyProposal(replayed)
	if next := f.findRoster("large"); !slices.Equal(next.ListEpochKeys(), applied.ListEpochKeys()) ||
		next.Epoch != applied.Epoch+1 || next.ExpiryInterval != applied.ExpiryInterval {
		t.Errorf("epoch %d expires at %d, expected the keys of epoch %d until %d",
			next.Epoch, next.ExpiryInterval, applied.Epoch, applied.ExpiryInterval)
	}
}

func TestInvalidEpochKeysCountAsNone(t *testing.T) {
	f := newFixture(t)
	proposal, members := f.proposeRotation("large"), f.findRoster("large").Members
	uploaded := proposal.Rosters[0].UploadedKeys
	uploaded[0].SignedKey = uploaded[1].SignedKey
	uploaded[1].SignedKey = []byte("malformed")
	uploaded[2].SignedKey = f.signEpochKey(f.meterKeys[members[2].Key], 99, 2).Append(nil)
	uploaded[3].SignedKey = identity.SignEpochKey(f.meterKeys[members[3].Key], f.fleet.Deployment, 0, 2,
		schemetest.Must(identity.ParseEpochKey(uploaded[4].SignedKey)).Key, keys.SignatureRandomness{}).Append(nil)
	f.requireText(f.applyProposal(proposal), "without an epoch key: 5")
	if committee := f.findRoster("large").Committee; slices.Min(committee) < 5 {
		t.Errorf("committee %v has a slot without a valid key", committee)
	}
}
