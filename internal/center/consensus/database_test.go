package consensus

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// An export scans the whole history. The memory figures in docs/architecture.md rest on this limit.
func TestScanOfALongHistoryCachesAtMost32MiB(t *testing.T) {
	const historyMiB, valueSize = 128, 4 << 10
	const cacheLimit = 33 << 20 // Each shard of the cache may exceed its share by one block.
	d, err := openDatabase(newCluster(t, 1).nodes[0].config)
	requireNoError(t, err)
	defer func() { requireNoError(t, d.close()) }()
	value := make([]byte, valueSize)
	for batchIndex := range historyMiB {
		requireNoError(t, d.updateState(&rpc.RaftCheckpoint{}, pebble.NoSync, func(tx Transaction) (err error) {
			for index := 0; index < 1<<20/valueSize && err == nil; index++ {
				err = tx.Set([]byte{keyvalue.MinKeyPrefix, byte(batchIndex), byte(index)}, value)
			}
			return err
		}))
	}
	// A compaction during the scan would evict the blocks of its inputs.
	requireNoError(t, d.pebble.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	scannedSize := 0
	requireNoError(t, d.updateState(&rpc.RaftCheckpoint{}, pebble.NoSync, func(tx Transaction) error {
		return tx.Scan(nil, nil, func(_, value []byte) bool {
			scannedSize += len(value)
			return true
		})
	}))
	if size := d.pebble.Metrics().BlockCache.Size; scannedSize != historyMiB<<20 || size == 0 || size > cacheLimit {
		t.Errorf("a scan of %d bytes has cached %d, expected 1 to %d", scannedSize, size, cacheLimit)
	}
}
