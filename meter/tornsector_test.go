package meter

import (
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

func TestStateSurvivesATornSector(t *testing.T) {
	knownbug.Expect(t, "torn-meter-sector", "checksum mismatch", func() error {
		file, logEnd := encodeStateFile(&MemoryStorage{})
		commit, offset := logEnd.encodeCommit([]Entry{{Key: 1, Value: []byte("report")}})
		copy(file[offset:], commit[:len(commit)/2])
		return decodeStateFile(file, &MemoryStorage{})
	})
}
