package authority_test

// The authority must sign no roster that a running meter refuses.

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

var (
	fleetSeedCount = flag.Int("fleet-seeds", 40, "random sequences of roster changes with real meters")
	firstFleetSeed = flag.Uint64("first-fleet-seed", 0, "the first seed of -fleet-seeds")
)

// startLiveFleet runs the neighborhoods n0, n1 and so on, whose meters are n0-0, n0-1 and so on.
func startLiveFleet(t *testing.T, seed uint64, meterCounts ...int) *liveFleet {
	t.Parallel()
	l := newLiveFleet(t, seed)
	var rows []string
	for number, meterCount := range meterCounts {
		for _, id := range repeatRow(meterCount, fmt.Sprintf("n%d-%%d", number)) {
			l.addMeter(id)
			rows = append(rows, fmt.Sprintf("add,%s,n%d,,f,s0", id, number))
		}
	}
	l.applyPlan(l.planChanges(rows...))
	l.center.RegisterNodes(0, 1, 2)
	l.fleet.ReviewProposal = func(p *enrollmentpb.RosterProposal, rosters []*roster.Roster) ([]string, error) {
		check := &authority.Check{ArchivePath: filepath.Join(l.authorityPath, "archive"), Now: l.now}
		defer check.Close()
		return check.ReviewProposal(p, rosters)
	}
	l.runFor(3 * time.Hour)
	return l
}

// signPlan grants each exception but overlap and stale-key, with which the authority knowingly strands meters.
func (l *liveFleet) signPlan(plan *enrollment.Plan, err error) (*enrollmentpb.SignedRosters, error) {
	proposal, err := l.enqueuePlan(plan, err)
	if err != nil {
		return nil, err
	}
	signed, diff, err := l.signProposal(proposal)
	if refusal, isRefusal := errors.AsType[authority.Refusal](err); isRefusal {
		var exceptions []string
		for _, violation := range refusal {
			if violation.Rule != authority.RuleOverlap && violation.Rule != authority.RuleStaleKey {
				exceptions = append(exceptions, fmt.Sprint(violation.Rule, ":", violation.NeighborhoodID))
			}
		}
		signed, diff, err = l.signProposal(proposal, exceptions...)
	}
	l.Log("sign at", l.fleet.Deployment.Timing.IntervalAt(l.now), describeFile(signed), err)
	for _, entry := range signed.GetRosters() {
		r := schemetest.Must(roster.Parse(entry.Roster))
		for line := range strings.Lines(diff) {
			if strings.Contains(line, "without valid epoch keys") &&
				(strings.Contains(line, fmt.Sprintf("%q", r.NeighborhoodID)) || strings.Contains(line, "...")) {
				l.placeholderSeeds[r.Seed] = true
			}
		}
	}
	return signed, err
}

func (l *liveFleet) applyPlan(plan *enrollment.Plan, err error) {
	l.Helper()
	signed, err := l.signPlan(plan, err)
	l.requireSuccess(err)
	l.requireSuccess(l.commitFile(signed))
}

// applyRenewals leaves the meters no time to install them.
func (l *liveFleet) applyRenewals() {
	l.Helper()
	l.applyPlan(enrollment.PlanRenewal(l.fleet, nil, 1<<31, l.advanceOptions()))
}

func TestMoveSoonAfterARenewalStrandsNoMeter(t *testing.T) {
	t.Parallel()
	for name, planMove := range map[string]func(*liveFleet) (*enrollment.Plan, error){
		"merge": func(l *liveFleet) (*enrollment.Plan, error) {
			return enrollment.PlanClosure(l.fleet, []string{"n0"}, "n1", l.advanceOptions())
		},
		"split": func(l *liveFleet) (*enrollment.Plan, error) {
			return l.planChanges(repeatRow(5, "move,n0-%d,split,,f,s0")...)
		},
	} {
		for _, replacesRenewal := range []bool{false, true} {
			t.Run(fmt.Sprint(name, replacesRenewal), func(t *testing.T) {
				l := startLiveFleet(t, 1, 10, 10)
				l.extraLead, l.options.IsRelative = 40*time.Hour, true
				if l.applyRenewals(); replacesRenewal {
					rotation, err := enrollment.PlanRotation(l.fleet, []string{"n0"}, l.advanceOptions())
					l.runFor(25 * time.Hour)
					l.applyPlan(rotation, err)
				}
				plan, err := planMove(l)
				if l.runFor(25 * time.Hour); err != nil {
					l.requireText(err, "up to a day")
					plan, err = planMove(l)
				}
				l.applyPlan(plan, err)
				l.runFor(3 * day)
			})
		}
	}
}

// The retired meters have the first slots, so the uploads under the next epoch replace their keys at the center.
func TestLargeRetirementIsUndone(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		followsRenewal bool
		delay          time.Duration
		destination    string
	}{
		"before it takes effect": {false, 25 * time.Hour, "n0"},
		"after a month":          {false, 30 * day, "n0"},
		"after a renewal":        {true, 25 * time.Hour, "n0"},
		"into another":           {false, 3 * day, "n1"},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLiveFleet(t, 1, 12, 8)
			if l.extraLead = 40 * time.Hour; c.followsRenewal {
				l.applyRenewals()
			}
			retirement, err := l.planChanges(repeatRow(4, "retire,n0-%d")...)
			l.runFor(25 * time.Hour)
			l.applyPlan(retirement, err)
			l.runFor(c.delay)
			l.extraLead = 0
			l.applyPlan(l.planChanges(repeatRow(4, "add,n0-%d,"+c.destination)...))
			l.runFor(3 * day)
			l.requireMembers(c.destination, 12, "n0-0", "n0-3")
		})
	}
}

func TestSupersededReturnStrandsNoMeter(t *testing.T) {
	l := startLiveFleet(t, 1, 12)
	l.applyPlan(l.planChanges("retire,n0-0"))
	l.runFor(2 * day)
	schemetest.Must(l.signPlan(l.planChanges("add,n0-0,n0")))
	l.applyPlan(enrollment.PlanSupersede(l.fleet, nil, 0, l.advanceOptions()))
	l.runFor(day)
	l.requireMembers("n0", 12, "n0-0")
}

// The meter has spent its retained key on a cancelled renewal, and erases it a week after its removal.
func TestSupersededReturnListsNoRetainedKeyThatIsErased(t *testing.T) {
	startRandomFleet(t, 2121).runRandomSteps()
}

// The manifest still lists the epoch that the meter has erased, before the renewal whose header it keeps.
func TestRetiredMeterKeepsSyncingAfterItsErasure(t *testing.T) {
	l := startLiveFleet(t, 1, 20)
	l.applyRenewals()
	l.runFor(5 * day)
	l.applyPlan(l.planChanges("retire,n0-0"))
	l.runFor(9 * day)
	l.applyPlan(l.planChanges("add,n0-0,n0"))
	l.runFor(day)
}

// mapNeighborhoods returns the neighborhood of each meter in the center's latest rosters.
func (l *liveFleet) mapNeighborhoods() map[string]string {
	idByMeter := map[string]string{}
	for _, id := range l.listNeighborhoodIDs() {
		for _, member := range l.findRoster(id).ListRemainingMembers() {
			idByMeter[member.ID] = id
		}
	}
	return idByMeter
}

// planUndo plans the rows that restore a result of mapNeighborhoods.
func (l *liveFleet) planUndo(former map[string]string) (*enrollment.Plan, error) {
	var rows []string
	present := l.mapNeighborhoods()
	for _, m := range l.meters {
		switch {
		case former[m.id] == present[m.id]:
		case former[m.id] == "":
			rows = append(rows, "retire,"+m.id)
		case present[m.id] == "":
			rows = append(rows, fmt.Sprintf("add,%s,%s", m.id, former[m.id]))
		default:
			rows = append(rows, fmt.Sprintf("move,%s,%s", m.id, former[m.id]))
		}
	}
	if len(rows) == 0 {
		return nil, errors.New("there is nothing to undo")
	}
	return l.planChanges(rows...)
}

// planRandomRows adds swaps, retirements and undos to the kinds of planRandomChange.
func (l *liveFleet) planRandomRows(step int, former map[string]string) (*enrollment.Plan, error) {
	present := l.mapNeighborhoods()
	if len(present) == 0 || len(l.listNeighborhoodIDs()) < 2 {
		return l.planUndo(former)
	}
	meterID := pickRandom(l.random, slices.Sorted(maps.Keys(present))...)
	switch kind := l.random.IntN(10); kind {
	case 0:
		l.Log("plan a swap of", meterID)
		l.addMeter(fmt.Sprint("new", step))
		return l.planChanges("retire,"+meterID, fmt.Sprintf("add,new%d,%s", step, present[meterID]))
	case 1:
		var rows []string
		members := l.findRoster(present[meterID]).ListRemainingMembers()
		for _, member := range members[:min(len(members), pickRandom(l.random, 1, 3, 20))] {
			rows = append(rows, "retire,"+member.ID)
		}
		l.Log("plan", rows)
		return l.planChanges(rows...)
	case 2, 3:
		l.Log("plan an undo")
		return l.planUndo(former)
	}
	return l.planRandomChange(step)
}

func TestRandomSequencesKeepEveryRunningMeterInItsTotals(t *testing.T) {
	t.Parallel()
	for offset := range uint64(*fleetSeedCount) {
		seed := *firstFleetSeed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) { startRandomFleet(t, seed).runRandomSteps() })
	}
}

func startRandomFleet(t *testing.T, seed uint64) *liveFleet {
	return startLiveFleet(t, seed, []int{6, 11, 20}[seed%3], 10)
}

func (l *liveFleet) runRandomSteps() {
	former := l.mapNeighborhoods()
	for step := range 8 {
		former = l.runRandomStep(step, former)
	}
	for _, m := range l.meters {
		m.isDark = false
	}
	l.runFor(3 * day)
}

// panickingTB makes Fatalf panic with an error, so that a test can expect that failure.
type panickingTB struct{ testing.TB }

func (panickingTB) Fatalf(format string, arguments ...any) { panic(fmt.Errorf(format, arguments...)) }

func TestMeterReturnsAfterWeeksOfMoves(t *testing.T) {
	t.Parallel()
	for seed, bug := range map[uint64]struct{ name, pattern string }{
		2473: {"late-key-erased-during-return", "no key of the meter opens the grant"},
		2386: {"forward-routes-evict-each-other", "datagrams without a pause"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			l := startRandomFleet(t, seed)
			l.TB = panickingTB{t}
			knownbug.Expect(t, bug.name, bug.pattern, func() (err error) {
				defer func() { err, _ = recover().(error) }()
				l.runRandomSteps()
				return nil
			})
		})
	}
}

// runRandomStep returns the membership before the last change of members.
func (l *liveFleet) runRandomStep(step int, former map[string]string) map[string]string {
	if m := pickRandom(l.random, l.meters...); l.random.IntN(3) == 0 {
		m.isDark = !m.isDark
		l.Log("meter", m.id, "is dark:", m.isDark)
	}
	if l.random.IntN(10) == 0 {
		l.Log("new certificate")
		l.requireSuccess(l.installCertificate(l.requestCertificate(nil), "root-1", "root-2"))
	}
	if l.random.IntN(10) == 0 {
		l.Log("new keys of the center")
		l.replaceCenterKeys()
	}
	before := l.mapNeighborhoods()
	plan, err := l.planRandomRows(step, former)
	if l.random.IntN(3) == 0 { // The meters install earlier rosters while the authority has the proposal.
		l.runFor(pickRandom(l.random, time.Hour, day))
	}
	switch signed, err := l.signPlan(plan, err); {
	case err != nil:
		l.Log(err)
	case l.random.IntN(6) == 0:
		l.Log("the file is lost")
	default:
		_ = l.commitFile(signed) // It may be too late.
	}
	if duration := pickRandom(l.random, 0, 0, time.Hour, 6*time.Hour, day, 2*day, 11*day, 25*day); duration > 0 {
		l.runFor(duration)
	}
	if maps.Equal(before, l.mapNeighborhoods()) {
		return former
	}
	return before
}
