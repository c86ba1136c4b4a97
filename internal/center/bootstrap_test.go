package center

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/center/backup"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// bootstrapAgain replaces the center by an empty one with a longer log and more changes.
func (c *cluster) bootstrapAgain() {
	lastIndex := c.waitForStatus(0, (*rpc.GetStatusResponse).GetReady).AppliedIndex
	c.destroyCenter()
	c.bootstrap()
	for number := range lastIndex {
		c.applyChange(newTokenChange("token-" + strconv.FormatUint(number, 10)))
	}
}

func TestBackupOfASecondBootstrapReplacesNoBackup(t *testing.T) {
	t.Parallel()
	c := newPublishingCluster(t)
	directory, incompleteDirectory, file := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "center.backup")
	paths := []string{directory, incompleteDirectory, file}
	for _, path := range paths {
		schemetest.Must(c.writeBackup(path))
	}
	snapshotPath := filepath.Join(incompleteDirectory, backup.SnapshotName)
	schemetest.Must(0, os.Rename(snapshotPath, snapshotPath+".incomplete"))
	c.bootstrapAgain()
	for _, path := range paths {
		schemetest.Must(c.writeBackup(path))
		previousPaths := schemetest.Must(filepath.Glob(path + "/previous-*"))
		if previousPaths = append(previousPaths, schemetest.Must(filepath.Glob(path+".previous-*"))...); len(
			previousPaths) != 1 {
			t.Fatalf("the earlier backups of %s are %v, expected one", path, previousPaths)
		}
		if _, manifest, err := backup.ReadManifest(previousPaths[0]); manifest.Lineage.OutcomeCount != 1 {
			t.Errorf("%s has %+v and the error %v, expected one outcome", previousPaths[0], manifest, err)
		}
	}
	c.destroyCenter()
	_, err := restore.Run(c.configs[0], c.newHost(), directory, restore.Options{Stopped: c.newHost().Now()})
	if err == nil || !strings.Contains(err.Error(), "previous-") {
		t.Errorf("the restore of the empty center returned %v, expected the name of the earlier backup", err)
	}
}

// The request has no checksum, as if the node had compacted the archive's last entry.
func TestSecondBootstrapRefusesTheArchiveAndTheFogNodesOfTheFirst(t *testing.T) {
	t.Parallel()
	c := newPublishingCluster(t)
	readLog := func(request *rpc.ReadLogRequest) (*rpc.ReadLogResponse, error) {
		operator := rpcgrpc.NewArchiveClient(c.dialNode(0, pki.Identity{Role: pki.RoleOperator}))
		return retryUnavailable(t,
			func() (*rpc.ReadLogResponse, error) { return operator.ReadLog(t.Context(), request) })
	}
	first := schemetest.Must(readLog(&rpc.ReadLogRequest{}))
	if id := schemetest.Must(c.registerAtFirstNode(0, 0)).BootstrapId; id == 0 || id != first.BootstrapId {
		t.Fatalf("a fog node got the bootstrap ID %x, expected the archive's %x, and not 0", id, first.BootstrapId)
	}
	c.bootstrapAgain()

	fogNode := rpcgrpc.NewCenterClient(c.dialNode(0, pki.Identity{Role: pki.RoleFog}))
	before := c.waitForStatus(0, (*rpc.GetStatusResponse).GetReady).AppliedIndex
	const retryCount = 20
	for range retryCount {
		if _, err := fogNode.Exchange(t.Context(), &rpc.ExchangeRequest{Version: centertest.FogVersion}); err == nil {
			t.Fatal("the empty center has registered a fog node")
		}
	}
	if after := c.waitForStatus(0, (*rpc.GetStatusResponse).GetReady).AppliedIndex; after >= before+retryCount {
		t.Errorf("the requests of an unknown fog node raised the log index from %d to %d", before, after)
	}

	c.applyChange(&rpc.ApplyRequest{FogNodes: centertest.NewFogNodes(3)})
	for _, id := range []uint64{first.BootstrapId, 0} {
		_, logErr := readLog(&rpc.ReadLogRequest{Cluster: first.Cluster, AfterIndex: 2, BootstrapId: id})
		_, fogErr := c.newRotatingExchange()(0, &rpc.ExchangeRequest{Version: centertest.FogVersion, BootstrapId: &id})
		if status.Code(logErr) != codes.FailedPrecondition || status.Code(fogErr) != codes.FailedPrecondition {
			t.Errorf("with the bootstrap ID %x, the archive got %v and the fog node %v, expected FailedPrecondition",
				id, logErr, fogErr)
		}
	}
}

func TestArchiveFollowsACenterFromBeforeItsFirstChange(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for _, nodeConfig := range c.configs {
		schemetest.Must(0, Bootstrap(nodeConfig, c.newHost()))
	}
	c.startNodes(0, 1, 2)
	c.startArchive(t.TempDir())
	c.waitForArchive()
	c.applyToken()
}
