//go:build unix

package filelock

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

// Every child has a copy of every descriptor from its fork until its exec. This one keeps the copy.
func TestCloseReleasesALockThatAChildProcessHasInherited(t *testing.T) {
	directory := t.TempDir()
	lock := schemetest.Must(LockDirectory(directory))
	child := exec.Command("cat")
	child.ExtraFiles = []*os.File{lock.File}
	childInput := schemetest.Must(child.StdinPipe())
	schemetest.Must(0, child.Start())
	defer func() { schemetest.Must(0, errors.Join(childInput.Close(), child.Wait())) }()

	for range 2 { // A refused attempt must not release the owner's lock.
		if _, err := LockDirectory(directory); !errors.Is(err, ErrLocked) {
			t.Fatalf("a second lock returned %v, expected ErrLocked", err)
		}
	}
	schemetest.Must(0, lock.Close())
	successor, err := LockDirectory(directory)
	if err != nil {
		t.Fatalf("a lock after Close returned %v", err)
	}
	defer successor.Close()
	if err := lock.Close(); err == nil {
		t.Error("a second Close returned no error")
	}
	if _, err := LockDirectory(directory); !errors.Is(err, ErrLocked) {
		t.Errorf("a lock after its predecessor's second Close returned %v, expected ErrLocked", err)
	}
}
