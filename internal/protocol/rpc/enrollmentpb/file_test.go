package enrollmentpb

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestWriteFileRefusesWhatReadFileWould(t *testing.T) {
	defer func(limit int) { maxFileSize = limit }(maxFileSize)
	maxFileSize = 100
	path, writtenSize := filepath.Join(t.TempDir(), "archive"), 0
	for size := 1; size <= maxFileSize; size++ {
		if _, err := WriteFile(path, &AuthorityArchive{Deployment: make([]byte, size)}); err == nil {
			writtenSize = size
		} else if !strings.Contains(err.Error(), "expected at most 100") {
			t.Fatal(err)
		}
		stored := &AuthorityArchive{}
		if _, err := ReadFile(path, stored); err != nil || len(stored.Deployment) != writtenSize {
			t.Fatalf("after a write of %d bytes the file has %d (error: %v), expected %d",
				size, len(stored.Deployment), err, writtenSize)
		}
	}
	if writtenSize == maxFileSize {
		t.Error("no write was refused")
	}
}
