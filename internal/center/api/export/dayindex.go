package export

// The index of a day stays in the archive when the user moves the day file away,
// so that reading the feed again repeats none of the file's rows.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/go-json-experiment/json"
)

const dayIndexVersion = 1

var (
	// errLostRows reports a day file that lacks rows which the cursor had passed. The cursor is rewound.
	errLostRows = errors.New("the file lacks rows that were exported")
	// errFileChanged reports a day file that was moved or altered after its rows were read.
	errFileChanged = errors.New("the file was moved or altered")
)

type dayIndex struct {
	FormatVersion int `json:"format_version"`
	// Size is that of the day file when the index was written.
	Size int64 `json:"size"`
	// Rows has every exported row of the day, and MovedRows those in files that were moved away.
	Rows      rowSet `json:"rows"`
	MovedRows rowSet `json:"moved_rows"`
}

func (a *archive) getIndexPath(name string) string {
	return a.getPath("index-" + strings.TrimSuffix(name, ".jsonl") + ".json")
}

// readIndex returns the index of the day file name. If none is stored, its FormatVersion is 0.
func (a *archive) readIndex(name string) (*dayIndex, error) {
	index := &dayIndex{}
	content, err := os.ReadFile(a.getIndexPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return index, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, index); err != nil || index.FormatVersion != dayIndexVersion {
		return nil, fmt.Errorf("%s is not an index of format %d: delete it, and put %s back if it was moved away",
			a.getIndexPath(name), dayIndexVersion, name)
	}
	return index, nil
}

func (a *archive) writeIndex(name string, index *dayIndex) error {
	index.FormatVersion, index.Size = dayIndexVersion, a.SyncedSizes[name]
	return writeJSONFile(a.getIndexPath(name), index)
}

// recoverDays recovers each day whose file differs in size from its entry in the checkpoint or from its index,
// or has rows that followed a move: the moved file may have overwritten it, and have the same size.
func (a *archive) recoverDays() error {
	if err := a.recoverInterruptedAppends(); err != nil {
		return err
	}
	names, err := a.listDayFiles()
	if err != nil {
		return err
	}
	names = slices.AppendSeq(names, maps.Keys(a.SyncedSizes))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		index, err := a.readIndex(name)
		if err != nil {
			return err
		}
		info, err := os.Stat(a.getPath(name))
		hasLateRows := len(index.MovedRows) > 0 && !index.MovedRows.containsAll(index.Rows)
		if err != nil || info.Size() != a.SyncedSizes[name] || info.Size() != index.Size || hasLateRows {
			if _, err := a.recoverDay(name); err != nil {
				return err
			}
		}
	}
	return nil
}

// recordMoves records each day file that has been moved away. If an earlier file of its day is put back
// before that, the moved one counts as overwritten, and its rows are exported again.
func (a *archive) recordMoves() error {
	for name := range a.SyncedSizes {
		if _, err := os.Stat(a.getPath(name)); errors.Is(err, fs.ErrNotExist) {
			delete(a.indexByFile, name)
			if _, err := a.recoverDay(name); err != nil {
				return err
			}
		}
	}
	return nil
}

// recoverDay brings the index of the day file name up to date, and returns it.
func (a *archive) recoverDay(name string) (*dayIndex, error) {
	index, err := a.readIndex(name)
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(a.getPath(name))
	syncedSize := a.SyncedSizes[name]
	switch {
	case err == nil && info.Size() >= syncedSize:
		if info.Size() == index.Size {
			a.SyncedSizes[name] = index.Size // The index is written after the fsync, and before the checkpoint.
		}
		return index, a.rebuildIndex(name, index)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	}
	delete(a.SyncedSizes, name)
	switch {
	case err == nil || index.FormatVersion == 0 && syncedSize > 0:
		// A copy of a running export's directory may have a newer checkpoint than its day files.
		if err := a.rewindCursor(); err != nil {
			return nil, err
		}
		return nil, fmt.Errorf("%s had %d bytes: %w", a.getPath(name), syncedSize, errLostRows)
	case index.FormatVersion == 0:
		index.Rows = rowSet{}
		return index, nil
	}
	linkedRows, err := a.readLinkedRows(name)
	if err != nil || index.Size == 0 && syncedSize == 0 && len(linkedRows) == 0 {
		return index, err
	}
	// The move is recorded before a late row creates a shorter file of the same name.
	index.Rows.addAll(linkedRows)
	index.MovedRows = maps.Clone(index.Rows)
	if err = a.writeIndex(name, index); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		err = errors.Join(a.freeLinkedSpace(name), a.writeIndex(name, index))
	}
	if err != nil {
		return nil, err
	}
	return index, a.writeCursor(a.Cursor)
}

// rebuildIndex gives index the rows of the day file name and those that were moved away, and stores it.
func (a *archive) rebuildIndex(name string, index *dayIndex) error {
	rows, err := a.recoverFile(name)
	if err != nil {
		return err
	}
	rows.addAll(index.MovedRows)
	var lossErr error
	if a.Cursor != "" && !rows.containsAll(index.Rows) {
		// The cursor comes first, because the stored index is the only evidence of the loss.
		if err := a.rewindCursor(); err != nil {
			return err
		}
		lossErr = fmt.Errorf("%s: %w", a.getPath(name), errLostRows)
	}
	index.Rows = rows
	return cmp.Or(a.writeIndex(name, index), lossErr)
}
