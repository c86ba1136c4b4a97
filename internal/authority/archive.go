package authority

// The archive is one recordfile: its head, a StoredNeighborhood for each neighborhood, and the buckets of the registry.
// A commit writes all of it to a new file, so it is atomic, and a copy of that one file is a backup.

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/recordfile"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// The key of a record is one of these plus the number of a neighborhood or a bucket.
const (
	neighborhoodRecords uint64 = (iota + 1) << 32
	registrationRecords
	homeRecords
)

// archive is the stored archive, with any changes that are not committed.
type archive struct {
	*enrollmentpb.AuthorityArchive
	store *recordfile.Store
	// homeMutex guards the updates of the records of homeRecords.
	homeMutex sync.Mutex
}

// openArchive keeps large changes in scratchDirectory, unless that is "".
func openArchive(path, scratchDirectory string) (a *archive, err error) {
	a = &archive{AuthorityArchive: &enrollmentpb.AuthorityArchive{}}
	a.store, _, err = enrollmentpb.OpenFile(path, a.AuthorityArchive, scratchDirectory)
	return a, err
}

// clone returns an archive whose changes a does not see.
func (a *archive) clone() *archive {
	return &archive{AuthorityArchive: proto.CloneOf(a.AuthorityArchive), store: a.store.Clone()}
}

func (a *archive) writeFile(path string) error {
	if err := enrollmentpb.PutMessage(a.store, enrollmentpb.HeadKey, a.AuthorityArchive); err != nil {
		return err
	}
	_, err := a.store.WriteFile(path, enrollmentpb.GetFirstLine[*enrollmentpb.AuthorityArchive]())
	return err
}

// neighborhood is a decoded StoredNeighborhood. It is empty if nothing is signed for that number.
type neighborhood struct {
	schedule roster.Schedule
	history  *enrollmentpb.NeighborhoodHistory
	// identities has the meters whose current enrollment is here, and formerKeys at least those whose former one is.
	identities map[keys.Public]*enrollmentpb.MeterIdentity
	formerKeys map[keys.Public]bool
}

// readStored returns a message also with an error.
func (a *archive) readStored(number uint32) (*enrollmentpb.StoredNeighborhood, error) {
	stored := &enrollmentpb.StoredNeighborhood{}
	return stored, enrollmentpb.MergeMessage(a.store, neighborhoodRecords+uint64(number), stored)
}

func (a *archive) readNeighborhood(number uint32) (*neighborhood, error) {
	stored, err := a.readStored(number)
	n := &neighborhood{
		history: stored.History, formerKeys: map[keys.Public]bool{},
		identities: make(map[keys.Public]*enrollmentpb.MeterIdentity, len(stored.Identities)),
	}
	for _, key := range roster.ParseKeys(stored.FormerKeys) {
		n.formerKeys[key] = true
	}
	var parseErr error
	n.schedule, parseErr = parseRosters(stored.Rosters)
	return n, errors.Join(err, parseErr, indexIdentities(n.identities, stored.Identities))
}

func parseRosters(encoded [][]byte) (rosters []*roster.Roster, err error) {
	rosters = make([]*roster.Roster, len(encoded))
	for index, data := range encoded {
		if rosters[index], err = roster.Parse(data); err != nil {
			return nil, err
		}
	}
	return rosters, nil
}

func indexIdentities(index map[keys.Public]*enrollmentpb.MeterIdentity, meters []*enrollmentpb.MeterIdentity) error {
	for _, meter := range meters {
		if len(meter.Key) != keys.Size {
			return fmt.Errorf("an identity has %d bytes, expected %d", len(meter.Key), keys.Size)
		}
		index[keys.Public(meter.Key)] = meter
	}
	return nil
}

func (a *archive) putNeighborhood(number uint32, n *neighborhood) error {
	stored := &enrollmentpb.StoredNeighborhood{History: n.history}
	for _, r := range n.schedule {
		encoded, err := r.MarshalBinary()
		if err != nil {
			return err
		}
		stored.Rosters = append(stored.Rosters, encoded)
	}
	stored.Identities = slices.SortedFunc(maps.Values(n.identities), func(a, b *enrollmentpb.MeterIdentity) int {
		return slices.Compare(a.Key, b.Key)
	})
	for _, key := range slices.SortedFunc(maps.Keys(n.formerKeys), compareKeys) {
		stored.FormerKeys = append(stored.FormerKeys, key[:]...)
	}
	return enrollmentpb.PutMessage(a.store, neighborhoodRecords+uint64(number), stored)
}

func compareKeys(a, b keys.Public) int { return slices.Compare(a[:], b[:]) }
