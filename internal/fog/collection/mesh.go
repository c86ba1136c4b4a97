// Package collection requests the reports of one mesh. It decides which meter to ask for what, and gives each total the
// evidence for its seal. For that it connects each meter's liveness.Detector, the scheduler.Scheduler and the
// linkmode.Policy. It does no I/O, and its times are monotonic.
//
// A wrong estimate here leaves a meter out of a total or delays that total, and never falsifies one.
package collection

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/fog/linkmode"
	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

const never, minTime = wakeup.Never, wakeup.MinTime

// Config describes the mesh of one leader.
type Config struct {
	Mode linkmode.Config
	// ReplicaCount is the number of possible gateways.
	ReplicaCount int
	// Seed makes the sequence numbers differ from those of other leaders.
	Seed uint32
}

// Mesh is the collection state of one leader. The next leader can do without any of it.
type Mesh struct {
	Timing deployment.Timing
	// ReplicaCount is the number of possible gateways.
	ReplicaCount int
	Scheduler    *scheduler.Scheduler
	// Clock holds the meters' time.
	Clock link.MeterClock

	policy *linkmode.Policy
	now    time.Duration
	// origin is the time at monotonic time 0. closedInterval is the last that has closed by it.
	origin         time.Time
	closedInterval uint32
	// closedAt caches the close time of closedInterval. Computing it for each caller took 15% of a step.
	closedAt time.Duration
	// centerTimeout is the longest time that an operation at the center should take.
	centerTimeout time.Duration

	epochs     []*Epoch
	collectors []*Collector
	tree       tree
	// answeredAt is the time of the last answer to any request.
	answeredAt time.Duration
	// lastReceivedAt is the time of the last datagram on a collector that was not silent.
	lastReceivedAt time.Duration
	// firstContactAt is the last time at which a meter has sent its first datagram to this leader.
	firstContactAt time.Duration
	// These are the times of the last echoes of ReadClocks, confirmLink and monitorBurst.
	clockReadAt, confirmedAt, monitoredAt time.Duration
	// isClockDisputed means that a meter outside the sample has stated another time than Clock.
	isClockDisputed bool
	random          *rand.Rand
	// No leader could hear the meters from downSince, which is minTime if unknown, until upSince.
	downSince, upSince time.Duration
	// startedAt is the time at which this leader began, and delayedAt the last at which it was behind.
	startedAt, delayedAt time.Duration
	// reportedAt is the time of the last new report, and currentReportedAt that of the last that was not overdue.
	reportedAt, currentReportedAt time.Duration
	// sharedAt is the time of the last new share response from a head.
	sharedAt time.Duration
	// recoveryTime is the time that the current totals need from their seals on.
	recoveryTime time.Duration
}

// NewMesh returns a mesh without epochs, whose leader starts at now.
func NewMesh(config Config, now time.Duration) *Mesh {
	m := &Mesh{
		Timing: config.Mode.Timing, ReplicaCount: config.ReplicaCount,
		Scheduler: scheduler.New(config.Mode.Timing, config.Seed, now), now: now, downSince: minTime, upSince: now,
		reportedAt: minTime, answeredAt: minTime, lastReceivedAt: minTime, clockReadAt: minTime,
		firstContactAt: minTime, startedAt: now, delayedAt: minTime,
		tree: newTree(), sharedAt: minTime, random: rand.New(rand.NewPCG(uint64(config.Seed), 0)),
	}
	m.policy = linkmode.NewPolicy(config.Mode, meshView{m})
	return m
}

// SetTime sets the time for the calls that follow.
func (m *Mesh) SetTime(now time.Duration, origin time.Time, centerTimeout time.Duration) {
	m.now, m.origin, m.centerTimeout = now, origin, centerTimeout
	m.Scheduler.SetTime(now)
	closed := m.Timing.IntervalAt(origin.Add(now)) - 1
	if m.closedAt = m.Timing.CloseTime(closed).Sub(origin); closed == m.closedInterval {
		return
	}
	isFirst := m.closedInterval == 0
	if m.closedInterval = closed; isFirst {
		return
	}
	for _, c := range m.collectors {
		c.Completion, c.settledReportCount = 0, 0
		if m.policy.NeedsBinding() && m.reportedAt > m.now-m.Timing.Interval {
			c.EndCollection(m.policy.GetSpread(c.getLoad()) > m.Timing.Burst())
		}
		c.sample, c.Throughput = treeSample{}, Throughput{}
	}
	m.policy.StartInterval()
	m.Scheduler.StartInterval()
	m.resetGateways()
	m.locateMeters()
	m.expectHeads()
}

// GetTime returns the time of the last SetTime.
func (m *Mesh) GetTime() time.Duration { return m.now }

// GetCloseTime returns the monotonic time at which interval closes.
func (m *Mesh) GetCloseTime(interval uint32) time.Duration {
	if interval == m.closedInterval {
		return m.closedAt
	}
	return m.Timing.CloseTime(interval).Sub(m.origin)
}

// IsOverdue reports whether the deadline of interval has passed.
func (m *Mesh) IsOverdue(interval uint32) bool {
	return m.now-m.Timing.Deadline >= m.GetCloseTime(interval)
}

// IsBacklog reports whether interval is overdue, and a later one has closed.
func (m *Mesh) IsBacklog(interval uint32) bool {
	return interval < m.closedInterval && m.IsOverdue(interval)
}

// SetEpochs replaces the epochs of all neighborhoods.
func (m *Mesh) SetEpochs(epochs []*Epoch) {
	if len(epochs) == len(m.epochs) &&
		!slices.ContainsFunc(epochs, func(e *Epoch) bool { return !slices.Contains(m.epochs, e) }) {
		return
	}
	for _, e := range m.epochs {
		if !slices.Contains(epochs, e) {
			e.Totals = nil
		}
	}
	m.epochs = epochs
	m.locateMeters()
}

// GetTimeout returns the request timeout of the slowest collector. It ignores a collector without meters, whose
// timeout no answer updates any more.
func (m *Mesh) GetTimeout() (timeout time.Duration) {
	for _, c := range m.collectors {
		if c.MeterCount > 0 {
			timeout = max(timeout, c.GetTimeout())
		}
	}
	if timeout == 0 {
		return m.Timing.RadioTimeout()
	}
	return timeout
}

// Advance handles the timeouts. currentCount is the number of unsettled totals that are not backlog.
func (m *Mesh) Advance(currentCount int) {
	// Heads show a multi-hop mesh, and none carries more than maxMeshRate requests per second. A window that has grown
	// on a faster link would collapse it for longer than an interval.
	const minMeshWindow, maxMeshRate = 4, 50
	for _, c := range m.collectors {
		if c.Advance(c.MeterCount); m.HasHeads() {
			c.LimitWindow(minMeshWindow, maxMeshRate)
		}
	}
	m.startFinalPolls()
	m.recoveryTime = m.estimateRecoveryTime(currentCount)
}

// estimateRecoveryTime returns the time from the seal of totalCount totals until all are readable.
func (m *Mesh) estimateRecoveryTime(totalCount int) time.Duration {
	// A recovery needs 44 answers. The rest allows for loss, and for dark holders, which
	// occupy the window for a whole timeout.
	const exchangeCount = 80
	meterCount, seconds := 0, 0.0
	for _, c := range m.collectors {
		meterCount += c.MeterCount
	}
	for _, c := range m.collectors {
		if rate := m.policy.GetShareRate(c.getLoad()); rate > 0 && c.HasQueued() && c.MeterCount > 0 {
			seconds = max(seconds, float64(totalCount*exchangeCount*c.MeterCount)/float64(meterCount)/rate)
		}
	}
	exchangeTime, timeout := time.Duration(seconds*float64(time.Second)), m.GetTimeout()
	return max(exchangeTime+timeout*3/2, 3*timeout) + 2*m.centerTimeout
}

// ListCollectors returns the collectors, which the caller must not modify.
func (m *Mesh) ListCollectors() []*Collector { return m.collectors }

// locateMeters assigns every meter to its collector, and counts the meters in force.
func (m *Mesh) locateMeters() {
	for _, c := range m.collectors {
		c.MeterCount = 0
	}
	for _, e := range m.epochs {
		e.isInForce, e.collectors = e.source.IsInForce(m.closedInterval+1), nil
		for _, meter := range e.meters {
			previous := meter.collector
			meter.collector = nil
			if meter.Locate(); meter.collector == nil {
				meter.collector = previous // Its epoch has been dropped, and a request to it may still time out.
			}
		}
	}
}

// findCollector returns the collector of address. Meters beyond maxCollectorCount prefixes, as on a
// cellular network that gives each its own, share the last one.
func (m *Mesh) findCollector(address netip.Addr) *Collector {
	prefix := m.policy.GetCollectorPrefix(address)
	for _, c := range m.collectors {
		if c.Prefix == prefix {
			return c
		}
	}
	if len(m.collectors) < maxCollectorCount {
		m.addCollector(prefix, nil)
	}
	return m.collectors[len(m.collectors)-1]
}

// CheckInvariants returns an error if the state of the scheduler or of a meter is inconsistent.
func (m *Mesh) CheckInvariants() error {
	for _, e := range m.epochs {
		for _, meter := range e.meters {
			if err := meter.checkInvariants(); err != nil {
				return fmt.Errorf("meter %v: %w", meter.GetID(), err)
			}
		}
	}
	return m.Scheduler.CheckInvariants()
}
