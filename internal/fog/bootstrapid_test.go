package fog

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

func TestNodeStaysWithItsFirstBootstrapAcrossRestarts(t *testing.T) {
	for _, firstID := range []uint64{0, 1<<63 + 1} {
		directory := t.TempDir()
		restartNode := func() *bootstrapRecord { return loadBootstrapRecord(directory, slog.New(slog.DiscardHandler)) }
		record := restartNode()
		schemetest.Must(0, record.acceptID(firstID))
		if firstID == 0 { // Such a node has no file, and its copies show that it has used a center.
			schemetest.Must(0, os.MkdirAll(filepath.Join(directory, "outcomes", "copies.v1"), 0o700))
		}
		for _, record := range []*bootstrapRecord{record, restartNode()} {
			if otherErr, err := record.acceptID(7), record.acceptID(firstID); otherErr == nil || err != nil {
				t.Errorf("after the ID %x, another returned %v and the same %v, expected only the first to fail",
					firstID, otherErr, err)
			}
		}
		schemetest.Must(0, os.WriteFile(record.path, []byte("damaged"), 0o600))
		if err := restartNode().acceptID(firstID); err != nil {
			t.Errorf("with a damaged file, the ID %x returned %v, expected no error", firstID, err)
		}
	}
}
