package ledger

// Every epoch adds about 90 bytes for each meter, so past rosters leave the database too. They have their own segments,
// which no retention deletes. A ledgerpb.SealedRoster stays behind, with all that the lookups of meters and
// limits need, so only a meter list or a meter's history opens such a segment.
//
// Invariants:
//   - Only an epoch before all of Group.Rosters is sealed. The database's copy of a roster, if there is one, is valid.
//   - The meters of a neighborhood's sealed rosters are in its stored rosters, or among the departed ones.
//   - A revocation needs the rosters that it removes or revives in the database. Its proposer puts them back first.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

const (
	// A segment of rosters ends at either size: that of its records, or that of its proposal.
	maxRosterSegmentBytes  = 128 << 20
	maxRosterProposalBytes = 512 << 10
)

var errRosterSealed = &Rejection{
	Message: "a revocation needs a roster that has been sealed meanwhile: repeat it", IsTransient: true,
}

// IsRosterSegment reports whether segment has rosters, and no outcomes.
func IsRosterSegment(segment *ledgerpb.Segment) bool {
	return lacksOutcomes(segment) && segment.Audit == nil
}

// storedEpoch is one epoch of a neighborhood. At least one of its fields is set.
type storedEpoch struct {
	roster *roster.Roster
	sealed *ledgerpb.SealedRoster
}

// getHeader has only the fields of a ledgerpb.SealedRoster, if the roster is not in the database.
func (e storedEpoch) getHeader() *roster.Header {
	if e.roster != nil {
		return &e.roster.Header
	}
	return &roster.Header{
		Epoch: uint16(e.sealed.Epoch), FirstInterval: e.sealed.FirstInterval, MemberCount: int(e.sealed.MemberCount),
		Limits: roster.Limits{MinIncluded: int(e.sealed.MinIncluded),
			MaxMissingPermille: int(e.sealed.MaxMissingPermille)},
	}
}

// listMeters yields the ID and key of at least those members that no later epoch has.
func (e storedEpoch) listMeters(yield func(id string, key []byte) bool) {
	if e.roster == nil {
		for _, meter := range e.sealed.Departed {
			if !yield(meter.Id, meter.Key) {
				return
			}
		}
		return
	}
	for slot := range e.roster.Members {
		if member := &e.roster.Members[slot]; !yield(member.ID, member.Key[:]) {
			return
		}
	}
}

func (e storedEpoch) readRoster(reader keyvalue.Reader) (*roster.Roster, error) {
	if e.roster != nil {
		return e.roster, nil
	}
	encoded, err := readSealedRoster(reader, e.sealed)
	if err != nil {
		return nil, err
	}
	return roster.Parse(encoded)
}

func readSealedRoster(reader keyvalue.Reader, sealed *ledgerpb.SealedRoster) (encoded []byte, err error) {
	err = readSegment(reader, sealed.Segment, func(records keyvalue.Reader) (err error) {
		encoded, _, err = records.Get(makeKey(prefixRoster, sealed.Neighborhood, sealed.Epoch))
		return err
	})
	return encoded, err
}

// readEpochs returns every epoch of a neighborhood, in ascending order. It opens no segment.
func readEpochs(reader keyvalue.Reader, neighborhood uint32) ([]storedEpoch, error) {
	epochs := map[uint32]storedEpoch{}
	err := scanRosters(reader, neighborhood, func(r *roster.Roster) {
		epochs[uint32(r.Epoch)] = storedEpoch{roster: r}
	})
	if err != nil {
		return nil, err
	}
	err = scanRange(reader, makeKey(prefixSealedRoster, neighborhood),
		makeKey(prefixSealedRoster, neighborhood, math.MaxUint32), func(_, value []byte) error {
			sealed := &ledgerpb.SealedRoster{}
			err := proto.Unmarshal(value, sealed)
			epochs[sealed.Epoch] = storedEpoch{epochs[sealed.Epoch].roster, sealed}
			return err
		})
	return slices.SortedFunc(maps.Values(epochs),
		func(a, b storedEpoch) int { return cmp.Compare(a.getHeader().Epoch, b.getHeader().Epoch) }), err
}

// readRoster returns the latest roster of an epoch.
func readRoster(reader keyvalue.Reader, neighborhood, epoch uint32) (*roster.Roster, error) {
	if value, found, err := reader.Get(makeKey(prefixRoster, neighborhood, epoch)); err != nil {
		return nil, err
	} else if found {
		return roster.Parse(value)
	}
	sealed := &ledgerpb.SealedRoster{}
	if found, err := readMessage(reader, makeKey(prefixSealedRoster, neighborhood, epoch), sealed); !found {
		return nil, cmp.Or(err, fmt.Errorf("neighborhood %d has no roster of epoch %d", neighborhood, epoch))
	}
	return storedEpoch{sealed: sealed}.readRoster(reader)
}

// readRosterInForce returns the roster of the last epoch that starts up to interval, or nil. It is in force for
// at least the intervals from <= t < to.
func readRosterInForce(
	reader keyvalue.Reader, neighborhood, interval uint32,
) (r *roster.Roster, from, to uint32, err error) {
	epochs, err := readEpochs(reader, neighborhood)
	to = math.MaxUint32
	for _, epoch := range slices.Backward(epochs) {
		if first := epoch.getHeader().FirstInterval; first <= interval {
			r, readErr := epoch.readRoster(reader)
			return r, first, to, cmp.Or(err, readErr)
		}
		to = min(to, epoch.getHeader().FirstInterval)
	}
	return nil, 0, to, err
}

// PlanRosterSegment returns the argument of BuildSegment for past rosters, or nil. Their successor has been in force
// for margin intervals of the sealed history, so no fog node or meter needs them any more.
func (s *State) PlanRosterSegment(reader keyvalue.Reader, margin uint32) (*ledgerpb.Segment, error) {
	state, size := s.GetSegmentState(), 0
	plan := &ledgerpb.Segment{Sequence: state.Revision}
	for number, group := range s.Groups() {
		if len(group.Rosters) == 0 || group.Rosters[0].FirstInterval+margin > state.SealedBefore {
			continue
		}
		if err := scanRange(reader, makeKey(prefixRoster, number),
			makeKey(prefixRoster, number, uint32(group.Rosters[0].Epoch)), func(key, value []byte) error {
				if size < maxRosterSegmentBytes {
					size, plan.Rosters = size+len(value), append(plan.Rosters,
						&ledgerpb.SealedRoster{Neighborhood: number, Epoch: binary.BigEndian.Uint32(key[len(key)-4:])})
				}
				return nil
			}); err != nil {
			return nil, err
		} else if size >= maxRosterSegmentBytes {
			break
		}
	}
	if len(plan.Rosters) == 0 {
		return nil, nil
	}
	return plan, nil
}

// copyRosters adds the rosters of plan, until their description reaches maxRosterProposalBytes, and completes built.
func copyRosters(reader keyvalue.Reader, plan, built *ledgerpb.Segment, add func(key, value []byte) error) error {
	built.RostersFrom = math.MaxUint32
	for size, index := 0, 0; index < len(plan.Rosters) && size < maxRosterProposalBytes; index++ {
		number, epoch := plan.Rosters[index].Neighborhood, plan.Rosters[index].Epoch
		key := makeKey(prefixRoster, number, epoch)
		var encoded [][]byte // The roster, and that of the next epoch.
		if err := reader.Scan(key, makeKey(prefixRoster, number, math.MaxUint32), func(_, value []byte) bool {
			encoded = append(encoded, bytes.Clone(value))
			return len(encoded) < 2
		}); err != nil || len(encoded) < 2 {
			return cmp.Or(err, fmt.Errorf("neighborhood %d lacks epoch %d or its successor", number, epoch))
		}
		r, err := roster.Parse(encoded[0])
		next, nextErr := roster.Parse(encoded[1])
		if err := errors.Join(err, nextErr, add(key, encoded[0])); err != nil {
			return err
		}
		sealed := describeSealedRoster(r, next, encoded[0])
		built.Rosters, size = append(built.Rosters, sealed), size+proto.Size(sealed)
		built.RostersFrom = min(built.RostersFrom, r.FirstInterval)
		built.RostersTo = max(built.RostersTo, min(r.ExpiryInterval, next.FirstInterval))
	}
	return nil
}

func describeSealedRoster(r, next *roster.Roster, encoded []byte) *ledgerpb.SealedRoster {
	hash := sha256.Sum256(encoded)
	sealed := &ledgerpb.SealedRoster{
		Neighborhood: r.Neighborhood, Epoch: uint32(r.Epoch), FirstInterval: r.FirstInterval, Hash: hash[:],
		MemberCount: uint32(r.MemberCount), MinIncluded: uint32(r.Limits.MinIncluded),
		MaxMissingPermille: uint32(r.Limits.MaxMissingPermille),
	}
	continues := make(map[roster.Member]bool, len(next.Members))
	for _, member := range next.Members {
		continues[roster.Member{ID: member.ID, Key: member.Key}] = true
	}
	for _, member := range r.Members {
		if !continues[roster.Member{ID: member.ID, Key: member.Key}] {
			sealed.Departed = append(sealed.Departed, &ledgerpb.Meter{Id: member.ID, Key: member.Key[:]})
		}
	}
	return sealed
}

func (u segmentUpdate) validateRosterSegment(segment *ledgerpb.Segment) error {
	isInvalid := func(sealed *ledgerpb.SealedRoster) bool {
		group := u.GetGroup(sealed.Neighborhood)
		return group == nil || len(group.Rosters) == 0 || sealed.Epoch >= uint32(group.Rosters[0].Epoch)
	}
	if segment.Sequence != u.Metadata.Segments.Revision || len(segment.Rosters) == 0 ||
		segment.From != 0 || segment.FeedUntil != 0 || segment.LacksMeterLists ||
		slices.ContainsFunc(segment.Rosters, isInvalid) {
		return Rejectf("the segment of %d rosters is malformed, or has an epoch that is in use", len(segment.Rosters))
	}
	return nil
}

// replaceSealedRosters also takes the list of rosters out of segment, which is to enter the manifest.
func (u segmentUpdate) replaceSealedRosters(segment *ledgerpb.Segment) {
	for _, sealed := range segment.Rosters {
		sealed.Segment = segment.Digest
		u.setMessage(makeKey(prefixSealedRoster, sealed.Neighborhood, sealed.Epoch), sealed)
		u.deleteKey(makeKey(prefixRoster, sealed.Neighborhood, sealed.Epoch))
	}
	segment.Rosters, u.Metadata.Segments.HasSealedRosters = nil, true
}

// listRevocationNeeds returns the sealed rosters that the database lacks among those from firstRevoked on, and
// those that would then be in force for the unsettled intervals.
func listRevocationNeeds(
	reader keyvalue.Reader, group *Group, firstRevoked uint16,
) (needed []*ledgerpb.SealedRoster, err error) {
	epochs, err := readEpochs(reader, group.Number)
	for _, epoch := range slices.Backward(epochs) {
		if epoch.roster == nil {
			needed = append(needed, epoch.sealed)
		}
		if epoch.getHeader().Epoch < firstRevoked && epoch.getHeader().FirstInterval <= group.State.SettledBefore {
			break
		}
	}
	return needed, err
}

// ReadRevocationNeeds returns the arguments of the commands unseal_roster that must precede the roster next.
func (s *State) ReadRevocationNeeds(reader keyvalue.Reader, next *roster.Roster) (encoded [][]byte, err error) {
	group := s.GetGroup(next.Neighborhood)
	if !s.Metadata.Segments.GetHasSealedRosters() || group == nil {
		return nil, nil
	}
	latest, _ := group.findRevokedRoster(next) // The change reports a rejection.
	if latest == nil {
		return nil, nil
	}
	needed, err := listRevocationNeeds(reader, group, min(next.Epoch, latest.Epoch))
	for _, sealed := range needed {
		data, err := readSealedRoster(reader, sealed)
		if err != nil {
			return nil, fmt.Errorf("neighborhood %q: the revocation needs epoch %d: %w", group.Id, sealed.Epoch, err)
		}
		encoded = append(encoded, data)
	}
	return encoded, err
}

// unsealRoster keeps the SealedRoster, so that a concurrent reader finds one of the two.
func (u segmentUpdate) unsealRoster(encoded []byte) error {
	r, err := roster.Parse(encoded)
	if err != nil {
		return Rejectf("unseal_roster: %v", err)
	}
	sealed, hash := &ledgerpb.SealedRoster{}, sha256.Sum256(encoded)
	if _, err := readMessage(u.tx, makeKey(prefixSealedRoster, r.Neighborhood, uint32(r.Epoch)), sealed); err != nil {
		return err
	} else if !bytes.Equal(sealed.Hash, hash[:]) {
		return Rejectf("unseal_roster: neighborhood %d has no such sealed roster of epoch %d", r.Neighborhood, r.Epoch)
	}
	u.setValue(makeKey(prefixRoster, r.Neighborhood, uint32(r.Epoch)), encoded)
	return nil
}

// unsealForRestore does what the proposer of next would have done. tx has the segments.
func (u segmentUpdate) unsealForRestore(next *roster.Roster) error {
	needed, err := u.ReadRevocationNeeds(u.tx, next)
	if len(needed) == 0 || err != nil {
		return err
	}
	err = errors.Join(applyEach(needed, u.unsealRoster), u.flushWrites())
	u.writes = nil
	return err
}

// prepareRevocation precedes the removal of the epochs from firstRevoked on. Afterwards no SealedRoster
// describes an epoch that is removed or revived, and no proposal does.
func (u segmentUpdate) prepareRevocation(group *Group, firstRevoked uint16) error {
	u.withdrawProposal()
	if !u.Metadata.Segments.GetHasSealedRosters() {
		return nil
	}
	if needed, err := listRevocationNeeds(u.tx, group, firstRevoked); len(needed) > 0 || err != nil {
		return cmp.Or(err, error(errRosterSealed))
	}
	return scanRosters(u.tx, group.Number, func(r *roster.Roster) {
		u.deleteKey(makeKey(prefixSealedRoster, group.Number, uint32(r.Epoch)))
	})
}
