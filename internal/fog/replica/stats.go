package replica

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
	ShareRequests     uint64
	FailedDecryptions uint64
	ViewsLed          uint64
	// RefusedMessages came from a fog node outside their neighborhood's group.
	RefusedMessages uint64
	Syncs           uint64
	Overloads       uint64

	Registered        bool
	CenterUnreachable bool
	DiskStalled       bool
	MeterLinkDown     bool
	GroupCount        int
	LedGroupCount     int
	// JoinedGroupCount is the number of groups whose active view has this node.
	JoinedGroupCount     int
	UnreachablePeerCount int
	// UnsettledCount is the number of closed intervals without a known outcome,
	// over all groups.
	UnsettledCount int
	StoreSize      int
}

// GetStats returns the node's counters and condition.
func (n *Node) GetStats() Stats {
	stats := n.stats
	stats.Syncs, stats.StoreSize, stats.GroupCount = n.disk.syncedCount, n.state.Size(), len(n.groups)
	stats.Registered, stats.CenterUnreachable = n.incarnation != 0, n.isCenterUnreachable()
	stats.DiskStalled, stats.MeterLinkDown = n.isDiskStalled(), n.isLinkDown()
	for _, g := range n.groups {
		stats.UnsettledCount += len(g.collections)
		if g.leader != nil {
			stats.LedGroupCount++
		}
		if g.isViewActive() && g.isUpToDate(n.Node) {
			stats.JoinedGroupCount++
		}
	}
	for _, p := range n.peers {
		if !p.reachable {
			stats.UnreachablePeerCount++
		}
	}
	return stats
}
