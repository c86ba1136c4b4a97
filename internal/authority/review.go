package authority

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// Review is the difference between a valid proposal and the authority's archive.
type Review struct {
	// IsRepeated means that the proposal is the last one that was signed.
	IsRepeated bool
	proposal   *enrollmentpb.RosterProposal
	digest     enrollmentpb.Digest
	deployment *deployment.Deployment
	isFirst    bool
	changes    []*change
	// unappliedIDs lists the other neighborhoods whose last signed roster the center lacked.
	unappliedIDs []string
}

// Review reads and checks the proposal in the file at path. It changes nothing.
func (a *Authority) Review(path string) (review *Review, err error) {
	review = &Review{proposal: &enrollmentpb.RosterProposal{}, isFirst: len(a.archive.Deployment) == 0}
	if _, err = enrollmentpb.ReadFile(path, review.proposal); err != nil {
		return nil, err
	}
	// The file's checksum would let another encoding of one proposal redraw its committees.
	if _, review.digest, err = enrollmentpb.Encode(review.proposal); err != nil {
		return nil, err
	}
	if review.deployment, err = a.checkDeployment(review.proposal.Deployment); err != nil {
		return nil, err
	}
	if review.IsRepeated = bytes.Equal(review.digest[:], a.archive.LastProposalDigest); review.IsRepeated {
		return review, nil
	}
	if review.changes, err = a.pairRosters(review.proposal); err != nil {
		return nil, err
	}
	// These rosters have a seed of zeros, and Sign builds them again.
	err = runInParallel(review.changes, func(c *change) (err error) {
		c.next, err = c.buildRoster(review.proposal, bytes.NewReader(new(roster.Seed)[:]))
		return err
	})
	if err != nil {
		return nil, err
	}
	// An unapplied roster must not reserve its meters for good.
	rosters := a.mergeRosters(review.changes)
	for number, r := range a.signed {
		if rosters[number] == r && review.proposal.HeldVersions[number] < uint32(r.Version) {
			review.unappliedIDs = append(review.unappliedIDs, r.NeighborhoodID)
			delete(rosters, number)
		}
	}
	slices.Sort(review.unappliedIDs)
	if err := checkUniqueness(rosters); err != nil {
		return nil, err
	}
	return review, nil
}

func (a *Authority) checkDeployment(content []byte) (*deployment.Deployment, error) {
	d, err := deployment.Parse("the proposal's deployment", content)
	switch {
	case err != nil:
		return nil, err
	case !ed25519.PublicKey(d.AuthorityKey).Equal(a.key.Public()):
		return nil, fmt.Errorf("the proposal is for the authority with public key %x, not this one",
			[]byte(d.AuthorityKey))
	case len(a.archive.Deployment) > 0 && !bytes.Equal(content, a.archive.Deployment):
		return nil, errors.New("the proposal's deployment file differs from the one for which this " +
			"authority has signed")
	}
	return d, nil
}

// pairRosters pairs each proposed roster with the last signed one.
func (a *Authority) pairRosters(proposal *enrollmentpb.RosterProposal) ([]*change, error) {
	if len(proposal.Rosters) == 0 {
		return nil, errors.New("the proposal has no rosters")
	}
	changes := make([]*change, len(proposal.Rosters))
	isProposed := map[uint32]bool{}
	for index, proposed := range proposal.Rosters {
		previous := a.signed[proposed.Neighborhood]
		var signedVersion uint32
		if previous != nil {
			signedVersion = uint32(previous.Version)
		}
		switch {
		case isProposed[proposed.Neighborhood]:
			return nil, fmt.Errorf("the proposal lists neighborhood number %d twice", proposed.Neighborhood)
		case proposed.BaseVersion > signedVersion:
			return nil, fmt.Errorf("the operator holds version %d of neighborhood %.128q, but this archive ends at "+
				"version %d; use the latest copy of the authority's directory",
				proposed.BaseVersion, proposed.NeighborhoodId, signedVersion)
		// The number of an unapplied roster may belong to another neighborhood.
		case previous != nil && proposed.BaseVersion == signedVersion &&
			previous.NeighborhoodID != proposed.NeighborhoodId:
			return nil, fmt.Errorf("neighborhood number %d is %q, not %.128q",
				proposed.Neighborhood, previous.NeighborhoodID, proposed.NeighborhoodId)
		}
		isProposed[proposed.Neighborhood] = true
		changes[index] = &change{proposed: proposed, previous: previous}
	}
	return changes, nil
}

// checkUniqueness rejects a neighborhood ID, meter ID or key that occurs twice.
// One colluding meter in every neighborhood would look like many honest ones.
func checkUniqueness(rosters map[uint32]*roster.Roster) error {
	memberCount := 0
	for _, r := range rosters {
		memberCount += r.MemberCount
	}
	isNeighborhood := map[string]bool{}
	rosterByID, rosterByKey := make(map[string]*roster.Roster, memberCount),
		make(map[keys.Public]*roster.Roster, memberCount)
	for _, r := range rosters {
		if isNeighborhood[r.NeighborhoodID] {
			return fmt.Errorf("two neighborhoods would have the ID %q", r.NeighborhoodID)
		}
		isNeighborhood[r.NeighborhoodID] = true
		for _, member := range r.ListRemainingMembers() {
			key := roster.NormalizeKey(member.Key)
			for _, other := range []*roster.Roster{rosterByID[member.ID], rosterByKey[key]} {
				if other != nil {
					return fmt.Errorf("the ID or key of meter %q would be in both neighborhood %q and %q",
						member.ID, other.NeighborhoodID, r.NeighborhoodID)
				}
			}
			rosterByID[member.ID], rosterByKey[key] = r, r
		}
	}
	return nil
}
