package ledger

// A segment has the keys and values that its outcomes and feed entries had in the database, their sites, and a summary.
// One of rosters or of audit records has their keys and values alone.

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/segment/summary"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// segmentFormat is the first byte of a segment's header record. The rest is its entry in the manifest, without the
// digest, the cells and the end of the feed.
const segmentFormat = 1

var segmentHeaderKey = []byte{0}

// PlanSegment returns the argument of BuildSegment for the oldest outcomes that are due to leave the database, or nil.
// A new segment has length intervals, and none from end on. An outcome that has arrived after its intervals were
// sealed waits until no other can follow it.
func (s *State) PlanSegment(reader keyvalue.Reader, length, end uint32) (*ledgerpb.Segment, error) {
	state := s.GetSegmentState()
	for from := state.OutcomesDeletedBefore; ; {
		interval, found, err := findFirstBlock(reader, from)
		if !found || interval >= end {
			return nil, err
		}
		plan := &ledgerpb.Segment{
			From: max(interval-interval%length, from), To: interval - interval%length + length,
			Sequence: s.CountOutcomes(), FeedAfter: state.FeedSealedUntil, HasSites: s.HasVersion(clusterversion.V6),
		}
		others, err := readManifest(reader, plan.From, plan.To)
		if err != nil {
			return nil, err
		}
		isLate := false
		for _, other := range others { // They may have another length.
			if other.To <= interval {
				plan.From = other.To
			} else if other.From > interval {
				plan.To = min(plan.To, other.From)
			} else {
				plan.From, plan.To, isLate = other.From, other.To, true
			}
		}
		if plan.To > min(end, s.Metadata.LatestInterval) {
			return nil, nil
		} else if !isLate || s.isSettledBefore(plan.To) {
			return plan, nil
		}
		from = plan.To
	}
}

// findFirstBlock returns the first interval of the first block from from on that has an outcome in the database.
func findFirstBlock(reader keyvalue.Reader, from uint32) (interval uint32, found bool, err error) {
	err = reader.Scan(makeOutcomeBound(from), makeKey(prefixOutcome+1), func(key, _ []byte) bool {
		interval, found = binary.BigEndian.Uint32(key[1:])*outcomeBlockLength, true
		return false
	})
	return interval, found && err == nil, err
}

func (s *State) isSettledBefore(end uint32) bool {
	for _, group := range s.Groups() {
		if group.CountUnsettled(end) > 0 {
			return false
		}
	}
	return true
}

// BuildSegment passes the records of a planned or proposed segment to add, and returns its entry for the manifest,
// without the digest. s has every outcome up to plan.Sequence. The result is valid unless the segments' revision has
// changed meanwhile.
func (s *State) BuildSegment(
	reader keyvalue.Reader, plan *ledgerpb.Segment, add func(key, value []byte) error,
) (*ledgerpb.Segment, error) {
	built := &ledgerpb.Segment{
		From: plan.From, To: plan.To, Sequence: plan.Sequence, FeedAfter: plan.FeedAfter,
		LacksMeterLists: plan.LacksMeterLists,
	}
	if plan.Audit != nil {
		built.Audit = &ledgerpb.AuditRange{}
	}
	if err := add(segmentHeaderKey, appendMessage([]byte{segmentFormat}, built)); err != nil {
		return nil, err
	}
	if plan.Audit != nil {
		return built, copyAuditRecords(reader, plan.Audit, built.Audit, add)
	} else if IsRosterSegment(plan) {
		return built, copyRosters(reader, plan, built, add)
	} else if plan.LacksMeterLists {
		return copyWithoutMeterLists(reader, plan, add)
	}
	sites := segmentSites{}
	sums, err := s.copyOutcomes(reader, plan, sites, add)
	if err != nil {
		return nil, err
	}
	built.Cells = sums.GetCells().Encode()
	if built.FeedUntil, err = copyFeed(reader, plan, add); err != nil {
		return nil, err
	}
	if built.HasSites = plan.HasSites; plan.HasSites {
		if err := sites.writeRecords(add); err != nil {
			return nil, err
		}
	}
	return built, sums.WriteRecords(add)
}

// Summarize returns the summary of the outcomes of s in the intervals from <= t < to that are in the database.
// It passes each of their records to visit.
func (s *State) Summarize(
	reader keyvalue.Reader, from, to uint32, visit func(key, value []byte) error,
) (*summary.Builder, error) {
	plan := &ledgerpb.Segment{From: from, To: to, Sequence: s.CountOutcomes()}
	return s.copyOutcomes(reader, plan, segmentSites{}, visit)
}

func (s *State) copyOutcomes(
	reader keyvalue.Reader, plan *ledgerpb.Segment, sites segmentSites, add func(key, value []byte) error,
) (*summary.Builder, error) {
	sums := summary.NewBuilder(plan.From, plan.To)
	addOutcome := s.newOutcomeAdder(sums, sites)
	var isLater map[FeedEntry]bool
	lower, upper := makeOutcomeBound(plan.From), makeOutcomeBound(plan.To)
	return sums, scanRange(reader, lower, upper, func(key, value []byte) error {
		if isLater == nil { // The scan's view is fixed by now, so the feed has each of its outcomes.
			later, err := readLaterEntries(reader, plan)
			if err != nil {
				return err
			}
			isLater = make(map[FeedEntry]bool, len(later))
			for _, entry := range later {
				isLater[entry] = true
			}
		}
		neighborhood, interval, err := parseOutcomeKey(key)
		if err != nil || isLater[FeedEntry{neighborhood, interval}] {
			return err
		} else if err := addOutcome(neighborhood, interval, value); err != nil {
			return err
		}
		return add(key, value)
	})
}

// copyFeed adds the feed's records up to the first one with an interval after those of plan. So a feed entry leaves
// the database no earlier than the intervals of its outcome, and the retention deletes a prefix of the feed.
func copyFeed(
	reader keyvalue.Reader, plan *ledgerpb.Segment, add func(key, value []byte) error,
) (lastSequence uint64, err error) {
	lastSequence = plan.FeedAfter
	scanErr := reader.Scan(makeFeedKey(plan.FeedAfter+1), makeFeedKey(plan.Sequence+1), func(key, value []byte) bool {
		for entry := range slices.Chunk(value, feedEntrySize) {
			if parseFeedEntry(entry).Interval >= plan.To {
				return false
			}
		}
		lastSequence, err = binary.BigEndian.Uint64(key[1:]), add(key, value)
		return err == nil
	})
	return lastSequence, cmp.Or(scanErr, err)
}

func copyWithoutMeterLists(
	reader keyvalue.Reader, plan *ledgerpb.Segment, add func(key, value []byte) error,
) (*ledgerpb.Segment, error) {
	replaced, err := readReplacedSegment(reader, plan)
	if replaced == nil {
		return nil, cmp.Or(err, fmt.Errorf("no segment ends at interval %d and sequence %d", plan.To, plan.Sequence))
	}
	built := proto.CloneOf(replaced)
	built.Digest, built.LacksMeterLists = nil, true
	return built, readSegment(reader, replaced.Digest, func(records keyvalue.Reader) error {
		return scanRange(records, makeKey(prefixOutcome), nil, func(key, value []byte) error {
			if key[0] == prefixOutcome {
				record, err := parseRecord(0, 0, value)
				if err != nil {
					return err
				}
				record.deleteMeterLists()
				value = record.Encode()
			}
			return add(key, value)
		})
	})
}
