package leadership

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Incumbent does what a leader owes the other replicas and the center, whether or not it has totals.
type Incumbent struct {
	mesh *replica.Mesh
	// synced lists the followers that have all records.
	synced []*rpc.Member
	reporter
}

// NewIncumbent requires that this node leads mesh. It takes over what follower has heard from the meters.
func NewIncumbent(mesh *replica.Mesh, listShortfalls ShortfallLister, follower *Follower) *Incumbent {
	return &Incumbent{mesh: mesh, reporter: reporter{
		mesh: mesh, listShortfalls: listShortfalls, heard: follower.resign(), servingSince: mesh.Timer.Now,
	}}
}

// Advance brings the followers, the neighborhoods' states and the center's list of members up to date.
func (i *Incumbent) Advance() {
	for _, n := range i.mesh.Neighborhoods {
		if n.SyncFollowers(i.mesh.Timer.Now); i.mesh.GetTerm().HasOldState(n) {
			n.RefreshState(0)
		}
	}
	i.pollInformedMajority()
	i.reportSynced()
	i.updateReport()
}

// ListSynced returns the followers that have all records.
func (i *Incumbent) ListSynced() []*rpc.Member { return i.synced }

// AwaitsCatchUp reports whether a reachable follower lacks records.
func (i *Incumbent) AwaitsCatchUp() bool {
	reachableCount := 0
	for _, p := range i.mesh.Replicas {
		if p.IsReachable() && !p.Heartbeat.GetHasStalledDisk() {
			reachableCount++
		}
	}
	return len(i.synced) < reachableCount
}

// IsReplaced reports whether another replica leads, or probably does because this one has neither the center nor
// a majority that follows it. This leader's datagrams would then waste airtime, and draw meters away from the other.
func (i *Incumbent) IsReplaced() bool {
	return i.mesh.HasNewerLeader() ||
		i.mesh.Center.IsUnreachable() &&
			!slices.ContainsFunc(i.mesh.Neighborhoods, (*replica.Neighborhood).IsFollowedByMajority)
}

// pollInformedMajority reads the center's records until they show that a majority knows the fence. No earlier
// leader can give a receipt from then on.
func (i *Incumbent) pollInformedMajority() {
	if !i.mesh.HasNAT() || i.mesh.InformedAt != wakeup.Never {
		return
	}
	for _, n := range i.mesh.Neighborhoods {
		if !n.HasFencedMajority() {
			n.RefreshState(i.mesh.Timing.MaxBackoff())
			return
		}
	}
}

// reportSynced tells the center which followers have all records. Rolling restarts and
// drains wait for that.
func (i *Incumbent) reportSynced() {
	count := 0
	for _, p := range i.mesh.Replicas {
		if !p.IsReachable() || p.Heartbeat.GetHasStalledDisk() ||
			slices.ContainsFunc(i.mesh.Neighborhoods, func(n *replica.Neighborhood) bool { return !n.HasCaughtUp(p) }) {
			continue
		}
		if count == len(i.synced) || i.synced[count].Node != p.Node ||
			i.synced[count].Incarnation != p.Heartbeat.Incarnation {
			i.synced = append(i.synced[:count:count], &rpc.Member{Node: p.Node, Incarnation: p.Heartbeat.Incarnation})
		}
		count++
	}
	i.synced = i.synced[:count]
	isChanged := !slices.EqualFunc(i.synced, i.mesh.State.Members[1:], func(a, b *rpc.Member) bool {
		return a.Node == b.Node && a.Incarnation == b.Incarnation
	})
	if isChanged {
		i.mesh.RequestLead(i.synced)
	}
}
