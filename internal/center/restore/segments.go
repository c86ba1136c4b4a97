package restore

import (
	"archive/zip"
	"errors"
	"fmt"
	"io/fs"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/center/segmentkeeper"
)

// Segments holds the files of a Replica.
type Segments struct {
	Store *segment.Store
	// Import gives target a segment of the archive or the backup.
	Import func(digest segment.Digest, target *segment.Store) error
}

func (s Segments) importMissing(digest segment.Digest) error {
	if s.Store.HasIntact(digest) {
		return nil
	}
	return s.Import(digest, s.Store)
}

// OpenSegment implements ledger.SegmentOpener.
func (s Segments) OpenSegment(digest []byte) (keyvalue.Table, error) {
	if err := s.importMissing(segment.Digest(digest)); err != nil {
		return nil, err
	}
	return s.Store.OpenSegment(digest)
}

// segmentedTransaction is a Transaction through which the ledger's functions also read sealed records.
type segmentedTransaction struct {
	keyvalue.Transaction
	Segments
}

// buildProposedSegment precedes a commit, which deletes the segment's records. The source may lack its file.
func (r *Replica) buildProposedSegment() error {
	r.service.Ledger().Committed(r.lastIndex)
	err := segmentkeeper.BuildProposed(r.service.Ledger().GetState(), r.tx.Transaction, r.tx.Segments, r.tx.Store,
		segment.Unpaced)
	// Where the restore cannot build it, it reports the segment as missing, unless the source has it.
	if errors.Is(err, ledger.ErrSegmentUnavailable) || errors.Is(err, segmentkeeper.ErrDiverged) {
		return nil
	}
	return err
}

// importSegments gives the replica every segment that its ledger lists. The center serves
// without those that the source lacks, so they give only a warning.
func (r *Replica) importSegments() (warnings []string, err error) {
	segments, err := ledger.ListSegments(r.tx)
	var failures []error
	for _, listed := range segments {
		if err := r.tx.importMissing(segment.Digest(listed.Digest)); errors.Is(err, fs.ErrNotExist) ||
			errors.Is(err, segment.ErrMissing) || errors.Is(err, segment.ErrDamaged) ||
			errors.Is(err, zip.ErrChecksum) {
			failures = append(failures, err)
		} else if err != nil {
			return nil, err
		}
	}
	if len(failures) > 0 {
		warnings = append(warnings, fmt.Sprintf("%d of the history's %d segments are not in the source, so queries of "+
			"their intervals fail until the files are copied into a node's segments/; the first: %v",
			len(failures), len(segments), failures[0]))
	}
	return warnings, err
}
