package center

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/backup"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// damageEverywhere returns once each node has found the damage in the segment name, and has asked its peers.
func (c *cluster) damageEverywhere(name string) {
	for node, nodeConfig := range c.configs {
		c.stops[node]()
		damageSegment(filepath.Join(nodeConfig.DataDirectory, segment.DirectoryName, name))
	}
	c.startNodes(0, 1, 2)
	for node := range clusterSize {
		c.waitForStorage(node, func(s *rpc.StorageStatus) bool { return s.UnavailableSegmentCount == 1 })
	}
}

func checkRefusal(t *testing.T, err error, segmentName string) {
	t.Helper()
	if refusal, _ := errors.AsType[*client.Error](err); refusal == nil ||
		refusal.StatusCode != http.StatusServiceUnavailable || !strings.Contains(refusal.Message, segmentName) {
		t.Errorf("a request returned %v, expected status 503 and the name %s", err, segmentName)
	}
}

func TestSegmentThatIsDamagedEverywhereIsNamedAndCopiedToOneNode(t *testing.T) {
	c, expected := newSealedCluster(t)
	path := listSegmentFiles(c.configs[0].DataDirectory)[0]
	name, original := filepath.Base(path), schemetest.Must(os.ReadFile(path))
	c.damageEverywhere(name)
	checkRefusal(t, c.newAPIClient(0).ExportTotals(t.Context(), c.newQuery(sealedEnd), "jsonl", io.Discard), name)
	schemetest.Must(0, atomicfile.Write(path, original, 0o600))
	c.waitForSegments(2, 0, 1, 2)
	c.checkAnswers(expected, 0, 1, 2)
}

func TestCopiesWithDamageInDifferentBlocksAreMerged(t *testing.T) {
	c, expected := newSealedCluster(t)
	name := filepath.Base(listSegmentFiles(c.configs[0].DataDirectory)[0])
	c.stopNodes()
	for node, nodeConfig := range c.configs {
		path := filepath.Join(nodeConfig.DataDirectory, segment.DirectoryName, name)
		content := schemetest.Must(os.ReadFile(path))
		// These are in a block of records, in that of the table's properties, and in the footer.
		content[[]int{100, len(content) - 200, len(content) - 12}[node]] ^= 1
		schemetest.Must(0, atomicfile.Write(path, content, 0o600))
	}
	c.startNodes(0, 1, 2)
	for _, nodeConfig := range c.configs {
		store := segment.NewStore(vfs.Default, nodeConfig.DataDirectory)
		digest := schemetest.Must(hex.DecodeString(name))
		c.waitForStatus(0, func(*rpc.GetStatusResponse) bool {
			return store.Verify(segment.Digest(digest), segment.Unpaced) == nil
		})
	}
	c.waitForSegments(2, 0, 1, 2)
	c.checkAnswers(expected, 0, 1, 2)
}

func TestArchiveThatLacksASegmentIsAFinding(t *testing.T) {
	c, _ := newSealedCluster(t)
	c.damageEverywhere(filepath.Base(listSegmentFiles(c.configs[0].DataDirectory)[0]))
	defer c.startArchive(t.TempDir())()
	c.waitForStatus(0, func(s *rpc.GetStatusResponse) bool { return s.FindingCounts["archive_incomplete"] == 1 })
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

// findRosterSegment returns the file name of a committed segment of rosters, or "".
func (c *cluster) findRosterSegment() (name string) {
	directory := c.tb.TempDir()
	schemetest.Must(c.writeBackup(directory))
	_, manifest, err := backup.ReadManifest(filepath.Join(directory, backup.SnapshotName))
	for _, listed := range schemetest.Must(manifest, err).Entries.ListSegments() {
		if ledger.IsRosterSegment(listed) {
			name = hex.EncodeToString(listed.Digest)
		}
	}
	return name
}

func TestMeterListsNameADamagedSegmentOfRosters(t *testing.T) {
	t.Parallel()
	c := newPublishingCluster(t)
	for epoch := uint16(2); epoch <= 4; epoch++ {
		spec := centertest.NewSpec(0, 10)
		spec.Epoch, spec.Version, spec.FirstInterval = epoch, epoch, 98+4*uint32(epoch)
		c.applyChange(&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(spec)}})
	}
	c.publishIntervals(101, sealedEnd)
	c.applyChange(&rpc.ApplyRequest{HistoryPolicy: &rpc.HistoryPolicy{SegmentLength: 196}})
	c.publishAtCutoff(783)
	c.publishAtCutoff(802)
	var name string
	c.waitForStorage(0, func(s *rpc.StorageStatus) bool { return s.SegmentCount >= 3 })
	c.waitForStatus(0, func(*rpc.GetStatusResponse) bool {
		name = c.findRosterSegment()
		return name != ""
	})
	c.damageEverywhere(name)
	checkRefusal(t, c.newAPIClient(0).ExportTotals(t.Context(), c.newQuery(sealedEnd), "jsonl", io.Discard), name)
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	for _, err := range c.newAPIClient(0).FollowFeed(ctx, client.FeedOptions{Included: true, OnRetry: cancel}) {
		cancel(err) // The cause stays that of OnRetry, if that was called.
		break
	}
	checkRefusal(t, context.Cause(ctx), name)
}
