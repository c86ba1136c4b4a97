package atomicfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

func TestFailedSyncKeepsTheOldContent(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "archive")
	schemetest.Must(0, Write(path, []byte("old"), 0o600))
	err := Stream(path, 0o600, func(output io.Writer) error {
		_, err := output.Write([]byte("new"))
		return errors.Join(err, output.(io.Closer).Close()) // The sync of a closed file fails.
	})
	content, entries := schemetest.Must(os.ReadFile(path)), schemetest.Must(os.ReadDir(directory))
	if !errors.Is(err, os.ErrClosed) || string(content) != "old" || len(entries) != 1 {
		t.Errorf("error is %v, content %q and entries %v, expected a failure and no change", err, content, entries)
	}
}

func TestRepeatedWriteUsesANewFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "archive")
	schemetest.Must(0, Write(path, []byte("same"), 0o600))
	before := schemetest.Must(os.Stat(path))
	schemetest.Must(0, Write(path, []byte("same"), 0o600))
	if os.SameFile(before, schemetest.Must(os.Stat(path))) {
		t.Error("the second write kept the file of the first, whose sync may have failed")
	}
}

func TestDirectoryIsAbsentAfterAnyFailedSync(t *testing.T) {
	populate := func(path string) error { return Write(filepath.Join(path, "key"), []byte("secret"), 0o600) }
	for failingCall := range 2 {
		parent, callCount := t.TempDir(), 0
		path := filepath.Join(parent, "authority")
		err := createDirectory(path, populate, func(string) error {
			if callCount++; callCount > failingCall {
				return syscall.EIO
			}
			return nil
		})
		if entries := schemetest.Must(os.ReadDir(parent)); !errors.Is(err, syscall.EIO) || len(entries) > 0 {
			t.Errorf("sync %d failed: error is %v and entries are %v, expected EIO and none", failingCall, err, entries)
		}
		if err := CreateDirectory(path, populate); err != nil {
			t.Errorf("sync %d failed: the retry gave error %v", failingCall, err)
		}
	}
}
