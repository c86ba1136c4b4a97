package collection

import (
	"container/heap"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/fog/congestion"
	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/fog/liveness"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Class is a kind of traffic that waits for a window. Share requests precede them all.
type Class uint8

// The classes, in order of priority.
const (
	// ClassHeads asks meters that hold others' reports.
	ClassHeads Class = iota
	// ClassReports is a first request for a current report.
	ClassReports
	// ClassRetries asks for a current report again.
	ClassRetries
	// ClassUrgentSetup continues a sync that has begun, or that a total waits for.
	ClassUrgentSetup
	ClassBacklog
	ClassAcks
	// ClassProbes looks for the return of meters that keep an overdue total below its floor. They can fill the
	// window for as long as they are dark, and live meters that get no ack send unasked.
	ClassProbes
	ClassSetup
)

// probeTimeouts is the period, in request timeouts, of the probes that precede acks.
const probeTimeouts = 2

// Collector is the meters behind one border router, which share a congestion window.
type Collector struct {
	// Prefix is that of the meters' addresses. It is not valid behind a NAT.
	Prefix     netip.Prefix
	MeterCount int
	// Completion is the time from the last close until the last total with these meters was settled.
	Completion time.Duration
	// UrgentSetup and Setup hold sync replies.
	UrgentSetup, Setup Queue[string]

	mesh   *Mesh
	window *congestion.Window[request]
	// due holds the meters to ask, by class.
	due     [ClassProbes + 1]meterHeap
	acks    []*Meter
	replies []reply
	// excessReplies wait for the window like acks.
	excessReplies Queue[*Meter]
	// lackingOffsets holds the meters for which UrgentSetup has a request for their share offsets.
	lackingOffsets map[*Meter]bool
	// replyCount is the number of replies since the last echo that they caused.
	replyCount int
	reminders  reminders
	monitor    link.Monitor
	gateway    collectorGateway
	// reservedUntil is the time until which the rest of a head's answer is expected.
	reservedUntil time.Duration
	// answeredAt is the time of the last answer, and lastReceivedAt that of the last datagram of any kind.
	answeredAt, lastReceivedAt time.Duration
	statusRound                statusRound
	// lossyUntil follows an answer from a meter that had nearly counted as silent.
	lossyUntil time.Duration
	// probedAt is the time of the last probe that preceded an ack.
	probedAt time.Duration
	// candidates holds the meters heard last, of which addedCount have been added.
	candidates [16]*Meter
	addedCount int
	// The cursors rotate through the meters, and the holders, to which echoes go.
	cursor, holderCursor int
	skipsCandidates      bool
}

// request is what the fog has asked of a meter.
type request struct {
	meter        *Meter
	kind         requestKind
	gatewayIndex uint8
	// ownCount is the number of intervals whose report was requested, from interval backward.
	ownCount uint8
	interval uint32
}

type requestKind uint8

const (
	requestReports requestKind = iota
	requestShare
	requestEcho
	// requestLinkCheck is an echo to a meter of the leader's choice. A meter can cause other echoes to itself.
	requestLinkCheck
	// requestClock is an echo to a random meter.
	requestClock
)

// addCollector appends a collector that continues from inherited, which may be nil.
func (m *Mesh) addCollector(prefix netip.Prefix, inherited *rpc.CollectorState) {
	window := congestion.NewWindow[request](m.Timing, decodeWindowState(inherited), m.Seed)
	m.collectors = append(m.collectors, &Collector{
		Prefix: prefix, mesh: m, window: window, monitor: link.NewMonitor(), lastReceivedAt: minTime,
	})
}

// IsOpen reports whether a datagram may be sent. None may while echoes go unanswered, because
// every further datagram would prolong the collapse of a mesh.
func (c *Collector) IsOpen() bool {
	return c.window.IsOpen(c.mesh.now) && c.mesh.now >= c.reservedUntil && !c.monitor.IsSilent()
}

// IsCongested reports whether live meters answer late or not at all, while the leader reaches the link.
func (c *Collector) IsCongested() bool {
	return c.window.Rate.IsCongested && (c.monitor.IsSilent() || len(c.due[ClassHeads])+len(c.due[ClassReports]) > 0)
}

// GetRate returns the reports per second that the link has carried if each is requested, or 0.
func (c *Collector) GetRate() float64 { return c.window.Rate.Get() }

// GetRoundTrip returns the smoothed round trip, or 0.
func (c *Collector) GetRoundTrip() time.Duration { return c.window.Smoothed }

// GetWindow returns the window, in requests for one report.
func (c *Collector) GetWindow() float64 { return c.window.Size }

// sendNext sends the next datagram of class, and reports whether one was due.
func (c *Collector) sendNext(class Class) bool {
	switch class {
	case ClassUrgentSetup:
		return c.UrgentSetup.SendNext()
	case ClassSetup:
		return c.Setup.SendNext() || c.sendReminder()
	case ClassAcks:
		// The acks of a large mesh take minutes, in which the dark meters may return.
		if now := c.mesh.now; now >= c.probedAt+probeTimeouts*c.window.GetTimeout() && c.sendNext(ClassProbes) {
			c.probedAt = now
			return true
		}
		if len(c.acks) == 0 {
			return c.excessReplies.SendNext()
		}
		meter := c.acks[0]
		c.acks, meter.ackCollector = c.acks[1:], nil
		meter.Epoch.source.SendAck(meter)
		c.window.LimitRate(c.mesh.now, congestion.GetCost(wire.Overhead+wire.AckSize))
	default:
		due := &c.due[class]
		if len(*due) == 0 || (*due)[0].dueAt > c.mesh.now {
			return false
		}
		meter := (*due)[0]
		if meter.unschedule(); meter.awaitsSyncReply() {
			meter.schedule(c.mesh.now + liveness.ResumedBackoffTicks*c.mesh.Timing.Tick())
		} else if !c.isOffsetsRequestQueued(meter) {
			meter.requestReports()
		}
	}
	return true
}

func (c *Collector) getWakeTime() time.Duration {
	wakeAt := c.window.GetWakeTime(c.mesh.now)
	if len(c.replies) > 0 {
		wakeAt = min(wakeAt, c.replies[0].sendAt)
	}
	if c.reservedUntil > c.mesh.now {
		wakeAt = min(wakeAt, c.reservedUntil)
	}
	if c.IsOpen() {
		wakeAt = min(wakeAt, c.getReminderTime())
		for _, due := range c.due {
			if len(due) > 0 {
				wakeAt = min(wakeAt, due[0].dueAt)
			}
		}
	}
	return wakeAt
}

// meterHeap orders meters by their due time. It implements heap.Interface.
type meterHeap []*Meter

func (h *meterHeap) Len() int { return len(*h) }

func (h *meterHeap) Less(i, j int) bool { return (*h)[i].dueAt < (*h)[j].dueAt }

func (h *meterHeap) Swap(i, j int) {
	(*h)[i], (*h)[j] = (*h)[j], (*h)[i]
	(*h)[i].heapIndex, (*h)[j].heapIndex = int32(i), int32(j)
}

func (h *meterHeap) Push(element any) {
	meter, _ := element.(*Meter)
	meter.heap, meter.heapIndex, *h = h, int32(len(*h)), append(*h, meter)
}

func (h *meterHeap) Pop() any {
	meter := (*h)[len(*h)-1]
	meter.heap, *h = nil, (*h)[:len(*h)-1]
	return meter
}

func (meter *Meter) unschedule() {
	if meter.heap != nil {
		heap.Remove(meter.heap, int(meter.heapIndex))
	}
}
