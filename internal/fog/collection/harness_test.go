package collection_test

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/linkmode"
	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/fog/total/totaltest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	meterCount, requiredCount = 100, 90
	// The holders are the meters from slot 0 on.
	committeeSize, threshold = 16, 11
	firstInterval            = 1_000_000
	// closeAt is the monotonic time at which firstInterval closes.
	closeAt       = 200 * time.Hour
	roundTrip     = 100 * time.Millisecond
	centerTimeout = 1500 * time.Millisecond
	never         = time.Duration(math.MaxInt64)
)

var (
	timing = deployment.DefaultTiming()
	origin = timing.CloseTime(firstInterval).Add(-closeAt)
)

// harness plays a leader's wiring, its center and the meters of one neighborhood. Time advances only to the
// wake times that the package returns, so a missing one fails a test. It implements collection.Source and
// scheduler.Producer.
type harness struct {
	*testing.T
	now    time.Duration
	hasNAT bool
	// mesh and epoch are nil until the leader starts.
	mesh  *collection.Mesh
	epoch *collection.Epoch

	meters [meterCount]fakeMeter
	// The link is one queue, which a request and its answer occupy for exchangeTime.
	exchangeTime, busyUntil time.Duration
	isLinkDown, isStoreFull bool
	deliveries              []delivery
	// echoCounts holds the number of echoes sent at each time.
	echoCounts map[time.Duration]int

	// reports holds the stored ones of each unsettled interval.
	reports      map[uint32]*slotset.Set
	nextInterval uint32
	// states holds getEventName as of the last step, and events lists the changes that the script has yet to expect.
	states map[uint32]string
	events []event
}

type delivery struct {
	at      time.Duration
	slot    int
	request wire.ReportRequest
	// fetch is nil unless request is part of one.
	fetch *wire.Fetch
}

type event struct {
	name        string
	interval    uint32
	reportCount int
	at          time.Duration
}

// getEventName returns the name in a script of the event that leads to the state of t, or "frozen".
func getEventName(t *collection.TotalLink) string {
	switch {
	case t.IsFrozen():
		return "frozen"
	case t.IsSealed():
		return "seal"
	case t.IsSuspended():
		return "suspend"
	}
	return "resume"
}

func addStoredReport(t *collection.TotalLink, slot int) {
	totaltest.StoreReport(t.Total, slot, 1)
	t.LoadStoredReports()
}

func newHarness(t *testing.T) *harness {
	return &harness{
		T: t, now: closeAt, reports: map[uint32]*slotset.Set{}, nextInterval: firstInterval,
		echoCounts: map[time.Duration]int{},
	}
}

func (h *harness) IsInForce(uint32) bool { return true }

func (h *harness) GetAddress(slot int) netip.AddrPort {
	if m := &h.meters[slot]; !m.hasNoAddress {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, m.collector, 0, byte(slot)}), 9)
	}
	return netip.AddrPort{}
}

func (h *harness) CanStore(uint32) bool { return !h.isStoreFull }

func (h *harness) MayBePaused(int, uint32) bool { return false }

func (h *harness) HasFencedMajority() bool { return true }

func (h *harness) GetUnknownSince() (uint32, bool) { return 0, false }

func (h *harness) MayLackReceiptedReports(uint32) bool { return false }

func (h *harness) GetForwardingDelay(*collection.Meter) time.Duration { return 0 }

func (h *harness) SendAck(*collection.Meter) {}

func (h *harness) TakeAck(*collection.Meter) (_ collection.ForwardedAck, isOwed bool) { return }

func (h *harness) MakeAddressRequest(*collection.Meter, uint32) []byte { return nil }

func (h *harness) GetCapabilities(slot int) wire.Capabilities { return h.meters[slot].capabilities }

func (h *harness) IsDecided(interval uint32) bool { return h.reports[interval] == nil }

func (h *harness) SendFetch(meter *collection.Meter, fetch wire.Fetch) {
	h.SendRequest(meter, fetch.ReportRequest)
	h.deliveries[len(h.deliveries)-1].fetch = &fetch
}

func (h *harness) SendStatus(*collection.Meter, uint32) {}

func (h *harness) IsRecovering() bool { return false }

func (h *harness) SendRequests(scheduler.Class) {}

func (h *harness) SendRequest(meter *collection.Meter, request wire.ReportRequest) {
	if request.IsEcho() {
		h.echoCounts[h.now]++
	} else {
		h.meters[meter.Slot].requestCount++
	}
	h.busyUntil = max(h.busyUntil, h.now) + h.exchangeTime
	h.deliveries = append(h.deliveries, delivery{h.busyUntil + roundTrip, int(meter.Slot), request, nil})
}

// startLeader replaces the leader. status is the last of its predecessor, and may be nil.
func (h *harness) startLeader(status *rpc.LeaderStatus) {
	h.mesh = collection.NewMesh(collection.Config{
		Mode: linkmode.Config{Timing: timing, HasNAT: h.hasNAT}, Seed: uint32(h.now.Milliseconds()) << 12,
	}, h.now)
	h.mesh.SetTime(h.now, origin, centerTimeout)
	h.mesh.Inherit(status, h.now)
	h.epoch = h.mesh.NewEpoch(collection.EpochConfig{
		Committee: slices.Collect(slotset.NewFull(committeeSize).All()), Threshold: threshold, ReportSize: 32,
	}, h)
	h.epoch.Grow(meterCount)
	h.mesh.SetEpochs([]*collection.Epoch{h.epoch})
	h.states = map[uint32]string{}
	h.setTime(h.now)
	h.mesh.InheritTotals(status, h.now)
}

// getStatus returns what a successor would have received.
func (h *harness) getStatus() *rpc.LeaderStatus {
	sent, received := new(rpc.LeaderStatus), new(rpc.LeaderStatus)
	h.mesh.AddStatus(sent)
	schemetest.Must(0, proto.Unmarshal(schemetest.Must(proto.Marshal(sent)), received))
	return received
}

// setTime also opens a total for each unsettled interval that has closed.
func (h *harness) setTime(now time.Duration) {
	h.now = now
	h.mesh.SetTime(now, origin, centerTimeout)
	for ; h.mesh.GetCloseTime(h.nextInterval) <= now; h.nextInterval++ {
		h.reports[h.nextInterval] = new(slotset.Set)
	}
	var totals []*collection.TotalLink
	for interval := h.nextInterval - 1; len(totals) < len(h.reports); interval-- {
		t := h.epoch.FindTotal(interval)
		if h.reports[interval] == nil {
			continue
		} else if t == nil {
			config := totaltest.NewConfig(meterCount, timing)
			config.Interval = interval
			t = h.epoch.OpenTotal(config)
			for slot := range h.reports[interval].All() {
				addStoredReport(t, slot)
			}
		}
		totals = append(totals, t)
	}
	h.epoch.Totals = totals
}

// step does what is due, in a leader's order, and returns the next wake time.
func (h *harness) step() (wakeAt time.Duration) {
	currentCount, isAsking := 0, false
	for _, t := range h.epoch.Totals {
		if !t.IsSuspended() && !h.mesh.IsBacklog(t.Interval) {
			currentCount++
		}
	}
	h.mesh.Advance(currentCount)
	wakeAt = h.mesh.GetCloseTime(h.nextInterval)
	for _, t := range h.epoch.Totals {
		wakeAt = min(wakeAt, h.advanceTotal(t))
		isAsking = isAsking || t.IsRequesting() && !t.IsSuspended()
	}
	h.mesh.Scheduler.SendDue(h)
	schemetest.Must(0, h.mesh.CheckInvariants())
	if isAsking {
		wakeAt = min(wakeAt, h.mesh.ReadClocks(4*timing.Interval))
	}
	if isAsking || h.mesh.Scheduler.NeedsLink() {
		wakeAt = min(wakeAt, h.mesh.CheckLink())
	}
	if wakeAt = min(wakeAt, h.mesh.Scheduler.GetWakeTime()); wakeAt <= h.now {
		h.Fatalf("the wake time is %s at %s, expected a later one", wakeAt-closeAt, h.now-closeAt)
	}
	return wakeAt
}

func (h *harness) advanceTotal(t *collection.TotalLink) (wakeAt time.Duration) {
	recordState := func() {
		schemetest.Must(0, t.CheckInvariants())
		name := getEventName(t)
		if name != cmp.Or(h.states[t.Interval], "resume") && name != "frozen" {
			h.events = append(h.events, event{name, t.Interval, t.GetReported().Count(), h.now})
		}
		h.states[t.Interval] = name
	}
	recordState()
	result := t.Advance(total.Prerequisites{HasCurrentConfig: true})
	if result.Action == total.ActionCount {
		h.events = append(h.events, event{"count", t.Interval, result.Counted.Count(), h.now})
		t.HandleCount(result.Counted.Count(), 0)
		result = t.Advance(total.Prerequisites{HasCurrentConfig: true})
	}
	recordState()
	return result.WakeAt
}

// runUntil advances the time to end, or until isDone.
func (h *harness) runUntil(end time.Duration, isDone func() bool) {
	for {
		wakeAt := h.step()
		if isDone() || h.now >= end {
			return
		}
		if len(h.deliveries) > 0 {
			wakeAt = min(wakeAt, h.deliveries[0].at)
		}
		for slot := range h.meters {
			if at := h.meters[slot].sendAt; at > h.now {
				wakeAt = min(wakeAt, at)
			}
		}
		h.setTime(min(wakeAt, end))
		for ; len(h.deliveries) > 0 && h.deliveries[0].at <= h.now; h.deliveries = h.deliveries[1:] {
			if d := h.deliveries[0]; d.fetch != nil {
				h.answerFetch(d.slot, d.fetch)
			} else {
				h.answerRequest(d.slot, d.request)
			}
		}
		for slot := range h.meters {
			if m := &h.meters[slot]; m.sendAt == h.now {
				m.send()
			}
		}
	}
}

// addReport passes on a report that has arrived, and reports whether it is new.
func (h *harness) addReport(slot int, interval uint32, isFirstAttempt bool) (isNew bool) {
	t := h.epoch.FindTotal(interval)
	if t == nil || t.IsFrozen() || h.reports[interval].Contains(slot) {
		return false
	}
	h.reports[interval].Add(slot)
	schemetest.Must(t.AddReport(total.Arrival{Slot: slot, Payload: []byte{1}, IsFirstAttempt: isFirstAttempt}))
	return true
}
