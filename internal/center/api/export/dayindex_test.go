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

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/api/export"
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

func TestContinuousExportRefillsAnOverwrittenFile(t *testing.T) {
	const name = "2027-01-04.jsonl"
	for caseName, movedCount := range map[string]uint32{"shorter": 1, "of equal size": 2, "longer": 3} {
		t.Run(caseName, func(t *testing.T) {
			a := newThreeDayArchive(t)
			for offset := range movedCount - 1 {
				a.publishTotal(0, a.midnight+1+offset)
			}
			followFeed(t, a.cluster, ".")
			apitest.RequireNoError(t, os.Rename(name, "old"))
			a.publishTotal(0, a.midnight+4)
			a.publishTotal(0, a.midnight+5)
			followFeed(t, a.cluster, ".")
			if oldSize, size := len(readFile(t, "old")), len(readFile(t, name)); movedCount == 2 && oldSize != size {
				t.Fatalf("the files have %d and %d bytes, expected equal sizes", oldSize, size)
			}
			apitest.RequireNoError(t, os.Rename("old", name))
			a.checkRows()
		})
	}
}

// killExport publishes two totals of interval, which an export appends to their day file before it is killed.
func (a *threeDayArchive) killExport(interval uint32) {
	info, err := a.cluster.Client.GetInfo(a.t.Context())
	apitest.RequireNoError(a.t, err)
	a.publishTotal(1, interval)
	a.publishTotal(2, interval)
	for batch, err := range a.cluster.Client.FollowFeed(a.t.Context(), client.FeedOptions{Cursor: info.FeedCursor}) {
		apitest.RequireNoError(a.t, err)
		totals, err := a.cluster.Client.GetIncluded(a.t.Context(), batch)
		apitest.RequireNoError(a.t, err)
		export.AppendUntilKilled(".", totals...)
		break
	}
}

func TestMoveAfterAKilledExportRepeatsNoRow(t *testing.T) {
	const name = "2027-01-04.jsonl"
	for caseName, change := range map[string]func(*threeDayArchive){
		"no move":               func(a *threeDayArchive) { a.killExport(a.midnight) },
		"a later batch":         func(a *threeDayArchive) { a.killExport(a.midnight); a.moveFiles(4) },
		"the day's first batch": func(a *threeDayArchive) { a.killExport(a.midnight + 192); a.moveFiles(6) },
		"after an earlier move": func(a *threeDayArchive) { a.moveFiles(4); a.killExport(a.midnight); a.moveFiles(4) },
		"to another file system": func(a *threeDayArchive) {
			a.killExport(a.midnight)
			apitest.RequireNoError(a.t, errors.Join(os.Mkdir("moved", 0o700),
				os.WriteFile(filepath.Join("moved", name), readFile(a.t, name), 0o600), os.Remove(name)))
		},
		"half of the batch": func(a *threeDayArchive) {
			a.killExport(a.midnight)
			size := bytes.LastIndexByte(bytes.TrimSpace(readFile(a.t, name)), '\n') + 1
			apitest.RequireNoError(a.t, os.Truncate(name, int64(size)))
			a.moveFiles(4)
		},
		"the day is deleted to be exported again": func(a *threeDayArchive) {
			a.killExport(a.midnight)
			apitest.RequireNoError(a.t,
				errors.Join(os.Remove(name), os.Remove("index-2027-01-04.json"), os.Remove("cursor.json")))
		},
	} {
		t.Run(caseName, func(t *testing.T) {
			a := newThreeDayArchive(t)
			change(a)
			followFeed(t, a.cluster, ".")
			a.restoreCenter()
			a.checkRows()
			if links, _ := filepath.Glob(".*"); len(links) > 0 {
				t.Errorf("the archive has %v, expected no link", links)
			}
		})
	}
}

// A move to another disk reads the file that it has opened, and then unlinks whichever has that name.
func TestRestartAfterAKillReplacesNoDayFile(t *testing.T) {
	const name = "2027-01-04.jsonl"
	for caseName, change := range map[string]func(*threeDayArchive) error{
		"before the index": func(a *threeDayArchive) error { a.killExport(a.midnight); return nil },
		"within a row": func(a *threeDayArchive) error {
			a.killExport(a.midnight)
			return os.Truncate(name, int64(len(readFile(a.t, name))-9))
		},
		"before the cursor": func(a *threeDayArchive) error {
			cursor := readFile(a.t, "cursor.json")
			a.publishTotal(1, a.midnight)
			followFeed(a.t, a.cluster, ".")
			return os.WriteFile("cursor.json", cursor, 0o600)
		},
	} {
		t.Run(caseName, func(t *testing.T) {
			a := newThreeDayArchive(t)
			apitest.RequireNoError(t,
				errors.Join(change(a), os.Mkdir("moved", 0o700), os.Link(name, filepath.Join("moved", name))))
			a.publishTotal(0, a.midnight+1)
			followFeed(t, a.cluster, ".")
			apitest.RequireNoError(t, os.Remove(name))
			a.checkRows()
		})
	}
}

func TestReturnOfADayFileRepeatsNoRowThatWasMovedDuringTheExport(t *testing.T) {
	const name = "2027-01-04.jsonl"
	a := newThreeDayArchive(t)
	apitest.RequireNoError(t, os.Rename(name, "first"))
	a.publishTotal(1, a.midnight)
	followFeed(t, a.cluster, ".", func() { a.moveFiles(4) })
	apitest.RequireNoError(t, os.Rename("first", name))
	a.checkRows()
}

// A failure after the truncation would lose the file's rows.
func TestRestartAfterAKillTruncatesNoFileThatWasPutBack(t *testing.T) {
	const name = "2027-01-04.jsonl"
	a, modifiedAt := newThreeDayArchive(t), time.Unix(1e9, 0)
	apitest.RequireNoError(t, os.Rename(name, "first"))
	a.killExport(a.midnight)
	apitest.RequireNoError(t,
		errors.Join(os.Chtimes("first", modifiedAt, modifiedAt), os.Remove(name), os.Link("first", name)))
	a.checkRows()
	info, err := os.Stat("first")
	apitest.RequireNoError(t, err)
	if !info.ModTime().Equal(modifiedAt) {
		t.Errorf("the file was modified at %s, expected no write in place", info.ModTime())
	}
}
