package consensus

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// bulkBatchBytes is the size at which a bulkTransaction commits its batch.
const bulkBatchBytes = 8 << 20

// bulkTransaction is a Transaction of any size. It is not atomic, so it suits only a database that a failure discards.
type bulkTransaction struct {
	transaction
	// openScanCount counts the calls of Scan in progress, whose iterators use the batch.
	openScanCount int
}

func newBulkTransaction(d *database) *bulkTransaction {
	batch := d.pebble.NewIndexedBatch()
	return &bulkTransaction{transaction: transaction{reader{d, batch}, batch}}
}

func (t *bulkTransaction) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	t.openScanCount++
	defer func() { t.openScanCount-- }()
	return t.transaction.Scan(lower, upper, visit)
}

func (t *bulkTransaction) Set(key, value []byte) error {
	if t.batch.Len() >= bulkBatchBytes && t.openScanCount == 0 {
		if err := t.commitBatch(); err != nil {
			return err
		}
		*t = *newBulkTransaction(t.database)
	}
	return t.transaction.Set(key, value)
}

// commitBatch closes the batch. A later synced write makes it durable.
func (t *bulkTransaction) commitBatch() error {
	return t.database.mutate(func() error { return errors.Join(t.batch.Commit(pebble.NoSync), t.batch.Close()) })
}
