package export

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

// AppendUntilKilled leaves the archive in directory as an export does that is killed before it indexes totals.
// They must be new, and of one day.
func AppendUntilKilled(directory string, totals ...client.Total) {
	a := &archive{directory: schemetest.Must(os.Open(directory)), indexByFile: map[string]*dayIndex{}}
	defer a.directory.Close()
	schemetest.Must(0, a.readCheckpoint())
	var rows []*client.Total
	for _, total := range schemetest.Must(a.reserveNewTotals(totals)) {
		rows = append(rows, &total)
	}
	name := formatFileName(rows[0].Start)
	file := schemetest.Must(a.openDayFile(name))
	defer file.Close()
	schemetest.Must(0, a.appendRows(name, file, rows))
}

// A row that cannot be encoded interrupts the batch, as a full disk does.
func TestFailedAppendLeavesTheDayFileUnchanged(t *testing.T) {
	const name = "2027-01-04.jsonl"
	a := &archive{
		directory: schemetest.Must(os.Open(t.TempDir())), checkpoint: checkpoint{SyncedSizes: map[string]int64{}},
		indexByFile: map[string]*dayIndex{name: {}},
	}
	defer a.directory.Close()
	totals := slices.Repeat([]*client.Total{{Neighborhood: "elm"}}, 1000)
	if err := a.appendTotals(name, totals[:1]); err != nil {
		t.Fatal(err)
	}
	expected := schemetest.Must(os.ReadFile(a.getPath(name)))
	if err := a.appendTotals(name, append(totals, &client.Total{Neighborhood: "\xff"})); err == nil {
		t.Fatal("the append succeeded, expected an error")
	}
	if actual := schemetest.Must(os.ReadFile(a.getPath(name))); !bytes.Equal(actual, expected) {
		t.Errorf("the file has %d bytes, expected %d", len(actual), len(expected))
	}
}
