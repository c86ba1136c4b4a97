package authority_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/trust"
)

const day = 24 * time.Hour

// fixture connects an operator's planner to an authority through files, and
// applies signed rosters under the center's rules.
type fixture struct {
	testing.TB
	authorityPath string
	fleet         *enrollment.Fleet
	options       enrollment.Options
	now           time.Time
	// meterKeys has the private key of every meter, and darkIDs the meters that upload nothing.
	meterKeys map[keys.Public]*keys.Private
	darkIDs   []string
	// omittedIDs is passed to each review.
	omittedIDs []string
	// standingExceptions is granted in each review, for a rule that depends on the random committee.
	standingExceptions []string
	// extraLead delays the effective interval.
	extraLead time.Duration
	// isEarlierRelease makes the authority sign changes that are further ahead than any notice.
	isEarlierRelease bool
	// plannedQueue is that of the last plan. Later plans see it only after keepQueue.
	plannedQueue enrollment.Queue
}

func newEmptyFixture(tb testing.TB) *fixture {
	f := &fixture{
		TB: tb, authorityPath: tb.TempDir(), options: enrollment.Options{ReplicaCount: 3},
		now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), meterKeys: map[keys.Public]*keys.Private{},
	}
	f.requireSuccess(authority.CreateTrial(f.authorityPath, f.now))
	f.fleet = &enrollment.Fleet{FetchEpochKeys: f.signEpochKeys, Deployment: &deployment.Deployment{
		FormatVersion: deployment.FormatVersion, ID: make([]byte, deployment.IDSize),
		Timing: deployment.DefaultTiming(), CenterSigningKey: make([]byte, ed25519.PublicKeySize),
		Root: schemetest.Must(deploymentfile.LoadRoot(filepath.Join(f.authorityPath, authority.RootName))),
	}}
	for node := range uint32(3) {
		name := fmt.Sprint("s", node)
		f.fleet.Topology.FogNodes = append(f.fleet.Topology.FogNodes,
			&rpc.FogNodeStatus{Node: &rpc.FogNode{Node: node, Name: name, FailureDomain: name}, Incarnation: 1})
	}
	return f
}

// newFixture enrolls large-0 to large-199 in "large", and small-0 to small-11 in "small".
func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := newEmptyFixture(t)
	rows := slices.Concat(repeatRow(200, "add,large-%d,large,,f,s0"), repeatRow(12, "add,small-%d,small,,f,s1"))
	f.applyProposal(f.proposeChanges(rows...), "size:small")
	return f
}

func repeatRow(count int, format string) (rows []string) {
	for index := range count {
		rows = append(rows, fmt.Sprintf(format, index))
	}
	return rows
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// requireText accepts a diff or an error as actual.
func (f *fixture) requireText(actual any, expected string) {
	f.Helper()
	if !strings.Contains(fmt.Sprint(actual), expected) {
		f.Errorf("result is %.600q, expected it to contain %q", fmt.Sprint(actual), expected)
	}
}

// derivedKeys caches the results of deriveKey by seed, because all fixtures have the same meters.
var derivedKeys sync.Map

func deriveKey(parts ...any) *keys.Private {
	seed := sha256.Sum256(fmt.Appendln(nil, parts...))
	key, isCached := derivedKeys.Load(seed)
	if !isCached {
		key, _ = derivedKeys.LoadOrStore(seed, schemetest.Must(keys.NewPrivate(seed[:])))
	}
	return key.(*keys.Private)
}

func makeRecord(key *keys.Private, root trust.RootID) identity.Record {
	return identity.NewRecord(key, root, deriveKey(key.Public()).Public())
}

// signEpochKeys returns what the meters upload after they install their latest rosters.
func (f *fixture) signEpochKeys(neighborhoods []uint32) (map[keys.Public]identity.EpochKey, error) {
	uploaded := map[keys.Public]identity.EpochKey{}
	for _, r := range f.fleet.Rosters {
		// After a closure, the center still has the keys for the last open epoch.
		open := slices.DeleteFunc(f.findSchedule(r.NeighborhoodID), (*roster.Roster).IsClosing)
		if r != open.GetLatest() {
			continue
		}
		for _, member := range r.ListRemainingMembers() {
			if slices.Contains(neighborhoods, r.Neighborhood) && !slices.Contains(f.darkIDs, member.ID) &&
				(r == f.findRoster(r.NeighborhoodID) || !f.isEnrolled(member.ID)) {
				uploaded[member.Key] = f.signEpochKey(f.meterKeys[member.Key], r.Neighborhood, r.Epoch+1)
			}
		}
	}
	return uploaded, nil
}

func (f *fixture) signEpochKey(key *keys.Private, neighborhood uint32, epoch uint16) identity.EpochKey {
	return identity.SignEpochKey(key, f.fleet.Deployment, neighborhood, epoch,
		deriveKey(key.Public(), neighborhood, epoch).Public(), keys.SignatureRandomness{})
}

func (f *fixture) writeFile(content string) string {
	path := filepath.Join(f.TempDir(), "file.csv")
	f.requireSuccess(os.WriteFile(path, []byte(content), 0o600))
	return path
}

// useAuthority opens the directory for one call, as each command does.
func (f *fixture) useAuthority(call func(*authority.Authority) error) error {
	a := schemetest.Must(authority.Open(f.authorityPath, f.now))
	defer a.Close()
	if f.isEarlierRelease {
		a.AllowScheduledChanges()
	}
	return call(a)
}

func (f *fixture) registerRecords(content string) error {
	return f.useAuthority(func(a *authority.Authority) error {
		_, err := a.Register(f.writeFile("public_key\n"+content), "manufacturer")
		return err
	})
}

// planChanges takes rows of action, meter, neighborhood, replaces, feeder and
// substation. A meter's key is a hash of its action and its ID in lower case. It
// is registered unless the ID starts with "fake".
func (f *fixture) planChanges(rows ...string) (*enrollment.Plan, error) {
	content, records := "public_key,action,meter,neighborhood,replaces,feeder,substation\n", ""
	for _, row := range rows {
		fields := strings.Split(strings.ToLower(row), ",")
		key := deriveKey(fields[0], fields[1])
		f.meterKeys[key.Public()] = key
		content += fmt.Sprintf("%s,%s\n", key.Public(), row)
		if !strings.HasPrefix(fields[1], "fake") {
			records += fmt.Sprintln(makeRecord(key, f.fleet.Deployment.Root.ComputeID()))
		}
	}
	if records != "" {
		f.requireSuccess(f.registerRecords(records))
	}
	return enrollment.PlanChanges(f.fleet, schemetest.Must(inventory.ReadChanges(f.writeFile(content), "")),
		f.advanceOptions())
}

// advanceOptions lets the last change take effect, and returns the options for the next.
func (f *fixture) advanceOptions() enrollment.Options {
	f.now = f.now.Add(3 * time.Hour)
	from, timing := f.now.Add(2*time.Hour+f.extraLead), f.fleet.Deployment.Timing
	f.options.PlannedInterval, f.options.EffectiveInterval = timing.IntervalAt(f.now), timing.IntervalAt(from)
	f.options.ExpiryInterval = timing.IntervalAt(from.Add(roster.MaxEpochLength))
	return f.options
}

// getProposal returns the proposal of a plan, with its placement.
func (f *fixture) getProposal(plan *enrollment.Plan, err error) *enrollmentpb.RosterProposal {
	f.Helper()
	f.requireSuccess(err)
	plan.Proposal.Placement = schemetest.Must(proto.Marshal(plan.Placement))
	f.plannedQueue = plan.Queue
	return plan.Proposal
}

func (f *fixture) keepQueue() { f.fleet.Queue = f.plannedQueue }

// proposeMerge merges names[1:] into names[0], or only closes them if that is "".
func (f *fixture) proposeMerge(names ...string) *enrollmentpb.RosterProposal {
	f.Helper()
	return f.getProposal(enrollment.PlanClosure(f.fleet, names[1:], names[0], f.advanceOptions()))
}

// proposeSupersede proposes no renewal.
func (f *fixture) proposeSupersede(names ...string) *enrollmentpb.RosterProposal {
	f.Helper()
	return f.getProposal(enrollment.PlanSupersede(f.fleet, names, 0, f.advanceOptions()))
}

// scheduleChange signs and applies the result of propose as an earlier release did, with a notice of dayCount days.
func (f *fixture) scheduleChange(
	dayCount int, propose func(...string) *enrollmentpb.RosterProposal, arguments []string, exceptions ...string,
) {
	f.Helper()
	extraLead := f.extraLead
	f.extraLead, f.isEarlierRelease = time.Duration(dayCount)*day, true
	signed, _ := f.requireSignature(propose(arguments...), exceptions...)
	f.applySigned(signed)
	f.extraLead, f.isEarlierRelease = extraLead, false
}

func (f *fixture) requireSignature(
	proposal *enrollmentpb.RosterProposal, exceptions ...string,
) (*enrollmentpb.SignedRosters, string) {
	f.Helper()
	signed, diff, err := f.signProposal(proposal, exceptions...)
	f.requireSuccess(err)
	return signed, diff
}

func (f *fixture) proposeChanges(rows ...string) *enrollmentpb.RosterProposal {
	f.Helper()
	return f.getProposal(f.planChanges(rows...))
}

func (f *fixture) proposeRotation(ids ...string) *enrollmentpb.RosterProposal {
	f.Helper()
	return f.getProposal(enrollment.PlanRotation(f.fleet, ids, f.advanceOptions()))
}

func (f *fixture) signProposal(
	proposal *enrollmentpb.RosterProposal, exceptions ...string,
) (signed *enrollmentpb.SignedRosters, diff string, err error) {
	path := filepath.Join(f.TempDir(), "proposal")
	schemetest.Must(enrollmentpb.WriteFile(path, proposal))
	return f.signFile(path, exceptions...)
}

// signFile returns the review's diff, followed by its summary.
func (f *fixture) signFile(
	path string, exceptions ...string,
) (signed *enrollmentpb.SignedRosters, diff string, err error) {
	decisions := authority.Decisions{Reason: "site inspection", OmittedIDs: f.omittedIDs}
	for _, text := range slices.Concat(exceptions, f.standingExceptions) {
		decisions.Exceptions = append(decisions.Exceptions, schemetest.Must(authority.ParseException(text)))
	}
	var output strings.Builder
	decisions.Details = &output
	err = f.useAuthority(func(a *authority.Authority) error {
		review, err := a.Review(path, decisions)
		if err != nil {
			return err
		}
		review.WriteSummary(&output)
		signedPath := filepath.Join(f.TempDir(), "signed")
		if _, err = review.Sign(signedPath); err == nil {
			signed = readSigned(signedPath)
		}
		return err
	})
	return signed, output.String(), err
}

// checkProposal is the planner's review without a copy of the archive.
func (f *fixture) checkProposal(proposal *enrollmentpb.RosterProposal) (warnings []string, err error) {
	return (&authority.Check{Now: f.now}).ReviewProposal(proposal, f.fleet.Rosters)
}

// requireRefusal requires exactly the expected violations, each as RULE:NEIGHBORHOOD.
func (f *fixture) requireRefusal(proposal *enrollmentpb.RosterProposal, expected ...string) {
	f.Helper()
	_, _, err := f.signProposal(proposal)
	refusal, _ := errors.AsType[authority.Refusal](err)
	var actual []string
	for _, violation := range refusal {
		actual = append(actual, fmt.Sprint(violation.Rule, ":", violation.NeighborhoodID))
	}
	if !slices.Equal(slices.Compact(actual), expected) {
		f.Fatalf("violations are %v (error: %v), expected %v", actual, err, expected)
	}
}

// applyExceptionally requires that proposal needs exactly the exceptions, and applies it.
func (f *fixture) applyExceptionally(proposal *enrollmentpb.RosterProposal, exceptions ...string) (diff string) {
	f.Helper()
	f.requireRefusal(proposal, exceptions...)
	return f.applyProposal(proposal, exceptions...)
}

func (f *fixture) applyProposal(proposal *enrollmentpb.RosterProposal, exceptions ...string) (diff string) {
	f.Helper()
	// The planner sees less than the authority, and must not refuse or warn where that would not.
	warnings, err := f.checkProposal(proposal)
	signed, diff, signErr := f.signProposal(proposal, exceptions...)
	f.requireSuccess(signErr)
	if len(f.omittedIDs) == 0 {
		f.requireSuccess(err)
		for _, warning := range warnings {
			exception, _, _ := strings.Cut(strings.TrimPrefix(warning,
				"the authority signs this only with the exception "), " ")
			f.requireText(diff, "violates "+exception)
		}
	}
	f.applySigned(signed)
	return diff
}

func (f *fixture) applySigned(signed *enrollmentpb.SignedRosters) {
	f.Helper()
	f.requireSuccess(f.tryApply(signed))
}

// tryApply is the operator's command and the center's check. After an error the fleet is unchanged.
func (f *fixture) tryApply(signed *enrollmentpb.SignedRosters) error {
	request, err := enrollment.BuildRequest(f.fleet.Topology, signed)
	if err != nil {
		return err
	}
	before := f.fleet.Rosters
	for index, encoded := range request.Rosters {
		next := schemetest.Must(roster.Parse(encoded))
		schedule := f.findSchedule(next.NeighborhoodID)
		f.requireSuccess(next.Verify(f.fleet.Deployment))
		earliestChange := f.fleet.Deployment.Timing.IntervalAt(f.now) + roster.MinLead
		if index+1 < len(request.Rosters) &&
			schedule.IsBackfill(next, schemetest.Must(roster.Parse(request.Rosters[index+1]))) {
			earliestChange = next.FirstInterval
		}
		if err := schedule.CheckNext(next, earliestChange); err != nil {
			f.fleet.Rosters = before
			return err
		}
		f.fleet.Rosters = append(slices.DeleteFunc(slices.Clone(f.fleet.Rosters), func(r *roster.Roster) bool {
			return r.Neighborhood == next.Neighborhood
		}), schedule.Put(next)...)
	}
	for _, n := range request.Neighborhoods {
		f.fleet.Topology.Neighborhoods = append(f.fleet.Topology.Neighborhoods, &rpc.NeighborhoodStatus{
			Neighborhood: n,
			SiteChanges:  []*rpc.SiteChange{{Name: n.Id, Feeder: n.Feeder, Substation: fmt.Sprint("s", n.Replicas[0])}},
		})
	}
	f.updateTopology()
	return nil
}

func (f *fixture) updateTopology() {
	for _, status := range f.fleet.Topology.Neighborhoods {
		latest := f.findRoster(status.Neighborhood.Id)
		status.RosterVersion, status.ExpiryInterval = uint32(latest.Version), latest.ExpiryInterval
		if status.ClosingInterval, status.HasIntervals = 0, true; latest.IsClosing() {
			status.ClosingInterval = latest.FirstInterval
		}
	}
}

func (f *fixture) applyChanges(rows ...string) (diff string) {
	f.Helper()
	return f.applyProposal(f.proposeChanges(rows...))
}

func (f *fixture) findSchedule(neighborhoodID string) roster.Schedule {
	return slices.DeleteFunc(slices.Clone(f.fleet.Rosters), func(r *roster.Roster) bool {
		return r.NeighborhoodID != neighborhoodID
	})
}

func (f *fixture) findRoster(neighborhoodID string) *roster.Roster {
	return f.findSchedule(neighborhoodID).GetLatest()
}

// listSwaps returns rows that swap count holders, or count other meters, of "large".
func (f *fixture) listSwaps(count int, selectsHolders bool) (rows []string) {
	r := f.findRoster("large")
	for slot, member := range r.Members {
		if member.Until == 0 && slices.Contains(r.Committee, slot) == selectsHolders && len(rows) < count {
			rows = append(rows, fmt.Sprintf("swap,new-%s,,%[1]s", member.ID))
		}
	}
	return rows
}

// isEnrolled reports whether one of the center's latest rosters has the meter.
func (f *fixture) isEnrolled(meterID string) bool {
	return slices.ContainsFunc(f.fleet.Topology.Neighborhoods, func(status *rpc.NeighborhoodStatus) bool {
		return slices.ContainsFunc(f.findRoster(status.Neighborhood.Id).Members, func(member roster.Member) bool {
			return member.ID == meterID && member.Until == 0
		})
	})
}

// requireMembers checks the latest roster of a neighborhood.
func (f *fixture) requireMembers(neighborhoodID string, expectedCount int, expectedIDs ...string) {
	f.Helper()
	members := roster.IndexByID(f.findRoster(neighborhoodID).ListRemainingMembers())
	missingIDs := slices.DeleteFunc(expectedIDs, func(id string) bool { return members[id].ID != "" })
	if len(members) != expectedCount || len(missingIDs) > 0 {
		f.Errorf("%s has %d meters and lacks %v, expected %d", neighborhoodID, len(members), missingIDs, expectedCount)
	}
}

// newMoveFixture adds third-0 to third-59 in "third", and grants the exceptions of any move.
func newMoveFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.applyChanges(repeatRow(60, "add,third-%d,third,,f,s2")...)
	f.standingExceptions = []string{"move:large", "move:third", "move:split", "closure:third", "size:split"}
	f.standingExceptions = append(f.standingExceptions, "draws:large")
	f.extraLead = day
	return f
}

// requireOneNeighborhood checks that the center has a meter in exactly one neighborhood at each interval
// of the next 60 days, and in the end in expectedID.
func (f *fixture) requireOneNeighborhood(meterID, expectedID string) {
	f.Helper()
	first := f.fleet.Deployment.Timing.IntervalAt(f.now)
	var ids []string
	for interval := first; interval < first+60*96; interval++ {
		ids = nil
		for _, status := range f.fleet.Topology.Neighborhoods {
			if r := f.findSchedule(status.Neighborhood.Id).FindRoster(interval); r != nil {
				for _, member := range r.Members {
					if member.ID == meterID && member.IsEnrolled(interval) {
						ids = append(ids, r.NeighborhoodID)
					}
				}
			}
		}
		if len(ids) != 1 {
			f.Fatalf("%d intervals from now, %s is in %v", interval-first, meterID, ids)
		}
	}
	if ids[0] != expectedID {
		f.Errorf("%s ends in %s, expected %s", meterID, ids[0], expectedID)
	}
}
