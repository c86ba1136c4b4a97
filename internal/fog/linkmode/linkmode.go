// Package linkmode holds the rules of a collection that depend on how the leader reaches its meters: when they send
// unasked, and how long a total waits for those that no request reaches. A mesh has one of three modes:
//
//   - Direct: the leader can request a report from any meter at any time.
//   - Relayed: as Direct, but most reports come in bundles from a few heads.
//   - NAT: a meter can be reached only soon after it has sent, and so retries by itself.
//
// It does no I/O, and its times are monotonic.
package linkmode

import (
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// Mode is the rules that differ between Direct, Relayed and NAT.
type Mode interface {
	// NeedsBinding reports whether a datagram reaches a meter only from a replica to which that has just sent.
	NeedsBinding() bool
	// IsReachable reports whether a datagram sent now can reach a live meter whose last one came at lastReceivedAt.
	IsReachable(lastReceivedAt time.Duration) bool
	// GetCollectorPrefix returns the part of address that identifies its border router, or the zero value.
	GetCollectorPrefix(address netip.Addr) netip.Prefix

	// GetRoundTime returns the time that the link needs for one report of each meter.
	GetRoundTime(load Load) time.Duration
	// GetSpread returns the period after a close in which the meters send unasked, or 0 if requests pace them.
	GetSpread(load Load) time.Duration
	// IsFull reports whether the first attempts leave no room for other unasked datagrams. Retries then follow the
	// spread, the holders' polls follow those, and the meters divide their datagrams among the replicas.
	IsFull(load Load) bool
	// GetRetryStart returns the time after a close from which no meter defers an attempt.
	GetRetryStart() time.Duration
	// GetSendDelay returns the time after a close at which sender should send unasked.
	GetSendDelay(load Load, sender Sender) time.Duration
	// GetDeferral returns by how much the send delay that sender got in the previous interval exceeds the burst.
	GetDeferral(load Load, sender Sender) time.Duration
	// GetPollTime returns the time that the link needs for the holders' polls of one deadline, or 0 if that is small.
	GetPollTime(load Load) time.Duration
	// GetShareRate returns the share exchanges per second that the link is expected to carry, or 0.
	GetShareRate(load Load) float64
	// GetExchangeRateLimit returns the most share exchanges per second, or 0 if only the window limits them.
	GetExchangeRateLimit(load Load) float64
	// DefersBacklog reports whether the requests and polls for backlog totals must wait for the current reports.
	DefersBacklog() bool
	// GetMonitoredPeriod returns the end of the period in which a pause of activity calls for an echo, and the time of
	// the last activity that counts. isMonitored is false if pauses are normal.
	GetMonitoredPeriod(activity Activity) (activeAt, endAt time.Duration, isMonitored bool)

	// MayMissRequests reports whether, from the time since on, live meters may have been beyond the reach of requests.
	MayMissRequests(since time.Duration) bool
	// GetRetryEnd, GetPauseEnd and GetBurstEnd are those of total.Evidence.
	GetRetryEnd(t Total) time.Duration
	GetPauseEnd(t Total) time.Duration
	GetBurstEnd() time.Duration
	// GetAnnouncementEnd returns the time by which a meter whose address has changed during the last outage has
	// announced it, or a past time. Until then its timeouts do not exclude it from t, which is late.
	GetAnnouncementEnd(t Total) time.Duration
	// GetAbsenceTime returns the time until which a late total waits for a meter whose last datagram came at
	// lastReceivedAt. The caller's limit is lateTimeout after that.
	GetAbsenceTime(load Load, lastReceivedAt, lateTimeout time.Duration) time.Duration
	// LimitLateIdleTime returns the longest gap between the reports of a late total for which it waits, up to limit.
	LimitLateIdleTime(limit time.Duration) time.Duration
	// GetSealReserve returns the part of recoveryTime that a seal must leave before the deadline.
	GetSealReserve(recoveryTime time.Duration) time.Duration

	// RecordReport follows a new report for t from the meter in slot.
	RecordReport(t Total, slot int)
	// RecordManifest follows the reply to a manifest request from the meter in slot of e.
	RecordManifest(e *Epoch, slot int, isWithheld bool)
}

// Mesh is what the leader has measured of a whole mesh.
type Mesh interface {
	GetTime() time.Duration
	// GetIntervalAt returns the interval that contains a time, and GetCloseTime the time at which an interval closes.
	GetIntervalAt(at time.Duration) uint32
	GetCloseTime(interval uint32) time.Duration
	// IsBacklog reports whether interval is past its deadline, and a later one has closed.
	IsBacklog(interval uint32) bool
	// GetTimeout returns the request timeout of the slowest collector.
	GetTimeout() time.Duration
	// GetLastOutage returns the last period in which no leader received from the meters.
	GetLastOutage() (startAt, endAt time.Duration)
	// CountHolders returns the number of holders in the epochs that are in force.
	CountHolders() int
	// GetLoad returns the load of a collector, whose index is below CountCollectors.
	GetLoad(index int) Load
	CountCollectors() int
}

// Load describes one collector.
type Load struct {
	MeterCount int
	// Rate is the requested reports per second that the link has carried, and PreviousRate that of earlier intervals.
	Rate, PreviousRate float64
	// HasQueued means that the link has been at its capacity. Until then the rates are only the demand.
	HasQueued bool
	// HasQueuedInInterval is HasQueued since the last close.
	HasQueuedInInterval bool
	// HasCollected means that the rates are from a collection behind a NAT, and not from a key setup.
	HasCollected bool
	RoundTrip    time.Duration
}

// Sender describes one meter of a collector.
type Sender struct {
	// Rank is its position among them.
	Rank uint32
	// RetriesDeferred means that it repeats a deferred report until a request or an ack arrives.
	RetriesDeferred bool
}

// Activity holds the times of a mesh's last close, last new report or answer, and last datagram of any kind.
type Activity struct {
	CloseAt, ProgressAt, LastReceivedAt time.Duration
}

// Total is a total that waits for reports. The methods without a comment are those of total.Total.
type Total interface {
	GetCloseTime() time.Duration
	GetFloorTime() time.Duration
	GetDelayedReportTime() time.Duration
	GetLastSealTime() time.Duration
	CountMissing() int
	MeetsFloor() bool
	IsOverdue() bool
	IsLate() bool
	// GetInterval and GetEpoch identify the total.
	GetInterval() uint32
	GetEpoch() *Epoch
	// GetOldestOpenInterval returns that of the epoch's oldest unsettled total.
	GetOldestOpenInterval() uint32
	// CountSlots returns the number of members in the roster.
	CountSlots() int
	// GetQuietTime returns the time since which the total has got at most 0.5% of its reports.
	GetQuietTime() time.Duration
	// GetNewestFloorTime is GetFloorTime of the epoch's total of the last closed interval, or a past time without one.
	GetNewestFloorTime() time.Duration
	// AwaitsOnlyRetryRuns reports whether every meter of IterateAwaited has wire.CapabilityOverload.
	AwaitsOnlyRetryRuns() bool
	// IterateAwaited yields the missing meters that have not said that they have no reading.
	IterateAwaited(yield func(slot int, lastReceivedAt time.Duration) bool)
}

// Config holds the settings of a mesh.
type Config struct {
	Timing deployment.Timing
	// HasNAT selects NAT. NATSetAt is the time at which it was set on a running mesh, or 0.
	HasNAT   bool
	NATSetAt time.Duration
}

// Policy holds the Mode of one mesh during one term of its leader, and the rules that all modes share.
type Policy struct {
	Mode
	Retries Retries

	overload  overload
	createdAt time.Duration

	mesh   Mesh
	timing deployment.Timing
}

// NewPolicy selects the mode of mesh. A change of config ends the leader's term, and so needs a new Policy.
func NewPolicy(config Config, mesh Mesh) *Policy {
	p := &Policy{Retries: newRetries(), mesh: mesh, timing: config.Timing, createdAt: mesh.GetTime()}
	if p.Mode = (Direct{p}); config.HasNAT {
		p.Mode = NAT{p, config.NATSetAt}
	}
	return p
}

// SetHasHeads switches between Direct and Relayed. No setting tells them apart, because each meter's firmware decides
// whether it relays. Behind a NAT none does.
func (p *Policy) SetHasHeads(hasHeads bool) {
	switch {
	case p.NeedsBinding():
	case hasHeads:
		p.Mode = Relayed{Direct{p}}
	default:
		p.Mode = Direct{p}
	}
}

// headroom is the factor by which a link must exceed the mean rate of the datagrams that no window paces. A multi-hop
// mesh that gets more of them than it can carry delivers a tenth of that. See journal/unasked-reports.md.
const headroom = 3

// computeRoundTime is Mode.GetRoundTime by load.Rate. Until load.HasQueued the capacity is unknown, and the result is
// at most limit.
func (p *Policy) computeRoundTime(load Load, limit time.Duration) time.Duration {
	if load.Rate == 0 {
		return limit
	}
	if load.HasQueued {
		limit = max(p.timing.Interval/2, p.timing.Deadline)
	}
	return min(time.Duration(float64(load.MeterCount)/load.Rate*float64(time.Second)), limit)
}

// GetSpreadEnd returns the time after a close by which every meter has sent once.
func (p *Policy) GetSpreadEnd() time.Duration {
	end := max(p.timing.Burst(), p.overload.spread)
	for index := range p.mesh.CountCollectors() {
		end = max(end, min(p.GetSpread(p.mesh.GetLoad(index)), p.timing.SpreadLimit()))
	}
	return end
}
