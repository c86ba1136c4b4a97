package total_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/fog/total/totaltest"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const meterCount, interval = 20, 1000

var timing = deployment.DefaultTiming()

// fakeLink implements total.Conditions and total.Link. The interval closes at time 0.
type fakeLink struct {
	evidence
	now                        time.Duration
	deadlineCount, freezeCount int
}

func (l *fakeLink) GetTime() time.Duration            { return l.now }
func (l *fakeLink) GetCloseTime(uint32) time.Duration { return 0 }
func (l *fakeLink) IsBacklog(uint32) bool             { return l.now >= timing.Interval }
func (l *fakeLink) HasMeterTime() bool                { return true }
func (l *fakeLink) GetTimeout() time.Duration         { return time.Second }
func (l *fakeLink) GetRecoveryTime() time.Duration    { return 10 * time.Second }
func (l *fakeLink) GetSealReserve() time.Duration     { return 10 * time.Second }
func (l *fakeLink) GetUpTime() time.Duration          { return 0 }
func (l *fakeLink) GetLastReportTime() time.Duration  { return 0 }
func (l *fakeLink) GetMaxIdleTime(bool) time.Duration { return 20 * time.Second }
func (l *fakeLink) GetRepairEnd() time.Duration       { return 0 }
func (l *fakeLink) RequestHeads()                     {}
func (l *fakeLink) RequestMissing()                   {}
func (l *fakeLink) RequestFinalRound(bool)            {}
func (l *fakeLink) HandleDeadline()                   { l.deadlineCount++ }
func (l *fakeLink) PrepareShares()                    { l.freezeCount++ }

func (l *fakeLink) HandleReport(_ int, isFirstAttempt, _ bool) bool { return !isFirstAttempt }

func newTotal(link *fakeLink) *total.Total {
	config := totaltest.NewConfig(meterCount, timing)
	config.Interval, config.Conditions, config.Link = interval, link, link
	return total.New(config)
}

// history applies random events to one total, and keeps the first valid report of each slot.
type history struct {
	*testing.T
	random  *rand.Rand
	link    *fakeLink
	total   *total.Total
	reports map[int]byte
}

func (h *history) addReport() {
	slot, report := h.random.IntN(meterCount), byte(1+h.random.IntN(100))
	if h.total.IsFrozen() || h.total.GetReported().Contains(slot) {
		return
	}
	if _, isStored := h.reports[slot]; !isStored && h.random.IntN(40) == 0 {
		report = totaltest.MalformedReport
	}
	if h.random.IntN(4) == 0 {
		totaltest.StoreReport(h.total, slot, report)
		h.total.LoadStoredReports()
	} else if _, err := h.total.AddReport(total.Arrival{
		Slot: slot, Payload: []byte{report}, IsFirstAttempt: h.random.IntN(2) == 0,
	}); err != nil {
		return
	}
	h.reports[slot] = cmp.Or(h.reports[slot], report)
}

func (h *history) advance() {
	p := total.Prerequisites{HasCurrentConfig: h.random.IntN(4) > 0}
	if h.random.IntN(8) == 0 {
		p.MergeAt = h.link.now + time.Second
	}
	result := h.total.Advance(p)
	if result.WakeAt <= h.link.now {
		h.Fatalf("WakeAt is %s at %s, expected a later time", result.WakeAt, h.link.now)
	}
	if result.SealReason.IsSeal() && h.total.CountMissing() > 0 && h.link.now < timing.Cutoff {
		h.Fatalf("sealed with %d missing meters at %s, before the cutoff", h.total.CountMissing(), h.link.now)
	}
	isProposal := result.Action == total.ActionCount || result.Action == total.ActionFreeze
	if isProposal && (!p.HasCurrentConfig || p.MergeAt > 0) {
		h.Fatalf("the action is %d under %+v, expected none", result.Action, p)
	}
	switch result.Action {
	case total.ActionCount:
		h.total.HandleCount(result.Counted.Count(), 0)
	case total.ActionFreeze:
		h.checkProposal()
	default:
	}
}

func (h *history) checkProposal() {
	var expected uint64
	for slot := range h.total.GetReported().All() {
		expected += uint64(h.reports[slot])
	}
	sum, count := binary.BigEndian.Uint64(h.total.GetAggregate()), h.total.GetReported().Count()
	if sum != expected || count < meterCount*9/10 {
		h.Fatalf("the proposal has sum %d and %d reports, expected sum %d and the floor", sum, count, expected)
	}
}

func (h *history) applyRandomEvent() {
	switch draw := h.random.IntN(200); {
	case draw < 100:
		h.addReport()
	case draw < 150:
		h.advance()
	case draw < 180:
		h.link.now += time.Duration(h.random.Int64N(int64(10 * time.Second)))
	case draw < 186:
		h.link.evidence = evidence{areSilent: h.random.IntN(2) == 0, isOverloaded: h.random.IntN(4) == 0}
	case draw < 196:
		h.total.RemoveReports(slotset.New(h.random.IntN(meterCount)))
	case draw < 198:
		h.total.CancelFinalRound()
	case draw < 199:
		h.total.InheritFinalRound(h.link.now)
	case h.random.IntN(3) == 0:
		h.total.HandleFreeze()
	}
}

func TestRandomEventsKeepTheInvariantsAndTheAggregate(t *testing.T) {
	seen := map[[2]total.State]bool{}
	for seed := range uint64(1000) {
		h := &history{T: t, random: rand.New(rand.NewPCG(seed, 0)), link: &fakeLink{}, reports: map[int]byte{}}
		h.total = newTotal(h.link)
		for range 400 {
			previous, _ := h.total.GetState()
			h.applyRandomEvent()
			state, _ := h.total.GetState()
			seen[[2]total.State{previous, state}] = true
			if err := h.total.CheckInvariants(); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			} else if previous == total.Frozen && state != total.Frozen {
				t.Fatalf("seed %d: a frozen total became %s", seed, state)
			}
		}
		if h.link.deadlineCount > 1 || h.link.freezeCount > 1 {
			t.Fatalf("seed %d: the link got %d deadlines and %d freezes, expected at most one of each",
				seed, h.link.deadlineCount, h.link.freezeCount)
		}
	}
	for _, transition := range [][2]total.State{
		{total.Receiving, total.Requesting}, {total.Requesting, total.FinalRound}, {total.FinalRound, total.Requesting},
		{total.Requesting, total.Suspended}, {total.Suspended, total.Requesting}, {total.Suspended, total.Frozen},
		{total.FinalRound, total.Sealed}, {total.Sealed, total.Freezing}, {total.Freezing, total.Sealed},
		{total.Sealed, total.FinalRound}, {total.Freezing, total.Requesting}, {total.Freezing, total.Frozen},
	} {
		if !seen[transition] {
			t.Errorf("no history went from %s to %s", transition[0], transition[1])
		}
	}
}

func TestOnlyATotalWithACauseIsDue(t *testing.T) {
	link := &fakeLink{}
	first, second := newTotal(link), newTotal(link)
	second.Neighborhood.Number = 1
	var list total.List
	requireDue := func(cause string, now time.Duration, expected ...*total.Total) {
		t.Helper()
		due := list.TakeDue(now, nil)
		if !slices.Equal(due, expected) {
			t.Fatalf("after %s, %d totals are due, expected %d in order of priority", cause, len(due), len(expected))
		}
		if slices.Contains(due, first) {
			list.Schedule(first, time.Minute, total.InputLink)
		}
		if slices.Contains(due, second) {
			list.Schedule(second, wakeup.Never, total.InputCenter)
		}
		if err := list.CheckInvariants(slices.Values([]*total.Total{first, second})); err != nil {
			t.Fatal(err)
		}
	}
	list.Insert(second)
	list.Insert(first)
	requireDue("their insertion", 0, first, second)
	requireDue("no event", time.Minute-1)
	requireDue("a deadline", time.Minute, first)
	list.Notify(list.GetAll(), total.InputCenter|total.InputMerge)
	requireDue("an exchange", 0, second)
	if _, err := second.AddReport(total.Arrival{Payload: []byte{1}}); err != nil {
		t.Fatal(err)
	}
	requireDue("a report", 0, second)
	first.HandleCount(0, 0)
	requireDue("a count", 0, first)
}

func TestTimelineDividesTheTimeOfATotalAmongItsWaits(t *testing.T) {
	link := &fakeLink{now: time.Second}
	subject := newTotal(link)
	var log bytes.Buffer
	subject.Neighborhood.Logger = slog.New(slog.NewTextHandler(&log, nil))
	subject.Advance(total.Prerequisites{MergeAt: 3 * time.Second})
	link.now = 3 * time.Second
	subject.Advance(total.Prerequisites{})
	link.now = 4 * time.Second
	for slot := range meterCount {
		if _, err := subject.AddReport(total.Arrival{Slot: slot, Payload: []byte{1}}); err != nil {
			t.Fatal(err)
		}
	}
	subject.Advance(total.Prerequisites{HasCurrentConfig: true})
	link.now = 9 * time.Second
	subject.LogTimeline()
	expected := "missing_count=0 seal_reason=complete end_ms.opened=1000 end_ms.last_report=4000 end_ms.sealed=4000 " +
		"end_ms.settled=9000 wait_ms.merge=2000 wait_ms.burst=1000 wait_ms.center=5000\n"
	if !strings.HasSuffix(log.String(), expected) {
		t.Errorf("the log is %q, expected the suffix %q", log.String(), expected)
	}
}
