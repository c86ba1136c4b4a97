package authority

import (
	"cmp"
	"errors"
	"fmt"

	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// Sign signs the reviewed rosters and archives them, unless CheckRules fails. It returns them with
// the earlier ones that the center lacked. For a repeated proposal it signs nothing new.
func (r *Review) Sign() (*enrollmentpb.SignedRosters, error) {
	if r.logLength != len(r.authority.Log) {
		return nil, errors.New("the archive has changed since the review")
	}
	archive := r.signAndArchive
	if r.IsRepeated {
		// The first attempt may have failed to make the archive durable.
		archive = func() error { return r.authority.commit() }
	}
	if err := archive(); err != nil {
		return nil, err
	}
	result := &enrollmentpb.SignedRosters{Placement: r.proposal.Placement, Discarded: r.listDiscarded()}
	for _, proposed := range r.proposal.Rosters {
		appendRosters := r.authority.appendMissingRosters
		if proposed.IsReset {
			appendRosters = r.appendReset
		}
		if err := appendRosters(result, proposed); err != nil {
			return nil, err
		}
	}
	return result, r.appendLinkedRosters(result)
}

func (r *Review) signAndArchive() error {
	a := r.authority
	signer, err := a.loadSigner(r.certificate)
	if err = cmp.Or(r.CheckRules(), err); err != nil {
		return err
	}
	if err := r.processChanges(func(c *change) error {
		for _, next := range c.rosters {
			if err := next.Sign(r.deployment, signer); err != nil {
				return err
			}
		}
		return c.next.GetSignedHeader().Verify(r.deployment)
	}); err != nil {
		return err
	}
	r.recordChanges()
	a.Deployment, a.ProposalDigests = yamlfile.Encode(r.deployment), append(a.ProposalDigests, r.digest[:])
	lines := []string{
		fmt.Sprintf("signed %d rosters of proposal %x under certificate %d",
			len(r.changes), r.fileDigest, r.certificate.Serial),
	}
	excepted, _ := r.listViolations()
	for _, violation := range excepted {
		lines = append(lines, fmt.Sprintf("exception %s: %q", violation, r.decisions.Reason))
	}
	return a.commit(lines...)
}

// recordChanges adds the rosters to the archive in memory.
func (r *Review) recordChanges() {
	for _, c := range r.changes {
		c.updateRegistry()
	}
	for _, c := range r.changes {
		c.updateHistory()
	}
}
