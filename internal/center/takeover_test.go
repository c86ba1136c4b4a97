package center

import (
	"errors"
	"path/filepath"
	"testing"

	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestRestoreWithoutDrillReplacesNoCenterInService(t *testing.T) {
	c, directory, _ := newArchivedCluster(t)
	file := filepath.Join(t.TempDir(), "center.backup")
	schemetest.Must(c.writeBackup(file))
	// Only the source has the addresses in service, as in a directory that an earlier drill has rewritten.
	runRestore := func(source string, isDrill bool) (*config.Center, error) {
		target := *c.configs[0]
		target.DataDirectory, target.Peers = t.TempDir(), map[uint32]string{0: "127.0.0.1:1"}
		_, err := restore.Run(&target, c.newHost(), source,
			restore.Options{Stopped: c.newHost().Now(), IsDrill: isDrill, Previous: &target})
		return &target, err
	}
	checkStart := func(target *config.Center) error { return restore.CheckFirstStart(t.Context(), target, c.newHost()) }
	for _, source := range []string{directory, file} {
		if _, err := runRestore(source, false); !errors.Is(err, restore.ErrInService) {
			t.Errorf("the restore of %s returned %v, expected ErrInService", source, err)
		}
		schemetest.Must(0, checkStart(schemetest.Must(runRestore(source, true))))
	}

	// One node is no center. The others return before the first start of one of two restored nodes.
	c.stopNodes()
	c.startNodes(2)
	c.waitForStatus(2, func(*rpc.GetStatusResponse) bool { return true })
	early, late := schemetest.Must(runRestore(file, false)), schemetest.Must(runRestore(file, false))
	schemetest.Must(0, checkStart(early))
	c.startNodes(0, 1)
	c.waitForArchive()
	schemetest.Must(0, checkStart(early))
	for _, situation := range []string{"beside the center", "after its stop"} {
		if err := checkStart(late); !errors.Is(err, restore.ErrInService) {
			t.Errorf("the start %s returned %v, expected ErrInService", situation, err)
		}
		c.stopNodes()
	}
}
