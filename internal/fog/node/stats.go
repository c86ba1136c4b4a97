package node

import (
	"time"

	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/fog/settlement"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Stats are a node's counters since its start, and its present condition.
type Stats struct {
	// Datagrams, and the RelayedReports in them, are indexed by Disposition.
	Datagrams, RelayedReports [gateway.DispositionCount]uint64
	replica.Counters
	Syncs     uint64
	Overloads uint64
	// Seals is indexed by the reason of the seal.
	Seals settlement.SealCounts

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
	// Totals holds the number of totals that this node leads, by their state and by what they wait for.
	Totals [total.StateCount][total.ReasonCount]int
	// ReportSize is the memory that Config.MaxReportSize bounds.
	StoreSize, ReportSize int
	// Collectors lists those of the meshes that this node leads.
	Collectors []*CollectorStats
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
	stats.Counters = n.host.Counters
	stats.Syncs, stats.StoreSize, stats.GroupCount = n.host.Log.GetWriteCount(), n.host.Log.State.Size(),
		n.assignment.CountNeighborhoods()
	stats.ReportSize = n.host.Log.State.ReportSize()
	stats.Registered, stats.CenterUnreachable = n.host.Center.IsRegistered(), n.host.Center.IsUnreachable()
	stats.DiskStalled = n.host.Log.HasWriteBefore(n.host.Timer.Now - n.host.Delays.StallTimeout)
	for _, m := range n.meshes {
		if m.IsJoined() {
			stats.JoinedGroupCount += len(m.Neighborhoods)
		}
		if l := m.leader; l != nil {
			stats.LedGroupCount += len(m.Neighborhoods)
			stats.UnsettledCount += len(l.mesh.Totals.GetAll())
			for t := range l.mesh.IterateTotals {
				state, reason := t.GetState()
				stats.Totals[state][reason]++
			}
			stats.MeterLinkDown = stats.MeterLinkDown || l.mesh.Collection.IsLinkDown()
			stats.Collectors = append(stats.Collectors, listCollectorStats(l.mesh)...)
		}
	}
	for _, p := range n.host.Peers.All {
		if !p.IsReachable() {
			stats.UnreachablePeerCount++
		}
	}
	return stats
}

func listCollectorStats(m *served.Mesh) (list []*CollectorStats) {
	reportCounts := m.Collection.CountReports(m.OpenInterval - 1)
	for _, c := range m.Collection.ListCollectors() {
		if c.MeterCount > 0 {
			list = append(list, &CollectorStats{
				Mesh: m.State.Mesh.Name, CollectorMeasurement: served.DescribeCollector(c, reportCounts[c]),
				Window: c.GetWindow(), RoundTime: c.GetRoundTime(),
			})
		}
	}
	return rpc.MergeSmallCollectors(list, func(sum, added *CollectorStats) {
		sum.Add(added.CollectorMeasurement)
		sum.Window, sum.RoundTime = sum.Window+added.Window, max(sum.RoundTime, added.RoundTime)
	})
}
