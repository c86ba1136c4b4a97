package meter_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

func TestPollsForALongBacklogAvoidTheCollectionOfCurrentTotals(t *testing.T) {
	const backlogCount = 20
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	g.status = wire.StatusPending
	for offset := range uint32(backlogCount) {
		n.runInterval(firstInterval + offset)
	}
	n.runUntil(firstInterval+backlogCount, n.timing.Interval/2)
	start, pollCount := n.elapsed-n.timing.Interval/2, 0
	n.observe = func(_ *device, header wire.Header, _ []byte) {
		if header.Type != wire.TypePoll {
			return
		}
		if pollCount++; (n.elapsed-start)%n.timing.Interval < n.timing.Deadline {
			t.Errorf("a poll is sent %s after a close, expected none before the deadline",
				(n.elapsed-start)%n.timing.Interval)
		}
	}
	if n.runFor(6 * time.Hour); pollCount < 24 {
		t.Errorf("the meter sent %d polls in 24 intervals, expected at least one in each", pollCount)
	}
}

// commitCounter counts the commits of a Storage by virtual time.
type commitCounter struct {
	meter.Storage
	network *network
	counts  map[time.Duration]int
}

func (c commitCounter) Commit(changes ...meter.Entry) error {
	c.counts[c.network.elapsed]++
	return c.Storage.Commit(changes...)
}

// Each encryption has a commit, and a meter answers no request during either.
func TestLongBacklogIsEncryptedInBatches(t *testing.T) {
	const backlogCount, maxCommitCount = 100, 20
	n := newNetwork(t)
	g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
	counter := commitCounter{d.storage, n, map[time.Duration]int{}}
	d.isDark, d.storage = true, counter
	d.startMeter()
	n.runIntervals(firstInterval, firstInterval+backlogCount-1)
	d.isDark = false
	if n.runFor(2 * time.Hour); len(g.reports) != backlogCount {
		t.Errorf("the fog has %d reports, expected %d", len(g.reports), backlogCount)
	}
	if count := slices.Max(slices.Collect(maps.Values(counter.counts))); count > maxCommitCount {
		t.Errorf("the meter made %d commits without a pause, expected at most %d", count, maxCommitCount)
	}
}
