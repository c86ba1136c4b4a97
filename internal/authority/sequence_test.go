package authority_test

// Random sequences of moves, splits, merges, superseding proposals and resets against the center's ledger. Each signed
// file is applied at a random time, or missed.

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/keyvalue/keyvaluetest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

var sequenceSeedCount = flag.Int("sequence-seeds", 40, "random sequences of moves, splits, merges and resets")

const sequenceMeterCount = 60

type sequence struct {
	*fixture
	random *rand.Rand
	center *centertest.Center
	// replacesCertificates means that each reset is signed under a new certificate.
	replacesCertificates bool
	// unappliedFiles may be too late.
	unappliedFiles []*enrollmentpb.SignedRosters
}

func newEmptySequence(t *testing.T, seed uint64) *sequence {
	s, fleet := &sequence{fixture: newEmptyFixture(t), random: rand.New(rand.NewPCG(seed, 2))}, centertest.NewFleet()
	fleet.Deployment.Root = s.fleet.Deployment.Root
	s.fleet.Deployment, s.center = fleet.Deployment, centertest.NewFleetCenter(keyvaluetest.NewMemoryStore(), fleet)
	for index, node := range centertest.NewFogNodes(3) {
		node.Name, node.FailureDomain = fmt.Sprint("s", index), fmt.Sprint("s", index)
		s.fleet.Topology.FogNodes[index].Node = node
	}
	return s
}

func newSequence(t *testing.T, seed uint64) *sequence {
	s := newEmptySequence(t, seed)
	var rows []string
	for index := range sequenceMeterCount {
		rows = append(rows, fmt.Sprintf("add,m%d,n%d,,f,s0", index, index%3))
	}
	s.requireSuccess(s.applyFile(schemetest.Must(s.signWithExceptions(s.proposeChanges(rows...)))))
	return s
}

// signWithExceptions grants each exception but overlap, which allows a meter in two neighborhoods.
func (s *sequence) signWithExceptions(proposal *enrollmentpb.RosterProposal) (*enrollmentpb.SignedRosters, error) {
	if s.replacesCertificates && proposal.Kind == enrollmentpb.RosterProposal_KIND_RESET {
		s.requireSuccess(s.installCertificate(s.requestCertificate(nil), "root-1", "root-2"))
	}
	signed, _, err := s.signProposal(proposal)
	if refusal, isRefusal := errors.AsType[authority.Refusal](err); isRefusal {
		var exceptions []string
		for _, violation := range refusal {
			if violation.Rule != authority.RuleOverlap {
				exceptions = append(exceptions, fmt.Sprint(violation.Rule, ":", violation.NeighborhoodID))
			}
		}
		signed, _, err = s.signProposal(proposal, exceptions...)
	}
	s.Log("sign", describeFile(signed), err)
	return signed, err
}

func describeFile(signed *enrollmentpb.SignedRosters) (descriptions []string) {
	for _, entry := range signed.GetRosters() {
		r := schemetest.Must(roster.Parse(entry.Roster))
		descriptions = append(descriptions, fmt.Sprintf("(%s v%d e%d from %d: %d meters at %d)", r.NeighborhoodID,
			r.Version, r.Epoch, r.FirstInterval, len(r.ListRemainingMembers()), r.FindLastChange()))
	}
	return descriptions
}

func (s *sequence) applyFile(signed *enrollmentpb.SignedRosters) error {
	err := s.commitFile(signed)
	if err == nil {
		s.requireEachMeterOnce()
	}
	return err
}

func (s *sequence) commitFile(signed *enrollmentpb.SignedRosters) error {
	request, err := enrollment.BuildRequest(s.fleet.Topology, signed)
	if s.center.Now = s.now; err == nil && len(request.Rosters) > 0 {
		_, err = s.center.CommitChange(request)
	}
	if s.Log("apply at", s.fleet.Deployment.Timing.IntervalAt(s.now), describeFile(signed), err); err != nil {
		return err
	}
	s.readCenter()
	return nil
}

func (s *sequence) readCenter() {
	s.fleet.Rosters = s.center.ReadRosters()
	s.fleet.Topology.Neighborhoods = s.center.ListNeighborhoods(s.now)
	s.fleet.Topology.Meshes = s.center.ListMeshes(s.center.Store, s.now)
}

// requireEachMeterOnce checks every interval at which the center's memberships change.
func (s *sequence) requireEachMeterOnce() {
	var intervals []uint32
	for _, r := range s.fleet.Rosters {
		intervals = append(intervals, r.FirstInterval)
		for _, member := range r.Members {
			intervals = append(intervals, member.From, max(member.From, member.Until))
		}
	}
	slices.Sort(intervals)
	for _, interval := range slices.Compact(intervals) {
		idsByMeter := map[string][]string{}
		for _, id := range s.listNeighborhoodIDs() {
			for _, member := range s.findSchedule(id).ListMembers(interval) {
				idsByMeter[member.ID] = append(idsByMeter[member.ID], id)
			}
		}
		for _, meterID := range repeatRow(sequenceMeterCount, "m%d") {
			if len(idsByMeter[meterID]) != 1 {
				s.Fatalf("at interval %d, meter %s is in %v", interval, meterID, idsByMeter[meterID])
			}
		}
	}
}

func (s *sequence) listNeighborhoodIDs() (ids []string) {
	for _, status := range s.fleet.Topology.Neighborhoods {
		ids = append(ids, status.Neighborhood.Id)
	}
	return ids
}

func (s *sequence) planRandomChange(step int) (*enrollment.Plan, error) {
	ids := s.listNeighborhoodIDs()
	s.random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	s.extraLead = time.Duration(s.random.IntN(4)) * 9 * time.Hour
	planMoves := func(count int, destination string) (*enrollment.Plan, error) {
		rows, members := []string{}, s.findRoster(ids[0]).ListRemainingMembers()
		if target := s.findRoster(destination); len(members) < count || target != nil && target.IsClosing() {
			return nil, errors.New("the source is too small, or the destination's closure would retire the meters")
		}
		for _, member := range members[:count] {
			rows = append(rows, fmt.Sprintf("move,%s,%s", member.ID, destination))
		}
		return s.planChanges(rows...)
	}
	kinds := []string{"move", "moves", "split", "merge", "rotate", "renew", "supersede", "supersede", "reset",
		"reset all"}
	kind := kinds[s.random.IntN(len(kinds))]
	s.Log("plan", kind, ids[:2])
	switch kind {
	case "move":
		return planMoves(1, ids[1])
	case "moves":
		return planMoves(4, ids[1])
	case "split":
		return planMoves(6, fmt.Sprintf("split%d,,f,s0", step))
	case "merge":
		if s.findRoster(ids[1]).IsClosing() {
			return nil, errors.New("the destination's closure would retire the meters")
		}
		return enrollment.PlanClosure(s.fleet, ids[:1], ids[1], s.advanceOptions())
	case "rotate":
		return enrollment.PlanRotation(s.fleet, ids[:2], s.advanceOptions())
	case "renew":
		return enrollment.PlanRenewal(s.fleet, nil, 1<<31, s.advanceOptions())
	case "supersede":
		return enrollment.PlanSupersede(s.fleet, ids[:s.random.IntN(3)], 1<<31, s.advanceOptions())
	case "reset":
		return enrollment.PlanReset(s.fleet, ids[:1], s.advanceOptions())
	}
	return enrollment.PlanReset(s.fleet, nil, s.advanceOptions())
}

// enqueuePlan keeps the queue of plan as the commands do.
func (s *sequence) enqueuePlan(plan *enrollment.Plan, err error) (*enrollmentpb.RosterProposal, error) {
	if err != nil || len(plan.Proposal.Rosters) == 0 {
		return nil, cmp.Or(err, errors.New("the proposal has no rosters"))
	}
	defer s.keepQueue()
	return s.getProposal(plan, nil), nil
}

func (s *sequence) runStep(step int) {
	switch choice := s.random.IntN(20); {
	case choice < 10 && len(s.unappliedFiles) > 0:
		index := max(s.random.IntN(len(s.unappliedFiles)), s.random.IntN(len(s.unappliedFiles)))
		_ = s.applyFile(s.unappliedFiles[index])
		s.unappliedFiles = slices.Delete(s.unappliedFiles, index, index+1)
	case choice < 18:
		if proposal, err := s.enqueuePlan(s.planRandomChange(step)); err != nil {
			s.Log(err)
		} else if signed, err := s.signWithExceptions(proposal); err == nil {
			s.unappliedFiles = append(s.unappliedFiles, signed)
		}
	default:
		s.now = s.now.Add([]time.Duration{day, 2 * day, 11 * day, 25 * day, 46 * day}[s.random.IntN(5)])
	}
}

// requireRotation checks that, once every file is too late, one proposal repairs the chains, and that each open
// neighborhood can then start an epoch.
func (s *sequence) requireRotation() {
	s.now, s.extraLead = s.now.Add(46*day), 0
	repair := s.proposeSupersede(s.listNeighborhoodIDs()...)
	for _, proposed := range repair.Rosters { // The authority may have refused a waiting move for overlap.
		proposed.SetOperation(roster.Operation{})
	}
	if s.random.IntN(2) == 0 {
		s.Log("final reset")
		repair = s.proposeReset()
	}
	signed, err := s.signWithExceptions(repair)
	s.requireSuccess(err)
	s.requireSuccess(s.applyFile(signed))
	s.fleet.Queue = nil
	signed, err = s.signWithExceptions(s.proposeRotation())
	s.requireSuccess(err)
	s.requireSuccess(s.applyFile(signed))
	for _, id := range s.listNeighborhoodIDs() {
		if r := s.findRoster(id); !r.IsClosing() && r.FirstInterval != s.options.EffectiveInterval {
			s.Fatalf("%s has no new epoch", id)
		}
	}
}

func TestRandomSequencesKeepEachMeterInOneNeighborhood(t *testing.T) {
	t.Parallel()
	runSequences(t, false)
}

func TestRandomSequencesWithNewCertificatesKeepEachMeterInOneNeighborhood(t *testing.T) {
	t.Parallel()
	runSequences(t, true)
}

func runSequences(t *testing.T, replacesCertificates bool) {
	for seed := range uint64(*sequenceSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSequence(t, seed)
			s.replacesCertificates = replacesCertificates
			for step := range 2 + int(seed%24) {
				s.runStep(step)
			}
			s.requireRotation()
		})
	}
}
