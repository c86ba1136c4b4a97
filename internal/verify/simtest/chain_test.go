package simtest

// The real planner and authority change the rosters. Their files are late, lost and repeated, and the rosters are so
// short that some expire meanwhile.

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/meter"
)

const (
	chainIntervalCount = 30
	// chainNotice leaves two intervals between the signing of a file and the center's limit.
	chainNotice = roster.MinLead + 2
)

// chainOperator is the operator, the authority and the courier between them.
type chainOperator struct {
	*simulation
	directory string
	queue     enrollment.Queue
	// expectedIDs maps each meter that the planned rows leave enrolled to its neighborhood.
	expectedIDs map[string]string
	// needsSupersede means that the authority or the center has said so.
	needsSupersede bool
	// isReliable means that every file arrives once, and at once.
	isReliable bool
}

func (o *chainOperator) getTime() time.Time { return o.Timing.StartTime(firstInterval).Add(o.now) }

func (o *chainOperator) useAuthority(use func(*authority.Authority)) {
	a := requireValue(authority.Open(filepath.Join(o.directory, "authority"), o.getTime()))
	defer a.Close()
	use(a)
}

// newChainOperator gives the authority an archive with the rosters that s has provisioned.
func newChainOperator(s *simulation, directory string) *chainOperator {
	o := &chainOperator{simulation: s, directory: directory, expectedIDs: map[string]string{}}
	archive, path := &enrollmentpb.AuthorityArchive{}, filepath.Join(directory, "authority")
	for _, n := range s.operator.neighborhoods {
		archive.Rosters = append(archive.Rosters, requireValue(n.roster.MarshalBinary()))
		for _, member := range n.roster.Members {
			o.expectedIDs[member.ID] = n.definition.Id
		}
	}
	requireNoError(authority.Create(path, s.deployment.Root))
	requireValue(enrollmentpb.WriteFile(filepath.Join(path, "archive"), archive))
	o.useAuthority(func(a *authority.Authority) {
		request := requireValue(a.RequestCertificate(authority.DefaultCertificateValidity, nil))
		requireNoError(request.Certificate.Sign(request.Root, s.operator.authorityKey))
		requireNoError(a.InstallCertificate(request))
	})
	return o
}

// fetchFleet returns nil if the center node that it draws is not ready. That node may lag.
func (o *chainOperator) fetchFleet() *enrollment.Fleet {
	c := drawElement(o.random, o.centers...)
	if !c.isReady() {
		return nil
	}
	rosters := requireValue(requireValue(c.service.ListRosters(nil)).Read(c.raft.Reader()))
	fleet := &enrollment.Fleet{Deployment: o.deployment, Rosters: rosters,
		Queue: o.queue}
	fleet.Topology.Neighborhoods = c.service.ListNeighborhoods(o.getTime())
	fleet.ReviewProposal = (&authority.Check{Now: o.getTime()}).ReviewProposal
	fleet.FetchEpochKeys = func(numbers []uint32) (map[keys.Public]identity.EpochKey, error) {
		uploaded := map[keys.Public]identity.EpochKey{}
		for _, number := range numbers {
			for _, upload := range requireValue(c.service.ListEpochKeys(c.raft.Reader(), number)) {
				uploaded[keys.Public(upload.MeterKey)] = requireValue(identity.ParseEpochKey(upload.SignedKey))
			}
		}
		return uploaded, nil
	}
	return fleet
}

func (o *chainOperator) getOptions(validIntervalCount uint32) enrollment.Options {
	effective := o.getOpenInterval() + chainNotice
	return enrollment.Options{
		PlannedInterval: o.getOpenInterval(), EffectiveInterval: effective,
		ExpiryInterval: effective + validIntervalCount, IsRelative: true,
	}
}

// registerMeter creates a meter, which is installed once the center has its roster.
func (o *chainOperator) registerMeter() *meterNode {
	m, path := o.createMeter(), filepath.Join(o.directory, "records.csv")
	record := requireValue(meter.LoadEnrollmentRecord(m.config.Storage))
	requireNoError(os.WriteFile(path, fmt.Appendln([]byte("public_key\n"), record), 0o600))
	o.useAuthority(func(a *authority.Authority) { requireValue(a.Register(path, "manufacturer")) })
	return m
}

// planRow plans a swap, a retirement, a join or the first move of a meter.
func (o *chainOperator) planRow(fleet *enrollment.Fleet, options enrollment.Options) (*enrollment.Plan, error) {
	id := drawElement(o.random, slices.Sorted(maps.Keys(o.expectedIDs))...)
	row, destination := inventory.Change{RowNumber: 2, Meter: id}, o.expectedIDs[id]
	row.Action = drawElement(o.random, inventory.ActionSwap, inventory.ActionRetire, inventory.ActionAdd,
		inventory.ActionMove)
	switch m := o.history.metersByID[id]; {
	case row.Action == inventory.ActionMove && m.hasMoved:
		return nil, errors.New("a second move violates the rule overlap")
	case row.Action == inventory.ActionMove:
		if m.hasMoved, destination = true, formatNeighborhoodID(0); o.expectedIDs[id] == destination {
			destination = formatNeighborhoodID(1)
		}
	case row.Action != inventory.ActionRetire:
		member := o.registerMeter().getMember()
		if row.Meter, row.Key = member.ID, member.Key; row.Action == inventory.ActionSwap {
			row.Replaces = id
		}
	}
	row.Site = inventory.Site{Neighborhood: destination}
	file := &inventory.ChangeFile{}
	file.Append(row)
	plan, err := enrollment.PlanChanges(fleet, file, options)
	if o.tracef("operator: %s %s %s in %s: %v", row.Action, row.Meter, row.Replaces, destination, err); err == nil {
		o.expectedIDs[row.Meter] = destination
		if delete(o.expectedIDs, row.Replaces); row.Action == inventory.ActionRetire {
			delete(o.expectedIDs, id)
		}
		o.counts["chain/"+string(row.Action)]++
	}
	return plan, err
}

func (o *chainOperator) planNext() {
	fleet, options := o.fetchFleet(), o.getOptions(drawElement[uint32](o.random, 6, 12, 100))
	if fleet == nil {
		return
	}
	var plan *enrollment.Plan
	var err error
	switch choice := o.random.IntN(10); {
	case o.needsSupersede && choice < 7:
		plan, err = enrollment.PlanSupersede(fleet, nil, options.EffectiveInterval+10, options)
		o.needsSupersede = false
	case choice < 5:
		plan, err = o.planRow(fleet, options)
	case choice < 6:
		plan, err = enrollment.PlanRotation(fleet, nil, options)
	default:
		plan, err = enrollment.PlanRenewal(fleet, nil, options.EffectiveInterval+10, options)
	}
	if err == nil {
		o.queue = plan.Queue
		o.sendFile(func() { o.signPlan(plan) })
	}
}

// sendFile calls receive never, once or twice, with a delay that may exceed the notice.
func (o *chainOperator) sendFile(receive func()) {
	if o.isReliable {
		receive()
		return
	}
	for range drawElement(o.random, 0, 1, 1, 1, 1, 2) {
		limit := time.Duration(drawElement(o.random, 1, 1, 1, 5)) * o.Timing.Interval
		o.scheduleAfter(drawDuration(o.random, limit), receive)
	}
}

// signPlan grants the exceptions that small neighborhoods need. It returns the number of rosters, or -1 after a
// refusal.
func (o *chainOperator) signPlan(plan *enrollment.Plan) int {
	if len(plan.Proposal.Rosters) == 0 {
		return 0
	}
	path, decisions := filepath.Join(o.directory, "proposal"), authority.Decisions{Reason: "simulation"}
	requireValue(plan.WriteFile(path))
	for _, n := range o.operator.neighborhoods {
		for _, rule := range []authority.Rule{
			authority.RuleSize, authority.RuleMove, authority.RulePeers, authority.RuleHolders, authority.RuleBackfill,
		} {
			decisions.Exceptions = append(decisions.Exceptions,
				authority.Exception{Rule: rule, NeighborhoodID: n.definition.Id})
		}
	}
	var signed *enrollmentpb.SignedRosters
	var err error
	o.useAuthority(func(a *authority.Authority) {
		var review *authority.Review
		if review, err = a.Review(path, decisions); err == nil {
			_, err = review.Sign(path + ".signed")
		}
		if err == nil {
			signed = &enrollmentpb.SignedRosters{}
			requireValue(enrollmentpb.ReadFile(path+".signed", signed))
		}
	})
	if o.tracef("authority: %s has %d rosters: %v", plan.Proposal.Kind, len(signed.GetRosters()), err); err != nil {
		o.needsSupersede = o.needsSupersede || errors.Is(err, enrollmentpb.ErrNotApplied)
		o.counts["chain/refused_proposals"]++
		return -1
	}
	for index, entry := range signed.Rosters {
		r := requireValue(roster.Parse(entry.Roster))
		if o.tracef("authority: signed %s version %d, epoch %d, from %d to %d", r.NeighborhoodID, r.Version, r.Epoch,
			r.FindLastChange(), r.ExpiryInterval); o.history.signedRosters[string(r.Signature)] == nil {
			o.history.signedRosters[string(r.Signature)] = r
		}
		if index > 0 && requireValue(roster.Parse(signed.Rosters[index-1].Roster)).IsBackfillOf(r) {
			o.counts["chain/backfills"]++
		}
	}
	o.sendFile(func() { o.applyFile(signed, plan.Proposal.Kind) })
	return len(signed.Rosters)
}

func (o *chainOperator) applyFile(signed *enrollmentpb.SignedRosters, kind enrollmentpb.RosterProposal_Kind) {
	fleet := o.fetchFleet()
	if fleet == nil {
		return
	}
	request, err := enrollment.BuildRequest(fleet.Topology, signed)
	if err != nil || len(request.Rosters) == 0 {
		o.counts["chain/needless_files"]++
		return
	}
	o.submitChange(request, func(rejection error) {
		if o.tracef("operator: applied %d rosters: %v", len(request.Rosters), rejection); rejection != nil {
			o.needsSupersede = true
			o.counts["chain/late_files"]++
			return
		}
		o.recordChange(request)
		o.counts["chain/applied/"+kind.String()]++
	})
}

// repairChains supersedes and renews until the center has every planned row, in rosters that outlast the run.
func (o *chainOperator) repairChains() {
	o.isReliable = true
	for range 10 {
		o.advanceIntervals(2)
		fleet, options := o.fetchFleet(), o.getOptions(1000)
		if fleet == nil {
			continue
		}
		ids := []string{formatNeighborhoodID(0), formatNeighborhoodID(1)}
		plan := requireValue(enrollment.PlanSupersede(fleet, ids, options.EffectiveInterval+50, options))
		if o.signPlan(plan) == 0 && len(plan.Queue.RemoveApplied(fleet.Rosters)) == len(plan.Queue) &&
			!slices.ContainsFunc(fleet.Topology.Neighborhoods, func(n *rpc.NeighborhoodStatus) bool {
				return n.ExpiryInterval < options.EffectiveInterval+50
			}) {
			return
		}
	}
	o.failf(Liveness, "ten proposals have not brought the center to the authority's rosters")
}

func (o *chainOperator) requirePlannedMembers() {
	actualIDs := map[string]string{}
	for _, group := range o.history.state.Groups() {
		latest := o.history.signedRosters[string(group.GetLatestRoster().Signature)]
		for _, member := range latest.ListRemainingMembers() {
			actualIDs[member.ID] += group.Id
		}
	}
	if !maps.Equal(actualIDs, o.expectedIDs) {
		o.failf(Exactness, "the center enrolls %v, expected %v", actualIDs, o.expectedIDs)
	}
}

func runChainScript(t *testing.T, seed uint64) Result {
	if testing.Short() {
		t.Skip("a seed takes 2 s, and seeds cannot run in parallel")
	}
	cryptotest.SetGlobalRandom(t, seed) // The authority draws its committees from it.
	plan := NewFaultFreePlan(seed)
	plan.MeterCounts, plan.ValidIntervalCount = [][]int{{40, 12}, {20, 20}}[seed%2], 12
	plan.HasScriptedOutage, plan.IntervalCount = true, chainIntervalCount
	if seed%4 >= 2 {
		plan.EpisodeCount, plan.Faults = 10, []Fault{FogCrash, CenterCrash, FogPartition}
	}
	s := newTestSimulation(plan)
	return s.catchViolation(func() {
		s.provisionCluster()
		s.episodes.scheduleEpisodes()
		s.advanceIntervals(1)
		o := newChainOperator(s, t.TempDir())
		for s.now < s.getHealTime() {
			o.planNext()
			s.runUntil(s.now + drawDuration(s.random, 3*s.Timing.Interval))
		}
		s.advanceIntervals(2 * chainNotice) // The last files arrive.
		s.IntervalCount = 200               // A backfill has no deadline.
		o.repairChains()
		s.advanceIntervals(2 * chainNotice)
		o.requirePlannedMembers()
		s.requireCompleteTotals(s.getOpenInterval() - 2)
	})
}

// The global random source rules out parallel seeds.
func TestRosterChainLosesNoTotalOrChangeWithUnreliableFiles(t *testing.T) {
	counts, seedCount, runCount := map[string]int{}, 4**seedFactor, 0
	for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			result := runChainScript(t, seed)
			runCount++
			if result.Violation != nil {
				t.Error(result.Violation)
			}
			for name, count := range result.Counts {
				counts[name] += count
			}
		})
	}
	for _, name := range []string{
		"swap", "move", "backfills", "refused_proposals", "late_files", "needless_files", "applied/KIND_CHANGE",
		"applied/KIND_SUPERSEDE",
	} {
		if t.Log(counts["chain/"+name], name); counts["chain/"+name] == 0 && runCount >= 4 && *firstSeed == 0 {
			t.Errorf("no seed has the event %s", name)
		}
	}
}

func TestRosterChainRunIsAFunctionOfItsSeed(t *testing.T) {
	if first, second := runChainScript(t, 1), runChainScript(t, 1); first.Digest != second.Digest {
		t.Errorf("the digests are %x and %x", first.Digest, second.Digest)
	}
}
