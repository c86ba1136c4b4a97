package authority

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// Decisions are the reviewer's answers to the violations of a proposal.
type Decisions struct {
	Exceptions []Exception
	// Reason is logged with each exception.
	Reason string
	// OmittedIDs lists the neighborhoods whose operations are ignored. A renewal that accompanies them is not.
	OmittedIDs []string
}

// Review is the difference between a well-formed proposal and the authority's archive.
type Review struct {
	// IsRepeated means that the proposal was signed before.
	IsRepeated bool
	authority  *Authority
	decisions  Decisions
	proposal   *enrollmentpb.RosterProposal
	// fileDigest is what the operator saw. digest excludes the omitted rosters.
	fileDigest, digest enrollmentpb.Digest
	// previousDeployment is nil before the first signature.
	deployment, previousDeployment *deployment.Deployment
	certificate                    trust.Certificate
	// predatesCenterKeys means that deployment has the archive's center keys, which succeed the proposal's.
	predatesCenterKeys bool
	// currentInterval is the open interval by the authority's clock.
	currentInterval uint32
	// start is the first interval of a change that waits for no other. maxStart is the last that a notice allows.
	start, maxStart uint32
	// logLength identifies the version of the archive that was reviewed.
	logLength int
	// changes omits those of changeByNumber that need no roster.
	changes        []*change
	changeByNumber map[uint32]*change
	// numberByID has the neighborhoods of the archive.
	numberByID map[string]uint32
	// getScheduledRemovals reads the whole registry at its first call.
	getScheduledRemovals func() map[uint32][]keys.Public
}

// Review reads and checks the proposal in the file at path. It changes nothing.
// A violation of a Rule is not an error: see Review.CheckRules.
func (a *Authority) Review(path string, decisions Decisions) (*Review, error) {
	r := &Review{authority: a, decisions: decisions, proposal: &enrollmentpb.RosterProposal{}, logLength: len(a.Log)}
	if err := r.readProposal(path); err != nil {
		return nil, err
	}
	r.assignNumbers()
	r.IsRepeated = slices.ContainsFunc(a.ProposalDigests, func(digest []byte) bool {
		return bytes.Equal(digest, r.digest[:])
	})
	steps := []func() error{r.checkDeployment}
	if !r.IsRepeated {
		steps = append(steps, r.omitImpossibleRenewals, r.checkRoot, r.readCertificate, r.buildRosters,
			r.checkCertificate)
	}
	if err := runSteps(steps...); err != nil {
		return nil, err
	}
	return r, nil
}

var errNoRosters = errors.New("the proposal has no rosters")

func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (r *Review) readProposal(path string) (err error) {
	if r.fileDigest, err = enrollmentpb.ReadFile(path, r.proposal); err != nil {
		return err
	}
	if r.proposal.Kind == enrollmentpb.RosterProposal_KIND_UNSPECIFIED {
		return errors.New("an earlier release has written the proposal; plan it again with this one")
	}
	if err := r.omitRosters(); err != nil {
		return err
	}
	if len(r.proposal.Rosters) == 0 {
		return errNoRosters
	}
	// The file's checksum would let another encoding of one proposal redraw its committees.
	_, r.digest, err = enrollmentpb.Encode(r.proposal)
	return err
}

// omitRosters removes the omitted neighborhoods from the proposal, except for a renewal that accompanies operations:
// those stay in the planner's queue, and so in every later renewal. It fails if a move would become a retirement.
func (r *Review) omitRosters() error {
	omittedByMeter := map[string]string{}
	r.proposal.Rosters = slices.DeleteFunc(r.proposal.Rosters, func(proposed *enrollmentpb.ProposedRoster) bool {
		if !slices.Contains(r.decisions.OmittedIDs, proposed.NeighborhoodId) {
			return false
		}
		for _, meter := range proposed.Joining {
			omittedByMeter[meter.Id] = proposed.NeighborhoodId
		}
		hasOperations := proposed.HasOperations()
		proposed.Joining, proposed.LeavingIds, proposed.Rotate, proposed.BringsForward = nil, nil, false, false
		proposed.Scheme, proposed.MinIncluded, proposed.MaxMissingPermille, proposed.Labels = nil, nil, nil, nil
		return !hasOperations || proposed.RenewalInterval == 0
	})
	for _, proposed := range r.proposal.Rosters {
		for _, id := range proposed.LeavingIds {
			if destination, isMoving := omittedByMeter[id]; isMoving {
				return fmt.Errorf("meter %.128q moves from %.128q to the omitted neighborhood %q; omit both",
					id, proposed.NeighborhoodId, destination)
			}
		}
	}
	return nil
}

// omitImpossibleRenewals removes those renewals of omitted neighborhoods that would fail the whole proposal.
func (r *Review) omitImpossibleRenewals() error {
	r.proposal.Rosters = slices.DeleteFunc(r.proposal.Rosters, func(proposed *enrollmentpb.ProposedRoster) bool {
		last := r.authority.signed[proposed.Neighborhood].GetLatest()
		return slices.Contains(r.decisions.OmittedIDs, proposed.NeighborhoodId) &&
			(last == nil || !bytes.Equal(proposed.BaseDigest, last.ComputeDigest()) ||
				len(proposed.UploadedKeys) < roster.CountRequiredKeys(len(last.ListRemainingMembers())))
	})
	if len(r.proposal.Rosters) == 0 {
		return errNoRosters
	}
	return nil
}

func (r *Review) checkDeployment() (err error) {
	if r.deployment, err = deployment.Parse("the proposal's deployment", r.proposal.Deployment); err != nil {
		return err
	}
	a, d := r.authority, r.deployment
	r.currentInterval = d.Timing.IntervalAt(a.now)
	if len(a.Deployment) == 0 {
		return nil
	}
	if r.previousDeployment, err = deployment.Parse(archiveName, a.Deployment); err != nil {
		return err
	}
	previous := r.previousDeployment
	if !bytes.Equal(d.ID, previous.ID) || d.Timing.Interval != previous.Timing.Interval {
		return errors.New("the proposal's deployment file differs in id or timing.interval from the one for which " +
			"this authority has signed")
	}
	expected, proposed := previous.GetCenterKeys(), d.GetCenterKeys()
	if listed, _ := previous.FindCenterKeys(proposed.Serial); listed == proposed && proposed != expected {
		r.predatesCenterKeys = true
		d.PreviousCenterKeys, d.CenterSigningKey = previous.PreviousCenterKeys, previous.CenterSigningKey
		d.CenterAgreementKey, d.CenterPaillierKey = previous.CenterAgreementKey, previous.CenterPaillierKey
	}
	if listed, _ := d.FindCenterKeys(expected.Serial); listed != expected {
		return fmt.Errorf("the proposal's deployment file lacks the center keys of serial %d, for which this "+
			"authority has signed: it is outdated or mistyped", expected.Serial)
	}
	return nil
}

func (r *Review) checkRoot() error {
	if id := r.deployment.Root.ComputeID(); id != r.authority.root.ComputeID() {
		return fmt.Errorf("the proposal is for root %s, not this one", id)
	}
	return nil
}

const certificateRemedy = "see fogsum authority request-certificate"

func (r *Review) readCertificate() (err error) {
	if r.certificate, err = r.authority.readCertificate(); err == nil && r.certificate.Serial == 0 {
		return errors.New("this authority has no certificate; " + certificateRemedy)
	}
	return err
}

func (r *Review) checkCertificate() error {
	var lastExpiry uint32
	for _, c := range r.changes {
		for _, next := range c.rosters {
			lastExpiry = max(lastExpiry, next.ExpiryInterval)
		}
	}
	if err := r.certificate.Verify(r.authority.root, r.deployment.Timing.StartTime(lastExpiry)); err != nil {
		return fmt.Errorf("%w; %s", err, certificateRemedy)
	}
	return nil
}

// buildRosters runs each stage for every neighborhood before the next stage.
func (r *Review) buildRosters() error {
	r.authority.migrate(r.deployment.Timing) // An archive of version 1 lacks the timing.
	if err := runSteps(r.pairRosters, r.findStart); err != nil {
		return err
	}
	if err := r.processChanges(func(c *change) error {
		return runSteps(c.compareBase, c.compareMembers, c.chooseStart)
	}); err != nil {
		return err
	}
	if err := cmp.Or(r.checkDestinations(), r.processLinkedChanges((*change).linkMoves)); err != nil {
		return err
	}
	r.alignMoves()
	r.changes = slices.DeleteFunc(r.changes, (*change).isRedundant)
	if err := r.processChanges(func(c *change) error {
		if c.checkRegistry(); len(c.violations) == 0 {
			c.chooseRosters()
			c.selectEpochKeys()
			c.checkRules()
			c.planBackfill()
		}
		return c.checkReopening()
	}); err != nil {
		return err
	}
	for _, c := range r.changes {
		c.finishBackfill()
	}
	return r.processChanges(func(c *change) error {
		if c.violatesRule(RuleRegistry) {
			return nil
		}
		c.extendRelistedCommittees()
		return runSteps(c.addPlaceholderKeys, c.buildRosters)
	})
}

// pairRosters pairs each proposed roster with the last signed one.
func (r *Review) pairRosters() error {
	r.changeByNumber, r.getScheduledRemovals = map[uint32]*change{}, sync.OnceValue(r.indexScheduledRemovals)
	isProposed := map[string]bool{}
	for _, proposed := range r.proposal.Rosters {
		number, schedule := proposed.Neighborhood, r.authority.signed[proposed.Neighborhood]
		if r.changeByNumber[number] != nil || isProposed[proposed.NeighborhoodId] {
			return fmt.Errorf("the proposal lists neighborhood %.128q or its number %d twice",
				proposed.NeighborhoodId, number)
		}
		c := &change{
			review: r, proposed: proposed, schedule: schedule, previous: schedule.GetLatest(),
			history: r.advanceHistory(number),
		}
		rand.Read(c.seed[:]) // Not in a parallel stage, so that a seeded source repeats a run.
		r.changes, r.changeByNumber[number], isProposed[proposed.NeighborhoodId] = append(r.changes, c), c, true
	}
	return nil
}

// indexScheduledRemovals returns, by neighborhood, the keys whose enrollment ends after maxStart.
func (r *Review) indexScheduledRemovals() map[uint32][]keys.Public {
	index := map[uint32][]keys.Public{}
	for _, meter := range r.authority.Identities {
		for _, enrollment := range []*enrollmentpb.MeterEnrollment{meter.Current, meter.Former} {
			if enrollment.GetUntilInterval() > r.maxStart {
				index[enrollment.Neighborhood] = append(index[enrollment.Neighborhood], keys.Public(meter.Key))
			}
		}
	}
	return index
}

func (r *Review) checkDestinations() error {
	destinations := map[keys.Public]*change{}
	for _, c := range r.changes {
		for _, member := range c.joining {
			if other := destinations[member.Key]; other != nil {
				return fmt.Errorf("the key of meter %q would be in both neighborhood %q and %q",
					member.ID, other.proposed.NeighborhoodId, c.proposed.NeighborhoodId)
			}
			destinations[member.Key] = c
		}
	}
	return nil
}

// processChanges calls process for the changes in parallel. Its error is an enrollmentpb.NeighborhoodErrors.
func (r *Review) processChanges(process func(*change) error) error {
	var results sync.Map
	_ = runInParallel(r.changes, func(c *change) error {
		results.Store(c, process(c))
		return nil
	})
	return r.processLinkedChanges(func(c *change) error {
		result, _ := results.Load(c)
		err, _ := result.(error)
		return err
	})
}

// processLinkedChanges is processChanges in order, for a process that also changes the other sides of moves.
func (r *Review) processLinkedChanges(process func(*change) error) error {
	failures := enrollmentpb.NeighborhoodErrors{}
	for _, c := range r.changes {
		if err := process(c); err != nil {
			failures[c.proposed.NeighborhoodId] = err
		}
	}
	if len(failures) > 0 {
		return failures
	}
	return nil
}

// listViolations returns the violations that have an exception, and the others.
func (r *Review) listViolations() (excepted, refused []Violation) {
	for _, c := range r.changes {
		for _, violation := range c.violations {
			if violation.Rule != RuleRegistry && slices.Contains(r.decisions.Exceptions, violation.Exception) {
				excepted = append(excepted, violation)
			} else {
				refused = append(refused, violation)
			}
		}
	}
	return excepted, refused
}

// CheckRules returns a Refusal if any violation lacks an exception.
func (r *Review) CheckRules() error {
	switch excepted, refused := r.listViolations(); {
	case len(refused) > 0:
		return Refusal(refused)
	case len(excepted) > 0 && strings.TrimSpace(r.decisions.Reason) == "":
		return errors.New("an exception needs a reason, which is logged")
	}
	return nil
}
