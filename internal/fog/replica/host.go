// Package replica is what a fog node holds of its meshes and neighborhoods, whether it leads them or follows: the
// center's assignment, the rosters, the center's state and the replicated records. It does no I/O.
package replica

import (
	"log/slog"
	"time"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replication"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/fog/tuning"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Host holds the services that all meshes of one fog node share.
type Host struct {
	Node       uint32
	Deployment *deployment.Deployment
	Keys       rostercache.Keyring
	Delays     tuning.Delays
	Logger     *slog.Logger
	Timer      *wakeup.Timer
	Center     *centerclient.Client
	Log        *replication.Log
	Peers      peer.Set
	Counters   Counters

	// FlushAt is the end of the open batch of records, or wakeup.Never. At a fog node's usual load a wake-up costs
	// far more than a report, so the node reads, replicates and sends heartbeats in one.
	FlushAt time.Duration
	// HasUnderivedLinkKeys means that a config has arrived whose link keys may not all have been derived.
	HasUnderivedLinkKeys bool
}

// Counters counts what the components of a node have done since its start.
type Counters struct {
	Acks              uint64
	ReportRequests    uint64
	ShareRequests     uint64
	FailedDecryptions uint64
	Leaderships       uint64
	// RefusedMessages came from a fog node outside their neighborhood's mesh.
	RefusedMessages uint64
}

// ScheduleFlush ends the open batch within delay.
func (h *Host) ScheduleFlush(delay time.Duration) {
	h.FlushAt = min(h.FlushAt, h.Timer.Now+min(delay, h.Center.AlignDelay(h.Delays.Heartbeat)))
}

// ScheduleWrite lets changes accumulate for Delays.WriteDelay, unless a receipt or a follower's catch-up waits for
// them.
func (h *Host) ScheduleWrite(isAwaited bool) {
	if isAwaited {
		h.Log.ScheduleWrite(h.Timer.Now)
	}
	h.Log.ScheduleWrite(h.Timer.Now + h.Delays.WriteDelay)
}

// HasStalledDisk reports whether the write in progress is too late for the total that it belongs to.
func (h *Host) HasStalledDisk() bool {
	return h.Log.HasWriteBefore(h.Timer.Now - h.Deployment.Timing.Deadline)
}

func (h *Host) isSelf(member *rpc.Member) bool {
	return member != nil && member.Node == h.Node && member.Incarnation == h.Center.GetIncarnation()
}
