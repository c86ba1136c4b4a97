package roster

import (
	"bytes"
	"fmt"
	"math"
)

// CheckHeaderSuccessor checks that next may replace previous, as far as headers
// show: it is a later version for the same neighborhood, and either begins a
// later epoch or keeps everything that is fixed within one. Versions and epochs
// may be skipped, because a meter can be out of contact for several. A later epoch
// may start first, and then supersedes previous.
func CheckHeaderSuccessor(previous, next *Header) error {
	switch {
	case next.Neighborhood != previous.Neighborhood:
		return fmt.Errorf("neighborhood number is %d, expected %d", next.Neighborhood, previous.Neighborhood)
	case next.Version <= previous.Version:
		return fmt.Errorf("version %d is not above the current version %d", next.Version, previous.Version)
	case next.Epoch < previous.Epoch:
		return fmt.Errorf("epoch %d is below the current epoch %d", next.Epoch, previous.Epoch)
	case next.Epoch > previous.Epoch:
		return nil
	case next.ExpiryInterval < previous.ExpiryInterval:
		return fmt.Errorf("expiry interval %d is before the current expiry interval %d",
			next.ExpiryInterval, previous.ExpiryInterval)
	}
	for _, field := range []struct {
		name    string
		isEqual bool
	}{
		{"format", next.Format == previous.Format},
		{"scheme", next.Scheme == previous.Scheme},
		{"first interval", next.FirstInterval == previous.FirstInterval},
		{"initial member count", next.InitialMemberCount == previous.InitialMemberCount},
		{"limits", next.Limits == previous.Limits},
		{"label count", next.LabelCount == previous.LabelCount},
		{"reactive energy", next.HasReactive == previous.HasReactive},
		{"interval length", next.IntervalLength == previous.IntervalLength},
		{"center keys", next.Center == previous.Center},
		{"committee", next.CommitteeHash == previous.CommitteeHash},
	} {
		if !field.isEqual {
			return fmt.Errorf("%s changed within epoch %d", field.name, next.Epoch)
		}
	}
	return nil
}

// CheckSuccessor checks that next may replace previous, and that it changes the
// membership of no interval before earliestChange. previous is nil for a
// neighborhood's first roster. Both must have passed Validate.
func CheckSuccessor(previous, next *Roster, earliestChange uint32) error {
	firstChange, err := findFirstChange(previous, next)
	if err == nil && firstChange < earliestChange {
		err = fmt.Errorf("takes effect at interval %d, but the earliest interval that can change is %d",
			firstChange, earliestChange)
	}
	if err != nil {
		return next.wrapError(err)
	}
	return nil
}

// IsRevokedBy reports whether next has a later certificate than r.
func (r *Roster) IsRevokedBy(next *Roster) bool {
	return next.Signature != nil && r.Certificate.GetRank() < next.Certificate.GetRank()
}

// CheckCertificateOrder checks that the certificate of next, if it has one, may follow that of previous.
func CheckCertificateOrder(previous, next *Roster) error {
	switch {
	case next.Signature == nil:
	case next.Certificate.GetRank() < previous.Certificate.GetRank():
		return fmt.Errorf("the authority's certificate %d was revoked by certificate %d",
			next.Certificate.Serial, previous.Certificate.Serial)
	case previous.Certificate.Succession != nil &&
		next.Certificate.GetSuccessorID() != previous.Certificate.GetSuccessorID():
		return fmt.Errorf("the successor root is %s, expected %s",
			next.Certificate.GetSuccessorID(), previous.Certificate.GetSuccessorID())
	}
	return nil
}

// findFirstChange returns the first interval whose membership next changes, or
// math.MaxUint32 if it changes none.
func findFirstChange(previous, next *Roster) (uint32, error) {
	if previous == nil {
		return next.FirstInterval, nil
	}
	if err := CheckHeaderSuccessor(&previous.Header, &next.Header); err != nil {
		return 0, err
	}
	if err := CheckCertificateOrder(previous, next); err != nil {
		return 0, err
	}
	switch {
	case next.NeighborhoodID != previous.NeighborhoodID:
		return 0, fmt.Errorf("neighborhood number %d has the ID %q", previous.Neighborhood, previous.NeighborhoodID)
	case next.Epoch > previous.Epoch:
		return next.FirstInterval, nil
	case next.MemberCount < previous.MemberCount:
		return 0, fmt.Errorf("member count %d is below the current member count %d",
			next.MemberCount, previous.MemberCount)
	case next.Partition != previous.Partition || !bytes.HasPrefix(next.LabelIndexes, previous.LabelIndexes):
		return 0, errLabelChanged
	}
	firstChange := uint32(math.MaxUint32)
	for slot, member := range previous.Members {
		expected := []Member{member}
		if until := next.Members[slot].Until; until != 0 && until != member.Until {
			expected = Operation{Leave: []string{member.ID}}.Apply(expected, until)
			firstChange = min(firstChange, until)
		}
		if next.Members[slot] != expected[0] {
			return 0, fmt.Errorf("slot %d (meter %q) changed within epoch %d, other than by removal",
				slot, member.ID, next.Epoch)
		}
	}
	for _, member := range next.Members[previous.MemberCount:] {
		firstChange = min(firstChange, member.From)
	}
	return firstChange, nil
}
