package consensus

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// After a failed fsync on ext4, a restarted process reads pages that are not on the disk.
// The node must not build on them, because a later power loss erases them.
func TestRestartAfterFailedSyncDependsOnNoUnsyncedPage(t *testing.T) {
	t.Parallel()
	for _, fileName := range []string{".log", ".sst", "MANIFEST"} {
		for _, laterKeyCount := range []int{0, 5} {
			t.Run(fmt.Sprintf("%s,later_key_count=%d", fileName, laterKeyCount), func(t *testing.T) {
				c := newCluster(t, 1)
				n := c.nodes[0]
				var isFailing, hasExited atomic.Bool
				disk := injectFaults(n, func(op errorfs.Op) error {
					if hasExited.Load() {
						// The failed database is never closed, and would retry its flush in its successor's files.
						select {}
					}
					if isFailing.Load() && isSync(op) && strings.Contains(op.Path, fileName) {
						return syscall.EIO
					}
					return nil
				})
				c.bootstrapAndStart()
				c.writeKeys(n, 0, 10)
				isFailing.Store(true)
				if fileName == ".log" {
					_, _ = n.Propose(t.Context(), makeCommand(0)) // It adds no key, whether or not it commits.
				} else {
					_ = n.database.mutate(n.database.pebble.Flush) // Run returns the error.
				}
				if c.waitForExit(n) == nil {
					t.Fatal("the node survived a failed fsync")
				}

				// The process has exited, so its lock is gone, but its unsynced writes are readable.
				hasExited.Store(true)
				n.config.Host.FS = ignoreLocks{disk}
				c.startNodes(n)
				c.writeKeys(n, 10, 10+laterKeyCount)
				c.requireKeys(10 + laterKeyCount)
				afterPowerLoss := crashDisk(disk, 0)
				c.stopNodes(n)
				n.config.Host.FS = afterPowerLoss
				c.startNodes(n)
				c.requireKeys(10 + laterKeyCount)
			})
		}
	}
}

type ignoreLocks struct{ vfs.FS }

func (ignoreLocks) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
