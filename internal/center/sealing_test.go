package center

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/backup"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// sealedEnd follows the last interval of newSealedCluster, whose segments end 12 intervals earlier.
const sealedEnd = 120

// answers is what a node says about the intervals below sealedEnd.
type answers struct {
	Totals, Feed []client.Total
	Rollups      []client.Rollup
}

// newSealedCluster returns a center with two segments, and its answers before it had any.
func newSealedCluster(t *testing.T) (*cluster, answers) {
	t.Parallel()
	c := newPublishingCluster(t)
	c.applyChange(&rpc.ApplyRequest{HistoryPolicy: &rpc.HistoryPolicy{SegmentLength: 400}})
	c.publishIntervals(101, sealedEnd)
	expected := c.fetchAnswers(0)
	c.applyChange(&rpc.ApplyRequest{HistoryPolicy: &rpc.HistoryPolicy{SegmentLength: 4}})
	c.waitForSegments(2, 0, 1, 2)
	return c, expected
}

func (c *cluster) publishIntervals(from, to uint32) {
	c.setClock(to-1, c.Deployment.Timing.Cutoff)
	for interval := from; interval < to; interval++ {
		c.PublishInterval(0, 0, interval, schemetest.NewSlotRange(1, 10))
	}
}

// waitForStorage waits until the storage of node, which has caught up, satisfies condition.
func (c *cluster) waitForStorage(node int, condition func(*rpc.StorageStatus) bool) *rpc.GetStatusResponse {
	return c.waitForStatus(node, func(s *rpc.GetStatusResponse) bool {
		return s.Ready && slices.ContainsFunc(s.History.Nodes, func(storage *rpc.StorageStatus) bool {
			return storage.Node == uint32(node) && storage.IsCurrent && condition(storage)
		})
	})
}

func (c *cluster) waitForSegments(count uint32, nodes ...int) {
	for _, node := range nodes {
		c.waitForStorage(node, func(s *rpc.StorageStatus) bool {
			return s.SegmentCount == count &&
				s.MissingSegmentCount == 0
		})
	}
}

func (c *cluster) fetchAnswers(node int) (a answers) {
	a.Totals = c.listTotals(node, sealedEnd)
	apiClient, query := c.newAPIClient(node), c.newQuery(sealedEnd)
	query.Included, query.GroupBy, query.Period = false, "feeder", "hour"
	a.Rollups = apitest.CollectRows(c.tb, apiClient.ListRollups(c.tb.Context(), query))
	for batch, err := range apiClient.FollowFeed(c.tb.Context(), client.FeedOptions{Included: true}) {
		a.Feed = schemetest.Must(batch, err).Totals[:len(a.Totals)]
		break
	}
	return a
}

func (c *cluster) checkAnswers(expected answers, nodes ...int) {
	c.tb.Helper()
	for _, node := range nodes {
		if diff := cmp.Diff(expected, c.fetchAnswers(node)); diff != "" {
			c.tb.Errorf("node %d (-expected +actual):\n%s", node, diff)
		}
	}
}

func listSegmentFiles(parent string) []string {
	return schemetest.Must(filepath.Glob(filepath.Join(parent, segment.DirectoryName, "*")))
}

func damageSegment(path string) {
	content := schemetest.Must(os.ReadFile(path))
	content[100] ^= 1
	schemetest.Must(0, atomicfile.Write(path, content, 0o600))
}

func TestNodesFetchAndRepairTheirSegments(t *testing.T) {
	c, expected := newSealedCluster(t)
	c.checkAnswers(expected, 0, 1, 2)

	c.stops[1]()
	c.eraseDisks(1)
	c.startNodes(1)
	c.waitForSegments(2, 1)
	c.checkAnswers(expected, 1)

	// No query reads the damaged file, so the scrub at the start must find it.
	c.stops[2]()
	path := listSegmentFiles(c.configs[2].DataDirectory)[0]
	original := schemetest.Must(os.ReadFile(path))
	damageSegment(path)
	c.startNodes(2)
	c.waitForStatus(2, func(*rpc.GetStatusResponse) bool {
		return bytes.Equal(schemetest.Must(os.ReadFile(path)),
			original)
	})
	c.waitForSegments(2, 2)
	c.checkAnswers(expected, 2)
}

func TestCenterWithoutASegmentPublishesAndGetsItFromTheArchive(t *testing.T) {
	c, expected := newSealedCluster(t)
	directory := t.TempDir()
	stopArchive := c.startArchive(directory)
	c.waitForArchive()
	stopArchive()
	for _, nodeConfig := range c.configs {
		schemetest.Must(0, os.Rename(filepath.Join(nodeConfig.DataDirectory, segment.DirectoryName),
			filepath.Join(nodeConfig.DataDirectory, "lost")))
	}
	for node := range clusterSize {
		status := c.waitForStorage(node, func(s *rpc.StorageStatus) bool { return s.UnavailableSegmentCount == 2 })
		if status.FindingCounts["missing_segments"] == 0 {
			t.Errorf("node %d has the findings %v, expected missing_segments", node, status.FindingCounts)
		}
	}
	err := c.newAPIClient(0).ExportTotals(t.Context(), c.newQuery(sealedEnd), "jsonl", io.Discard)
	if refusal, _ := errors.AsType[*client.Error](err); refusal == nil ||
		refusal.StatusCode != http.StatusServiceUnavailable || !strings.Contains(refusal.Message, "lacks segment") {
		t.Errorf("a query returned %v, expected status 503", err)
	}
	// A fog node that is far behind still publishes, and its copies resume after the lost ones.
	c.publishAtCutoff(sealedEnd)
	request := c.NewRequest(0, 0, &rpc.GetFrozen{Interval: 101})
	request.CopyCursor, request.CopyInventory = &rpc.CopyCursor{}, &rpc.CopyInventory{LatestInterval: sealedEnd}
	if response := schemetest.Must(c.Exchange(0, request)); response.Results[0].Frozen != nil ||
		response.CopyPage.GetNextCursor().GetSequence() < 8 || len(response.MissingCopies.GetCopies()) < 12 {
		t.Errorf("the response is %v, expected no frozen set, and the later copies", response)
	}

	c.startArchive(directory)
	c.waitForSegments(3, 0, 1, 2)
	c.checkAnswers(expected, 0, 1, 2)
}

func TestRestoreBuildsTheSegmentsThatFollowItsSnapshot(t *testing.T) {
	c, expected := newSealedCluster(t)
	directory := t.TempDir()
	stopArchive := c.startArchive(directory)
	c.waitForArchive()
	untilIndex := c.waitForStatus(0, func(*rpc.GetStatusResponse) bool { return true }).AppliedIndex
	snapshotFiles := listSegmentFiles(directory)
	c.publishIntervals(sealedEnd, sealedEnd+16)
	c.waitForSegments(6, 0, 1, 2)
	c.waitForArchive()
	stopArchive()
	for _, path := range listSegmentFiles(directory) {
		if !slices.Contains(snapshotFiles, path) {
			schemetest.Must(0, os.Remove(path))
		}
	}
	if files := listSegmentFiles(directory); len(files) != 2 {
		t.Fatalf("the archive has %q, expected the 2 segments of its snapshot", files)
	}
	later := c.listTotals(0, sealedEnd+16)
	// With an earlier index, the later outcomes are salvaged from the segments of a scratch database.
	for _, options := range []restore.Options{{}, {UntilIndex: untilIndex}} {
		c.destroyCenter()
		if result := schemetest.Must(restore.Run(c.configs[0], c.newHost(), directory,
			options)); result.Warnings != nil {
			t.Errorf("the restore warns: %q", result.Warnings)
		}
		c.startNodes(0, 1, 2)
		stopArchive := c.startArchive(t.TempDir()) // The salvaged outcomes are sealed only with an archive.
		c.waitForSegments(6, 0, 1, 2)
		stopArchive()
		schemetest.Must(retryUnavailable(t, func() (*rpc.ApplyResponse, error) {
			return rpcgrpc.ApplyParts(rpcgrpc.SkipArchive(t.Context()), c.admins[0], newTokenChange(c.token))
		}))
		c.checkAnswers(expected, 2)
		if diff := cmp.Diff(later, c.listTotals(1, sealedEnd+16)); diff != "" {
			t.Errorf("totals after a restore with %+v (-expected +actual):\n%s", options, diff)
		}
	}
}

func (c *cluster) writeBackup(path string) (backup.Result, error) {
	ctx := c.tb.Context()
	center := backup.Center{WriteSnapshot: func(path string) error {
		return atomicfile.Stream(path, 0o600,
			func(output io.Writer) error { return rpcgrpc.DownloadBackup(ctx, c.admins[0], output) })
	}}
	for node := range uint32(clusterSize) {
		center.Sources = append(center.Sources,
			segment.NewRemoteSource(ctx, c.dialNode(node, pki.Identity{Role: pki.RoleOperator})))
	}
	return backup.Write(path, center)
}

func TestBackupsCarryTheSegments(t *testing.T) {
	c, expected := newSealedCluster(t)
	directory, file := filepath.Join(t.TempDir(), "daily"), filepath.Join(t.TempDir(), "center.backup")
	_, err := schemetest.Must(c.admins[0].Backup(t.Context(), &rpc.BackupRequest{})).Recv()
	if err == nil || !strings.Contains(err.Error(), "upgrade the program") {
		t.Errorf("the previous release's request for a backup returned %v, expected a refusal", err)
	}
	schemetest.Must(c.writeBackup(directory + "/"))
	c.publishIntervals(sealedEnd, sealedEnd+4)
	c.waitForSegments(3, 0, 1, 2)
	damageSegment(listSegmentFiles(c.configs[0].DataDirectory)[0])
	for path, copiedCount := range map[string]int{directory: 1, file: 3} {
		if result := schemetest.Must(c.writeBackup(path)); result != (backup.Result{SegmentCount: 3,
			CopiedCount: copiedCount}) {
			t.Errorf("a backup to %s returned %+v, expected %d copied segments", path, result, copiedCount)
		}
	}
	// A backup that lacks a segment must not replace one that has it.
	for _, nodeConfig := range c.configs {
		schemetest.Must(0, os.Rename(filepath.Join(nodeConfig.DataDirectory, segment.DirectoryName),
			filepath.Join(nodeConfig.DataDirectory, "lost")))
	}
	if _, err := c.writeBackup(file); !errors.Is(err, backup.ErrIncomplete) {
		t.Errorf("a backup without segments returned %v, expected ErrIncomplete", err)
	}
	restoreFrom := func(path string) *restore.Result {
		c.destroyCenter()
		return schemetest.Must(restore.Run(c.configs[0], c.newHost(), path,
			restore.Options{Stopped: c.newHost().Now()}))
	}
	if result := restoreFrom(file + ".incomplete"); len(result.Warnings) != 1 {
		t.Errorf("the restore of an incomplete backup has the warnings %q, expected one", result.Warnings)
	}
	for _, path := range []string{directory, file} {
		if result := restoreFrom(path); result.Warnings != nil {
			t.Errorf("the restore of %s warns: %q", path, result.Warnings)
		}
		c.startNodes(0, 1, 2)
		c.waitForSegments(3, 0, 1, 2)
		c.applyToken()
		c.checkAnswers(expected, 1)
	}
}

func TestSealedRostersSurviveARestoreAndARevocation(t *testing.T) {
	c, directory, stopArchive := newArchivedCluster(t)
	signEpoch := func(epoch uint16, firstInterval uint32) *rpc.ApplyRequest {
		spec := centertest.NewSpec(0, 10+int(epoch))
		spec.Epoch, spec.Version, spec.FirstInterval, spec.Members = epoch, epoch, firstInterval, spec.Members[epoch:]
		return &rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(spec)}}
	}
	c.applyChange(signEpoch(2, 106), signEpoch(3, 110), signEpoch(4, 114))
	c.publishIntervals(101, sealedEnd)
	expected := c.fetchAnswers(0)
	// The first two epochs are due once a week after the start of the third is sealed.
	c.applyChange(&rpc.ApplyRequest{HistoryPolicy: &rpc.HistoryPolicy{SegmentLength: 196}})
	c.publishAtCutoff(783)
	c.publishAtCutoff(802)
	c.waitForStorage(0, func(s *rpc.StorageStatus) bool { return s.SegmentCount >= 3 })
	c.waitForArchive()
	stopArchive()
	c.destroyCenter()
	result := schemetest.Must(restore.Run(c.configs[0], c.newHost(), directory, restore.Options{KeepsTokens: true}))
	if !result.State.GetSegmentState().HasSealedRosters || result.Warnings != nil {
		t.Fatalf("the restore has the state %v and the warnings %q, expected sealed rosters",
			result.State.GetSegmentState(), result.Warnings)
	}
	c.startNodes(0, 1, 2)
	c.startArchive(directory)
	c.waitForStorage(1, func(s *rpc.StorageStatus) bool { return s.SegmentCount >= 3 && s.MissingSegmentCount == 0 })
	c.checkAnswers(expected, 1)

	c.ReplaceCertificate()
	c.applyChange(signEpoch(2, 810))
	c.checkAnswers(expected, 0, 1)
}

func TestRetentionDeletesFilesAndARestoreRepeatsOrUndoesIt(t *testing.T) {
	c, original := newSealedCluster(t)
	directory := t.TempDir()
	stopArchive := c.startArchive(directory)
	c.waitForArchive()
	untilIndex := c.waitForStatus(0, func(*rpc.GetStatusResponse) bool { return true }).AppliedIndex
	oldFiles := listSegmentFiles(c.configs[0].DataDirectory)
	c.applyChange(&rpc.ApplyRequest{
		HistoryPolicy: &rpc.HistoryPolicy{SegmentLength: 4, OutcomeRetention: 686, MeterListRetention: 678},
	})
	c.publishAtCutoff(790)
	checkRetention := func(node int) {
		t.Helper()
		c.waitForStatus(node, func(s *rpc.GetStatusResponse) bool {
			return s.History.OutcomesDeletedBefore == 104 && s.History.MeterListsDeletedBefore == 112
		})
		c.waitForSegments(4, node)
		apiClient, query := c.newAPIClient(node), c.newQuery(sealedEnd)
		query.From = c.Deployment.Timing.StartTime(104)
		err := apiClient.ExportTotals(t.Context(), query, "jsonl", io.Discard)
		if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.Code != "history_deleted" {
			t.Errorf("a query of deleted lists returned %v, expected history_deleted", err)
		}
		expected := slices.Clone(original.Feed[4:])
		for index := range expected[:8] {
			expected[index].Included, expected[index].IncludedSalt, expected[index].MissingMeters = nil, "", nil
		}
		for batch, err := range apiClient.FollowFeed(t.Context(), client.FeedOptions{Included: true}) {
			if diff := cmp.Diff(expected, schemetest.Must(batch, err).Totals[:len(expected)]); diff != "" {
				t.Errorf("the feed of node %d (-expected +actual):\n%s", node, diff)
			}
			break
		}
	}
	checkRetention(0)
	c.waitForStatus(0, func(*rpc.GetStatusResponse) bool {
		return !slices.ContainsFunc(listSegmentFiles(c.configs[0].DataDirectory),
			func(path string) bool { return slices.Contains(oldFiles, path) })
	})
	c.waitForArchive()
	stopArchive()

	c.destroyCenter()
	schemetest.Must(restore.Run(c.configs[0], c.newHost(), directory, restore.Options{KeepsTokens: true}))
	c.startNodes(0, 1, 2)
	checkRetention(1)

	c.destroyCenter()
	schemetest.Must(restore.Run(c.configs[0], c.newHost(), directory, restore.Options{UntilIndex: untilIndex}))
	c.startNodes(0, 1, 2)
	schemetest.Must(retryUnavailable(t, func() (*rpc.ApplyResponse, error) {
		return rpcgrpc.ApplyParts(rpcgrpc.SkipArchive(t.Context()), c.admins[0], newTokenChange(c.token))
	}))
	c.startArchive(t.TempDir())
	c.waitForSegments(5, 2)
	c.checkAnswers(original, 2)
}
