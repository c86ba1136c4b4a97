package ledger

// Settled outcomes leave the database for segments, which are files outside the replicated state. That state keeps
// the manifest. A segment is proposed, confirmed by each node that has built and synced its file, and committed.
//
// Invariants:
//   - Each outcome and each feed entry is in the database or in exactly one segment of the manifest, until
//     the retention deletes it. One transaction moves it.
//   - The records of a segment are a function of the log, so any node, and the replay of a restore, can build it.
//   - Apply opens no segment, so a node that lacks one applies the log all the same.
//
// See journal/history-segments.md.

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/segment/cellset"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

var (
	proposedSegmentKey = []byte{prefixProposedSegment}
	errNoProposal      = Rejectf("no segment is proposed")
)

func makeSegmentKey(to uint32, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(makeKey(prefixSegment, to), sequence)
}

func makeSealedFeedKey(lastSequence uint64) []byte {
	return binary.BigEndian.AppendUint64(makeKey(prefixSealedFeed), lastSequence)
}

// makeOutcomeBound returns the lowest key of the outcomes from interval on, which begins a block.
func makeOutcomeBound(interval uint32) []byte {
	return makeKey(prefixOutcome, interval/outcomeBlockLength)
}

// GetSegmentState never returns nil.
func (s *State) GetSegmentState() *ledgerpb.SegmentState {
	return cmp.Or(s.Metadata.Segments, &ledgerpb.SegmentState{})
}

// CountUnsealed returns about the number of outcomes in the database: it counts the feed entries there.
func (s *State) CountUnsealed() uint64 {
	return s.CountOutcomes() - s.Metadata.Segments.GetFeedSealedUntil()
}

// DecodeCells returns the neighborhood and interval of each outcome of segment.
func DecodeCells(segment *ledgerpb.Segment) cellset.Set {
	return cellset.Decode(segment.From, segment.To, segment.Cells)
}

// isDeleted reports whether segment is the manifest's entry for the intervals that the retention has deleted.
func isDeleted(segment *ledgerpb.Segment) bool { return len(segment.Digest) == 0 }

// lacksOutcomes reports whether segment has rosters or audit records. Those come first in the manifest.
func lacksOutcomes(segment *ledgerpb.Segment) bool { return segment.To == 0 }

// readManifest returns the entries that have an interval from <= t < to, ascending.
func readManifest(reader keyvalue.Reader, from, to uint32) ([]*ledgerpb.Segment, error) {
	if from >= to {
		return nil, nil
	}
	return scanManifest(reader, from+1, func(segment *ledgerpb.Segment) bool { return segment.From < to })
}

// scanManifest returns the entries whose field to is at least minTo, up to the first that is not selected.
func scanManifest(
	reader keyvalue.Reader, minTo uint32, isSelected func(*ledgerpb.Segment) bool,
) (segments []*ledgerpb.Segment, err error) {
	scanErr := reader.Scan(makeKey(prefixSegment, minTo), makeKey(prefixSegment+1), func(_, value []byte) bool {
		segment := &ledgerpb.Segment{}
		if err = proto.Unmarshal(value, segment); err != nil || !isSelected(segment) {
			return false
		}
		segments = append(segments, segment)
		return true
	})
	return segments, cmp.Or(scanErr, err)
}

// ListSegments returns the manifest: the segments without outcomes, and then the others in ascending order of interval.
func ListSegments(reader keyvalue.Reader) ([]*ledgerpb.Segment, error) {
	manifest, err := LoadManifest(reader)
	return manifest.ListSegments(), err
}

// ListNeededSegments returns the segments with the outcomes of the intervals from <= t < to, and those
// with their rosters if withRosters is set.
func ListNeededSegments(reader keyvalue.Reader, from, to uint32, withRosters bool) ([]*ledgerpb.Segment, error) {
	segments, err := readManifest(reader, from, to)
	if withRosters && len(segments) > 0 && err == nil {
		var rosters []*ledgerpb.Segment
		rosters, err = scanManifest(reader, 0, lacksOutcomes)
		segments = append(segments, slices.DeleteFunc(rosters,
			func(s *ledgerpb.Segment) bool { return s.RostersTo <= from || s.RostersFrom >= to })...)
	}
	return slices.DeleteFunc(segments, isDeleted), err
}

// ReadProposedSegment returns nil if no segment is proposed.
func ReadProposedSegment(reader keyvalue.Reader) (*ledgerpb.Segment, error) {
	segment := &ledgerpb.Segment{}
	if found, err := readMessage(reader, proposedSegmentKey, segment); !found {
		return nil, err
	}
	return segment, nil
}

// readReplacedSegment returns the entry that proposed is to replace, or nil.
func readReplacedSegment(reader keyvalue.Reader, proposed *ledgerpb.Segment) (*ledgerpb.Segment, error) {
	segment := &ledgerpb.Segment{}
	if found, err := readMessage(reader, makeSegmentKey(proposed.To, proposed.Sequence), segment); !found {
		return nil, err
	}
	return segment, nil
}

// readLaterEntries returns the outcomes in the intervals of segment that follow its sequence.
func readLaterEntries(reader keyvalue.Reader, segment *ledgerpb.Segment) (later []FeedEntry, err error) {
	err = scanFeed(reader, segment.Sequence, func(_ uint64, entry FeedEntry) bool {
		if segment.From <= entry.Interval && entry.Interval < segment.To {
			later = append(later, entry)
		}
		return true
	})
	return later, err
}

// segmentUpdate is an update of the sealed history and its retention.
type segmentUpdate struct{ *update }

func (u segmentUpdate) applySegmentCommand(command *ledgerpb.SegmentCommand) error {
	u.Metadata.Segments = u.GetSegmentState()
	state := u.Metadata.Segments
	if kind, isUnseal := command.Kind.(*ledgerpb.SegmentCommand_UnsealRoster); isUnseal {
		return u.unsealRoster(kind.UnsealRoster)
	} else if command.Revision != state.Revision {
		return &Rejection{Message: "the segments have changed since this command was proposed", IsTransient: true}
	}
	switch kind := command.Kind.(type) {
	case *ledgerpb.SegmentCommand_Propose:
		return u.proposeSegment(kind.Propose)
	case *ledgerpb.SegmentCommand_DeleteBefore:
		return u.deleteOutcomes(kind.DeleteBefore)
	case *ledgerpb.SegmentCommand_Confirm:
		if state.Proposal == nil {
			return errNoProposal
		}
		state.Proposal.ConfirmedNodes = mergeSorted(state.Proposal.ConfirmedNodes, []uint32{kind.Confirm})
		return nil
	case *ledgerpb.SegmentCommand_Commit:
		if state.Proposal == nil {
			return errNoProposal
		}
		return u.commitSegment(kind.Commit.GetVoters())
	}
	return errUnknownCommand
}

// withdrawProposal also makes every command that is in flight stale.
func (u segmentUpdate) withdrawProposal() {
	if state := u.Metadata.Segments; state != nil {
		state.Revision, state.Proposal = state.Revision+1, nil
		u.deleteKey(proposedSegmentKey)
	}
}

func (u segmentUpdate) proposeSegment(segment *ledgerpb.Segment) error {
	if err := u.validateSegment(segment); err != nil {
		return err
	}
	u.withdrawProposal()
	u.setMessage(proposedSegmentKey, segment)
	u.Metadata.Segments.Proposal = &ledgerpb.SegmentProposal{UnixMs: u.now.UnixMilli()}
	return nil
}

// validateSegment checks what the manifest's invariants need. The nodes that confirm segment check its content.
func (u segmentUpdate) validateSegment(segment *ledgerpb.Segment) error {
	state := u.Metadata.Segments
	if segment.Audit != nil && len(segment.Digest) == sha256.Size {
		return auditUpdate(u).validateSegment(segment)
	} else if IsRosterSegment(segment) && len(segment.Digest) == sha256.Size {
		return u.validateRosterSegment(segment)
	}
	if segment.From >= segment.To || segment.To > u.Metadata.LatestInterval || len(segment.Digest) != sha256.Size ||
		(segment.From|segment.To)%outcomeBlockLength != 0 {
		return Rejectf("the segment of the intervals from %d to %d is malformed", segment.From, segment.To)
	}
	if segment.LacksMeterLists {
		return u.validateReplacement(segment)
	}
	if segment.FeedAfter != state.FeedSealedUntil || segment.FeedUntil < segment.FeedAfter ||
		segment.Sequence < segment.FeedUntil || segment.Sequence > u.CountOutcomes() {
		return Rejectf("the segment has the feed sequences from %d to %d, expected those after %d",
			segment.FeedAfter, segment.FeedUntil, state.FeedSealedUntil)
	}
	others, err := readManifest(u.tx, segment.From, segment.To)
	for _, other := range others {
		if isDeleted(other) || other.From != segment.From || other.To != segment.To ||
			other.Sequence >= segment.Sequence {
			return Rejectf("the segment overlaps that of the intervals from %d to %d", other.From, other.To)
		}
	}
	return err
}

func (u segmentUpdate) commitSegment(voters []uint32) error {
	state := u.Metadata.Segments
	if voters = mergeSorted(voters, nil); 2*CountConfirmed(state.Proposal, voters) <= len(voters) {
		return Rejectf("the nodes %v have confirmed the segment, expected a majority of %v",
			state.Proposal.ConfirmedNodes, voters)
	}
	segment, err := ReadProposedSegment(u.tx)
	if err != nil {
		return err
	}
	if segment.Audit != nil {
		auditUpdate(u).deleteSealedRecords(segment.Audit)
	} else if IsRosterSegment(segment) {
		u.replaceSealedRosters(segment)
	} else if segment.LacksMeterLists {
		state.MeterListsDeletedBefore = max(state.MeterListsDeletedBefore, segment.To)
	} else if err := u.deleteSealedRecords(segment); err != nil {
		return err
	}
	u.setMessage(makeSegmentKey(segment.To, segment.Sequence), segment)
	if segment.FeedUntil > segment.FeedAfter {
		u.setValue(makeSealedFeedKey(segment.FeedUntil), segment.Digest)
	}
	u.withdrawProposal()
	return nil
}

// CountConfirmed returns the number of voters that have confirmed proposal.
func CountConfirmed(proposal *ledgerpb.SegmentProposal, voters []uint32) (count int) {
	for _, node := range voters {
		if containsSorted(proposal.ConfirmedNodes, node) {
			count++
		}
	}
	return count
}

// GetProposalAge returns the time since the proposal, which exists. It is positive also if a clock was corrected.
func (s *State) GetProposalAge(now time.Time) time.Duration {
	return now.Sub(time.UnixMilli(s.Metadata.Segments.Proposal.UnixMs)).Abs()
}

// deleteSealedRecords takes constant time, but for the feed entries since segment was built.
func (u segmentUpdate) deleteSealedRecords(segment *ledgerpb.Segment) error {
	later, err := readLaterEntries(u.tx, segment)
	if err != nil {
		return err
	}
	u.deleteRange(makeOutcomeBound(segment.From), makeOutcomeBound(segment.To))
	for _, entry := range later {
		key := makeOutcomeKey(entry.Neighborhood, entry.Interval)
		value, _, err := u.tx.Get(key)
		if err != nil {
			return err
		}
		u.setValue(key, value)
	}
	if segment.FeedUntil > segment.FeedAfter {
		u.deleteRange(makeFeedKey(segment.FeedAfter+1), makeFeedKey(segment.FeedUntil+1))
	}
	state := u.Metadata.Segments
	state.FeedSealedUntil, state.SealedBefore = segment.FeedUntil, max(state.SealedBefore, segment.To)
	state.SealedOutcomeCount += DecodeCells(segment).Count()
	return nil
}

// isSealed reports whether a segment has the outcome of a neighborhood's interval, or the retention covers it.
func (u *update) isSealed(neighborhood, interval uint32) (bool, error) {
	if interval >= u.Metadata.Segments.GetSealedBefore() {
		return false, nil
	}
	segment, err := findSegment(u.tx, neighborhood, interval)
	return segment != nil, err
}
