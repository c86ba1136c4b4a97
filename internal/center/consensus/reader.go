package consensus

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"fogsum.example/fogsum/internal/center/keyvalue"
)

var (
	stateLowerBound = []byte{keyvalue.MinKeyPrefix}
	stateUpperBound = []byte{keyvalue.MaxKeyPrefix + 1}
)

// reader implements Reader on the database or on one of its batches.
type reader struct {
	database *database
	source   pebble.Reader
}

func (d *database) newReader() reader { return reader{d, d.pebble} }

func (r reader) Get(key []byte) (value []byte, found bool, err error) {
	err = r.database.runOperation(func() error {
		stored, closer, err := r.source.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		value, found = bytes.Clone(stored), true
		return closer.Close()
	})
	return value, found, err
}

func (r reader) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(lower, stateLowerBound) < 0 {
		lower = stateLowerBound
	}
	if upper != nil && bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	return r.scanRange(lower, upper, visit)
}

// scanRange is Scan without the restriction to the state machine's keys.
func (r reader) scanRange(lower, upper []byte, visit func(key, value []byte) bool) error {
	return r.database.runOperation(func() (err error) {
		iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, iterator.Close()) }()
		for valid := iterator.First(); valid; valid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil || !visit(iterator.Key(), value) {
				return err
			}
			if r.database.health.Err() != nil {
				return ErrStopped
			}
		}
		return nil
	})
}

// transaction implements Transaction on an indexed batch.
type transaction struct {
	reader
	batch *pebble.Batch
}

func (t transaction) Set(key, value []byte) error {
	if err := keyvalue.ValidateKey(key); err != nil {
		return err
	}
	return t.batch.Set(key, value, nil)
}

func (t transaction) Delete(key []byte) error {
	if err := keyvalue.ValidateKey(key); err != nil {
		return err
	}
	return t.batch.Delete(key, nil)
}

func (t transaction) DeleteRange(lower, upper []byte) error {
	if err := errors.Join(keyvalue.ValidateKey(lower), keyvalue.ValidateKey(upper)); err != nil {
		return err
	}
	return t.batch.DeleteRange(lower, upper, nil)
}

// lazyTransaction is a transaction that indexes its batch only at its first read. No freeze or total needs one.
type lazyTransaction struct {
	transaction
	// awaitEarlier returns once the database has the writes of all earlier transactions.
	awaitEarlier func() error
}

func (t *lazyTransaction) prepareRead() error {
	if t.batch.Indexed() {
		return nil
	}
	if err := t.awaitEarlier(); err != nil {
		return err
	}
	unindexed := t.batch
	t.batch = t.database.pebble.NewIndexedBatch()
	t.source = t.batch
	return errors.Join(t.batch.Apply(unindexed, nil), unindexed.Close())
}

func (t *lazyTransaction) Get(key []byte) (value []byte, found bool, err error) {
	if err := t.prepareRead(); err != nil {
		return nil, false, err
	}
	return t.transaction.Get(key)
}

func (t *lazyTransaction) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	if err := t.prepareRead(); err != nil {
		return err
	}
	return t.transaction.Scan(lower, upper, visit)
}
