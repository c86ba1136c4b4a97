package authority

// A proposal may be larger than memory. A first pass keeps a few fields of each neighborhood, and finds the moves that
// link them. Each batch then reads its neighborhoods again. A link that is missed costs no safety: the later batch
// sees the result of the earlier one, as if it were the next proposal.

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

var errNoRosters = errors.New("the proposal has no rosters")

// entry is what a review keeps of one proposed roster.
type entry struct {
	// ProposedRoster lacks the joining meters, the keys, the labels and the base roster.
	*enrollmentpb.ProposedRoster
	// The whole one has index in the record recordKey, and size bytes.
	recordKey   uint64
	index, size int
	// digest is that of the roster after the omission, and zero if that has removed it.
	digest enrollmentpb.Digest
	// omittedMeterIDs has the meters that would have joined. sources has the neighborhoods of the others.
	omittedMeterIDs []string
	sources         []uint32
}

// readRosters returns the rosters in one record of the proposal.
func (r *Review) readRosters(recordKey uint64) ([]*enrollmentpb.ProposedRoster, error) {
	part := &enrollmentpb.RosterProposal{}
	err := enrollmentpb.MergeMessage(r.records, recordKey, part)
	return part.Rosters, err
}

// indexProposal sets r.entries and r.digest. It fails if an omission would turn a move into a retirement.
func (r *Review) indexProposal() error {
	recordKeys := r.records.ListKeys()
	byRecord := make([][]*entry, len(recordKeys))
	if err := runInParallel(recordKeys, func(key uint64) error {
		position, _ := slices.BinarySearch(recordKeys, key)
		rosters, err := r.readRosters(key)
		for index := 0; index < len(rosters) && err == nil; index++ {
			e := &entry{ProposedRoster: rosters[index], recordKey: key, index: index}
			byRecord[position], err = append(byRecord[position], e), r.summarizeEntry(e)
		}
		return err
	}); err != nil {
		return err
	}
	// The file's digest would let another encoding of one proposal redraw its committees.
	r.proposal.Rosters = nil
	encoded, err := enrollmentpb.Encode(r.proposal)
	omittedByMeter := map[string]string{}
	for _, e := range slices.Concat(byRecord...) {
		for _, id := range e.omittedMeterIDs {
			omittedByMeter[id] = e.NeighborhoodId
		}
		if e.digest != (enrollmentpb.Digest{}) {
			r.entries, encoded = append(r.entries, e), append(encoded, e.digest[:]...)
		}
	}
	for _, e := range r.entries {
		for _, id := range e.LeavingIds {
			if destination, isMoving := omittedByMeter[id]; isMoving {
				return fmt.Errorf("meter %.128q moves from %.128q to the omitted neighborhood %q; omit both",
					id, e.NeighborhoodId, destination)
			}
		}
	}
	if r.digest = sha256.Sum256(encoded); len(r.entries) == 0 {
		return errNoRosters
	}
	return err
}

// summarizeEntry completes e, and drops the large fields of its roster.
func (r *Review) summarizeEntry(e *entry) error {
	joining := e.Joining
	isKept := r.omitOperations(e.ProposedRoster)
	for _, meter := range joining[len(e.Joining):] {
		e.omittedMeterIDs = append(e.omittedMeterIDs, meter.Id)
	}
	if !isKept {
		return nil
	}
	for _, meter := range e.Joining {
		if len(r.archive.NumberById) == 0 || len(meter.Key) != keys.Size {
			continue
		}
		registered, err := r.archive.findRegistration(keys.Public(meter.Key))
		if err != nil {
			return err
		} else if registered != nil && registered.hasHome {
			e.sources = append(e.sources, registered.home)
		}
	}
	encoded, err := enrollmentpb.Encode(e.ProposedRoster)
	e.digest, e.size = sha256.Sum256(encoded), len(encoded)
	e.Joining, e.UploadedKeys, e.BaseRoster, e.Labels = nil, nil, nil, nil
	return err
}

// omitOperations removes the operations of an omitted neighborhood, and reports whether anything is left. A renewal
// that accompanies operations is: those stay in the planner's queue, and so in every later renewal.
func (r *Review) omitOperations(proposed *enrollmentpb.ProposedRoster) (isKept bool) {
	if !slices.Contains(r.decisions.OmittedIDs, proposed.NeighborhoodId) {
		return true
	}
	hasOperations := proposed.HasOperations()
	proposed.Joining, proposed.LeavingIds, proposed.Rotate, proposed.BringsForward = nil, nil, false, false
	proposed.Scheme, proposed.MinIncluded, proposed.MaxMissingPermille, proposed.Labels = nil, nil, nil, nil
	proposed.Reactive = nil
	return hasOperations && proposed.RenewalInterval != 0
}

// checkEntries follows assignNumbers.
func (r *Review) checkEntries() error {
	isNumberUsed, isIDUsed := map[uint32]bool{}, map[string]bool{}
	for _, e := range r.entries {
		if isNumberUsed[e.Neighborhood] || isIDUsed[e.NeighborhoodId] {
			return fmt.Errorf("the proposal lists neighborhood %.128q or its number %d twice",
				e.NeighborhoodId, e.Neighborhood)
		} else if e.Neighborhood == math.MaxUint32 {
			return fmt.Errorf("neighborhood %.128q has the reserved number %d", e.NeighborhoodId, e.Neighborhood)
		}
		isNumberUsed[e.Neighborhood], isIDUsed[e.NeighborhoodId] = true, true
	}
	return nil
}

// groupEntries returns the indexes of the entries that their sources link.
func (r *Review) groupEntries() [][]int {
	indexByNumber := map[uint32]int{}
	for index, e := range r.entries {
		indexByNumber[e.Neighborhood] = index
	}
	var links [][2]int
	for index, e := range r.entries {
		for _, source := range e.sources {
			if other, isListed := indexByNumber[source]; isListed {
				links = append(links, [2]int{index, other})
			}
		}
	}
	return enrollmentpb.GroupLinked(len(r.entries), links)
}

// addSignedMoves adds to the sources of each entry the other side of those moves in its history that isSelected.
func (r *Review) addSignedMoves(
	isSelected func(*entry, *enrollmentpb.NeighborhoodHistory, *enrollmentpb.Move) bool,
) error {
	return runInParallel(r.entries, func(e *entry) error {
		stored, err := r.archive.readStored(e.Neighborhood)
		for number, move := range stored.History.GetMoves() {
			if isSelected(e, stored.History, move) {
				e.sources = append(e.sources, number)
			}
		}
		return err
	})
}

// addMissedMoves links the sides of each signed move that linkMoves may require. It follows findStart.
func (r *Review) addMissedMoves() error {
	if r.proposal.Kind == enrollmentpb.RosterProposal_KIND_CHANGE {
		return nil
	}
	return r.addSignedMoves(func(e *entry, history *enrollmentpb.NeighborhoodHistory, move *enrollmentpb.Move) bool {
		return move.Version > e.BaseVersion || move.Interval > r.maxStart ||
			!slices.ContainsFunc(history.RosterDigests, func(d []byte) bool { return bytes.Equal(d, e.BaseDigest) })
	})
}

// listBatches returns indexes of r.entries.
func (r *Review) listBatches() [][]int {
	return enrollmentpb.PackGroups(r.groupEntries(), enrollmentpb.MaxBatchSize, func(index int) int {
		e := r.entries[index]
		return e.size + r.archive.store.GetSize(neighborhoodRecords+uint64(e.Neighborhood))
	})
}

// readBatch returns the whole rosters of the entries with indexes, after the omissions and with their numbers.
func (r *Review) readBatch(indexes []int) ([]*enrollmentpb.ProposedRoster, error) {
	batch := make([]*enrollmentpb.ProposedRoster, len(indexes))
	return batch, runInParallel(indexes, func(index int) error {
		e := r.entries[index]
		rosters, err := r.readRosters(e.recordKey)
		if err != nil {
			return err
		}
		position, _ := slices.BinarySearch(indexes, index)
		batch[position], rosters[e.index].Neighborhood = rosters[e.index], e.Neighborhood
		r.omitOperations(batch[position])
		return nil
	})
}
