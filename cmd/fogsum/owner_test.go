package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestRootIsRefusedInTheDirectoryOfAnotherUser(t *testing.T) {
	directory, owner := t.TempDir(), max(os.Geteuid(), 1)
	if err := os.Chown(directory, owner, -1); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{directory, filepath.Join(directory, "node", "data")} {
		if checkDirectoryOwner(path, 0) == nil {
			t.Errorf("%s: root was accepted", path)
		}
		if err := checkDirectoryOwner(path, owner); err != nil {
			t.Errorf("%s: the owner was refused: %v", path, err)
		}
	}
}
