package export

// An archive is a directory with one JSON Lines file for each UTC day of intervals.
// A row is durable before the cursor passes it, so there is no gap. A row that its
// file already has is skipped, so reading any part of the feed again adds no duplicate.

import (
	"bufio"
	"bytes"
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
	checkpointVersion = 1
	dayFileLayout     = time.DateOnly + ".jsonl"
	// maxIndexedDayCount exceeds the days over which totals settle at one time.
	maxIndexedDayCount = 16
)

type checkpoint struct {
	FormatVersion int    `json:"format_version"`
	DeploymentID  string `json:"deployment_id"`
	Cursor        string `json:"cursor"`
}

type archive struct {
	directory *os.File // holds the exclusive lock
	checkpoint
	// rowsByFile caches the rows of recently written files.
	rowsByFile map[string]rowSet
}

func (a *archive) getPath(name string) string { return filepath.Join(a.directory.Name(), name) }

func (a *archive) readCheckpoint() error {
	content, err := os.ReadFile(a.getPath(checkpointName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if json.Unmarshal(content, &a.checkpoint) != nil || a.FormatVersion != checkpointVersion {
		return fmt.Errorf("%s is not a cursor file of format %d: delete it to read the feed again, which "+
			"repeats no row",
			a.getPath(checkpointName), checkpointVersion)
	}
	return nil
}

func (a *archive) writeCursor(cursor string) error {
	a.FormatVersion, a.Cursor = checkpointVersion, cursor
	return atomicfile.Stream(a.getPath(checkpointName), 0o600, func(output io.Writer) error {
		return json.MarshalWrite(output, a.checkpoint)
	})
}

func (a *archive) appendBatch(batch client.Batch) error {
	totalsByFile := map[string][]*client.Total{}
	for index, total := range batch.Totals {
		name := total.Start.UTC().Format(dayFileLayout)
		totalsByFile[name] = append(totalsByFile[name], &batch.Totals[index])
	}
	for name, totals := range totalsByFile {
		if err := a.appendTotals(name, totals); err != nil {
			return err
		}
	}
	if err := a.directory.Sync(); err != nil {
		return err
	}
	return a.writeCursor(batch.Cursor)
}

func (a *archive) appendTotals(name string, totals []*client.Total) error {
	file, err := os.OpenFile(a.getPath(name), os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if a.rowsByFile[name] == nil {
		if len(a.rowsByFile) == maxIndexedDayCount {
			clear(a.rowsByFile)
		}
		if a.rowsByFile[name], err = recoverDayFile(file); err != nil {
			return err
		}
	}
	var lines bytes.Buffer
	writer := NewJSONLinesWriter[client.Total](&lines)
	for _, total := range totals {
		if a.rowsByFile[name].add(total.Neighborhood, total.Interval) {
			if err := writer.Write(total); err != nil {
				return err
			}
		}
	}
	_, err = lines.WriteTo(file)
	return errors.Join(err, file.Sync())
}

// recoverDayFile returns the rows of file, and removes a last line that a crash left incomplete.
func recoverDayFile(file *os.File) (rowSet, error) {
	rows, reader := rowSet{}, bufio.NewReader(file)
	for lineNumber, size := 1, int64(0); ; lineNumber++ {
		line, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return rows, file.Truncate(size)
		}
		var key struct {
			Neighborhood string `json:"neighborhood"`
			Interval     uint32 `json:"interval"`
		}
		if err == nil {
			err = json.Unmarshal(line, &key)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: line %d: %w; delete that line and %s to fetch the row again",
				file.Name(), lineNumber, err, checkpointName)
		}
		rows.add(key.Neighborhood, key.Interval)
		size += int64(len(line))
	}
}
