package export

// An archive is a directory with one JSON Lines file for each UTC day of intervals.
// A row is durable before the cursor passes it, so there is no gap. A row that its
// day already has is skipped, so reading any part of the feed again adds no duplicate.

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/go-json-experiment/json"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/platform/atomicfile"
)

const (
	checkpointName    = "cursor.json"
	checkpointVersion = 3
	dayFilePattern    = "????-??-??.jsonl"
	dayFileMode       = 0o600
	// maxIndexedDayCount exceeds the days over which totals settle at one time.
	maxIndexedDayCount = 16
)

type checkpoint struct {
	FormatVersion int    `json:"format_version"`
	DeploymentID  string `json:"deployment_id"`
	Cursor        string `json:"cursor"`
	// LastSettledAt is the latest of the appended rows. Only formats 1 and 2 have it.
	LastSettledAt time.Time `json:"last_settled_at,omitzero"`
	// SyncedSizes has the number of bytes of each day file that are known to be durable.
	// Format 1 lacks it.
	SyncedSizes map[string]int64 `json:"synced_sizes"`
}

type archive struct {
	directory *os.File // holds the exclusive lock
	checkpoint
	unindexed unindexedDays
	// features is a recent client.Info.Features.
	features []string
	// indexByFile caches the indexes of recently written files.
	indexByFile map[string]*dayIndex
}

func (a *archive) getPath(name string) string { return filepath.Join(a.directory.Name(), name) }

func (a *archive) readCheckpoint() error {
	a.SyncedSizes = map[string]int64{}
	if err := a.readUnindexedDays(); err != nil {
		return err
	}
	content, err := os.ReadFile(a.getPath(checkpointName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	err = json.Unmarshal(content, &a.checkpoint)
	if err != nil || a.FormatVersion < 1 || a.FormatVersion > checkpointVersion || a.SyncedSizes == nil {
		return fmt.Errorf("%s is not a cursor file of format 1 to %d: delete it to read the feed again, which "+
			"repeats no row",
			a.getPath(checkpointName), checkpointVersion)
	}
	if a.FormatVersion < checkpointVersion {
		return a.migrateCheckpoint()
	}
	return nil
}

func (a *archive) listDayFiles() ([]string, error) {
	return fs.Glob(os.DirFS(a.directory.Name()), dayFilePattern)
}

func (a *archive) writeCursor(cursor string) error {
	a.FormatVersion, a.Cursor = checkpointVersion, cursor
	return writeJSONFile(a.getPath(checkpointName), a.checkpoint)
}

func writeJSONFile(path string, value any) error {
	return atomicfile.Stream(path, dayFileMode, func(output io.Writer) error {
		return json.MarshalWrite(output, value)
	})
}

func formatFileName(instant time.Time) string { return instant.UTC().Format(time.DateOnly) + ".jsonl" }

// rewindCursor makes the export read the feed from its start.
func (a *archive) rewindCursor() error { return a.writeCursor("") }

// reserveNewTotals returns those of totals that the archive lacks. The caller must append them.
func (a *archive) reserveNewTotals(totals []client.Total) (newTotals []client.Total, err error) {
	if len(a.indexByFile) >= maxIndexedDayCount {
		clear(a.indexByFile)
	}
	for _, total := range totals {
		name := formatFileName(total.Start)
		if name < a.unindexed.OldestFile && !total.SettledAt.After(a.unindexed.LastSettledAt) {
			continue
		}
		if a.indexByFile[name] == nil {
			index, err := a.recoverDay(name)
			if err != nil {
				return nil, err
			}
			a.indexByFile[name] = index
		}
		if a.indexByFile[name].Rows.add(total.Neighborhood, total.Interval) {
			newTotals = append(newTotals, total)
		}
	}
	return newTotals, nil
}

func (a *archive) appendBatch(batch client.Batch) error {
	totalsByFile := map[string][]*client.Total{}
	for index, total := range batch.Totals {
		name := formatFileName(total.Start)
		totalsByFile[name] = append(totalsByFile[name], &batch.Totals[index])
	}
	for name, totals := range totalsByFile {
		if err := a.appendTotals(name, totals); err != nil {
			return err
		}
	}
	return a.writeCursor(batch.Cursor)
}
