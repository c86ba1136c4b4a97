package authority

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// Decisions are the reviewer's answers to the violations of a proposal.
type Decisions struct {
	Exceptions []Exception
	// Reason is logged with each exception.
	Reason string
	// OmittedIDs lists the neighborhoods whose proposed rosters are ignored.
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
	// logLength identifies the version of the archive that was reviewed.
	logLength int
	// changes omits those of changeByNumber that need no roster.
	changes        []*change
	changeByNumber map[uint32]*change
	// getLeavingMeters reads every signed roster, so only a doubtful removal calls it.
	getLeavingMeters func() map[string]*leavingMeter
	// getPendingRemovals reads the whole registry at its first call.
	getPendingRemovals func() map[uint32][]keys.Public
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
	if r.IsRepeated {
		return r, nil
	}
	if err := runSteps(r.checkDeployment, r.checkRoot, r.pairRosters, r.checkCertificate, r.buildRosters); err != nil {
		return nil, err
	}
	return r, nil
}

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
	r.proposal.Rosters = slices.DeleteFunc(r.proposal.Rosters, func(proposed *enrollmentpb.ProposedRoster) bool {
		return slices.Contains(r.decisions.OmittedIDs, proposed.NeighborhoodId)
	})
	if len(r.proposal.Rosters) == 0 {
		return errors.New("the proposal has no rosters")
	}
	// The file's checksum would let another encoding of one proposal redraw its committees.
	_, r.digest, err = enrollmentpb.Encode(r.proposal)
	return err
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

func (r *Review) addChange(proposed *enrollmentpb.ProposedRoster) *change {
	schedule := r.authority.signed[proposed.Neighborhood]
	c := &change{review: r, proposed: proposed, schedule: schedule, previous: schedule.GetLatest()}
	r.changes, r.changeByNumber[proposed.Neighborhood] = append(r.changes, c), c
	if proposed.IsReset {
		c.rebaseReset()
	}
	c.compareWithCenter()
	return c
}

// pairRosters pairs each proposed roster with the last signed one.
func (r *Review) pairRosters() error {
	r.changeByNumber, r.getLeavingMeters = map[uint32]*change{}, r.indexLeavingMeters()
	r.getPendingRemovals = sync.OnceValue(r.indexPendingRemovals)
	isProposed := map[string]bool{}
	for _, proposed := range r.proposal.Rosters {
		if r.changeByNumber[proposed.Neighborhood] != nil || isProposed[proposed.NeighborhoodId] {
			return fmt.Errorf("the proposal lists neighborhood %.128q or its number %d twice",
				proposed.NeighborhoodId, proposed.Neighborhood)
		}
		isProposed[proposed.NeighborhoodId] = true
		r.addChange(proposed)
	}
	r.discardNewNeighborhoods()
	if err := runSteps(r.linkUnappliedMoves, func() error { return r.processChanges((*change).enqueue) },
		r.alignMoves); err != nil {
		return err
	}
	r.changes = slices.DeleteFunc(r.changes, (*change).isRedundant)
	r.linkMoves()
	destinations := map[keys.Public]*change{}
	for _, c := range r.changes {
		for _, member := range c.joining {
			if other := destinations[member.Key]; other != nil {
				return fmt.Errorf("the key of meter %q would be in both neighborhood %q and %q",
					member.ID, other.spec.NeighborhoodID, c.spec.NeighborhoodID)
			}
			destinations[member.Key] = c
		}
	}
	return nil
}

func (r *Review) checkCertificate() (err error) {
	const remedy = "see fogsum authority request-certificate"
	if r.certificate, err = r.authority.readCertificate(); err != nil {
		return err
	}
	if r.certificate.Serial == 0 {
		return errors.New("this authority has no certificate; " + remedy)
	}
	var lastExpiry uint32
	for _, c := range r.changes {
		lastExpiry = max(lastExpiry, c.spec.ExpiryInterval)
	}
	if err := r.certificate.Verify(r.authority.root, r.deployment.Timing.StartTime(lastExpiry)); err != nil {
		return fmt.Errorf("%w; %s", err, remedy)
	}
	return nil
}

func (r *Review) buildRosters() error {
	if err := r.processChanges(func(c *change) error {
		if c.checkRegistry(); len(c.violations) > 0 {
			return nil
		}
		c.selectEpochKeys()
		c.checkRules()
		return c.planGapRosters()
	}); err != nil {
		return err
	}
	return r.processChanges(func(c *change) (err error) {
		if c.violatesRule(RuleRegistry) {
			return nil
		}
		if err := c.adoptBackfillKeys(); err != nil {
			return err
		}
		c.extendRelistedCommittees()
		if c.rosters, err = c.buildRosters(); err != nil {
			return err
		}
		c.next = c.rosters.GetLatest()
		return nil
	})
}

func (r *Review) processChanges(process func(*change) error) error {
	return runInParallel(r.changes, func(c *change) error {
		if err := process(c); err != nil {
			return c.wrapError(err)
		}
		return nil
	})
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
