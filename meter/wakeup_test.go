package meter_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// applyRandomInput gives d one input that a faulty fog node, a neighbor or its platform can cause.
func (g *group) applyRandomInput(d *device, random *rand.Rand) {
	n := g.network
	closed := n.timing.IntervalAt(d.getTime().Wall) - 1
	interval := max(closed-uint32(random.IntN(3)*random.IntN(2)), firstInterval)
	switch random.IntN(9) {
	case 0:
		d.receiveDatagram(g.makeAckDatagram(d, wire.Ack{
			Interval: interval, Status: wire.StatusPending + wire.Status(random.IntN(4)),
			EarlierCount: uint16(random.IntN(3)), RoundTime: uint16(random.IntN(200)),
			SendDelay: uint16(random.IntN(60)), PollDelay: uint8(random.IntN(2) * 20),
		}))
	case 1:
		g.requestAnswer(d, wire.ReportRequest{
			Interval: interval, OwnCount: uint8(random.IntN(3)), RelayedCount: uint8(random.IntN(12)),
			Cursor: uint16(random.IntN(20)),
		})
	case 2:
		d.offerReports(interval, inventReports(random.IntN(300), random.IntN(11)))
	case 3:
		d.receiveFrom(outsider,
			makeHandoff(wire.TypeHandoffAck, wire.Handoff{Interval: interval, End: uint16(random.IntN(12))}))
	case 4:
		if d.topology != nil {
			d.setParent([]netip.AddrPort{{}, outsider}[random.IntN(2)])
		}
	case 5:
		if random.IntN(8) == 0 {
			d.startMeter()
		}
	case 6:
		d.isDark = random.IntN(3) > 0
	default:
		requireNoError(d.recordReading(d.makeReading(interval)))
	}
}

// checkWakeupIsNotLate fails the test if a Tick before the wake-up time has something to send.
// callMeter checks the converse, that every wake-up is in the future.
func (d *device) checkWakeupIsNotLate() {
	n, wakeup := d.network, d.wakeup
	n.observeOutput = func(_ *device, datagram meter.Datagram) {
		n.t.Fatalf("a Tick at %s sent %x, but the wake-up was at %s", n.elapsed, datagram.Data, wakeup)
	}
	d.checkError(d.callMeter(d.Tick))
	n.observeOutput = nil
}

func TestRandomInputsLoseNoWakeupAndNoReport(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			n, random := newNetwork(t), rand.New(rand.NewPCG(seed, 0))
			g := n.startLinkedGroup(roster.Link{HasNAT: seed%3 == 0}, 1)
			g.enableRelaying([]int{-1}[:seed%2]...)
			d := n.devices[0]
			for interval := uint32(firstInterval); interval < firstInterval+6; interval++ {
				n.runUntil(interval, 0)
				for range 40 {
					g.applyRandomInput(d, random)
					n.runFor(time.Duration(random.ExpFloat64() * float64(5*time.Second)))
					d.checkWakeupIsNotLate()
				}
			}
			d.isDark = false
			for range 4 {
				n.runFor(n.timing.Interval)
				for interval := uint32(firstInterval); interval < firstInterval+6; interval++ {
					g.requestMissingReports(interval)
				}
			}
			if n.runFor(n.timing.Interval); d.PendingCount() != 0 || len(d.listEvents(meter.EventDropped)) != 0 {
				t.Errorf("%d readings are pending, and the events are %v", d.PendingCount(), d.events)
			}
		})
	}
}
