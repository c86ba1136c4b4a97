package enrollmentpb

import (
	"path/filepath"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/protocol/recordfile"
)

func TestWriteFileRefusesWhatReadFileWould(t *testing.T) {
	defer func(limit int) { recordfile.MaxRecordSize = limit }(recordfile.MaxRecordSize)
	recordfile.MaxRecordSize = 100
	path, writtenSize := filepath.Join(t.TempDir(), "proposal"), 0
	for size := 1; size <= recordfile.MaxRecordSize; size++ {
		if _, err := WriteFile(path, &RosterProposal{Deployment: make([]byte, size)}); err == nil {
			writtenSize = size
		} else if !strings.Contains(err.Error(), "expected at most 100") {
			t.Fatal(err)
		}
		stored := &RosterProposal{}
		if _, err := ReadFile(path, stored); err != nil || len(stored.Deployment) != writtenSize {
			t.Fatalf("after a write of %d bytes the file has %d (error: %v), expected %d",
				size, len(stored.Deployment), err, writtenSize)
		}
	}
	if writtenSize == recordfile.MaxRecordSize {
		t.Error("no write was refused")
	}
}
