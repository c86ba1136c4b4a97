package metersync

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/address"
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Queue paces the sync replies and the notices of one leader. It finishes the syncs that have begun before it admits
// others, so that few meters wait and retry.
type Queue struct {
	mesh   *served.Mesh
	router *address.Router
	// servedAt holds the time of the last reply to each meter in this interval.
	servedAt map[link.Meter]time.Duration
	lateKeys lateKeyNotices
	routes   served.EpochMap[routeNotices]
}

// NewQueue returns the queue of a new leader.
func NewQueue(mesh *served.Mesh, router *address.Router) *Queue {
	return &Queue{mesh: mesh, router: router, servedAt: map[link.Meter]time.Duration{}}
}

// HandleNewInterval follows a close.
func (q *Queue) HandleNewInterval() { clear(q.servedAt) }

// HandleRequest answers the sync request u when the link is idle, or sooner if its sync has begun or a total waits for
// its sender.
func (q *Queue) HandleRequest(u served.Uplink) gateway.Disposition {
	if q.forwardClockNotice(u) {
		return gateway.Accepted
	}
	u.Body = slices.Clone(u.Body)
	q.announceLateKeys(u.Meter)
	state := u.GetState()
	state.CancelExchange()
	queue := &state.GetCollector().Setup
	if servedAt, found := q.servedAt[u.GetID()]; found && q.mesh.Timer.Now < servedAt+q.mesh.Timing.MaxBackoff() ||
		q.isAwaited(u.Meter) {
		queue = &state.GetCollector().UrgentSetup
	}
	setQueued := func(isQueued bool) {
		for alias := range u.IterateAliases {
			alias.GetState().SetSyncReplyQueued(isQueued)
		}
	}
	setQueued(true)
	// Behind a NAT only a manifest confirms a roster. Like an ack it is short, and ends retries that no window limits.
	// Those retries also keep the window closed after a whole mesh has followed route notices.
	isPrompt := rostersync.IsManifestRequest(u.Body) && !isInFirstSetup(u.Meter) &&
		(q.mesh.HasNAT() || mayAllLackRoute(u.Meter))
	serve := func() {
		setQueued(false)
		if rostersync.IsManifestRequest(u.Body) {
			for alias := range u.IterateAliases {
				alias.GetState().HandleManifestRequest(!u.Neighborhood.CanConfirmRoster())
			}
		}
		Serve(gateway.Uplink{Meter: u.Meter.Meter, Message: u.Message}, func(header wire.Header, body []byte) {
			q.router.SendTo(u.Meter, u.From, header, body)
			if !isPrompt {
				state.AddOneWay(wire.Overhead + len(body))
			}
			state.AwaitSetup(func() bool { return isInFirstSetup(u.Meter) })
			q.servedAt[u.GetID()] = q.mesh.Timer.Now
		})
	}
	switch {
	case isPrompt:
		state.Reply(wire.Overhead+len(u.Body), serve)
	// A meter without a slot cannot announce its address, and echoes to the old one may be keeping the window closed.
	case state.GetCollector().IsSilent() && !address.IsStored(u.Meter, u.From.Address):
		state.Reply(0, serve)
	default:
		queue.Add(string(u.Body), serve)
	}
	return gateway.Accepted
}

// forwardClockNotice passes the sync request u to the center if it is a clock notice, which gets no reply.
func (q *Queue) forwardClockNotice(u served.Uplink) (isNotice bool) {
	clockError, isNotice := rostersync.ParseClockNotice(u.Body)
	if id := u.GetID(); isNotice {
		q.mesh.Center.AddClockNotice(&rpc.ClockNotice{
			Neighborhood: id.Neighborhood, Epoch: uint32(id.Epoch), Slot: uint32(id.Slot),
			ErrorS: int32(clockError / time.Second),
		})
	}
	return isNotice
}

// isInFirstSetup reports whether m has yet to upload its key for the second epoch, which ends its first sync.
func isInFirstSetup(m served.Meter) bool {
	return m.Neighborhood.Config.SyncServer.FindNextKeyEpoch(m.GetKey()) == 2
}

// isAwaited reports whether a total may wait for m. In the first epoch that requires that most of the total's reports
// have arrived, or the key setup of a new neighborhood would delay the others.
func (q *Queue) isAwaited(m served.Meter) bool {
	key := m.GetKey()
	if e := m.Neighborhood.Config.FindEpochInForce(q.mesh.OpenInterval - 1); e != nil && e.Roster.Epoch > 1 {
		totals := q.mesh.GetEpoch(e).Totals
		if len(totals) > 0 && !totals[0].GetReported().Contains(e.FindSlot(key)) {
			return true
		}
	}
	return slices.ContainsFunc(q.mesh.Totals.GetCurrent(), func(t *total.Total) bool {
		if t.Neighborhood != m.Neighborhood ||
			!t.IsRecovering() && 2*t.CountMissing() > len(t.Epoch.Roster.Members) {
			return false
		}
		slot := t.Epoch.FindSlot(key)
		return !t.GetReported().Contains(slot) ||
			t.IsRecovering() && slices.Contains(t.Epoch.Roster.Committee, slot)
	})
}

// IsSyncing reports whether holder has probably met its last share request with a sync request. It then answers after
// the sync, whose replies another request would only delay.
func (q *Queue) IsSyncing(holder served.Meter) bool {
	state := holder.GetState()
	servedAt, wasServed := q.servedAt[holder.GetID()]
	return wasServed && q.mesh.Timer.Now < servedAt+q.mesh.Collection.GetTimeout() ||
		state.IsAnswering() && !state.GetCollector().UrgentSetup.IsEmpty()
}
