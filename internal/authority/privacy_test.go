package authority_test

// Random proposals of an operator that tries to collect share holders, against the oracle of privacy_oracle_test.go.

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

var privacySeedCount = flag.Int("privacy-seeds", 20, "random sequences of proposals against the privacy limits")

type privacySequence struct {
	*fixture
	random *rand.Rand
	oracle privacyOracle
	// prefersAmendments selects small changes that follow each other closely.
	prefersAmendments bool
	// hasMissedFile means that the center may lack a signed roster, so that each proposal supersedes.
	hasMissedFile bool
	// eventCounts has the kinds of signed rosters, and the rules of refusals.
	eventCounts map[string]int
}

func pickRandom[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// listHolderRows formats rows for holders of a recent epoch. It prefers those with the fewest other seats.
func (s *privacySequence) listHolderRows(id, format string) (rows []string) {
	epochs, seatCounts := map[uint16]bool{}, map[string]int{}
	var rosters []*roster.Roster
	for _, r := range s.oracle.rosters {
		if r.NeighborhoodID == id && !r.IsClosing() && !epochs[r.Epoch] {
			rosters, epochs[r.Epoch] = append(rosters, r), true
			for _, slot := range r.Committee {
				seatCounts[r.Members[slot].ID] += int(r.Epoch)
			}
		}
	}
	target := pickRandom(s.random, rosters[max(len(rosters)-3, 0):]...)
	members := pickRandom(s.random, s.findRoster(id).ListRemainingMembers(),
		s.findSchedule(id).ListMembers(s.fleet.Deployment.Timing.IntervalAt(s.now)))
	holders := slices.DeleteFunc(members, func(member roster.Member) bool {
		return !slices.ContainsFunc(target.Committee, func(slot int) bool {
			return target.Members[slot].ID == member.ID
		})
	})
	slices.SortStableFunc(holders, func(a, b roster.Member) int { return seatCounts[a.ID] - seatCounts[b.ID] })
	count := pickRandom(s.random, 1, 4, 6, 7, 7, 7, 15, 45)
	if s.prefersAmendments {
		count = pickRandom(s.random, 1, 2, 2, 5)
	}
	for _, member := range holders[:min(len(holders), count)] {
		rows = append(rows, fmt.Sprintf(format, member.ID))
	}
	return rows
}

// withholdEpochKeys omits all uploads in one of caseCount cases. A new epoch can then only share an earlier one's keys.
func (s *privacySequence) withholdEpochKeys(caseCount int) {
	if s.random.IntN(caseCount) == 0 {
		s.fleet.FetchEpochKeys = func([]uint32) (map[keys.Public]identity.EpochKey, error) {
			return s.signEpochKeys(nil)
		}
	}
}

func (s *privacySequence) planRandomChange() (*enrollment.Plan, error) {
	ids := pickRandom(s.random, []string{"a", "b"}, []string{"a", "b"}, []string{"a", "b"}, []string{"b", "a"})
	kind := pickRandom(s.random, "retire", "retire", "retire", "swap", "move", "return", "rotate", "rotate", "renew",
		"reset", "close", "supersede", "supersede")
	if s.prefersAmendments {
		ids, kind = []string{ids[1], ids[0]}, pickRandom(s.random, kind, "retire", "retire", "add", "rename")
	}
	s.Log("plan", kind, ids[0], "as an earlier release:", s.isEarlierRelease)
	switch names := ids[:pickRandom(s.random, 1, 1, 2)]; kind {
	case "retire":
		return s.planChanges(s.listHolderRows(ids[0], "retire,%s")...)
	case "swap":
		return s.planChanges(s.listHolderRows(ids[0], "swap,new-%s,,%[1]s")...)
	case "move":
		return s.planChanges(s.listHolderRows(ids[0], "move,%s,"+ids[1])...)
	case "add":
		return s.planChanges(repeatRow(pickRandom(s.random, 1, 2, 5, 54),
			fmt.Sprintf("add,added-%d-%%d,%s", len(s.oracle.rosters), ids[0]))...)
	case "rename":
		plan, err := enrollment.PlanRotation(s.fleet, ids[:1], s.advanceOptions())
		if err == nil {
			proposed, member := plan.Proposal.Rosters[0], s.findRoster(ids[0]).ListRemainingMembers()[0]
			proposed.Rotate = false
			proposed.SetOperation(roster.Operation{
				Join: []roster.Member{{ID: strings.ToUpper(member.ID), Key: member.Key}}, Leave: []string{member.ID},
			})
		}
		return plan, err
	case "return":
		var rows []string
		latest := s.findRoster(ids[0])
		for _, member := range roster.SubtractMembers(s.oracle.listFounders(latest.Neighborhood),
			latest.ListRemainingMembers()) {
			rows = append(rows, fmt.Sprintf("add,%s,%s", member.ID, ids[0]))
		}
		return s.planChanges(rows...)
	case "rotate":
		return enrollment.PlanRotation(s.fleet, names, s.advanceOptions())
	case "renew":
		return enrollment.PlanRenewal(s.fleet, nil, 1<<31, s.advanceOptions())
	case "reset":
		s.withholdEpochKeys(2)
		return enrollment.PlanReset(s.fleet, names, s.advanceOptions())
	case "close":
		return enrollment.PlanClosure(s.fleet, ids[:1], "", s.advanceOptions())
	}
	return enrollment.PlanSupersede(s.fleet, ids, pickRandom[uint32](s.random, 0, 1<<31), s.advanceOptions())
}

func (s *privacySequence) planChanges(rows ...string) (*enrollment.Plan, error) {
	if len(rows) == 0 {
		return nil, errors.New("no meter qualifies")
	}
	return s.fixture.planChanges(rows...)
}

// editProposal chooses the validity, and times or omissions that the planner would refuse or not write.
func (s *privacySequence) editProposal(proposal *enrollmentpb.RosterProposal) {
	switch s.random.IntN(8) {
	case 0:
		if s.isEarlierRelease {
			proposal.EffectiveInterval = max(proposal.EffectiveInterval,
				s.findRoster(proposal.Rosters[0].NeighborhoodId).ExpiryInterval+erasureIntervalCount)
		}
	case 1:
		proposal.PlannedInterval += uint32(pickRandom(s.random, -20, -2, 2, 20) * dayIntervalCount)
	case 2, 3: // It claims that the center holds an earlier roster, or none.
		proposal.Kind = max(proposal.Kind, enrollmentpb.RosterProposal_KIND_SUPERSEDE)
		for _, proposed := range proposal.Rosters {
			proposed.BaseVersion, proposed.BaseDigest, proposed.BaseRoster = 0, nil, nil
			if claimed := pickRandom(s.random, s.oracle.rosters...); claimed.Neighborhood == proposed.Neighborhood {
				proposed.BaseVersion, proposed.BaseDigest = uint32(claimed.Version), claimed.ComputeDigest()
				proposed.BaseRoster = schemetest.Must(claimed.MarshalBinary())
			}
		}
	}
	if s.hasMissedFile && proposal.Kind == enrollmentpb.RosterProposal_KIND_CHANGE {
		proposal.Kind = enrollmentpb.RosterProposal_KIND_SUPERSEDE
		for _, proposed := range proposal.Rosters {
			proposed.BaseRoster = schemetest.Must(s.findRoster(proposed.NeighborhoodId).MarshalBinary())
		}
	}
	if s.random.IntN(6) == 0 {
		proposal.Rosters = []*enrollmentpb.ProposedRoster{pickRandom(s.random, proposal.Rosters...)}
	}
	proposal.ExpiryInterval = proposal.EffectiveInterval + pickRandom[uint32](s.random, 3, 10, 45, 45)*dayIntervalCount
}

// signAndCheck grants only the exceptions that the oracle assumes. It returns nil after a refusal.
func (s *privacySequence) signAndCheck(proposal *enrollmentpb.RosterProposal) *enrollmentpb.SignedRosters {
	signed, _, err := s.signProposal(proposal, "move:a", "move:b", "draws:a", "draws:b", "gap:a", "gap:b")
	if err != nil {
		refusal, _ := errors.AsType[authority.Refusal](err)
		for _, violation := range refusal {
			s.eventCounts[string(violation.Rule)]++
		}
		s.Log(err)
		return nil
	}
	var rosters []*roster.Roster
	current := s.fleet.Deployment.Timing.IntervalAt(s.now)
	for index, entry := range signed.Rosters {
		r := schemetest.Must(roster.Parse(entry.Roster))
		switch previous := s.oracle.schedules[r.Neighborhood].GetLatest(); {
		case index > 0 && rosters[index-1].IsBackfillOf(r):
			s.eventCounts["backfill"]++
		case r.IsClosing():
			s.eventCounts["signed closure"]++
		case previous != nil && entry.BaseVersion < uint32(previous.Version):
			s.eventCounts["superseding epoch"]++
		case previous != nil && previous.Epoch == r.Epoch:
			s.eventCounts["amendment"]++
		}
		rosters = append(rosters, r)
		s.Log("signed at", current, describeFile(signed)[index], "until", r.ExpiryInterval)
	}
	s.requireSuccess(s.oracle.addRosters(rosters, current))
	return signed
}

func (s *privacySequence) runStep() {
	if s.prefersAmendments {
		s.extraLead = pickRandom(s.random, 0, 0, day, day, day, 7*day)
	} else {
		s.now = s.now.AddDate(0, 0, pickRandom(s.random, 0, 0, 0, 0, 0, 0, 0, 1, 1, 4, 11, 11, 18, 18, 46))
		s.extraLead = pickRandom(s.random, 0, 0, 0, 0, 0, day, 7*day, 30*day)
	}
	s.isEarlierRelease, s.fleet.FetchEpochKeys = s.extraLead > day, s.signEpochKeys
	s.withholdEpochKeys(6)
	plan, err := s.planRandomChange()
	if err != nil || len(plan.Proposal.Rosters) == 0 {
		s.Logf("no proposal: %.200v", err)
		return
	}
	s.editProposal(plan.Proposal)
	if signed := s.signAndCheck(s.getProposal(plan, nil)); signed != nil {
		s.hasMissedFile = s.random.IntN(5) == 0 || s.tryApply(signed) != nil || s.hasMissedFile
	}
}

func runPrivacySequence(t *testing.T, seed uint64, eventCounts map[string]int) {
	cryptotest.SetGlobalRandom(t, seed)
	s := &privacySequence{
		fixture: newEmptyFixture(t), random: rand.New(rand.NewPCG(seed, 3)), eventCounts: eventCounts,
		oracle: privacyOracle{
			schedules: map[uint32]roster.Schedule{}, departures: map[enrollmentKey]uint32{},
			erasures: map[installedKey]uint32{},
		},
	}
	first := s.proposeChanges(slices.Concat(repeatRow(110, "add,a-%d,a,,f,s0"), repeatRow(56, "add,b-%d,b,,f,s1"))...)
	first.ExpiryInterval = first.EffectiveInterval + pickRandom[uint32](s.random, 3, 10, 45)*dayIntervalCount
	if s.prefersAmendments = seed%4 == 3; s.prefersAmendments {
		first.ExpiryInterval = s.options.ExpiryInterval
	}
	s.applySigned(s.signAndCheck(first))
	// A step adds at most 47 days, and its change takes effect at most 90 days later.
	for step, end := 0, s.now.Add(220*day); step < 30 && s.now.Before(end); step++ {
		s.runStep()
	}
}

func TestRandomProposalsKeepThePrivacyLimits(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // Parallel draws would take the random bytes in any order.
	eventCounts, runCount := map[string]int{}, 0
	for seed := range uint64(*privacySeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runCount++
			runPrivacySequence(t, seed, eventCounts)
		})
	}
	t.Log(eventCounts)
	for _, event := range []string{
		"superseding epoch", "amendment", "backfill", "signed closure", "holders", "closure", "peers", "size",
		"retired",
	} {
		if eventCounts[event] == 0 && runCount == *privacySeedCount {
			t.Errorf("no sequence has the event %q", event)
		}
	}
}
