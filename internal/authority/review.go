package authority

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
	"fogsum.example/fogsum/internal/protocol/recordfile"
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
	// Details, unless it is nil, receives a paragraph for each neighborhood during the review, with its violations and
	// a line for each meter that leaves ("-") or joins ("+").
	Details io.Writer
}

// Review is the difference between a well-formed proposal and the authority's archive.
type Review struct {
	// IsRepeated means that the proposal was signed before.
	IsRepeated bool
	authority  *Authority
	decisions  Decisions
	// archive is a copy of the authority's, with the results of the batches so far. It counts only after Sign.
	archive *archive
	// proposal is the head of the file with records.
	proposal *enrollmentpb.RosterProposal
	records  *recordfile.Store
	entries  []*entry
	// fileDigest is what the operator saw. digest excludes the omitted rosters.
	fileDigest, digest enrollmentpb.Digest
	// previousDeployment is nil before the first signature.
	deployment, previousDeployment *deployment.Deployment
	certificate                    trust.Certificate
	// signerErr is why signer is unusable, or nil.
	signer    trust.Signer
	signerErr error
	// predatesCenterKeys means that deployment has the archive's center keys, which succeed the proposal's.
	predatesCenterKeys bool
	// currentInterval is the open interval by the authority's clock.
	currentInterval uint32
	// start is the first interval of a change that waits for no other. maxStart is the last that a notice allows.
	start, maxStart uint32
	// logLength identifies the version of the archive that was reviewed.
	logLength int
	summary   summary
}

// Review reads and checks the proposal in the file at path. It changes nothing.
// A violation of a Rule is not an error: see Review.CheckRules.
func (a *Authority) Review(path string, decisions Decisions) (_ *Review, err error) {
	r := &Review{
		authority: a, decisions: decisions, archive: a.clone(), proposal: &enrollmentpb.RosterProposal{},
		logLength: len(a.Log),
	}
	if r.records, r.fileDigest, err = enrollmentpb.OpenFile(path, r.proposal, ""); err != nil {
		return nil, err
	}
	defer r.records.Close()
	if r.proposal.Kind == enrollmentpb.RosterProposal_KIND_UNSPECIFIED {
		return nil, errors.New("an earlier release has written the proposal; plan it again with this one")
	}
	err = runSteps(r.checkDeployment, func() error { return r.archive.migrate(r.deployment.Timing) }, r.indexProposal)
	if err != nil {
		return nil, err
	}
	r.assignNumbers()
	r.IsRepeated = slices.ContainsFunc(a.ProposalDigests, func(digest []byte) bool {
		return bytes.Equal(digest, r.digest[:])
	})
	steps := []func() error{r.checkEntries}
	if !r.IsRepeated {
		steps = append(steps, r.checkRoot, r.readCertificate, r.findStart, r.addMissedMoves, r.reviewBatches,
			r.checkCenterVersions)
	}
	if err := runSteps(steps...); err != nil {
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

func (r *Review) checkDeployment() (err error) {
	if r.deployment, err = deploymentfile.Parse("the proposal's deployment", r.proposal.Deployment); err != nil {
		return err
	}
	a, d := r.archive, r.deployment
	r.currentInterval = d.Timing.IntervalAt(r.authority.now)
	if len(a.Deployment) == 0 {
		return nil
	}
	if r.previousDeployment, err = deploymentfile.Parse(archiveName, a.Deployment); err != nil {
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
	r.signer, r.signerErr = r.authority.loadSigner(r.certificate)
	return err
}

// reviewBatches reports the errors of the neighborhoods of all batches together.
func (r *Review) reviewBatches() error {
	failures := enrollmentpb.NeighborhoodErrors{}
	for _, indexes := range r.listBatches() {
		proposed, err := r.readBatch(indexes)
		if err != nil {
			return err
		}
		b := &batch{Review: r, view: newView(r.archive)}
		if err = b.buildRosters(proposed); err == nil {
			err = runSteps(b.checkCertificate, b.writeDetails)
		}
		if local, isLocal := errors.AsType[enrollmentpb.NeighborhoodErrors](err); isLocal {
			maps.Copy(failures, local)
			continue
		}
		// Nothing is signed once a rule has refused, and no signature leaves r.archive before its commit.
		if r.summary.addBatch(b); err == nil && cmp.Or(r.signerErr, r.CheckRules()) == nil {
			err = b.signRosters()
		}
		if err != nil {
			return err
		}
	}
	if len(failures) > 0 {
		return failures
	} else if r.summary.proposedCount == 0 {
		return errNoRosters
	}
	return nil
}

// listViolations returns the violations that have an exception, and the others.
func (r *Review) listViolations() (excepted, refused []Violation) {
	for _, violation := range r.summary.violations {
		if violation.Rule != RuleRegistry && slices.Contains(r.decisions.Exceptions, violation.Exception) {
			excepted = append(excepted, violation)
		} else {
			refused = append(refused, violation)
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
