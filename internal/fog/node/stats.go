package node

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Disposition is what became of a datagram from the meter link.
type Disposition uint8

// The dispositions. Only Accepted and Relayed datagrams can change any state.
const (
	Accepted Disposition = iota
	// Relayed datagrams were authenticated, and passed to the leader.
	Relayed
	// Replayed datagrams repeat an earlier one.
	Replayed
	// Late datagrams arrived after the freeze or the outcome of their interval.
	Late
	// OutOfRange reports have an interval outside the meter's enrollment, in the
	// future, or expired.
	OutOfRange
	// Unavailable datagrams were valid, and could not be served yet.
	Unavailable
	Malformed
	Oversized
	UnknownMeter
	// Forged datagrams have a wrong tag.
	Forged
	dispositionCount
)

func (d Disposition) String() string {
	return [dispositionCount]string{
		"accepted", "relayed", "replayed", "late", "out_of_range", "unavailable", "malformed", "oversized",
		"unknown_meter", "forged",
	}[d]
}

// Stats are a node's counters since its start, and its present condition.
type Stats struct {
	// Datagrams, and the RelayedReports in them, are indexed by Disposition.
	Datagrams, RelayedReports [dispositionCount]uint64
	Acks                      uint64
	ReportRequests            uint64
	ShareRequests             uint64
	FailedDecryptions         uint64
	Leaderships               uint64
	// RefusedMessages came from a fog node outside their neighborhood's mesh.
	RefusedMessages uint64
	Syncs           uint64
	Overloads       uint64

	Registered        bool
	CenterUnreachable bool
	DiskStalled       bool
	MeterLinkDown     bool
	GroupCount        int
	LedGroupCount     int
	// JoinedGroupCount is the number of groups that this node leads or has caught up with.
	JoinedGroupCount     int
	UnreachablePeerCount int
	// UnsettledCount is the number of closed intervals without an outcome on which
	// this node works as a leader. It leaves out the suspended ones.
	UnsettledCount int
	// ReportSize is the memory that Config.MaxReportSize bounds.
	StoreSize, ReportSize int
	// Collectors lists those of the meshes that this node leads.
	Collectors []CollectorStats
}

// CollectorStats is the state of one feedback loop.
type CollectorStats struct {
	Mesh string
	*rpc.CollectorMeasurement
	// Window is in requests for one report.
	Window    float64
	RoundTime time.Duration
}

// GetStats returns the node's counters and condition.
func (n *Node) GetStats() Stats {
	stats := n.stats
	stats.Syncs, stats.StoreSize, stats.GroupCount = n.log.GetWriteCount(), n.log.State.Size(), len(n.groups)
	stats.ReportSize = n.log.State.ReportSize()
	stats.Registered, stats.CenterUnreachable = n.center.IsRegistered(), n.center.IsUnreachable()
	stats.DiskStalled = n.log.HasWriteBefore(n.timer.Now - n.delays.StallTimeout)
	for _, m := range n.meshes {
		if m.isJoined() {
			stats.JoinedGroupCount += len(m.groups)
		}
		if l := m.leader; l != nil {
			stats.LedGroupCount += len(m.groups)
			stats.UnsettledCount += len(l.totals)
			stats.MeterLinkDown = stats.MeterLinkDown || l.collection.IsLinkDown()
			for _, c := range l.collection.ListCollectors() {
				stats.Collectors = append(stats.Collectors, CollectorStats{
					Mesh: m.state.Mesh.Name, CollectorMeasurement: describeCollector(c), Window: c.GetWindow(),
					RoundTime: c.GetRoundTime(),
				})
			}
		}
	}
	for _, p := range n.peers {
		if !p.IsReachable() {
			stats.UnreachablePeerCount++
		}
	}
	return stats
}
