package scheduler_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// harness has one link, and records what the scheduler sends. It implements scheduler.Producer.
type harness struct {
	*scheduler.Scheduler
	link         *scheduler.Link
	now          time.Duration
	isRecovering bool
	sent         []string
}

func newHarness() *harness {
	h := &harness{Scheduler: scheduler.New(deployment.DefaultTiming(), 1, 0)}
	h.link = h.AddLink(nil)
	return h
}

func (h *harness) IsRecovering() bool { return h.isRecovering }

func (h *harness) SendRequests(class scheduler.Class) { h.sent = append(h.sent, classNames[class]) }

func (h *harness) step(t *testing.T, delay time.Duration) {
	t.Helper()
	h.now += delay
	h.SetTime(h.now)
	h.link.Advance(0)
	h.SendDue(h)
	if err := h.CheckInvariants(); err != nil {
		t.Fatal(err)
	}
}

var classNames = map[scheduler.Class]string{
	scheduler.ClassHeads: "heads", scheduler.ClassReports: "reports", scheduler.ClassRetries: "retries",
	scheduler.ClassBacklog: "backlog", scheduler.ClassProbes: "probes", scheduler.ClassCurrentShares: "shares",
	scheduler.ClassBacklogShares: "backlog shares", scheduler.ClassStalledShares: "stalled shares",
	scheduler.ClassUrgentDiagnosis: "urgent diagnosis", scheduler.ClassDiagnosis: "diagnosis",
	scheduler.ClassForwardedShares: "forwarded shares",
}

// fakeMeter implements scheduler.Meter. Its requests occupy the window only if cost is not 0.
type fakeMeter struct {
	h        *harness
	entry    scheduler.Entry
	name     string
	cost     float64
	sequence uint32
}

func (h *harness) newMeter(name string, cost float64) *fakeMeter {
	m := &fakeMeter{h: h, name: name, cost: cost}
	m.entry = scheduler.NewEntry(m)
	return m
}

func (m *fakeMeter) SendRequest() {
	if m.h.sent = append(m.h.sent, m.name); m.cost > 0 {
		m.sequence = m.h.link.StartRequest(&m.entry, scheduler.Request{Kind: scheduler.KindReports}, m.cost, 0)
	}
}

func (m *fakeMeter) SendAck() bool {
	m.h.sent = append(m.h.sent, m.name)
	return true
}

func (m *fakeMeter) SendEcho()                       {}
func (m *fakeMeter) AddOneWay(int)                   {}
func (m *fakeMeter) HandleTimeout(scheduler.Request) {}

func TestClassesAreServedInTheOrderOfPriority(t *testing.T) {
	for _, test := range []struct {
		isRecovering     bool
		earlierStepCount int
		urgentSetupIndex int
	}{{true, 0, 0}, {false, 0, 4}, {true, 1, 6}} {
		h := newHarness()
		for range test.earlierStepCount {
			h.step(t, 0)
		}
		h.isRecovering, h.sent = test.isRecovering, nil
		h.link.Setup.Add("", func() { h.sent = append(h.sent, "setup") })
		h.link.UrgentSetup.Add("", func() { h.sent = append(h.sent, "urgent setup") })
		h.link.QueueAck(&h.newMeter("ack", 0).entry)
		h.link.QueueForwardedAcks(&h.newMeter("forwarded acks", 0).entry)
		for class := range scheduler.ClassProbes + 1 {
			h.link.QueueRequest(&h.newMeter(classNames[class], 0).entry, class, 0)
		}
		h.step(t, 0)
		expected := slices.Insert([]string{
			"forwarded shares", "shares", "heads", "reports", "urgent diagnosis", "retries", "backlog shares",
			"forwarded acks", "backlog", "ack", "stalled shares", "probes", "setup", "diagnosis",
		}, test.urgentSetupIndex, "urgent setup")
		if test.earlierStepCount == 0 {
			expected = slices.Insert(expected, slices.Index(expected, "stalled shares"), "diagnosis")
		}
		if !slices.Equal(h.sent, expected) {
			t.Errorf("%+v: the order is %q, expected %q", test, h.sent, expected)
		}
	}
}

func TestLateAnswerLeavesTheNextRequestInFlight(t *testing.T) {
	h := newHarness()
	m := h.newMeter("", 1)
	h.link.QueueRequest(&m.entry, scheduler.ClassReports, 0)
	h.step(t, 0)
	firstSequence := m.sequence
	if h.step(t, h.link.GetTimeout()); m.entry.GetState() != scheduler.Idle {
		t.Fatalf("the state after the timeout is %d, expected Idle", m.entry.GetState())
	}
	h.link.QueueRequest(&m.entry, scheduler.ClassRetries, 0)
	h.step(t, 0)
	if isInTime := h.link.FinishRequest(firstSequence); isInTime || m.entry.GetState() != scheduler.InFlight {
		t.Errorf("the late answer has isInTime=%t and leaves state %d, expected InFlight", isInTime, m.entry.GetState())
	}
}

func TestRandomRequestsKeepTheInvariantsAndAreAllSent(t *testing.T) {
	h, random := newHarness(), rand.New(rand.NewPCG(1, 1))
	meters := make([]*fakeMeter, 50)
	for index := range meters {
		meters[index] = h.newMeter(fmt.Sprint(index), 1)
	}
	for range 5000 {
		switch m := meters[random.IntN(len(meters))]; m.entry.GetState() {
		case scheduler.InFlight:
			h.link.FinishRequest(m.sequence)
		default:
			m.entry.Dequeue()
			class := scheduler.Class(random.IntN(int(scheduler.ClassProbes) + 1))
			h.link.QueueRequest(&m.entry, class, h.now+time.Duration(random.IntN(1000))*time.Millisecond)
		}
		h.step(t, 10*time.Millisecond)
	}
	for stepCount := 0; h.NeedsLink(); stepCount++ {
		if stepCount > 1000 {
			t.Fatalf("requests remain after %d wake times", stepCount)
		}
		h.step(t, h.GetWakeTime()-h.now)
	}
}
