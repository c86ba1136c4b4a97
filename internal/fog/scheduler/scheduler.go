// Package scheduler decides when a leader sends which datagram to its meters. It holds the queues and the congestion
// window of each collector, and the table of priorities. It is the only user of package congestion. It does no I/O,
// and its times are monotonic.
package scheduler

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// Class is a kind of traffic that waits for a window.
type Class uint8

// The classes. The order of priority is that of the table priorities.
const (
	// ClassForwardedShares exchanges share requests and responses with a head, in bundles.
	ClassForwardedShares Class = iota
	// ClassHeads requests the bundles of meters that hold other meters' reports.
	ClassHeads
	// ClassReports is the first request for a current report, and ClassRetries any later one.
	ClassReports
	ClassRetries
	// ClassBacklog requests old reports, and those of meters that have said that they have no reading.
	ClassBacklog
	// ClassProbes requests reports from the absent meters that keep an overdue total below its floor.
	ClassProbes

	// ClassUrgentSetup continues a sync that has begun or that a total waits for, and ClassSetup any other sync.
	ClassUrgentSetup
	ClassSetup
	// ClassForwardedAcks sends a head a bundle of acks, and ClassAcks one meter its own.
	ClassForwardedAcks
	ClassAcks

	// The Producer sends these. A backlog total is stalled once too few of its holders have responded.
	ClassCurrentShares
	ClassBacklogShares
	ClassStalledShares
	// ClassUrgentDiagnosis is a short diagnosis that a total waits for, and ClassDiagnosis any other.
	ClassUrgentDiagnosis
	ClassDiagnosis
)

// requestClassCount is the number of classes whose queue holds report requests.
const requestClassCount = ClassProbes + 1

func (c Class) isProduced() bool { return c >= ClassCurrentShares }

// condition selects the steps in which a row of priorities applies.
type condition uint8

const (
	everyStep condition = iota
	alternateSteps
	alternateStepsOfRecovery
)

// priorities lists the classes from the most urgent on. Each link serves the classes of one row in their order.
var priorities = []struct {
	condition condition
	classes   []Class
}{
	// A holder may need a roster before it can answer. In every step, replayed syncs would starve the share requests.
	{alternateStepsOfRecovery, []Class{ClassUrgentSetup}},
	// A bundle brings up to 14 shares in the time of one direct exchange.
	{everyStep, []Class{ClassForwardedShares}},
	{everyStep, []Class{ClassCurrentShares}},
	{everyStep, []Class{ClassHeads, ClassReports}},
	// The retries of a storm fill the window, and would starve the syncs that the total waits for too.
	{alternateSteps, []Class{ClassUrgentSetup}},
	{everyStep, []Class{ClassUrgentDiagnosis}},
	{everyStep, []Class{ClassRetries, ClassUrgentSetup}},
	{everyStep, []Class{ClassBacklogShares}},
	// A backlog can fill the link for intervals. Meters without an ack for that long stop encrypting their readings.
	{everyStep, []Class{ClassForwardedAcks, ClassBacklog, ClassAcks}},
	// Late totals wait for a diagnosis, which neither the requests to absent meters may starve, nor it the syncs.
	{alternateSteps, []Class{ClassDiagnosis}},
	// Requests to absent meters fill the window for as long as those are absent. Before the acks, they would make the
	// live meters retry unasked.
	{everyStep, []Class{ClassStalledShares}},
	{everyStep, []Class{ClassProbes}},
	{everyStep, []Class{ClassSetup}},
	{everyStep, []Class{ClassDiagnosis}},
}

// Producer sends the classes whose pending requests belong to a recovery or a diagnosis.
type Producer interface {
	// IsRecovering reports whether a current total waits for shares.
	IsRecovering() bool
	// SendRequests sends the due requests of class, each only while Link.IsOpen is true for its meter.
	SendRequests(class Class)
}

// Scheduler holds the links of one mesh during one term of its leader.
type Scheduler struct {
	timing deployment.Timing
	// seed makes the sequence numbers differ from those of other leaders, so that no old answer matches a request.
	seed            uint32
	now             time.Duration
	links           []*Link
	isAlternateStep bool
}

// New returns a scheduler without links.
func New(timing deployment.Timing, seed uint32, now time.Duration) *Scheduler {
	return &Scheduler{timing: timing, seed: seed, now: now}
}

// SetTime sets the time for the calls that follow.
func (s *Scheduler) SetTime(now time.Duration) { s.now = now }

// StartInterval lets the measurements of every link age.
func (s *Scheduler) StartInterval() {
	for _, l := range s.links {
		l.window.StartInterval()
	}
}

// SendDue offers the open windows to each class, in the order of priorities. Call it once in each step.
func (s *Scheduler) SendDue(producer Producer) {
	s.isAlternateStep = !s.isAlternateStep
	for _, row := range priorities {
		switch {
		case row.condition != everyStep && !s.isAlternateStep:
		case row.condition == alternateStepsOfRecovery && !producer.IsRecovering():
		case row.classes[0].isProduced():
			producer.SendRequests(row.classes[0])
		default:
			for _, l := range s.links {
				l.sendClasses(row.classes)
			}
		}
	}
}

// GetWakeTime returns the next time at which Link.Advance or SendDue has new work without any input.
func (s *Scheduler) GetWakeTime() time.Duration {
	wakeAt := wakeup.Never
	for _, l := range s.links {
		wakeAt = min(wakeAt, l.getWakeTime())
	}
	return wakeAt
}

// GetTolerance returns how late Link.Advance and SendDue may be called, and answers be read, without slowing a link.
func (s *Scheduler) GetTolerance() time.Duration {
	tolerance := s.timing.Tick() / 4
	for _, l := range s.links {
		tolerance = min(tolerance, l.window.GetTolerance(s.now))
	}
	return tolerance
}

// IsIdle reports whether no reply waits and no request is in flight. It ignores a link that is down through two
// gateways, which may stay so and would prevent a handover for ever.
func (s *Scheduler) IsIdle() bool {
	return !slices.ContainsFunc(s.links, func(l *Link) bool {
		return !l.HasNextGatewayFailed() && (l.hasQueuedReplies() || !l.window.IsIdle())
	})
}

// AwaitsAnswer reports whether a request is in flight.
func (s *Scheduler) AwaitsAnswer() bool {
	return slices.ContainsFunc(s.links, func(l *Link) bool { return !l.window.IsIdle() })
}

// NeedsLink reports whether a request is in flight, or a request or a reply is queued.
func (s *Scheduler) NeedsLink() bool {
	hasRequests := func(q requestQueue) bool { return len(q) > 0 }
	return s.AwaitsAnswer() || slices.ContainsFunc(s.links, func(l *Link) bool {
		return l.hasQueuedReplies() || slices.ContainsFunc(l.requests[:], hasRequests)
	})
}

// IsPaused reports whether every link is silent, so that only echoes are sent.
func (s *Scheduler) IsPaused() bool {
	return !slices.ContainsFunc(s.links, func(l *Link) bool { return !l.IsSilent() })
}

// CheckInvariants returns an error if a queue or a window is inconsistent.
func (s *Scheduler) CheckInvariants() error {
	for _, l := range s.links {
		if err := l.checkInvariants(); err != nil {
			return err
		}
	}
	return nil
}
