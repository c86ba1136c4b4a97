package export

import (
	"errors"
	"os"
	"runtime"
	"testing"
)

func TestLinkIsRemovedOnlyIfThatFreesSpace(t *testing.T) {
	const name = "2027-01-04.jsonl"
	directory, err := os.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	a := &archive{directory: directory}
	movedPath, linkPath := a.getPath("moved"), a.getLinkPath(name)
	err = errors.Join(os.WriteFile(movedPath, nil, 0o600), os.Link(movedPath, linkPath), a.freeLinkedSpace(name))
	if _, statErr := os.Stat(linkPath); err != nil || statErr != nil {
		t.Fatalf("expected the link of a moved file to stay: %v, %v", err, statErr)
	}
	if err := os.Remove(movedPath); err != nil {
		t.Fatal(err)
	}
	if runtime.GOOS == "linux" {
		reader, err := os.Open(linkPath)
		err = errors.Join(err, a.freeLinkedSpace(name), reader.Close())
		if _, statErr := os.Stat(linkPath); err != nil || statErr != nil {
			t.Fatalf("expected the link of an open file to stay: %v, %v", err, statErr)
		}
	}
	err = a.freeLinkedSpace(name)
	if _, statErr := os.Stat(linkPath); err != nil || statErr == nil {
		t.Errorf("expected the link of a deleted file to be removed: %v", err)
	}
}
