package node_test

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const backlogTotalCount = 300

// newBacklogHarness returns a leader that has yet to fetch backlogTotalCount frozen sets.
func newBacklogHarness(t *testing.T) *harness {
	t.Helper()
	h := newHarness(t, meterCount, nil)
	h.createBacklog()
	return h
}

func (h *harness) createBacklog() {
	h.state = &rpc.GroupState{Revision: 2, SettledBefore: interval}
	for offset := range uint32(backlogTotalCount) {
		h.state.Frozen = append(h.state.Frozen, interval+offset)
	}
	h.frozen = &rpc.Frozen{
		Epoch: 1, RosterVersion: 1, Included: slotset.New(0), Aggregate: []byte{1},
		Authorizations: make([]byte, meterCount*keys.TagSize),
	}
	h.now += backlogTotalCount * h.timing.Interval
}

func TestStepWithAClosedWindowTakesNoWorkForALongBacklog(t *testing.T) {
	h := newBacklogHarness(t)
	h.advanceTime(2 * h.timing.Deadline)
	if count := testing.AllocsPerRun(10, func() { h.Step() }); count > 10 {
		t.Errorf("a step makes %.0f allocations with %d recoveries, expected at most 10", count, backlogTotalCount)
	}
}

// A frozen set of Paillier with 64 holders takes 230 ms at 64 kbit/s. After 1.5 s the center counts as unreachable.
func TestBacklogFillsNoBackhaulForLongerThanTheCenterTimeout(t *testing.T) {
	const recoveryCount = 32 // The other totals wait for these.
	const roundTrip, centerTimeout = 100 * time.Millisecond, 1500 * time.Millisecond
	for _, operationTime := range []time.Duration{230 * time.Millisecond, 30 * time.Millisecond, time.Millisecond} {
		h := newBacklogHarness(t)
		var queue []centerclient.Exchange
		h.queueExchange = func(exchange centerclient.Exchange) { queue = append(queue, exchange) }
		limit := h.now + time.Minute
		for fetched := map[uint32]bool{}; len(fetched) < recoveryCount; {
			batch, latency := queue, roundTrip
			queue = nil
			for _, exchange := range batch {
				for _, operation := range exchange.Request.Operations {
					if request := operation.GetGetFrozen(); request != nil {
						fetched[request.Interval], latency = true, latency+operationTime
					}
				}
			}
			if len(fetched) > 0 { // A window that stays at 4 would need 8 round trips.
				limit = min(limit, h.now+2*recoveryCount*operationTime+5*roundTrip)
			}
			if h.advanceTime(latency); latency > centerTimeout || h.now > limit {
				t.Fatalf("at %s per set, %d are fetched with %s left, and the last batch took %s, expected at most %s",
					operationTime, len(fetched), limit-h.now, latency, centerTimeout)
			}
			for _, exchange := range batch {
				h.answerExchange(h.Node, exchange)
			}
			h.advanceTime(5 * time.Millisecond)
		}
	}
}

func TestBacklogWindowGrowsAfterTheRoundTripHasGrown(t *testing.T) {
	const roundTrip, minBatchSize = 800 * time.Millisecond, 8
	h := newHarness(t, meterCount, nil)
	var queue []centerclient.Exchange
	h.queueExchange = func(exchange centerclient.Exchange) { queue = append(queue, exchange) }
	maxBatchSize := 0
	for round := range 120 {
		if round == 100 {
			h.createBacklog()
		}
		h.advanceTime(roundTrip / 2)
		batch, batchSize := queue, 0
		queue = nil
		h.now += roundTrip
		h.SetTime(h.getWallTime(), h.now)
		for _, exchange := range batch {
			for _, operation := range exchange.Request.Operations {
				if operation.GetGetFrozen() != nil {
					batchSize++
				}
			}
			h.answerExchange(h.Node, exchange)
		}
		maxBatchSize = max(maxBatchSize, batchSize)
	}
	if maxBatchSize < minBatchSize {
		t.Errorf("at most %d sets are fetched per round trip, expected at least %d", maxBatchSize, minBatchSize)
	}
}

// BenchmarkStepWithoutAnEvent measures what a step for another mesh costs a leader with a backlog.
func BenchmarkStepWithoutAnEvent(b *testing.B) {
	for _, intervalCount := range []int{0, 16, 250} {
		b.Run(fmt.Sprint(intervalCount, " backlog totals"), func(b *testing.B) {
			h := newHarness(b, meterCount, nil)
			h.now += time.Duration(intervalCount) * h.timing.Interval
			for offset := range uint32(intervalCount + 1) { // Each total meets its floor, and waits for the dark link.
				for slot := range meterCount - 1 {
					h.advanceTime(0)
					h.HandleDatagram(meterAddress, h.buildReport(slot, interval+offset))
				}
			}
			h.advanceTime(h.timing.Cutoff)
			for b.Loop() {
				h.Step()
			}
			b.ReportMetric(float64(h.GetStats().UnsettledCount), "totals")
		})
	}
}
