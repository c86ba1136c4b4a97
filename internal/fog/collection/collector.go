package collection

import (
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const maxCollectorCount = 32

// Collector is the meters behind one border router, which share a congestion window.
type Collector struct {
	*scheduler.Link
	// Prefix is that of the meters' addresses. It is not valid behind a NAT.
	Prefix     netip.Prefix
	MeterCount int
	// Completion is the time from the last close until the last total with these meters was settled.
	Completion time.Duration
	// Throughput covers the time since the last close.
	Throughput Throughput

	mesh    *Mesh
	gateway collectorGateway
	// settledReportCount is the number of reports in the settled totals of the last closed interval.
	settledReportCount int
	// answeredAt is the time of the last answer, and lastReceivedAt that of the last datagram of any kind.
	answeredAt, lastReceivedAt time.Duration
	// lossyUntil is the end of the period that follows an answer for which liveness.Detector.ShowsLossyLink held.
	lossyUntil time.Duration
	// lackingOffsets holds the meters for which UrgentSetup has a request for their share offsets.
	lackingOffsets map[*Meter]bool
	sample         treeSample
	echoTargets    echoTargets
	statusRound    statusRound
}

// addCollector appends a collector that continues from inherited, which may be nil.
func (m *Mesh) addCollector(prefix netip.Prefix, inherited *rpc.CollectorState) {
	c := &Collector{Link: m.Scheduler.AddLink(inherited), Prefix: prefix, mesh: m, lastReceivedAt: minTime}
	if m.policy.NeedsBinding() && !m.Timing.IsMultihop() {
		c.ExcuseStalls()
	}
	m.collectors = append(m.collectors, c)
}

// IsShared reports whether c also takes the meters of all prefixes that have no collector.
func (c *Collector) IsShared() bool {
	return len(c.mesh.collectors) == maxCollectorCount && c.mesh.collectors[maxCollectorCount-1] == c
}
