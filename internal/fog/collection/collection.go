// Package collection gathers the reports of one neighborhood and interval, and decides
// when to stop. It does no I/O, and its times are monotonic.
//
// One rule decides absence. Each request that a meter ignores multiplies the probability
// that it is alive and unlucky by the loss of the control meters that were asked with it.
// The meter is absent once that is below 0.1%. If no control answers, the request counts
// for nothing, so an outage or an overload can only delay a total.
package collection

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	never = time.Duration(math.MaxInt64)

	maxFalseAbsence = 0.001
)

// Reach is how the fog can learn of a meter's report.
type Reach uint8

// The values of Reach.
const (
	// ReachRequest means that the meter can be asked.
	ReachRequest Reach = iota
	// ReachRetry means that the meter is behind a NAT, and retries quickly until the deadline.
	ReachRetry
	// ReachNone means that the meter's address is unknown. It retries only after the deadline.
	ReachNone
	// ReachMulticast is ReachNone on a mesh with multicast. The meter is asked, but may lack its
	// roster or the group, so it counts toward withholding no sooner.
	ReachMulticast
)

// Conditions is the state of the mesh on which a Collection depends.
type Conditions struct {
	Timing deployment.Timing
	Now    time.Duration
	// CloseAt is the close of the interval.
	CloseAt time.Duration
	// SealMargin is the time from a seal until its total is readable, if all is slow, and
	// MinSealMargin is that time if nothing is lost.
	SealMargin, MinSealMargin time.Duration
	// IsScheduled means that meters send reports only on request.
	IsScheduled bool
	// IsLossless means that no recent request to a live meter has gone unanswered.
	IsLossless bool
	// DistrustsUnicast means that the mesh has multicast, and that addresses have changed recently.
	DistrustsUnicast bool
	// RetryCycle is the time in which a meter that hears nothing tries every replica.
	RetryCycle time.Duration

	// LeaderSince is the start of this node's leadership, and UpSince the end of the meter
	// link's last outage.
	LeaderSince, UpSince time.Duration
	// FollowedFor is the time before LeaderSince for which this node has the previous leader's reports.
	FollowedFor time.Duration
	// IsColdStart means that this node had heard no leader for a cutoff before LeaderSince.
	IsColdStart bool
	// GatewaySince is the last time at which requests began to go through another replica.
	GatewaySince time.Duration
	// InterruptedAt is the last time at which this node took no reports: it was paused, its
	// time was far behind, or it lacked the center, which a meter's sync may need.
	InterruptedAt time.Duration
	// AnsweredAt is the last time at which a meter of the mesh answered a request.
	AnsweredAt time.Duration
	// ReturnedAt is the last time at which a meter of the mesh that seemed absent reported.
	// BacklogAt counts only overdue reports, so that each interval's stragglers do not postpone a backlog forever.
	ReturnedAt, BacklogAt time.Duration
}

// AddReturn records a report for which Answer.IsReturn holds.
func (c *Conditions) AddReturn(now time.Duration, isOverdue bool) {
	if c.ReturnedAt = now; isOverdue {
		c.BacklogAt = now
	}
}

// IsOverdue reports whether the deadline has passed.
func (c *Conditions) IsOverdue() bool { return c.Now >= c.CloseAt+c.Timing.Deadline }

// getBurstEnd returns the time by which a healthy meter has its reading.
func (c *Conditions) getBurstEnd() time.Duration { return c.CloseAt + c.Timing.Burst() }

// getLastRequestTime returns the time of the last request that expires by the cutoff.
func (c *Conditions) getLastRequestTime() time.Duration {
	return c.CloseAt + c.Timing.Cutoff - c.Timing.RadioTimeout()
}

// meter is what is known of an enrolled meter without a report.
type meter struct {
	slot         int32
	attemptCount uint16
	// isAwaited means that the meter is in a Batch that has not expired.
	isAwaited bool
	// wasUnicast is the delivery mode of the last request.
	wasUnicast        bool
	hasIgnoredUnicast bool
	refusal           Refusal
	// falseAbsence is the probability that a live meter ignores the requests counted so far.
	falseAbsence float64
	// weight is the part of a report's airtime that the next request books.
	weight float32
	// askedAt is the send time that the last request assigned, and checkedAt that of the last
	// request that counted. Each is -never before the first.
	askedAt, checkedAt time.Duration
}

// Refusal is a meter's reason for not sending a report.
type Refusal uint8

// The refusals.
const (
	// RefusalNoReading makes the meter absent.
	RefusalNoReading Refusal = iota + 1
	// RefusalNoRoster means that the report follows the meter's key setup. The meter does not
	// delay a seal, and does not count toward withholding.
	RefusalNoRoster
)

func (m *meter) isAbsent() bool { return m.refusal != 0 || m.falseAbsence < maxFalseAbsence }

// Collection is the state of one total before its freeze.
type Collection struct {
	enrolled, reported           slotset.Set
	enrolledCount, reportedCount int
	requiredCount, returnedCount int
	getReach                     func(slot int) Reach

	// missing is ascending by slot. It is nil until it is first needed, which on a fast link
	// is after nearly all reports have arrived. It may still list meters that have reported.
	missing []meter
	batches []*Batch
	// nextSlot is where IterateDue starts.
	nextSlot int
	// reportedAt is the time of the last report from a meter that had been silent.
	reportedAt time.Duration
	// receivedAt is the time of the last new report.
	receivedAt time.Duration
	// silentCount is the number of consecutive batches without an answer.
	silentCount int
	// silentMulticastCount is the same for multicast batches after the burst.
	silentMulticastCount int
	// lastReporters holds the meters that can serve as controls of a multicast request.
	lastReporters [ControlCount]int
	inherited     Absence
}

// New returns a collection without reports. requiredCount is the privacy floor.
func New(enrolled slotset.Set, requiredCount int, getReach func(slot int) Reach) *Collection {
	return &Collection{
		enrolled: enrolled, enrolledCount: enrolled.Count(), requiredCount: requiredCount, getReach: getReach,
	}
}

// GetReported returns the slots that have a report. The caller must not modify it.
func (c *Collection) GetReported() slotset.Set { return c.reported }

// CountMissing returns the number of enrolled meters without a report.
func (c *Collection) CountMissing() int { return c.enrolledCount - c.reportedCount }

// MeetsFloor reports whether enough meters have reported for a total.
func (c *Collection) MeetsFloor() bool { return c.reportedCount >= c.requiredCount }

// Answer describes a meter's datagram in relation to the requests.
type Answer struct {
	// IsAwaited means that the datagram is the first answer to a request that has not expired.
	IsAwaited bool
	// Delay is the time since the send time that the request assigned, or 0 if that is ambiguous.
	Delay time.Duration
	// IsReturn means that the meter seemed absent.
	IsReturn bool
}

// AddReport records a report of an enrolled meter, which may repeat an earlier one.
func (c *Collection) AddReport(conditions *Conditions, slot int) Answer {
	if c.reported.Contains(slot) {
		return Answer{IsAwaited: c.answerControl(slot)}
	}
	c.AddStoredReport(slot)
	c.lastReporters[c.reportedCount%ControlCount], c.receivedAt = slot, conditions.Now
	m := c.findMissing(slot)
	if m == nil {
		return Answer{}
	}
	answer := c.answerRequest(conditions.Now, m)
	answer.IsReturn = m.refusal != RefusalNoReading && m.isAbsent() ||
		conditions.Now > conditions.CloseAt+conditions.Timing.Cutoff && m.attemptCount == 0
	if answer.IsReturn {
		c.returnedCount++
	}
	if m.refusal == 0 {
		c.reportedAt = conditions.Now
	}
	return answer
}

// AddStoredReport records a report that another replica received. slot has none yet.
func (c *Collection) AddStoredReport(slot int) {
	c.reported.Add(slot)
	if c.reportedCount++; c.reportedCount <= ControlCount {
		c.lastReporters[c.reportedCount%ControlCount] = slot
	}
}

// AddRefusal records that an enrolled meter has no usable report.
func (c *Collection) AddRefusal(now time.Duration, slot int, refusal Refusal) Answer {
	c.listMissing()
	m := c.findMissing(slot)
	if m == nil {
		return Answer{}
	}
	if m.refusal, m.checkedAt, m.weight = refusal, now, 1; refusal == RefusalNoRoster {
		m.falseAbsence = 1
	}
	return c.answerRequest(now, m)
}

// IsAwaited reports whether a request to slot is in flight.
func (c *Collection) IsAwaited(slot int) bool {
	m := c.findMissing(slot)
	return m != nil && m.isAwaited
}

func (c *Collection) searchMissing(slot int) (index int, found bool) {
	return slices.BinarySearchFunc(c.missing, slot, func(m meter, slot int) int {
		return cmp.Compare(int(m.slot), slot)
	})
}

func (c *Collection) findMissing(slot int) *meter {
	index, found := c.searchMissing(slot)
	if !found {
		return nil
	}
	return &c.missing[index]
}

// listMissing makes c.missing the exact list of the meters without a report.
func (c *Collection) listMissing() {
	if c.missing == nil {
		c.missing = make([]meter, 0, c.CountMissing())
		for slot := range c.enrolled.All() {
			if !c.reported.Contains(slot) {
				c.missing = append(c.missing, meter{
					slot: int32(slot), falseAbsence: 1, weight: 1, askedAt: -never, checkedAt: -never,
				})
			}
		}
	} else if len(c.missing) > c.CountMissing() {
		c.missing = slices.DeleteFunc(c.missing, func(m meter) bool { return c.reported.Contains(int(m.slot)) })
	}
}
