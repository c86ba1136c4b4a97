package authority

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// AllowScheduledChanges makes a sign changes as far ahead as an earlier release did.
func (a *Authority) AllowScheduledChanges() {
	a.extraNotice = enrollmentpb.MaxLead - enrollmentpb.MaxNotice
}

// ReadFlatArchive returns the archive at path as one message, in the layout of the releases before version 5.
func ReadFlatArchive(path string) (*enrollmentpb.AuthorityArchive, error) {
	a, err := openArchive(path, "")
	if err != nil {
		return nil, err
	}
	defer a.store.Close()
	v := newView(a)
	for _, recordKey := range a.store.ListKeys() {
		number, stored := uint32(recordKey), &enrollmentpb.StoredNeighborhood{}
		switch recordKey - uint64(number) {
		case neighborhoodRecords:
			err = errors.Join(err, enrollmentpb.MergeMessage(a.store, recordKey, stored))
			proto.Merge(a.AuthorityArchive, &enrollmentpb.AuthorityArchive{
				Rosters:   stored.Rosters,
				Histories: map[uint32]*enrollmentpb.NeighborhoodHistory{number: stored.History},
			})
		case registrationRecords:
			for entry := range slices.Chunk(schemetest.Must(a.store.Get(recordKey)), registrationSize) {
				meter := v.findIdentity(keys.Public(entry))
				meter.FirstEpochKey, a.Identities = entry[keys.Size:], append(a.Identities, meter)
			}
		}
	}
	a.NumberById = nil
	return a.AuthorityArchive, errors.Join(err, v.getError())
}
