package authority

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// Sign signs the reviewed rosters and archives them, unless CheckRules fails. For a repeated proposal it signs nothing
// new, and returns the same rosters, except where a later proposal has followed them.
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
	result := &enrollmentpb.SignedRosters{Placement: r.proposal.Placement}
	for _, proposed := range r.proposal.Rosters {
		if err := r.appendRosters(result, proposed); err != nil {
			return nil, err
		}
	}
	if r.IsRepeated && len(result.Rosters) == 0 {
		return nil, errors.New("the proposal is already signed, and none of its rosters is still the last one")
	}
	return result, nil
}

// DescribeDeadline returns a sentence that says when the center stops accepting signed, or "" if that is empty.
func (r *Review) DescribeDeadline(signed *enrollmentpb.SignedRosters) string {
	if len(signed.Rosters) == 0 {
		return ""
	}
	deadline := signed.EffectiveInterval + 1
	if slices.ContainsFunc(signed.Rosters, func(s *enrollmentpb.SignedRoster) bool { return s.BaseVersion > 0 }) {
		deadline -= roster.MinLead
	}
	return fmt.Sprintf(" The operator must apply it before %s.", r.formatInterval(deadline))
}

// appendRosters adds to result the archived rosters that the proposal has given one neighborhood.
func (r *Review) appendRosters(result *enrollmentpb.SignedRosters, proposed *enrollmentpb.ProposedRoster) error {
	signing := r.authority.Histories[proposed.Neighborhood].GetLastSigning()
	if !bytes.Equal(signing.GetProposalDigest(), r.digest[:]) {
		return nil
	}
	result.EffectiveInterval = min(cmp.Or(result.EffectiveInterval, signing.FirstInterval), signing.FirstInterval)
	for _, signed := range r.authority.signed[proposed.Neighborhood] {
		if uint32(signed.Version) < signing.FirstVersion {
			continue
		}
		encoded, err := signed.MarshalBinary()
		if err != nil {
			return err
		}
		result.Rosters = append(result.Rosters, &enrollmentpb.SignedRoster{
			Roster: encoded, BaseVersion: proposed.BaseVersion, ResumeVersion: proposed.BaseVersion + 1,
			IsReset: r.isReset(),
		})
	}
	return nil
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
	for _, c := range r.changes {
		c.updateRegistry()
		recordCommittees(c.history, c.rosters, r.deployment.Timing)
	}
	for _, c := range r.changes {
		c.updateHistory()
	}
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
