package authority

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/recordfile"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// Sign commits the reviewed rosters to the archive, unless CheckRules fails, and then writes them to outputPath. For a
// repeated proposal it signs nothing new, and writes the same rosters, except where a later proposal has followed them.
// The result says what the file has, and when the center stops accepting it.
func (r *Review) Sign(outputPath string) (description string, err error) {
	a := r.authority
	if r.logLength != len(a.Log) {
		return "", errors.New("the archive has changed since the review")
	}
	var lines []string
	if !r.IsRepeated { // Otherwise the first attempt may have failed to make the archive durable.
		if err := cmp.Or(r.CheckRules(), r.signerErr); err != nil {
			return "", err
		}
		a.archive, lines = r.archive, r.listLogLines()
		a.Deployment, a.ProposalDigests = yamlfile.Encode(r.deployment), append(a.ProposalDigests, r.digest[:])
	}
	if err := a.commit(lines...); err != nil {
		return "", err
	}
	_, err = recordfile.Write(outputPath, enrollmentpb.GetFirstLine[*enrollmentpb.SignedRosters](),
		func(w *recordfile.Writer) (err error) {
			description, err = r.writeRosters(w)
			return err
		})
	if err != nil && !errors.Is(err, errSuperseded) {
		return "", fmt.Errorf("%w; the rosters are archived, so signing the proposal again gives the same ones", err)
	}
	return description, err
}

var errSuperseded = errors.New("the proposal is already signed, and none of its rosters is still the last one")

func (r *Review) listLogLines() []string {
	lines := []string{
		fmt.Sprintf("signed %d rosters of proposal %x under certificate %d",
			r.summary.changeCount, r.fileDigest, r.certificate.Serial),
	}
	excepted, _ := r.listViolations()
	for _, violation := range excepted {
		lines = append(lines, fmt.Sprintf("exception %s: %q", violation, r.decisions.Reason))
	}
	return lines
}

// writeRosters writes the archived rosters that the proposal has given its neighborhoods. The sides of a move share
// a record, which the center gets in one change.
func (r *Review) writeRosters(w *recordfile.Writer) (description string, err error) {
	head, rosterCount, lead := &enrollmentpb.SignedRosters{Placement: r.proposal.Placement}, 0, uint32(0)
	addRecord := func(key uint64, message *enrollmentpb.SignedRosters) error {
		encoded, err := enrollmentpb.Encode(message)
		return cmp.Or(err, w.Add(key, encoded))
	}
	// The history has the same moves for a repeated proposal, unlike the registry.
	for _, e := range r.entries {
		e.sources = nil
	}
	if err := r.addSignedMoves(func(_ *entry, history *enrollmentpb.NeighborhoodHistory, move *enrollmentpb.Move) bool {
		return r.isResult(history.LastSigning) && move.Version >= history.LastSigning.FirstVersion
	}); err != nil {
		return "", err
	}
	for _, group := range r.groupEntries() {
		record := &enrollmentpb.SignedRosters{}
		for _, index := range group {
			if err := r.appendRosters(head, record, r.entries[index]); err != nil {
				return "", err
			}
		}
		if len(record.Rosters) == 0 {
			continue
		}
		if slices.ContainsFunc(record.Rosters, func(s *enrollmentpb.SignedRoster) bool { return s.BaseVersion > 0 }) {
			lead = roster.MinLead
		}
		rosterCount += len(record.Rosters)
		if err := addRecord(uint64(rosterCount), record); err != nil {
			return "", err
		}
	}
	if description = fmt.Sprintf("(signed rosters: %d).", rosterCount); rosterCount > 0 {
		description += fmt.Sprintf(" The operator must apply it before %s.",
			r.formatInterval(head.EffectiveInterval+1-lead))
	} else if r.IsRepeated {
		return "", errSuperseded
	}
	return description, addRecord(enrollmentpb.HeadKey, head)
}

// isResult reports whether signing, which may be nil, is that of the reviewed proposal.
func (r *Review) isResult(signing *enrollmentpb.Signing) bool {
	return bytes.Equal(signing.GetProposalDigest(), r.digest[:])
}

// appendRosters adds the rosters of e to record, and lowers the effective interval in head to theirs.
func (r *Review) appendRosters(head, record *enrollmentpb.SignedRosters, e *entry) error {
	stored, err := r.archive.readStored(e.Neighborhood)
	signing := stored.History.GetLastSigning()
	if err != nil || !r.isResult(signing) {
		return err
	}
	head.EffectiveInterval = min(cmp.Or(head.EffectiveInterval, signing.FirstInterval), signing.FirstInterval)
	for _, encoded := range stored.Rosters {
		header, _, err := roster.CutSignedHeader(encoded)
		if err != nil {
			return err
		} else if uint32(header.Version) >= signing.FirstVersion {
			record.Rosters = append(record.Rosters, &enrollmentpb.SignedRoster{
				Roster: encoded, BaseVersion: e.BaseVersion, ResumeVersion: e.BaseVersion + 1, IsReset: r.isReset(),
			})
		}
	}
	return nil
}

// signRosters signs the rosters of the batch, and puts them in the review's archive.
func (b *batch) signRosters() error {
	if err := b.processChanges(func(c *change) error {
		for _, next := range c.rosters {
			if err := next.Sign(b.deployment, b.signer); err != nil {
				return err
			}
		}
		return c.next.GetSignedHeader().Verify(b.deployment)
	}); err != nil {
		return err
	}
	for _, c := range b.changes {
		c.updateRegistry()
		recordCommittees(c.history, c.rosters, b.deployment.Timing)
	}
	for _, c := range b.changes {
		c.updateHistory()
	}
	return b.storeChanges()
}
