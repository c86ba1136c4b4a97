package export

import (
	"errors"
	"os"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

// Only a new file is sure to be written: see the head of dayfile.go.
func TestRowsOfAFailedSyncAreCopiedToANewFile(t *testing.T) {
	const name, leftoverName = "2027-01-04.jsonl", ".2027-01-04.jsonl4711"
	const synced, unsynced = `{"neighborhood":"a","interval":1}` + "\n", `{"neighborhood":"a","interval":2}` + "\n"
	for _, c := range []struct {
		incompleteLine string
		syncedSize     int
		expectsCopy    bool
	}{
		{"", len(synced + unsynced), false},
		{"", len(synced), true},
		{"", 0, true},
		{"", 1000, true},
		{`{"neigh`, len(synced + unsynced), true},
	} {
		a := &archive{directory: schemetest.Must(os.Open(t.TempDir()))}
		defer a.directory.Close()
		a.SyncedSizes = map[string]int64{name: int64(c.syncedSize)}
		schemetest.Must(0, os.WriteFile(a.getPath(name), []byte(synced+unsynced+c.incompleteLine), dayFileMode))
		schemetest.Must(0, os.WriteFile(a.getPath(leftoverName), nil, dayFileMode))
		previous := schemetest.Must(os.Stat(a.getPath(name)))
		schemetest.Must(0, a.removeInterruptedCopies())
		rows := schemetest.Must(a.recoverFile(name))
		content := string(schemetest.Must(os.ReadFile(a.getPath(name))))
		if rows.add("a", 2) || content != synced+unsynced || a.SyncedSizes[name] != int64(len(content)) {
			t.Errorf("%+v: the file has %q with %d synced bytes, expected both rows", c, content, a.SyncedSizes[name])
		}
		isCopied := !os.SameFile(previous, schemetest.Must(os.Stat(a.getPath(name))))
		if entries := schemetest.Must(a.directory.ReadDir(0)); isCopied != c.expectsCopy || len(entries) != 1 {
			t.Errorf("%+v: copied is %t, and the directory has %v", c, isCopied, entries)
		}
	}
}

func TestCopyDoesNotRecreateAMovedFile(t *testing.T) {
	const name = "2027-01-04.jsonl"
	a := &archive{directory: schemetest.Must(os.Open(t.TempDir()))}
	defer a.directory.Close()
	file := schemetest.Must(os.Create(a.getPath(name)))
	defer file.Close()
	size := int64(schemetest.Must(file.WriteString(`{"neigh`)))
	if _, err := a.replaceFile(file, size-1); !errors.Is(err, errFileChanged) {
		t.Errorf("error is %v for a file that has grown, expected errFileChanged", err)
	}
	schemetest.Must(0, os.Remove(file.Name()))
	_, err := a.replaceFile(file, size)
	if entries := schemetest.Must(a.directory.ReadDir(0)); !errors.Is(err, errFileChanged) || len(entries) > 0 {
		t.Errorf("error is %v, and the directory has %v, expected errFileChanged and no file", err, entries)
	}
}
