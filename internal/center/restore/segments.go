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
	"fogsum.example/fogsum/internal/center/service"
)

// Segments holds the files of a Replica.
type Segments struct {
	Store *segment.Store
	// Import gives target a segment of the archive or the backup.
	Import func(digest segment.Digest, target *segment.Store) error
	// Fallbacks are tried for a segment that Import cannot supply.
	Fallbacks []segment.Source
	// Unlisted has the stores that may have segments which the restored ledger does not list.
	Unlisted []*segment.Store
}

func (s Segments) importMissing(digest segment.Digest) error {
	if s.Store.HasIntact(digest) {
		return nil
	}
	err := s.Import(digest, s.Store)
	if err != nil && s.Store.Fetch(digest, s.Fallbacks, segment.Unpaced) == nil {
		return nil
	}
	return err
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

// importUnlisted adds the records of each segment that the ledger does not list, such as one that was sealed after
// a backup. They enter the database, and the center seals them again.
func (r *Replica) importUnlisted(result *Result) error {
	segments, err := ledger.ListSegments(r.tx)
	if err != nil {
		return err
	}
	isDone := make(map[segment.Digest]bool, len(segments))
	for _, listed := range segments {
		isDone[segment.Digest(listed.Digest)] = true
	}
	importer := service.SegmentImporter{Service: r.service, Transaction: r.tx}
	for _, store := range r.tx.Unlisted {
		digests, err := store.ListDigests()
		if err != nil {
			return err
		}
		for _, digest := range digests {
			if isDone[digest] {
				continue
			}
			file, err := store.OpenSegment(digest[:])
			if err == nil {
				err = errors.Join(importer.ImportFile(file), r.importAuditFile(file), file.Close())
			}
			if isDone[digest] = err == nil; errors.Is(err, segment.ErrDamaged) {
				result.Warnings = append(result.Warnings, fmt.Sprintf("%s, which the restored ledger does not list, "+
					"may have outcomes that it lacks: %v", store.GetPath(digest), err))
			} else if err != nil && !errors.Is(err, segment.ErrMissing) { // A running archive may have deleted it.
				return err
			}
		}
	}
	if result.SalvagedCount += importer.NewCount; importer.InvalidCount > 0 {
		result.Warnings = append(result.Warnings, fmt.Sprintf("%d outcomes in segments that the ledger does not list "+
			"cannot be verified, so keep those files, and repeat the restore with any missing --rosters; the first: %v",
			importer.InvalidCount, importer.FirstFailure))
	}
	if importer.MovedCount > 0 {
		result.Warnings = append(result.Warnings, fmt.Sprintf("%d outcomes in segments from before cluster version 6 "+
			"are not imported, because a feeder or substation has changed since the backup. Fog nodes return those of "+
			"the last 7 days. For older ones, restore without those files, repeat the changes before any fog node "+
			"runs, take a backup, and restore that with --segments", importer.MovedCount))
	}
	return nil
}
