package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	// feedEntrySize is the length of a neighborhood and an interval in a feed record.
	feedEntrySize = 8
	// maxScanGap is the largest difference of neighborhood numbers that one scan
	// bridges. Beyond it, a new seek costs less than the skipped records.
	maxScanGap = 16
)

// storeOutcome settles an interval that has no outcome. record is a valid
// encoded Record. The caller stores group.
func (u *update) storeOutcome(group *Group, interval uint32, record []byte) {
	if parsed, err := outcome.Parse(group.Number, interval, record); err == nil && parsed.Status == outcome.Published {
		group.LastTotalWh = parsed.TotalWh
		u.Metadata.PublishedCount++
	} else {
		u.Metadata.WithheldCount++
		group.LastWithheld = &ledgerpb.Withheld{
			Interval: interval, Reason: uint32(parsed.Reason), SettledUnixMs: parsed.SettledUnixMs,
		}
	}
	u.Metadata.LatestInterval = max(u.Metadata.LatestInterval, interval)
	u.setValue(makeOutcomeKey(group.Number, interval), record)
	u.feedEntries = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(u.feedEntries, group.Number), interval)
	u.endInterval(group, interval)
}

// endInterval marks interval as settled, and deletes its frozen set or count. The caller stores group.
func (u *update) endInterval(group *Group, interval uint32) {
	if group.State.IsFrozen(interval) {
		u.deleteKey(makeKey(prefixFrozen, group.Number, interval))
	}
	u.deleteCount(group, interval)
	group.markSettled(interval)
}

// storeWithheld signs and stores a withheld outcome, unless interval is held. Ed25519 is
// deterministic, so every node computes the same record.
func (u *update) storeWithheld(group *Group, interval uint32, reason outcome.Reason, slots slotset.Set, isFrozen bool) {
	if group.IsHeld(interval) {
		u.abandonInterval(group, interval)
		return
	}
	record := Record{Slots: slots, IsFrozen: isFrozen, Outcome: outcome.Outcome{
		Neighborhood: group.Number, Interval: interval, Status: outcome.Withheld, Reason: reason,
		ReportedCount: uint32(slots.Count()), SettledUnixMs: u.now.UnixMilli(),
	}}
	if current := group.FindRoster(interval); current != nil {
		record.Epoch, record.RosterVersion = uint32(current.Epoch), group.findRosterVersion(interval)
		record.EnrolledCount = uint32(current.Enrolled(interval).Count())
	}
	u.signer.SelectKey(group.GetCenterKeySerial()).Sign(&record.Outcome, group.Id, nil)
	u.storeOutcome(group, interval, record.Encode())
}

// ReadRecord returns the outcome of a neighborhood's interval, or nil.
func ReadRecord(reader keyvalue.Reader, neighborhood, interval uint32) (*Record, error) {
	records := recordReader{reader: reader}
	defer records.close()
	value, err := records.readValue(neighborhood, interval)
	if value == nil {
		return nil, err
	}
	return parseRecord(neighborhood, interval, value)
}

// ScanOutcomes calls visit for each outcome of neighborhoods, which is ascending, with from <= Interval < to.
// Unless a segment has some of them, the intervals of one neighborhood are visited in ascending order. An outcome that
// is sealed during the call may be visited twice. visit must not retain its argument.
func ScanOutcomes(
	reader keyvalue.Reader, neighborhoods []uint32, from, to uint32, visit func(*outcome.Outcome),
) error {
	var parsed outcome.Outcome
	return scanEncodedRecords(reader, neighborhoods, from, to,
		func(neighborhood, interval uint32, value []byte) (err error) {
			if _, err = parsed.Cut(neighborhood, interval, value); err == nil {
				visit(&parsed)
			}
			return err
		})
}

// ScanRecords is ScanOutcomes for whole records, which visit may retain.
func ScanRecords(reader keyvalue.Reader, neighborhoods []uint32, from, to uint32, visit func(*Record)) error {
	return scanEncodedRecords(reader, neighborhoods, from, to, func(neighborhood, interval uint32, value []byte) error {
		record, err := parseRecord(neighborhood, interval, value)
		if err == nil {
			visit(record)
		}
		return err
	})
}

type recordVisitor func(neighborhood, interval uint32, value []byte) error

func scanEncodedRecords(reader keyvalue.Reader, neighborhoods []uint32, from, to uint32, visit recordVisitor) error {
	// Most ranges that are sealed have no outcome in the database, which one seek shows.
	first, found, err := findFirstBlock(reader, from)
	if found {
		err = scanStoredRecords(reader, neighborhoods, max(from, first), to, visit)
	}
	if err != nil {
		return err
	}
	return scanSealedRecords(reader, neighborhoods, from, to, visit)
}

// scanStoredRecords reads the database, or one segment.
func scanStoredRecords(reader keyvalue.Reader, neighborhoods []uint32, from, to uint32, visit recordVisitor) error {
	for len(neighborhoods) > 0 && from < to {
		runLength := 1
		for runLength < len(neighborhoods) && neighborhoods[runLength]-neighborhoods[runLength-1] <= maxScanGap {
			runLength++
		}
		run := neighborhoods[:runLength]
		neighborhoods = neighborhoods[runLength:]
		visitSelected := func(key, value []byte) error {
			neighborhood, interval, err := parseOutcomeKey(key)
			if err != nil || interval < from || interval >= to || !containsSorted(run, neighborhood) {
				return err
			}
			return visit(neighborhood, interval, value)
		}
		for block := from / outcomeBlockLength; block <= (to-1)/outcomeBlockLength; block++ {
			lower := makeKey(prefixOutcome, block, run[0])
			upper := append(makeKey(prefixOutcome, block, run[runLength-1]), outcomeBlockLength)
			if err := scanRange(reader, lower, upper, visitSelected); err != nil {
				return err
			}
		}
	}
	return nil
}

// FeedEntry identifies an outcome.
type FeedEntry struct{ Neighborhood, Interval uint32 }

func parseFeedEntry(encoded []byte) FeedEntry {
	return FeedEntry{binary.BigEndian.Uint32(encoded), binary.BigEndian.Uint32(encoded[4:])}
}

// scanFeed visits the entries from sequence after+1 on that the database or one segment has, until visit returns false.
func scanFeed(reader keyvalue.Reader, after uint64, visit func(sequence uint64, entry FeedEntry) bool) error {
	return reader.Scan(append(makeFeedKey(after), 0), makeKey(prefixFeed+1), func(key, value []byte) bool {
		sequence := binary.BigEndian.Uint64(key[1:]) - uint64(len(value)/feedEntrySize)
		for entry := range slices.Chunk(value, feedEntrySize) {
			if sequence++; sequence > after && !visit(sequence, parseFeedEntry(entry)) {
				return false
			}
		}
		return true
	})
}

// ReadFeedEntries returns up to limit entries in commit order, beginning with sequence
// after+1. The first outcome has sequence 1.
func ReadFeedEntries(reader keyvalue.Reader, after uint64, limit int) (entries []FeedEntry, err error) {
	appendEntries := func(source keyvalue.Reader) error {
		return scanFeed(source, after, func(sequence uint64, entry FeedEntry) bool {
			if sequence != after+1 || len(entries) == limit {
				return false
			}
			entries, after = append(entries, entry), sequence
			return true
		})
	}
	for previousCount := -1; previousCount < len(entries); {
		if err := appendEntries(reader); err != nil || len(entries) == limit {
			return entries, err
		}
		previousCount = len(entries)
		digest, isSealed, err := findFeedSegment(reader, after)
		if isSealed {
			err = readSegment(reader, digest, appendEntries)
		}
		if err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// ReadFeed returns the outcomes of ReadFeedEntries. One that the retention has deleted before its feed entry
// has the status Pending.
func ReadFeed(reader keyvalue.Reader, after uint64, limit int) ([]outcome.Outcome, error) {
	entries, err := ReadFeedEntries(reader, after, limit)
	if err != nil {
		return nil, err
	}
	outcomes, records := make([]outcome.Outcome, len(entries)), recordReader{reader: reader}
	defer records.close()
	for index, entry := range entries {
		value, err := records.readValue(entry.Neighborhood, entry.Interval)
		if err == nil {
			outcomes[index], err = outcome.Parse(entry.Neighborhood, entry.Interval, value)
		}
		if err != nil && !errors.Is(err, ErrDeleted) {
			return nil, fmt.Errorf("feed sequence %d: %w", after+uint64(index)+1, err)
		}
	}
	return outcomes, nil
}
