package consensus

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"
)

func TestOfflineBackupReadsAReadOnlyDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.writeKeys(c.nodes[0], 0, 3)
	config, directory := c.nodes[0].config, t.TempDir()
	_, err := vfs.Clone(c.nodes[0].copyDisk(), vfs.Default, config.Directory, directory)
	requireNoError(t, err)
	lock, err := vfs.Default.Lock(vfs.Default.PathJoin(directory, "LOCK"))
	requireNoError(t, err)
	requireNoError(t, lock.Close())
	config.Directory = directory
	config.Host.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
			return unix.EROFS
		}
		return nil
	}))
	var backup bytes.Buffer
	_, err = BackupOffline(config, &keyValueMachine{}, &backup)
	requireNoError(t, err)
	if summary, err := VerifyBackup(&backup); err != nil || summary.RecordCount != 3 {
		t.Errorf("the backup has %d records and the error %v, expected 3", summary.RecordCount, err)
	}
}
