package authority_test

import (
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

func (f *fixture) signChanges(rows ...string) { f.requireSignature(f.proposeChanges(rows...)) }

// signSimultaneousChanges signs one proposal for each of rows, all with one effective interval.
func (f *fixture) signSimultaneousChanges(rows ...string) (files []*enrollmentpb.SignedRosters) {
	start := f.now
	for _, row := range rows {
		f.now = start
		signed, _ := f.requireSignature(f.proposeChanges(row))
		files = append(files, signed)
	}
	return files
}

func (f *fixture) readHistories() (histories map[uint32]*enrollmentpb.NeighborhoodHistory) {
	f.proposeChanges("add,unused,large") // The registration stores the migrated archive.
	f.editArchive(func(archive *enrollmentpb.AuthorityArchive) { histories = archive.Histories })
	return histories
}

func TestMigratedStepsEqualRecordedSteps(t *testing.T) {
	for name, rows := range map[string][]string{
		"move":       {"move,third-1,large"},
		"split":      {"move,large-2,split,,f,s0"},
		"amendments": {"retire,large-9", "add,a,large", "swap,b,,large-8"},
		"queue":      {"retire,third-9", "move,third-1,large", "move,large-1,third", "add,a,third"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMoveFixture(t)
			for _, row := range rows {
				f.signChanges(row)
			}
			expected := f.readHistories()
			f.downgradeSteps()
			for number, history := range f.readHistories() {
				expected[number].Steps[0].Placement = nil // It cannot be derived.
				if !proto.Equal(history, expected[number]) {
					t.Errorf("neighborhood %d has steps %v, expected %v", number, history.Steps, expected[number].Steps)
				}
			}
		})
	}
}

func TestMissedMoveOfVersionThreeIsCarriedOnlyWithBothSides(t *testing.T) {
	const row = "move,third-1,large"
	for name, signMove := range map[string]func(*fixture){
		"move":  func(f *fixture) { f.signChanges(row) },
		"merge": func(f *fixture) { f.requireSignature(f.proposeMerge("large", "third")) },
		"missed twice": func(f *fixture) {
			f.signChanges(row)
			f.now = f.now.Add(2 * day)
			f.signChanges(row)
		},
		"simultaneous": func(f *fixture) { f.applySigned(f.signSimultaneousChanges("retire,third-9", row)[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newMoveFixture(t)
			signMove(f)
			f.downgradeSteps()
			f.now = f.now.Add(2 * day)
			for _, id := range []string{"large", "third"} {
				_, _, err := f.signProposal(f.proposeRotation(id))
				f.requireText(err, "so both need a new epoch")
			}
			signed, _ := f.requireSignature(f.planRenewal(60).Proposal)
			f.applySigned(signed)
			f.requireOneNeighborhood("third-1", "large")
		})
	}
}

func (f *fixture) rotateAfterUpgrade(id string) {
	f.downgradeSteps()
	f.now = f.now.Add(2 * day)
	signed, _ := f.requireSignature(f.proposeRotation(id), "closure:split")
	f.applySigned(signed)
}

func TestMissedSplitOfVersionThreeIsDiscarded(t *testing.T) {
	f := newMoveFixture(t)
	f.standingExceptions = append(f.standingExceptions, "overlap:large")
	f.signChanges("move,large-2,split,,f,s0")
	f.rotateAfterUpgrade("large")
	f.requireOneNeighborhood("large-2", "large")
}

func TestAppliedSplitOfVersionThreeSurvivesASimultaneousMissedFile(t *testing.T) {
	f := newMoveFixture(t)
	f.applySigned(f.signSimultaneousChanges("move,large-2,split,,f,s0", "retire,large-9")[0])
	f.rotateAfterUpgrade("large")
	f.requireOneNeighborhood("large-2", "split")
}

// Version 3 has no placement of the new neighborhood, so the later file cannot create it.
func TestLaterFileFollowsAPendingSplitOfVersionThree(t *testing.T) {
	f := newMoveFixture(t)
	split, _ := f.requireSignature(f.proposeChanges("move,large-2,split,,f,s0"))
	f.downgradeSteps()
	later, _ := f.requireSignature(f.proposeChanges("retire,large-9"))
	f.applySigned(split)
	f.applySigned(later)
	f.requireOneNeighborhood("large-2", "split")
}

func TestMissedSplitOfVersionThreeWithASimultaneousFileIsDiscarded(t *testing.T) {
	f := newMoveFixture(t)
	f.signSimultaneousChanges("move,large-2,split,,f,s0", "retire,large-9")
	f.rotateAfterUpgrade("large")
	knownbug.Expect(t, "previous-missed-move-one-sided", "in no neighborhood", func() error {
		members := f.findRoster("large").Members
		if !slices.ContainsFunc(members, func(m roster.Member) bool { return m.ID == "large-2" }) {
			return errors.New("large-2 is in no neighborhood")
		}
		return nil
	})
}

func TestMissedSplitOfVersionThreeCanBePlannedAgain(t *testing.T) {
	rows := []string{"move,large-2,split,,f,s0", "retire,large-9"}
	for index, row := range rows {
		t.Run(row, func(t *testing.T) {
			f := newMoveFixture(t)
			f.signSimultaneousChanges(rows[:index+1]...)
			f.downgradeSteps()
			f.now = f.now.Add(2 * day)
			f.applySigned(f.signSimultaneousChanges(rows[0])[0])
			f.requireOneNeighborhood("large-2", "split")
		})
	}
}

// renewAfterMissedAmendments returns the expired roster of "large", whose amendments by rows version 3 has signed.
func (f *fixture) renewAfterMissedAmendments(validDayCount uint32, rows ...string) *roster.Roster {
	options := f.advanceOptions()
	options.ExpiryInterval = options.EffectiveInterval + validDayCount*96
	f.applyProposal(f.getProposal(enrollment.PlanRotation(f.fleet, []string{"large"}, options)))
	expired := f.findRoster("large")
	f.signSimultaneousChanges(rows...)
	f.downgradeSteps()
	f.now = f.now.AddDate(0, 0, int(validDayCount)+2)
	f.applyRenewal()
	return expired
}

func TestBackfillFollowsMissedAmendmentsOfVersionThree(t *testing.T) {
	for name, c := range map[string]struct {
		validDayCount uint32
		rows          []string
	}{
		"removal":      {45, []string{"retire,large-9"}},
		"join":         {45, []string{"add,a,large"}},
		"short roster": {10, []string{"retire,large-9"}},
		"two files":    {10, []string{"swap,a,,large-8", "retire,large-9"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.now = f.now.Add(40 * day) // The first roster then expires before the amended one.
			f.requireBackfill(f.renewAfterMissedAmendments(c.validDayCount, c.rows...))
		})
	}
}

// A join records no expiry, and a removal only the latest of all earlier rosters.
func TestBackfillFollowsAnExpiryThatVersionThreeHasOverwritten(t *testing.T) {
	for _, row := range []string{"add,a,large", "retire,large-9"} {
		t.Run(row, func(t *testing.T) {
			f := newFixture(t)
			expiry := f.renewAfterMissedAmendments(10, row).ExpiryInterval
			knownbug.Expect(t, "previous-missed-file-lacks-backfill", "no backfill", func() error {
				if f.findSchedule("large").FindRoster(expiry).ExpiryInterval <= expiry {
					return errors.New("the renewal has no backfill")
				}
				return nil
			})
		})
	}
}
