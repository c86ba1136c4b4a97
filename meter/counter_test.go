package meter_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"fogsum.example/fogsum/meter"
)

// interruptedCounter copies the storage before each increment, and fails half of them.
type interruptedCounter struct {
	value   uint64
	random  *rand.Rand
	storage *meter.MemoryStorage
	copies  [][]byte
}

func (c *interruptedCounter) Read() (uint64, error) { return c.value, nil }

func (c *interruptedCounter) Increment() error {
	c.copies = append(c.copies, requireValue(c.storage.MarshalBinary()))
	if c.random != nil && c.random.IntN(2) == 0 {
		c.value += c.random.Uint64N(2)
		return errors.New("power failed")
	}
	c.value++
	return nil
}

// Each commit appends to one value. Whatever copy is restored, a storage that opens
// must extend every value on which the meter could have acted.
func TestCounterRefusesEveryObsoleteCopy(t *testing.T) {
	random, refusalCount, openCount := rand.New(rand.NewPCG(1, 2)), 0, 0
	counter := &interruptedCounter{value: 77, storage: meter.NewMemoryStorage()}
	observed := []byte{0}
	rebound := requireValue(meter.BindCounter(counter.storage, counter))
	requireNoError(rebound.Commit(meter.Entry{Key: 1, Value: observed}))
	counter.random, counter.copies = random, counter.copies[len(counter.copies)-1:]
	for range 50_000 {
		age := random.IntN(min(len(counter.copies), 5))
		requireNoError(counter.storage.UnmarshalBinary(counter.copies[len(counter.copies)-1-age]))
		storage, err := meter.BindCounter(counter.storage, counter)
		if errors.Is(err, meter.ErrCorrupt) {
			if refusalCount++; age == 0 {
				t.Fatal("the latest state was refused after a power failure")
			}
		}
		if err != nil {
			continue
		}
		if openCount++; !bytes.HasPrefix(storage.Get(1), observed) {
			t.Fatalf("a copy from %d commits ago was accepted, and lacks a commit on which the meter has acted", age)
		}
		observed = storage.Get(1)
		next := append(bytes.Clone(observed), byte(random.Uint32()))
		if storage.Commit(meter.Entry{Key: 1, Value: next}) == nil {
			observed = next
		}
	}
	if refusalCount < 100 || openCount < 100 {
		t.Errorf("%d refusals and %d openings, expected at least 100 of each", refusalCount, openCount)
	}
}
