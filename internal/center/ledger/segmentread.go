package ledger

// A record moves only from the database to a segment, together with the manifest's entry. So a reader that looks
// in the database first, and in the manifest afterwards, misses none.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/segment/cellset"
	"fogsum.example/fogsum/internal/center/segment/summary"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

var (
	// ErrSegmentUnavailable means that a record exists, and that this node cannot read its segment now.
	ErrSegmentUnavailable = errors.New("this center node cannot read that part of the history yet")
	// ErrDeleted means that the retention has deleted a record, if there was one.
	ErrDeleted = errors.New("the retention has deleted that part of the history")
)

// SegmentOpener provides the files of segments.
type SegmentOpener interface {
	OpenSegment(digest []byte) (keyvalue.Table, error)
}

type segmentedReader struct {
	keyvalue.Reader
	SegmentOpener
}

// AttachSegments returns a reader through which the functions of this package also read sealed records. With
// a reader that is no SegmentOpener, they fail with ErrSegmentUnavailable for those.
func AttachSegments(database keyvalue.Reader, segments SegmentOpener) keyvalue.Reader {
	return segmentedReader{database, segments}
}

// segmentTable wraps each failure in ErrSegmentUnavailable.
type segmentTable struct{ keyvalue.Table }

func wrapSegmentError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrSegmentUnavailable, err)
}

func (t segmentTable) Get(key []byte) ([]byte, bool, error) {
	value, found, err := t.Table.Get(key)
	return value, found, wrapSegmentError(err)
}

func (t segmentTable) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return wrapSegmentError(t.Table.Scan(lower, upper, visit))
}

func openSegment(reader keyvalue.Reader, digest []byte) (keyvalue.Table, error) {
	opener, hasSegments := reader.(SegmentOpener)
	if len(digest) == 0 {
		return nil, ErrDeleted
	} else if !hasSegments {
		return nil, ErrSegmentUnavailable
	}
	table, err := opener.OpenSegment(digest)
	if err != nil {
		return nil, wrapSegmentError(err)
	}
	return segmentTable{table}, nil
}

func readSegment(reader keyvalue.Reader, digest []byte, read func(records keyvalue.Reader) error) error {
	table, err := openSegment(reader, digest)
	if err != nil {
		return err
	}
	return errors.Join(read(table), table.Close())
}

// findSegment returns the manifest's entry that has the outcome of a neighborhood's interval, or nil.
func findSegment(reader keyvalue.Reader, neighborhood, interval uint32) (*ledgerpb.Segment, error) {
	segments, err := readManifest(reader, interval, interval+1)
	for _, segment := range segments {
		if isDeleted(segment) || DecodeCells(segment).Contains(neighborhood, interval) {
			return segment, nil
		}
	}
	return nil, err
}

// recordReader reads single outcome records. It keeps segments open, because consecutive reads mostly use the same.
type recordReader struct {
	reader keyvalue.Reader
	opened []openedSegment
}

type openedSegment struct {
	cells   cellset.Set
	records keyvalue.Table
}

// maxOpenedSegments bounds the files of a recordReader. Late totals in the feed go back by 7 days.
const maxOpenedSegments = 16

// readValue returns nil if the neighborhood's interval has no outcome.
func (r *recordReader) readValue(neighborhood, interval uint32) ([]byte, error) {
	key := makeOutcomeKey(neighborhood, interval)
	index := slices.IndexFunc(r.opened, func(s openedSegment) bool { return s.cells.Contains(neighborhood, interval) })
	if index < 0 {
		if value, found, err := r.reader.Get(key); found || err != nil {
			return value, err
		}
		segment, err := findSegment(r.reader, neighborhood, interval)
		if segment == nil {
			return nil, err
		}
		if len(r.opened) == maxOpenedSegments {
			r.close()
		}
		records, err := openSegment(r.reader, segment.Digest)
		if err != nil {
			return nil, err
		}
		index, r.opened = len(r.opened), append(r.opened, openedSegment{DecodeCells(segment), records})
	}
	value, found, err := r.opened[index].records.Get(key)
	if !found {
		return nil, cmp.Or(err, fmt.Errorf("a segment lacks the record %x, which the manifest lists", key))
	}
	return value, nil
}

func (r *recordReader) close() {
	for _, segment := range r.opened {
		_ = segment.records.Close() // Nothing was written.
	}
	r.opened = nil
}

// scanSealedRecords is scanStoredRecords for the segments.
func scanSealedRecords(reader keyvalue.Reader, neighborhoods []uint32, from, to uint32, visit recordVisitor) error {
	segments, err := readManifest(reader, from, to)
	for _, segment := range segments {
		if err := readSegment(reader, segment.Digest, func(records keyvalue.Reader) error {
			return scanStoredRecords(records, neighborhoods, max(from, segment.From), min(to, segment.To), visit)
		}); err != nil {
			return err
		}
	}
	return err
}

// findFeedSegment returns the digest of the segment with the feed entry after+1. That is empty if it is deleted.
func findFeedSegment(reader keyvalue.Reader, after uint64) (digest []byte, isSealed bool, err error) {
	err = reader.Scan(append(makeSealedFeedKey(after), 0), makeKey(prefixSealedFeed+1), func(_, value []byte) bool {
		digest, isSealed = slices.Clone(value), true
		return false
	})
	return digest, isSealed, err
}

// ListSummaries returns a part for each segment with an interval from <= t < to, in ascending order of interval.
func ListSummaries(reader keyvalue.Reader, from, to uint32) (parts []summary.Part, err error) {
	segments, err := readManifest(reader, from, to)
	for _, segment := range segments {
		parts = append(parts, summary.Part{
			Cells:       DecodeCells(segment),
			OpenRecords: func() (keyvalue.Table, error) { return openSegment(reader, segment.Digest) },
		})
	}
	return parts, err
}
