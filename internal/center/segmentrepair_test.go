package center

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/backup"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestSegmentThatIsDamagedEverywhereIsNamedAndCopiedToOneNode(t *testing.T) {
	c, expected := newSealedCluster(t)
	path := listSegmentFiles(c.configs[0].DataDirectory)[0]
	name, original := filepath.Base(path), schemetest.Must(os.ReadFile(path))
	for node, nodeConfig := range c.configs {
		c.stops[node]()
		damageSegment(filepath.Join(nodeConfig.DataDirectory, segment.DirectoryName, name))
	}
	c.startNodes(0, 1, 2)
	for node := range clusterSize {
		c.waitForStorage(node, func(s *rpc.StorageStatus) bool { return s.UnavailableSegmentCount == 1 })
	}
	err := c.newAPIClient(0).ExportTotals(t.Context(), c.newQuery(sealedEnd), "jsonl", io.Discard)
	if refusal, _ := errors.AsType[*client.Error](err); refusal == nil ||
		refusal.StatusCode != http.StatusServiceUnavailable || !strings.Contains(refusal.Message, name) {
		t.Errorf("a query returned %v, expected status 503 and the name %s", err, name)
	}
	schemetest.Must(0, atomicfile.Write(path, original, 0o600))
	c.waitForSegments(2, 0, 1, 2)
	c.checkAnswers(expected, 0, 1, 2)
}

func TestRestoreDoesNotSkipALaterIncompleteBackup(t *testing.T) {
	c, _ := newSealedCluster(t)
	directory := t.TempDir()
	schemetest.Must(c.writeBackup(directory))
	c.publishIntervals(sealedEnd, sealedEnd+4)
	c.waitForSegments(3, 0, 1, 2)
	for _, nodeConfig := range c.configs {
		schemetest.Must(0, os.Rename(filepath.Join(nodeConfig.DataDirectory, segment.DirectoryName),
			filepath.Join(nodeConfig.DataDirectory, "lost")))
	}
	if _, err := c.writeBackup(directory); !errors.Is(err, backup.ErrIncomplete) {
		t.Fatalf("a backup without a segment returned %v, expected ErrIncomplete", err)
	}
	c.destroyCenter()
	laterPath := filepath.Join(directory, backup.SnapshotName+".incomplete")
	options := restore.Options{Stopped: c.newHost().Now()}
	if _, err := restore.Run(c.configs[0], c.newHost(), directory, options); err == nil ||
		!strings.Contains(err.Error(), laterPath) {
		t.Fatalf("the restore returned %v, expected an error that names %s", err, laterPath)
	}
	result := schemetest.Must(restore.Run(c.configs[0], c.newHost(), laterPath, options))
	if latest := result.State.Metadata.LatestInterval; latest != sealedEnd+3 || len(result.Warnings) != 1 {
		t.Errorf("the latest interval is %d and the warnings are %q, expected %d and one",
			latest, result.Warnings, sealedEnd+3)
	}
}
