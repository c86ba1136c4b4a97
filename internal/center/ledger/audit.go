package ledger

// The audit log. A record is stored by the command that it describes, and later moves to a segment that no retention
// deletes. See journal/audit-log.md.
//
// Invariants:
//   - A record is never changed, and its position never names another record.
//   - A new record has a position above all others.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

const (
	// AuditSealBytes is the size of the records in the database at which they are due for a segment.
	AuditSealBytes = 1 << 20
	// maxAuditSegmentBytes ends a segment, as after a long outage of the archive.
	maxAuditSegmentBytes = 64 << 20
	// auditPageBytes bounds what a page takes from the database, and what it takes from all segments.
	auditPageBytes = 1 << 20
)

func makeAuditKey(position *rpc.AuditPosition) []byte {
	return binary.BigEndian.AppendUint64(
		binary.BigEndian.AppendUint64(makeKey(prefixAudit), position.GetHistory()), position.GetSequence())
}

// makeAuditBound returns the lowest key above that of position.
func makeAuditBound(position *rpc.AuditPosition) []byte { return append(makeAuditKey(position), 0) }

func getAuditHour(now time.Time) uint32 { return uint32(now.Unix() / 3600) }

func makeAuditReadKey(readKey []byte, now time.Time) []byte {
	return append(makeKey(prefixAuditRead, getAuditHour(now)), readKey...)
}

// GetAuditHead returns a position that no record exceeds.
func (s *State) GetAuditHead() *rpc.AuditPosition {
	return &rpc.AuditPosition{History: s.Metadata.History, Sequence: s.Metadata.Audit.GetSequence()}
}

// IsReadRecorded reports whether the audit log has a record with readKey in the hour of now.
func IsReadRecorded(reader keyvalue.Reader, readKey []byte, now time.Time) (bool, error) {
	_, found, err := reader.Get(makeAuditReadKey(readKey, now))
	return found, err
}

// auditUpdate is an update of the audit log.
type auditUpdate struct{ *update }

func (u auditUpdate) getState() *ledgerpb.AuditState {
	u.Metadata.Audit = cmp.Or(u.Metadata.Audit, &ledgerpb.AuditState{})
	return u.Metadata.Audit
}

// appendRecords modifies records.
func (u auditUpdate) appendRecords(records ...*rpc.AuditRecord) error {
	if !u.HasVersion(clusterversion.V5) {
		return nil
	}
	for _, record := range records {
		if len(record.ReadKey) > 0 {
			if isRecorded, err := IsReadRecorded(u.tx, record.ReadKey, u.now); err != nil {
				return err
			} else if isRecorded {
				continue
			}
			u.storeReadKey(record.ReadKey)
		}
		u.getState().Sequence++
		record.Position, record.UnixMs, record.ReadKey = u.GetAuditHead(), u.now.UnixMilli(), nil
		u.storeRecord(record)
	}
	return nil
}

func (u auditUpdate) storeReadKey(readKey []byte) {
	if state := u.getState(); state.ReadHour != getAuditHour(u.now) {
		state.ReadHour = getAuditHour(u.now)
		u.deleteRange(makeKey(prefixAuditRead), makeKey(prefixAuditRead+1))
	}
	u.setValue(makeAuditReadKey(readKey, u.now), nil)
}

func (u auditUpdate) storeRecord(record *rpc.AuditRecord) {
	value := appendMessage(nil, record)
	u.getState().UnsealedBytes += uint64(len(value))
	u.setValue(makeAuditKey(record.Position), value)
}

// AppendRestoreRecords follows Restore and ImportAuditRecords, and leaves the ledger in PhaseRestored.
func (l *Ledger) AppendRestoreRecords(tx keyvalue.Transaction, records []*rpc.AuditRecord, now time.Time) error {
	defer l.Committed(0)
	_, err := l.runUpdate(tx, func(u *update) error {
		u.now = now
		return auditUpdate{u}.appendRecords(records...)
	})
	return err
}

// ImportAuditRecords follows Restore, and stores those records of earlier histories that the ledger lacks.
// tx has the segments.
func (l *Ledger) ImportAuditRecords(tx keyvalue.Transaction, records []*rpc.AuditRecord) error {
	manifest, err := LoadManifest(tx)
	if err != nil {
		return err
	}
	defer l.Committed(0)
	_, err = l.runUpdate(tx, func(u *update) error {
		for _, record := range records {
			if record.Position.GetHistory() >= u.Metadata.History {
				continue
			} else if err := u.raiseRestoredVersion(clusterversion.V5); err != nil {
				return err
			}
			// A record whose segment is unavailable is stored again, and a reader omits the repetition.
			stored, err := findAuditValue(tx, tx, manifest, makeAuditKey(record.Position))
			if err != nil {
				return err
			} else if stored == nil {
				state := auditUpdate{u}.getState()
				state.Sequence = max(state.Sequence, record.Position.GetSequence())
				auditUpdate{u}.storeRecord(record)
			}
		}
		return nil
	})
	return err
}

// findAuditValue returns a record from database, which may be nil, or from a segment that is available, or else nil.
func findAuditValue(database, segments keyvalue.Reader, manifest Manifest, key []byte) (value []byte, err error) {
	if database != nil {
		if value, _, err = database.Get(key); value != nil || err != nil {
			return value, err
		}
	}
	for _, listed := range manifest {
		if listed.Audit == nil || bytes.Compare(key, makeAuditKey(listed.Audit.First)) < 0 ||
			bytes.Compare(key, makeAuditKey(listed.Audit.Last)) > 0 {
			continue
		}
		err := readSegment(segments, listed.Digest, func(records keyvalue.Reader) (err error) {
			value, _, err = records.Get(key)
			return err
		})
		if value != nil || err != nil && !errors.Is(err, ErrSegmentUnavailable) {
			return value, err
		}
	}
	return nil, nil
}

// ScanAuditRecords passes each audit record of a segment's file to visit.
func ScanAuditRecords(file keyvalue.Reader, visit func(*rpc.AuditRecord) error) error {
	return scanRange(file, makeKey(prefixAudit), makeKey(prefixAudit+1), func(_, value []byte) error {
		record := &rpc.AuditRecord{}
		if err := proto.Unmarshal(value, record); err != nil {
			return err
		}
		return visit(record)
	})
}

// auditPage merges the records of the database and of segments that have keys in [lower, upper).
type auditPage struct {
	lower, upper []byte
	// next is the position just below upper, once a source has had more records than the page takes.
	next    *rpc.AuditPosition
	records map[string]*rpc.AuditRecord
}

// addRecords subtracts the size of each record from budget, and ends the page at the one that exhausts it.
func (p *auditPage) addRecords(source keyvalue.Reader, budget *int) (err error) {
	scanErr := source.Scan(p.lower, p.upper, func(key, value []byte) bool {
		record := &rpc.AuditRecord{}
		if err = proto.Unmarshal(value, record); err != nil {
			return false
		}
		p.records[string(key)] = record
		if *budget -= len(value); *budget <= 0 {
			p.upper, p.next = makeAuditBound(record.Position), record.Position
		}
		return *budget > 0
	})
	return cmp.Or(scanErr, err)
}

// ReadAudit returns a page of the audit log.
func ReadAudit(reader keyvalue.Reader, request *rpc.ListAuditRequest) (*rpc.ListAuditResponse, error) {
	overlaps := func(minUnixMs, maxUnixMs int64) bool {
		return maxUnixMs >= request.FromUnixMs && (request.ToUnixMs == 0 || minUnixMs < request.ToUnixMs)
	}
	page := auditPage{
		lower: makeAuditBound(request.After), upper: makeKey(prefixAudit + 1), records: map[string]*rpc.AuditRecord{},
	}
	// A record moves only from the database to a segment, so this order misses none.
	if err := page.addRecords(reader, new(auditPageBytes)); err != nil {
		return nil, err
	}
	segments, err := scanManifest(reader, 0, lacksOutcomes)
	if err != nil {
		return nil, err
	}
	budget := auditPageBytes
	for _, listed := range segments {
		if r := listed.Audit; r == nil || !overlaps(r.MinUnixMs, r.MaxUnixMs) ||
			bytes.Compare(makeAuditKey(r.Last), page.lower) < 0 ||
			bytes.Compare(makeAuditKey(r.First), page.upper) >= 0 {
			continue
		} else if err := readSegment(reader, listed.Digest,
			func(records keyvalue.Reader) error { return page.addRecords(records, &budget) }); err != nil {
			return nil, err
		}
	}
	response := &rpc.ListAuditResponse{Next: page.next}
	for _, key := range slices.Sorted(maps.Keys(page.records)) {
		if record := page.records[key]; key < string(page.upper) && overlaps(record.UnixMs, record.UnixMs) {
			response.Records = append(response.Records, record)
		}
	}
	return response, nil
}

// PlanAuditSegment returns the argument of BuildSegment for the audit records in the database, or nil. None precedes
// the first segment of outcomes, by which backups and operators' commands recognize a center with segments.
func (s *State) PlanAuditSegment() *ledgerpb.Segment {
	state := s.GetSegmentState()
	if state.SealedBefore == 0 || s.Metadata.Audit.GetUnsealedBytes() < AuditSealBytes {
		return nil
	}
	return &ledgerpb.Segment{Sequence: state.Revision, Audit: &ledgerpb.AuditRange{Last: s.GetAuditHead()}}
}

// copyAuditRecords adds the records up to plan.Last, until they reach maxAuditSegmentBytes, and completes built.
func copyAuditRecords(
	reader keyvalue.Reader, plan, built *ledgerpb.AuditRange, add func(key, value []byte) error,
) (err error) {
	scanErr := reader.Scan(makeKey(prefixAudit), makeAuditBound(plan.Last), func(key, value []byte) bool {
		record := &rpc.AuditRecord{}
		if err = errors.Join(proto.Unmarshal(value, record), add(key, value)); built.First == nil {
			built.First, built.MinUnixMs = record.Position, record.UnixMs
		}
		built.Last, built.ByteCount = record.Position, built.ByteCount+uint64(len(value))
		built.MinUnixMs, built.MaxUnixMs = min(built.MinUnixMs, record.UnixMs), max(built.MaxUnixMs, record.UnixMs)
		return err == nil && built.ByteCount < maxAuditSegmentBytes
	})
	return cmp.Or(scanErr, err)
}

func (u auditUpdate) validateSegment(segment *ledgerpb.Segment) error {
	expected := &ledgerpb.Segment{Sequence: u.Metadata.Segments.Revision, Digest: segment.Digest, Audit: segment.Audit}
	if !proto.Equal(segment, expected) || segment.Audit.ByteCount > u.Metadata.Audit.GetUnsealedBytes() ||
		bytes.Compare(makeAuditKey(segment.Audit.Last), makeAuditKey(u.GetAuditHead())) > 0 {
		return Rejectf("the segment of the audit records up to %d is malformed", segment.Audit.Last.GetSequence())
	}
	return nil
}

func (u auditUpdate) deleteSealedRecords(sealed *ledgerpb.AuditRange) {
	u.deleteRange(makeKey(prefixAudit), makeAuditBound(sealed.Last))
	u.getState().UnsealedBytes -= sealed.ByteCount
}
