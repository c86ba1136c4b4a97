package export_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// threeDayArchive is an export, in the working directory, of one total on each of 2027-01-02 to 2027-01-04.
type threeDayArchive struct {
	t        *testing.T
	cluster  *apitest.Cluster
	midnight uint32
	rowCount int
}

func newThreeDayArchive(t *testing.T) *threeDayArchive {
	midnight := apitest.Timing.IntervalAt(time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC))
	state := apitest.NewState(3, 3, midnight-97)
	for _, interval := range []uint32{midnight - 97, midnight - 1, midnight} {
		state.Publish(0, interval, 1)
	}
	a := &threeDayArchive{t, apitest.StartCluster(t, 1, state), midnight, 3}
	t.Chdir(t.TempDir())
	followFeed(t, a.cluster, ".")
	return a
}

func (a *threeDayArchive) publishTotal(neighborhood, interval uint32) {
	a.rowCount++
	a.cluster.Stores[0].Update(func(s *apitest.State) { s.Publish(neighborhood, interval, 2) })
}

func (a *threeDayArchive) restoreCenter() {
	a.cluster.Stores[0].Update(func(s *apitest.State) { s.History++ })
}

func (a *threeDayArchive) moveFiles(days ...int) {
	directory, err := os.MkdirTemp(".", "moved")
	apitest.RequireNoError(a.t, err)
	for _, day := range days {
		name := fmt.Sprintf("2027-01-%02d.jsonl", day)
		apitest.RequireNoError(a.t, os.Rename(name, filepath.Join(directory, name)))
	}
}

// writeReleasedFormat turns the archive into one of format 2.
func (a *threeDayArchive) writeReleasedFormat() {
	indexes, _ := filepath.Glob("index-*")
	for _, name := range indexes {
		apitest.RequireNoError(a.t, os.Remove(name))
	}
	var settledUnixMs int64
	a.cluster.Stores[0].Update(func(s *apitest.State) { settledUnixMs = s.Outcomes[2].SettledUnixMs })
	content := bytes.Replace(readFile(a.t, "cursor.json"), []byte(`"format_version":3`), fmt.Appendf(nil,
		`"format_version":2,"last_settled_at":%q`, time.UnixMilli(settledUnixMs).Format(time.RFC3339Nano)), 1)
	apitest.RequireNoError(a.t, os.WriteFile("cursor.json", content, 0o600))
}

// checkRows runs the export, and expects each total once in the present and the moved files.
func (a *threeDayArchive) checkRows() {
	a.t.Helper()
	a.publishTotal(2, a.midnight+96)
	followFeed(a.t, a.cluster, ".")
	present, _ := filepath.Glob("*.jsonl")
	moved, _ := filepath.Glob("moved*/*.jsonl")
	var content []byte
	for _, path := range slices.Concat(present, moved) {
		content = append(content, readFile(a.t, path)...)
	}
	if rowCount := bytes.Count(content, []byte("\n")); rowCount != a.rowCount {
		a.t.Fatalf("%v and %v have %d rows, expected %d", present, moved, rowCount, a.rowCount)
	}
	report, err := verifyContent(a.t, "jsonl", string(content))
	if err != nil || report.PublishedCount != a.rowCount {
		a.t.Errorf("verified %d rows with error %v, expected %d", report.PublishedCount, err, a.rowCount)
	}
}

func TestContinuousExportRepeatsNoRowOfAMovedFile(t *testing.T) {
	for name, change := range map[string]func(*threeDayArchive){
		"all files, then a restore": func(a *threeDayArchive) { a.moveFiles(2, 3, 4); a.restoreCenter() },
		"not the oldest file":       func(a *threeDayArchive) { a.moveFiles(3); a.restoreCenter() },
		"no cursor": func(a *threeDayArchive) {
			a.moveFiles(2)
			apitest.RequireNoError(a.t, os.Remove("cursor.json"))
		},
		"a late row creates the file again": func(a *threeDayArchive) {
			a.moveFiles(2, 3)
			a.publishTotal(1, a.midnight-97)
			followFeed(a.t, a.cluster, ".")
			a.restoreCenter()
		},
		"while the export runs": func(a *threeDayArchive) {
			followFeed(a.t, a.cluster, ".", func() { a.publishTotal(1, a.midnight-97) },
				func() { a.moveFiles(2); a.publishTotal(2, a.midnight-97) }, a.restoreCenter)
			a.moveFiles(2)
			a.restoreCenter()
		},
		"before and after the upgrade": func(a *threeDayArchive) {
			a.writeReleasedFormat()
			a.moveFiles(2)
			a.publishTotal(1, a.midnight)
			followFeed(a.t, a.cluster, ".")
			a.moveFiles(3)
			a.restoreCenter()
		},
		"no cursor after the upgrade": func(a *threeDayArchive) {
			a.writeReleasedFormat()
			a.moveFiles(2)
			followFeed(a.t, a.cluster, ".")
			apitest.RequireNoError(a.t, os.Remove("cursor.json"))
		},
		"all files before the upgrade": func(a *threeDayArchive) {
			a.writeReleasedFormat()
			a.moveFiles(2, 3, 4)
			a.restoreCenter()
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newThreeDayArchive(t)
			change(a)
			a.checkRows()
		})
	}
}

func TestContinuousExportRefillsAShortFile(t *testing.T) {
	for name, change := range map[string]func(*threeDayArchive) error{
		"empty":       func(*threeDayArchive) error { return os.Truncate("2027-01-04.jsonl", 0) },
		"earlier day": func(*threeDayArchive) error { return os.Truncate("2027-01-02.jsonl", 9) },
		"created after the copy began": func(*threeDayArchive) error {
			return errors.Join(os.Remove("2027-01-04.jsonl"), os.RemoveAll("index-2027-01-04.json"))
		},
		"before the upgrade": func(a *threeDayArchive) error {
			a.writeReleasedFormat()
			return os.Truncate("2027-01-03.jsonl", 9)
		},
		"while the export runs": func(a *threeDayArchive) (err error) {
			followFeed(a.t, a.cluster, ".", func() { a.publishTotal(1, a.midnight) },
				func() { err = os.Truncate("2027-01-04.jsonl", 9); a.publishTotal(2, a.midnight) })
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newThreeDayArchive(t)
			apitest.RequireNoError(t, change(a))
			a.checkRows()
		})
	}
}

func TestMoveAfterAKilledExportRepeatsNoRow(t *testing.T) {
	a := newThreeDayArchive(t)
	cursor, index := readFile(t, "cursor.json"), readFile(t, "index-2027-01-04.json")
	a.publishTotal(1, a.midnight)
	followFeed(t, a.cluster, ".")
	apitest.RequireNoError(t, errors.Join(
		os.WriteFile("cursor.json", cursor, 0o600), os.WriteFile("index-2027-01-04.json", index, 0o600)))
	a.moveFiles(4)
	followFeed(t, a.cluster, ".")
	knownbug.Expect(t, "killed-export-then-move", "exported again", func() error {
		if content, _ := os.ReadFile("2027-01-04.jsonl"); len(content) > 0 {
			return errors.New("a row of the moved file was exported again")
		}
		return nil
	})
}
