package meterinput

import (
	"fmt"
	"math"

	"fogsum.example/fogsum/meter"
)

// registerCheckpointKey is where earlier releases stored the latest register samples, from which readings follow.
const registerCheckpointKey = math.MaxUint64 - 1

// purgeRegisterCheckpoint erases those samples, because the erasure of readings does not reach them.
func purgeRegisterCheckpoint(storage meter.Storage) error {
	if storage.Get(registerCheckpointKey) == nil {
		return nil
	}
	if err := storage.Commit(meter.Entry{Key: registerCheckpointKey, Purge: true}); err != nil {
		return fmt.Errorf("%w: erase the register checkpoint: %w", meter.ErrStorage, err)
	}
	return nil
}
