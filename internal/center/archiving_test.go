package center

import (
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/archive"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// startArchive runs an archive in directory until stop is called or the test ends.
func (c *cluster) startArchive(directory string) (stop func()) {
	operator := &config.Operator{
		Deployment: c.Deployment, TLS: pkitest.IssueFiles(c.tb, c.ca, pki.Identity{Role: pki.RoleOperator}),
		Centers: []string{c.configs[0].RPCListen},
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() {
		done <- archive.Run(ctx, archive.Config{
			Directory: directory, SnapshotCount: archive.DefaultSnapshotCount, Host: host.System(),
			Logger: slog.New(slog.DiscardHandler), LoadOperator: func() (*config.Operator, error) {
				return operator,
					nil
			},
		})
	}()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			c.tb.Errorf("archive: %v", err)
		}
	})
	c.tb.Cleanup(stop)
	return stop
}

func (c *cluster) waitForArchive() {
	for node := range clusterSize {
		c.waitForStatus(node, func(s *rpc.GetStatusResponse) bool {
			return s.Ready && s.Recovery.GetHasArchive() && s.ArchivedIndex >= s.AppliedIndex
		})
	}
}

func newArchivedCluster(t *testing.T) (c *cluster, directory string, stopArchive func()) {
	t.Parallel()
	c, directory = newPublishingCluster(t), t.TempDir()
	stopArchive = c.startArchive(directory)
	c.waitForArchive()
	return c, directory, stopArchive
}

func newTokenChange(name string) *rpc.ApplyRequest {
	return &rpc.ApplyRequest{Tokens: []*rpc.Token{{Name: name, Hash: api.HashToken(name), Scopes: api.ListScopes()}}}
}

func hasToken(tokens []*rpc.Token, name string) bool {
	return slices.ContainsFunc(tokens, func(token *rpc.Token) bool { return token.Name == name })
}

func (c *cluster) destroyCenter() {
	c.stopNodes()
	c.eraseDisks(0, 1, 2)
}

func TestChangesWaitForTheArchiveAndTotalsDoNot(t *testing.T) {
	c, directory, stopArchive := newArchivedCluster(t)
	stopArchive()
	c.publishAtCutoff(101)
	_, err := rpcgrpc.ApplyParts(t.Context(), c.admins[0], newTokenChange("refused"))
	if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "--without-archive") {
		t.Errorf("a change returned %v, expected Unavailable with the way around", err)
	}
	if _, err := rpcgrpc.ApplyParts(t.Context(), c.admins[0]); status.Code(err) != codes.Unavailable {
		t.Errorf("the confirmation of earlier changes returned %v, expected Unavailable", err)
	}
	schemetest.Must(rpcgrpc.ApplyParts(rpcgrpc.SkipArchive(t.Context()), c.admins[0], newTokenChange("urgent")))
	tokens := schemetest.Must(c.admins[0].ListTokens(t.Context(), &rpc.ListTokensRequest{})).Tokens
	if hasToken(tokens, "refused") || !hasToken(tokens, "urgent") {
		t.Errorf("the tokens are %v, expected urgent and not refused", tokens)
	}
	if page := c.fetchMetrics(0); !strings.Contains(page, metricPrefix+"archive_expected 1") ||
		strings.Contains(page, metricPrefix+"archive_lag_seconds 0\n") {
		t.Errorf("the metrics show no lag:\n%s", page)
	}

	// The archive resumes, and the node that it reads from is lost.
	stopArchive = c.startArchive(directory)
	c.waitForArchive()
	expected := c.listTotals(1, 102)
	c.stops[0]()
	schemetest.Must(retryUnavailable(t, func() (*rpc.ApplyResponse, error) {
		return rpcgrpc.ApplyParts(t.Context(), c.admins[2], newTokenChange("last"))
	}))
	stopArchive()
	c.destroyCenter()
	result := schemetest.Must(restore.Run(c.configs[0], c.newHost(), directory, restore.Options{KeepsTokens: true}))
	if tokens := result.State.Tokens; !hasToken(tokens, "urgent") || !hasToken(tokens, "last") {
		t.Errorf("the restored tokens are %v, expected urgent and last", tokens)
	}
	c.startNodes(0, 1, 2)
	if diff := cmp.Diff(expected, c.listTotals(1, 102)); diff != "" {
		t.Errorf("totals after the restore (-expected +actual):\n%s", diff)
	}
}

func TestChangesOfMembersAndBackupsWaitForTheArchive(t *testing.T) {
	c, _, stopArchive := newArchivedCluster(t)
	stopArchive()
	ctx, node := t.Context(), c.admins[0]
	_, addErr := node.AddCenterNode(ctx, &rpc.AddCenterNodeRequest{Node: 3, RpcAddress: "127.0.0.1:1"})
	_, removeErr := node.RemoveCenterNode(ctx, &rpc.RemoveCenterNodeRequest{Node: 2})
	_, confirmErr := node.ConfirmBackup(ctx, &rpc.ConfirmBackupRequest{})
	for index, err := range []error{addErr, removeErr, confirmErr} {
		if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "--without-archive") {
			t.Errorf("call %d returned %v, expected Unavailable with the way around", index, err)
		}
	}
	if members := schemetest.Must(node.GetStatus(ctx, &rpc.GetStatusRequest{})).CenterNodes; len(members) != 3 ||
		members[2].Node != 2 {
		t.Errorf("the members are %v, expected no change", members)
	}
	schemetest.Must(c.writeBackup(t.TempDir()))
	schemetest.Must(node.ConfirmBackup(rpcgrpc.SkipArchive(ctx), &rpc.ConfirmBackupRequest{}))
}

func TestSecondRestoreAcceptsAFogNodeOfTheFirstUnderAFastClock(t *testing.T) {
	c, directory, stopArchive := newArchivedCluster(t)
	stopArchive()
	restoreAt := func(interval uint32) {
		c.destroyCenter()
		c.setClock(interval, 0)
		schemetest.Must(restore.Run(c.configs[0], c.newHost(), directory, restore.Options{}))
		c.startNodes(0, 1, 2)
	}
	restoreAt(105)
	firstHistory := schemetest.Must(c.registerAtFirstNode(0, 0)).History
	restoreAt(102)
	c.setClock(106, 0)
	schemetest.Must(c.registerAtFirstNode(0, firstHistory))
	c.stopNodes()
	c.startNodes(0, 1, 2)
	if response, err := c.registerAtFirstNode(1, firstHistory); err != nil || response.History <= firstHistory {
		t.Errorf("the registration returned %v and %v, expected a history above %d", response, err, firstHistory)
	}
}

func TestArchiveStopsASupersededCenter(t *testing.T) {
	c, directory, stopArchive := newArchivedCluster(t)
	oldDirectories, _ := c.restoreElsewhere(t)
	c.startNodes(0, 1, 2)
	c.waitForArchive()
	c.applyChange(newTokenChange("restored"))

	c.stopNodes()
	for node, path := range oldDirectories {
		c.configs[node].DataDirectory = path
	}
	c.startNodes(0, 1, 2)
	for node := range clusterSize {
		c.waitForStatus(node, func(s *rpc.GetStatusResponse) bool {
			return s.Leader != nil && s.SupersedingHistory != 0 && !s.Ready
		})
	}
	stopArchive()
	c.stopNodes()
	c.startNodes(0, 1, 2)
	c.waitForStatus(0, func(s *rpc.GetStatusResponse) bool { return s.Leader != nil && s.SupersedingHistory != 0 })
	if _, err := c.newAPIClient(0).GetInfo(t.Context()); err == nil {
		t.Error("the superseded center answers a query")
	}
	c.configs[0].DataDirectory = t.TempDir()
	result := schemetest.Must(restore.Run(c.configs[0], c.newHost(), directory, restore.Options{}))
	if !hasToken(result.RevokedTokens, "restored") {
		t.Errorf("the archive has the tokens %v, expected those of the restored center", result.RevokedTokens)
	}
}

func TestArchiveDoesNotFollowASecondBootstrap(t *testing.T) {
	c, directory, _ := newArchivedCluster(t)
	c.destroyCenter()
	c.bootstrap()
	for _, name := range strings.Split("abcdefghijklmnopqrstuvwxyz", "") {
		c.applyChange(newTokenChange(name))
	}
	c.configs[0].DataDirectory = t.TempDir()
	result := schemetest.Must(restore.Run(c.configs[0], c.newHost(), directory, restore.Options{}))
	if result.State.CountOutcomes() != 1 || len(result.RevokedTokens) != 1 {
		t.Errorf("the archive has %d outcomes and the tokens %v, expected only those of the first center",
			result.State.CountOutcomes(), result.RevokedTokens)
	}
	if s := c.waitForStatus(1, (*rpc.GetStatusResponse).GetReady); s.Recovery.GetHasArchive() {
		t.Error("the second center relies on an archive that does not follow it")
	}
}

func damageFile(t *testing.T, pattern string) {
	t.Helper()
	path := slices.Max(schemetest.Must(filepath.Glob(pattern)))
	content := schemetest.Must(os.ReadFile(path))
	content[len(content)-30] ^= 1
	schemetest.Must(0, os.WriteFile(path, content, 0o600))
}

func TestDamagedArchiveIsRepairedOrRefused(t *testing.T) {
	c, directory, stopArchive := newArchivedCluster(t)
	c.publishAtCutoff(101)
	c.applyChange(newTokenChange("damaged"))
	stopArchive()
	damageFile(t, directory+"/*/*.log")
	runRestore := func(options restore.Options) (*restore.Result, error) {
		nodeConfig := *c.configs[0]
		nodeConfig.DataDirectory = t.TempDir()
		return restore.Run(&nodeConfig, c.newHost(), directory, options)
	}
	_, err := runRestore(restore.Options{})
	if err == nil || !strings.Contains(err.Error(), "is damaged") ||
		restore.WriteListing(io.Discard, directory) == nil {
		t.Fatalf("the restore returned %v, expected it and the listing to report the damage", err)
	}
	firstIndex := schemetest.Must(archive.ReadCatalog(directory)).Generations[0].SnapshotIndexes[0]
	result := schemetest.Must(runRestore(restore.Options{UntilIndex: firstIndex}))
	if result.SalvagedCount != 1 || len(result.Warnings) != 1 {
		t.Errorf("the result is %+v, expected the later outcome and a warning", result)
	}

	stopArchive = c.startArchive(directory)
	c.applyChange(newTokenChange("repaired"))
	stopArchive()
	damageFile(t, directory+"/*/*.backup")
	result = schemetest.Must(runRestore(restore.Options{}))
	if tokens := result.RevokedTokens; !hasToken(tokens, "damaged") || !hasToken(tokens, "repaired") ||
		len(result.Warnings) != 1 {
		t.Errorf("the result is %+v, expected both tokens from the earlier snapshot, and a warning", result)
	}
	schemetest.Must(0, os.Remove(slices.Min(schemetest.Must(filepath.Glob(directory+"/*/*.log")))))
	if result, err = runRestore(restore.Options{UntilIndex: firstIndex}); err != nil || len(result.Warnings) != 1 {
		t.Errorf("before a gap and a damaged snapshot, the restore returned %+v and %v, expected a warning", result,
			err)
	}
}

func TestUntilKeepsTheRostersAndOutcomesOfLaterGenerations(t *testing.T) {
	c, directory, stopArchive := newArchivedCluster(t)
	untilIndex := c.waitForStatus(0, (*rpc.GetStatusResponse).GetReady).ArchivedIndex
	c.applyChange(&rpc.ApplyRequest{SiteChanges: []*rpc.SiteChange{{Name: "wrong"}}})
	c.destroyCenter()
	schemetest.Must(restore.Run(c.configs[0], c.newHost(), directory, restore.Options{}))
	c.startNodes(0, 1, 2)
	next := centertest.NewSpec(0, 10)
	next.Epoch, next.Version, next.FirstInterval = 2, 2, 110
	c.applyChange(&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(next)}})
	c.RegisterNodes(0, 1, 2)
	c.LeadMesh(0, 0, 1, 2)
	c.publishAtCutoff(102)
	c.waitForArchive()
	stopArchive()
	c.destroyCenter()

	result := schemetest.Must(restore.Run(c.configs[0], c.newHost(), directory,
		restore.Options{UntilIndex: untilIndex}))
	group := result.State.GetGroup(0)
	if epoch := group.GetLatestRoster().Epoch; epoch != 2 || result.SalvagedCount != 1 || len(result.Warnings) > 0 {
		t.Errorf("the epoch is %d and the result %+v, expected 2 and one salvaged outcome", epoch, result)
	}
	if name := site.BuildHistory(result.State.ListSiteChanges(group)).FindSite(103).Name; name != "n0" {
		t.Errorf("the name is %q, expected the change undone", name)
	}
}

func TestDrillTakesOverNoFogNodeAndNoArchive(t *testing.T) {
	c, directory, _ := newArchivedCluster(t)
	expected := c.listTotals(0, 101)
	c.stopNodes()
	var productionDirectories []string
	for _, nodeConfig := range c.configs {
		productionDirectories = append(productionDirectories, nodeConfig.DataDirectory)
		nodeConfig.DataDirectory = t.TempDir()
	}
	t.Cleanup(c.stopNodes)
	schemetest.Must(restore.Run(c.configs[0], c.newHost(), directory, restore.Options{IsDrill: true}))
	c.startNodes(0, 1, 2)
	c.applyToken()
	if diff := cmp.Diff(expected, c.listTotals(1, 101)); diff != "" {
		t.Errorf("totals of the drill (-expected +actual):\n%s", diff)
	}
	if _, err := c.registerAtFirstNode(0, 0); status.Code(err) != codes.FailedPrecondition {
		t.Errorf("the registration of a fog node returned %v, expected FailedPrecondition", err)
	}
	operator := rpcgrpc.NewArchiveClient(c.dialNode(0, pki.Identity{Role: pki.RoleOperator}))
	if _, err := operator.ReadLog(t.Context(), &rpc.ReadLogRequest{}); status.Code(err) != codes.FailedPrecondition {
		t.Errorf("ReadLog returned %v, expected FailedPrecondition", err)
	}

	c.stopNodes()
	for node, path := range productionDirectories {
		c.configs[node].DataDirectory = path
	}
	c.startNodes(0, 1, 2)
	c.applyChange(newTokenChange("production"))
	c.publishAtCutoff(101)
}
