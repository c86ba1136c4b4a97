package ledger

// That a manifest does not list a file says nothing about its records: the ledger may have been restored from an
// older backup, or bootstrapped again. So a node, an archive and a backup delete a file only for what it contains.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/segment/cellset"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// errOnlyCopy ends a scan at the first record that no other file has.
var errOnlyCopy = errors.New("the record has no other copy")

// Manifest has the entries of a ledger's manifest in the order of their keys, including that of the deleted intervals.
type Manifest []*ledgerpb.Segment

// LoadManifest returns the manifest of the ledger in reader.
func LoadManifest(reader keyvalue.Reader) (Manifest, error) {
	return scanManifest(reader, 0, func(*ledgerpb.Segment) bool { return true })
}

// AddRecord takes any record of a ledger, and appends it if it is an entry of the manifest.
func (m *Manifest) AddRecord(key, value []byte) error {
	if key[0] != prefixSegment {
		return nil
	}
	segment := &ledgerpb.Segment{}
	*m = append(*m, segment)
	return proto.Unmarshal(value, segment)
}

// ListSegments returns the entries that have a file.
func (m Manifest) ListSegments() []*ledgerpb.Segment {
	return slices.DeleteFunc(slices.Clone(m), isDeleted)
}

// Holdings describes the records that one disk has.
type Holdings struct {
	Manifest Manifest
	// HasFile reports whether the disk has an intact file of a segment.
	HasFile  func(digest []byte) bool
	Segments SegmentOpener
	// Database is nil for an archive or a backup.
	Database keyvalue.Reader
}

// IsRedundant reports whether each outcome, roster and audit record of file, which h.Manifest does not list, is also
// in h, or is deleted by the retention. It passes the size of each record that it reads to pace.
func (h Holdings) IsRedundant(file keyvalue.Reader, pace func(byteCount int) error) (bool, error) {
	header, err := readSegmentHeader(file)
	if header == nil {
		return false, err
	}
	prefix, hasRecord := byte(prefixRoster), h.hasRoster
	if header.Audit != nil {
		prefix, hasRecord = prefixAudit, h.hasAuditRecord
	} else if !IsRosterSegment(header) {
		var stored []cellset.Set
		var deletedBefore uint32
		for _, listed := range h.Manifest {
			if isDeleted(listed) {
				deletedBefore = listed.To
			} else if listed.From < header.To && header.From < listed.To && h.HasFile(listed.Digest) {
				stored = append(stored, DecodeCells(listed))
			}
		}
		if header.To <= deletedBefore {
			return true, nil
		}
		prefix, hasRecord = prefixOutcome, func(key, _ []byte) (bool, error) {
			return h.hasOutcome(key, stored, deletedBefore)
		}
	}
	err = scanRange(file, makeKey(prefix), makeKey(prefix+1), func(key, value []byte) error {
		if isStored, err := hasRecord(key, value); err != nil {
			return err
		} else if !isStored {
			return errOnlyCopy
		}
		return pace(len(key) + len(value))
	})
	if errors.Is(err, errOnlyCopy) {
		return false, nil
	}
	return err == nil, err
}

// readSegmentHeader returns nil for a file of an unknown format.
func readSegmentHeader(file keyvalue.Reader) (*ledgerpb.Segment, error) {
	value, _, err := file.Get(segmentHeaderKey)
	if len(value) == 0 || value[0] != segmentFormat {
		return nil, err
	}
	header := &ledgerpb.Segment{}
	if err := proto.Unmarshal(value[1:], header); err != nil {
		return nil, err
	}
	return header, nil
}

// hasOutcome compares no value, because a neighborhood's interval has one outcome, ever.
func (h Holdings) hasOutcome(key []byte, stored []cellset.Set, deletedBefore uint32) (bool, error) {
	neighborhood, interval, err := parseOutcomeKey(key)
	if err != nil {
		return false, err
	} else if interval < deletedBefore ||
		slices.ContainsFunc(stored, func(cells cellset.Set) bool { return cells.Contains(neighborhood, interval) }) {
		return true, nil
	} else if h.Database == nil {
		return false, nil
	}
	_, found, err := h.Database.Get(key)
	return found, err
}

func (h Holdings) hasAuditRecord(key, value []byte) (bool, error) {
	stored, err := findAuditValue(h.Database, AttachSegments(nil, h.Segments), h.Manifest, key)
	return bytes.Equal(stored, value), err
}

func (h Holdings) hasRoster(key, encoded []byte) (bool, error) {
	if h.Database == nil || len(key) != len(makeKey(prefixRoster, 0, 0)) {
		return false, nil
	} else if stored, found, err := h.Database.Get(key); found || err != nil {
		return bytes.Equal(stored, encoded), err
	}
	sealed, hash := &ledgerpb.SealedRoster{}, sha256.Sum256(encoded)
	_, err := readMessage(h.Database,
		makeKey(prefixSealedRoster, binary.BigEndian.Uint32(key[1:]), binary.BigEndian.Uint32(key[5:])), sealed)
	// A commit since h.Manifest was read may have listed the file in question.
	isListed := slices.ContainsFunc(h.Manifest,
		func(listed *ledgerpb.Segment) bool { return bytes.Equal(listed.Digest, sealed.Segment) })
	return bytes.Equal(sealed.Hash, hash[:]) && isListed && h.HasFile(sealed.Segment), err
}

// HasOutcome reports whether the ledger has an outcome, or its retention has deleted that. It opens no segment.
func HasOutcome(reader keyvalue.Reader, neighborhood, interval uint32) (bool, error) {
	if _, found, err := reader.Get(makeOutcomeKey(neighborhood, interval)); found || err != nil {
		return found, err
	}
	segment, err := findSegment(reader, neighborhood, interval)
	return segment != nil, err
}
