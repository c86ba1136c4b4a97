package meter_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/accelerator"
	"fogsum.example/fogsum/meter"
)

func measureHeap() int {
	runtime.GC()
	runtime.GC() // the second cycle empties sync.Pool
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestSetupTrafficIsWithinBudget(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	totalBytes, datagramCount, bytesByMinute := 0, 0, map[time.Duration]int{}
	n.observe = func(_ *device, header wire.Header, datagram []byte) {
		if _, body, _ := wire.Split(datagram); isSetupTraffic(header) ||
			header.Type == wire.TypeAck && requireValue(wire.ParseAck(body)).Interval == 0 {
			totalBytes += len(datagram)
			datagramCount++
			bytesByMinute[n.elapsed/time.Minute] += len(datagram)
		}
	}
	checkTraffic := func(phase string, maxBytes, maxBitsPerSecond int) {
		peakRate := 0
		for _, size := range bytesByMinute {
			peakRate = max(peakRate, size*8/60)
		}
		t.Logf("%s: %d bytes in %d datagrams, %d bit/s in the busiest minute",
			phase, totalBytes, datagramCount, peakRate)
		if totalBytes < maxBytes/2 || totalBytes > maxBytes || peakRate > maxBitsPerSecond {
			t.Errorf("%s: expected %d to %d bytes, at no more than %d bit/s",
				phase, maxBytes/2, maxBytes, maxBitsPerSecond)
		}
		totalBytes, datagramCount = 0, 0
		clear(bytesByMinute)
	}
	g := n.startGroup(scheme.ElGamal, 500)
	checkTraffic("first setup", 3_500_000, 3_500_000*8/60)

	g.amendRoster(roster.Amendment{Interval: firstInterval + 3, Add: listMembers(n.addDevices(1)...)})
	n.runInterval(firstInterval)
	n.runUntil(firstInterval+1, 0)
	checkTraffic("amendment", 550_000, 15_000)

	g.rotateEpoch(scheme.ElGamal, firstInterval+26, n.devices[:500])
	n.runInterval(firstInterval + 1)
	n.runUntil(firstInterval+25, 0)
	checkTraffic("rotation with 6 hours of notice", 3_500_000, 15_000)
}

// This test measures the heap, so it must not be parallel.
func TestSimulatedMeterMemoryIsWithinBudget(t *testing.T) {
	for _, id := range []scheme.ID{scheme.ElGamal, scheme.Paillier} {
		n := newNetwork(t)
		n.hook.Accelerator = new(accelerator.Neighborhood) // outlives the meters, so it is not counted
		g := n.startGroup(id, 500)
		n.runInterval(firstInterval)
		g.checkTotal(firstInterval, 500)
		withMeters := measureHeap()
		n.cache = nil
		for _, d := range n.devices {
			d.Meter, d.storage = nil, nil
		}
		bytesPerMeter := (withMeters - measureHeap()) / len(n.devices)
		runtime.KeepAlive(n)
		t.Logf("%s: %d bytes per meter", id, bytesPerMeter)
		if bytesPerMeter < 1000 || bytesPerMeter > 10_000 {
			t.Errorf("%s: expected 1000 to 10000 bytes per meter", id)
		}
	}
}

func TestHolderStateIsWithinBudgetAfterAWeek(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	g := n.addGroup(scheme.ElGamal, n.addDevices(500))
	r, everyone := g.getLatestRoster(), makeSet(500)
	holder := n.devices[r.Committee[0]]
	holder.startMeter()
	const intervalCount = deployment.DefaultRetainedIntervals + 31
	for offset := range uint32(intervalCount) {
		n.runInterval(firstInterval + offset)
		g.requestShare(r, r.Committee[0], firstInterval+offset, everyone)
	}
	size, answerCount := sumStoredBytes(holder.storage), len(holder.listEvents(meter.EventAnswered))
	t.Logf("%d bytes after %d answers", size, answerCount)
	if size > 128_000 || answerCount != intervalCount {
		t.Errorf("expected at most 128000 bytes after %d answers", intervalCount)
	}
}

// BenchmarkInterval times one meter of 500: its report with the ack, and its answer.
func BenchmarkInterval(b *testing.B) {
	for _, id := range []scheme.ID{scheme.ElGamal, scheme.Paillier} {
		b.Run(id.String(), func(b *testing.B) {
			n := newNetwork(b)
			n.cache = nil
			// With short intervals, one epoch has enough of them.
			n.setTiming(meter.Timing{Interval: time.Second, Cutoff: 45 * time.Second, Deadline: 2 * time.Minute})
			g := n.addGroup(id, n.addDevices(500))
			g.amendRoster(roster.Amendment{Interval: firstInterval, ExpiryInterval: 2 * firstInterval})
			r, included := g.getLatestRoster(), makeSet(500, 3, 99, 170, 171, 420)
			d := n.devices[r.Committee[0]]
			d.startMeter()
			n.runFor(time.Minute)
			n.delay, n.jitter = 0, 0
			d.checkError(d.recordReading(d.makeReading(n.timing.IntervalAt(n.getWallTime()) - 1)))
			n.runFor(0)
			var out meter.Output
			var reportTime, answerTime time.Duration
			for interval := n.timing.IntervalAt(n.getWallTime()); b.Loop(); interval++ {
				now := meter.Time{
					Wall:      n.timing.CloseTime(interval),
					Monotonic: time.Duration(interval+1-firstInterval) * n.timing.Interval,
				}
				header, request := g.makeShareRequest(r, r.Committee[0], interval, included)
				shareRequest := g.makeDatagram(d, 0, header, request.Append(nil))
				header.Type = wire.TypeAck
				ack := g.makeDatagram(d, 0, header, wire.Ack{
					Interval: interval, Status: wire.StatusIncluded, Generation: g.server.Generation(),
				}.Append(nil))
				out.Reset()
				start := time.Now()
				requireNoError(d.Record(now, d.makeReading(interval), &out))
				requireNoError(d.Receive(now, ack, &out))
				middle := time.Now()
				requireNoError(d.Receive(now, shareRequest, &out))
				reportTime, answerTime = reportTime+middle.Sub(start), answerTime+time.Since(middle)
				if len(out.Events) != 2 || out.Events[0].Kind != meter.EventAcked ||
					out.Events[1].Kind != meter.EventAnswered {
					b.Fatalf("events are %v, expected an ack and an answer", out.Events)
				}
			}
			b.ReportMetric(float64(reportTime.Microseconds())/float64(b.N), "µs/report")
			b.ReportMetric(float64(answerTime.Microseconds())/float64(b.N), "µs/answer")
		})
	}
}

// BenchmarkHolderSetup reports the virtual time that the slowest of 16 holders
// needs for key setup, with 0.2 to 1 s of delay each way.
func BenchmarkHolderSetup(b *testing.B) {
	for _, meterCount := range []int{500, 2000, 8000} {
		for _, loss := range []float64{0.02, 0.15} {
			b.Run(fmt.Sprintf("meters=%d/loss=%v", meterCount, loss), func(b *testing.B) {
				for b.Loop() {
					n := newNetwork(b)
					n.loss = loss
					slots := n.addGroup(scheme.ElGamal, n.addDevices(meterCount)).getLatestRoster().Committee[:16]
					for _, slot := range slots {
						n.devices[slot].startMeter()
					}
					for slices.ContainsFunc(slots, func(slot int) bool { return !n.devices[slot].IsSetUp() }) {
						n.runFor(time.Second)
					}
					b.ReportMetric(n.elapsed.Seconds(), "virtual-s")
				}
			})
		}
	}
}
