package center

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// laterEnd follows the intervals that publishLaterSegments adds. Four of its six segments are new.
const laterEnd = sealedEnd + 16

func (c *cluster) publishLaterSegments() {
	c.publishIntervals(sealedEnd, laterEnd)
	c.waitForSegments(6, 0, 1, 2)
}

// eraseDatabase leaves only the segments of a stopped node.
func (c *cluster) eraseDatabase(node int) {
	directory := c.configs[node].DataDirectory
	for _, entry := range schemetest.Must(os.ReadDir(directory)) {
		if entry.Name() != segment.DirectoryName {
			schemetest.Must(0, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
}

func TestSegmentsAfterABackupOutliveItsRestoreAndAreImported(t *testing.T) {
	c, _ := newSealedCluster(t)
	file, directory := filepath.Join(t.TempDir(), "center.backup"), t.TempDir()
	schemetest.Must(c.writeBackup(file))
	c.publishLaterSegments()
	const laterSealedEnd = laterEnd - 12
	expected, options := c.listTotals(0, laterSealedEnd), restore.Options{Stopped: c.newHost().Now()}
	schemetest.Must(c.writeBackup(directory))

	// The backup has the intervals below sealedEnd, so one file has outcomes that it lacks.
	c.stopNodes()
	c.eraseDisks(0, 2)
	c.eraseDatabase(1)
	schemetest.Must(restore.Run(c.configs[0], c.newHost(), file, options))
	c.startNodes(0, 1, 2)
	status := c.waitForStorage(1, func(s *rpc.StorageStatus) bool { return s.UnlistedSegmentCount == 1 })
	if status.FindingCounts["unlisted_segments"] != 1 {
		t.Errorf("the findings are %v, expected one of unlisted_segments", status.FindingCounts)
	}
	if result := schemetest.Must(c.writeBackup(directory)); result.UnlistedCount != 4 {
		t.Errorf("the next backup returned %+v, expected it to keep the 4 later files", result)
	}

	for _, parents := range [][]string{{c.configs[1].DataDirectory}, {directory}} {
		c.stopNodes()
		c.eraseDisks(0, 2)
		c.eraseDatabase(1)
		options.SegmentParents = parents
		result := schemetest.Must(restore.Run(c.configs[0], c.newHost(), file, options))
		if result.SalvagedCount != 4 || result.Warnings != nil {
			t.Errorf("the restore with %q returned %+v, expected 4 later outcomes", parents, result)
		}
		c.startNodes(0, 1, 2)
		c.applyToken()
		if diff := cmp.Diff(expected, c.listTotals(2, laterSealedEnd)); diff != "" {
			t.Errorf("totals after the restore with %q (-expected +actual):\n%s", parents, diff)
		}
	}
}

func TestBackupOfAnotherCenterKeepsThePreviousOne(t *testing.T) {
	c, expected := newSealedCluster(t)
	directory := t.TempDir()
	for range 2 {
		if result := schemetest.Must(c.writeBackup(directory)); result.PreviousPath != "" {
			t.Errorf("a backup of the same center returned %+v, expected it to replace the earlier one", result)
		}
	}
	c.destroyCenter()
	c.bootstrap()
	previousPath := schemetest.Must(c.writeBackup(directory)).PreviousPath
	schemetest.Must(0, os.RemoveAll(filepath.Join(directory, segment.DirectoryName)))
	c.destroyCenter()
	schemetest.Must(restore.Run(c.configs[0], c.newHost(), previousPath, restore.Options{Stopped: c.newHost().Now()}))
	c.startNodes(0, 1, 2)
	c.waitForSegments(2, 0, 1, 2)
	c.applyToken()
	c.checkAnswers(expected, 1)
	if result := schemetest.Must(c.writeBackup(directory)); result.PreviousPath == "" {
		t.Errorf("after a restore, the backup returned %+v, expected it to keep the earlier one", result)
	}
}

func TestArchiveReturnsSegmentsThatFollowItsSnapshot(t *testing.T) {
	c, _ := newSealedCluster(t)
	directory := t.TempDir()
	stopArchive := c.startArchive(directory)
	c.waitForArchive()
	c.publishLaterSegments()
	expected := c.listTotals(0, laterEnd)
	stopArchive()
	c.stopNodes()
	for _, nodeConfig := range c.configs {
		schemetest.Must(0, os.RemoveAll(filepath.Join(nodeConfig.DataDirectory, segment.DirectoryName)))
	}
	c.startNodes(0, 1, 2)
	c.startArchive(directory)
	c.waitForSegments(6, 0, 1, 2)
	if diff := cmp.Diff(expected, c.listTotals(1, laterEnd)); diff != "" {
		t.Errorf("totals (-expected +actual):\n%s", diff)
	}
	schemetest.Must(c.writeBackup(filepath.Join(t.TempDir(), "center.backup")))
}

// A file in the place of the archive's segments/ fails each write there, as a full disk does.
func TestRowsStayInTheDatabaseWhileTheArchiveCannotStoreTheirSegment(t *testing.T) {
	c, _ := newSealedCluster(t)
	directory := t.TempDir()
	c.startArchive(directory)
	c.waitForArchive()
	path := filepath.Join(directory, segment.DirectoryName)
	schemetest.Must(0, os.Rename(path, path+".moved"))
	schemetest.Must(0, os.WriteFile(path, nil, 0o600))
	c.publishIntervals(sealedEnd, laterEnd)
	for node, nodeConfig := range c.configs { // Each node builds the proposed segment.
		c.waitForStatus(node, func(*rpc.GetStatusResponse) bool {
			return len(listSegmentFiles(nodeConfig.DataDirectory)) >= 3
		})
	}
	c.applyChange(newTokenChange("confirmed"))
	c.publishAtCutoff(laterEnd)
	if history := c.waitForStatus(0, (*rpc.GetStatusResponse).GetReady).History; history.SealedBefore != sealedEnd-12 {
		t.Fatalf("the history is %v, expected no new segment", history)
	}
	schemetest.Must(0, os.Remove(path))
	c.waitForSegments(7, 0, 1, 2)
}

func TestArchiveReplacesADamagedSegmentAndARestoreRebuildsOne(t *testing.T) {
	c, _ := newSealedCluster(t)
	directory := t.TempDir()
	stopArchive := c.startArchive(directory)
	c.waitForArchive()
	snapshotFiles := listSegmentFiles(directory)
	c.publishLaterSegments()
	expected := c.listTotals(0, laterEnd)
	stopArchive()
	originals := map[string][]byte{}
	for _, path := range listSegmentFiles(directory) {
		originals[path] = schemetest.Must(os.ReadFile(path))
		damageSegment(path)
	}
	stopArchive = c.startArchive(directory)
	for path, original := range originals {
		c.waitForStatus(0, func(*rpc.GetStatusResponse) bool {
			return bytes.Equal(schemetest.Must(os.ReadFile(path)), original)
		})
	}
	c.waitForArchive()
	stopArchive()

	for path := range originals {
		if !slices.Contains(snapshotFiles, path) {
			damageSegment(path)
		}
	}
	c.destroyCenter()
	schemetest.Must(restore.Run(c.configs[0], c.newHost(), directory, restore.Options{KeepsTokens: true}))
	c.startNodes(0, 1, 2)
	c.waitForSegments(6, 0, 1, 2)
	if diff := cmp.Diff(expected, c.listTotals(1, laterEnd)); diff != "" {
		t.Errorf("totals after the restore (-expected +actual):\n%s", diff)
	}
}
