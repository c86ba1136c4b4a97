//go:build unix

package meter

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

func TestOpeningAsRootKeepsTheOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can create a file of another user")
	}
	const userID = 4321
	directory := t.TempDir()
	path, storage := filepath.Join(directory, stateFileName), schemetest.Must(OpenFileStorage(directory))
	schemetest.Must(0, errors.Join(storage.Commit(Entry{Key: 1, Value: []byte{1}}), storage.Close(),
		os.Chown(path, userID, userID)))
	schemetest.Must(0, schemetest.Must(OpenFileStorage(directory)).Close())
	var state unix.Stat_t
	if err := unix.Stat(path, &state); err != nil || state.Uid != userID || state.Gid != userID {
		t.Errorf("owner is %d:%d with error %v, expected %d", state.Uid, state.Gid, err, userID)
	}
}
