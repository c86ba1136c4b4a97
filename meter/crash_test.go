package meter_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/accelerator"
	"fogsum.example/fogsum/meter"
)

// failingStorage fails its commit number failureIndex.
type failingStorage struct {
	*meter.MemoryStorage
	failureIndex, commitCount int
	isPersisted               bool
}

func (s *failingStorage) Commit(changes ...meter.Entry) error {
	s.commitCount++
	if s.commitCount-1 != s.failureIndex {
		return s.MemoryStorage.Commit(changes...)
	}
	if s.isPersisted {
		requireNoError(s.MemoryStorage.Commit(changes...))
	}
	return errors.New("injected failure")
}

// runWithFailingStorage takes one meter through key setup, reports, answers, a
// backlog, a new route and a rotation. It reboots after the failure.
func runWithFailingStorage(t *testing.T, storage *failingStorage) {
	n := newNetwork(t)
	n.hook.Accelerator = new(accelerator.Neighborhood)
	g := n.addGroup(scheme.Paillier, n.addDevices(5))
	d := n.devices[0]
	for _, other := range n.devices {
		other.startMeter()
	}
	storage.MemoryStorage = d.storage.(*meter.MemoryStorage)
	d.storage = storage
	d.startMeter()
	d.handleError = func(err error) {
		if nextErr := d.callMeter(d.Tick); !errors.Is(err, meter.ErrStorage) || !errors.Is(nextErr, meter.ErrStorage) {
			t.Fatalf("errors are %v and then %v, expected ErrStorage twice", err, nextErr)
		}
		d.startMeter()
		if closed := n.timing.IntervalAt(n.getWallTime()) - 1; closed >= firstInterval {
			requireNoError(d.recordReading(d.makeReading(closed))) // the source repeats its last reading
		}
	}
	n.observe = func(sender *device, header wire.Header, datagram []byte) {
		if sender != d {
			return
		}
		var payloads [][]byte
		for _, report := range g.listOwnReports(datagram) {
			payloads = append(payloads, report.Payload)
		}
		if _, body, _ := wire.Split(datagram); header.Type == wire.TypeShareResponse {
			payloads = append(payloads, requireValue(wire.ParseShareResponse(body)).Value)
		} else if header.Type == wire.TypeOffsets {
			payloads = append(payloads, requireValue(wire.ParseOffsets(body)).Payload)
		}
		for _, payload := range payloads {
			if !bytes.Contains(requireValue(storage.MarshalBinary()), payload) {
				t.Errorf("a %s was sent before it was persisted", header.Type)
			}
		}
	}
	n.runInterval(firstInterval)
	n.runFor(n.timing.Interval * 7 / 8) // for the upload of the next key, if a reboot has delayed it
	g.setRoute(2, 1, 0)
	g.rotateEpoch(scheme.ElGamal, firstInterval+4, n.devices)
	for offset := uint32(1); offset <= 4; offset++ {
		d.isDark = offset < 4
		n.runInterval(firstInterval + offset)
	}
	n.runFor(2 * time.Minute)
	g.checkTotal(firstInterval+3, 5)
	g.checkTotal(firstInterval+4, 5)
	if len(g.reports) != 25 || d.PendingCount() != 0 {
		t.Errorf("%d reports are acked and %d pending, expected 25 and 0", len(g.reports), d.PendingCount())
	}
}

func TestEveryCommitMayFail(t *testing.T) {
	for _, isPersisted := range []bool{false, true} {
		t.Run(fmt.Sprint("persisted=", isPersisted), func(t *testing.T) {
			t.Parallel()
			healthy := &failingStorage{failureIndex: -1}
			runWithFailingStorage(t, healthy)
			for index := range healthy.commitCount {
				t.Run(fmt.Sprint("commit=", index), func(t *testing.T) {
					runWithFailingStorage(t, &failingStorage{failureIndex: index, isPersisted: isPersisted})
				})
			}
		})
	}
}

func TestEvictionCommitsMayFail(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	g := n.addGroup(scheme.ElGamal, n.addDevices(10))
	d, r := n.devices[0], g.getLatestRoster()
	d.startMeter()
	runInterval := func(interval uint32) {
		n.runInterval(interval)
		g.requestShare(r, 0, interval, makeSet(10))
	}
	// The next reading evicts the first page, and the next answer that of interval +31.
	const next = firstInterval + 703
	for interval := uint32(firstInterval); interval < next; interval++ {
		runInterval(interval)
	}
	snapshot, elapsed := requireValue(d.storage.(*meter.MemoryStorage).MarshalBinary()), n.elapsed
	const commitCount = 4 // reading, eviction, ack, answer
	for index := range 2 * commitCount {
		storage := &failingStorage{
			MemoryStorage: meter.NewMemoryStorage(), failureIndex: index / 2, isPersisted: index%2 == 1,
		}
		requireNoError(storage.UnmarshalBinary(snapshot))
		n.elapsed, n.queue, d.storage = elapsed, nil, storage
		hasFailed := false
		d.handleError = func(error) { hasFailed = true; d.startMeter() }
		d.startMeter()
		runInterval(next)
		reading := d.makeReading(firstInterval)
		reading.Wh++
		if !hasFailed || d.recordReading(reading) == nil || g.requestShare(r, 0, firstInterval+31, makeSet(9)) != nil {
			t.Errorf("commit %d (persisted: %t, failed: %t) let the meter use an old interval again",
				storage.failureIndex, storage.isPersisted, hasFailed)
		}
	}
}
