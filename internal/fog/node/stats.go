package node

import (
	"time"

	"fogsum.example/fogsum/internal/fog/scheduler"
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
	// Datagrams is indexed by Disposition.
	Datagrams         [dispositionCount]uint64
	Acks              uint64
	ReportRequests    uint64
	ShareRequests     uint64
	FailedDecryptions uint64
	Leaderships       uint64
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
	// this node works as a leader.
	UnsettledCount int
	StoreSize      int
	// Meshes lists the meshes that this node leads.
	Meshes []MeshStats
}

// MeshStats describes the radio of a mesh, since this node began to lead it.
type MeshStats struct {
	Name string
	// BitsPerSecond is the estimated rate, or 0 if the mesh has no nominal one.
	BitsPerSecond int
	// Loss is the estimated loss of a round trip.
	Loss    float64
	Airtime [scheduler.ClassCount]time.Duration
}

// GetStats returns the node's counters and condition.
func (n *Node) GetStats() Stats {
	stats := n.stats
	stats.Syncs, stats.StoreSize, stats.GroupCount = n.log.GetWriteCount(), n.log.State.Size(), len(n.groups)
	stats.Registered, stats.CenterUnreachable = n.incarnation != 0, n.isCenterUnreachable()
	stats.DiskStalled = n.log.HasWriteBefore(n.now - n.tuning.stallTimeout)
	for _, m := range n.meshes {
		if m.isJoined() {
			stats.JoinedGroupCount += len(m.groups)
		}
		if l := m.leader; l != nil {
			stats.LedGroupCount += len(m.groups)
			stats.UnsettledCount += len(l.totals)
			stats.MeterLinkDown = stats.MeterLinkDown || l.monitor.IsDown(n.now)
			stats.Meshes = append(stats.Meshes, MeshStats{
				Name:          m.state.Mesh.Name,
				BitsPerSecond: min(l.scheduler.GetRate(), int(m.getRadio().GetBitsPerSecond())),
				Loss:          l.monitor.GetLoss(), Airtime: l.scheduler.GetBookedAirtime(),
			})
		}
	}
	for _, p := range n.peers {
		if !p.IsReachable() {
			stats.UnreachablePeerCount++
		}
	}
	return stats
}
