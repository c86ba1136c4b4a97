package node

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/fog/metersync"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// setup finishes the syncs that have begun before it admits others, so that few meters wait and retry.
type setup struct {
	// servedAt holds the time of the last reply to each meter in this interval.
	servedAt map[link.Meter]time.Duration
	// announcedSlots holds the meters whose late key has been announced to the holders.
	announcedSlots []link.Meter
	// hasTurn means that urgent replies precede share requests in this step.
	hasTurn bool
}

// queueSyncReply answers a sync request when the link is idle, or sooner if a total waits for the meter.
func (l *leader) queueSyncReply(u gateway.Uplink) gateway.Disposition {
	u.Body = slices.Clone(u.Body)
	l.announceLateKeys(u.Meter)
	state := getState(u.Meter)
	state.CancelExchange()
	queue := &state.GetCollector().Setup
	if servedAt, found := l.setup.servedAt[u.GetID()]; found && l.mesh.Timer.Now < servedAt+l.timing.MaxBackoff() ||
		l.isAwaited(u.Meter) {
		queue = &state.GetCollector().UrgentSetup
	}
	setQueued := func(isQueued bool) {
		for alias := range u.IterateAliases {
			getState(alias).SetSyncReplyQueued(isQueued)
		}
	}
	setQueued(true)
	serve := func() {
		setQueued(false)
		if rostersync.IsManifestRequest(u.Body) {
			for alias := range u.IterateAliases {
				getState(alias).HandleManifestRequest(!u.Neighborhood.CanConfirmRoster())
			}
		}
		metersync.Serve(u, func(header wire.Header, body []byte) {
			l.node.gateway.Send(u.Meter, u.From, header, body)
			state.AddOneWay(wire.Overhead + len(body))
			state.AwaitSetup(func() bool { return isInFirstSetup(u.Meter) })
			l.setup.servedAt[u.GetID()] = l.mesh.Timer.Now
		})
	}
	// A meter without a slot cannot announce its address, and echoes to the old one may be keeping the window closed.
	if state.GetCollector().IsSilent() && !l.isStoredAddress(u.Meter, u.From.Address) {
		state.Reply(0, serve)
	} else {
		queue.Add(string(u.Body), serve)
	}
	return gateway.Accepted
}

// isInFirstSetup reports whether m has yet to upload its key for the second epoch, which ends its first sync.
func isInFirstSetup(m replica.Meter) bool {
	return m.Neighborhood.Config.SyncServer.FindNextKeyEpoch(m.Epoch.Roster.Members[m.Slot].Key) == 2
}

// isAwaited reports whether a total may wait for m. In the first epoch, whose key setup must not delay
// other neighborhoods, most of its reports must have arrived.
func (l *leader) isAwaited(m replica.Meter) bool {
	key := m.Epoch.Roster.Members[m.Slot].Key
	if e := m.Neighborhood.Config.FindEpochInForce(l.openInterval - 1); e != nil && e.Roster.Epoch > 1 &&
		len(getServed(e).Totals) > 0 && !getServed(e).Totals[0].GetReported().Contains(e.FindSlot(key)) {
		return true
	}
	return slices.ContainsFunc(l.totals.GetCurrent(), func(t *total.Total) bool {
		if t.Neighborhood != m.Neighborhood ||
			t.GetRecovery() == nil && 2*t.CountMissing() > len(t.Epoch.Roster.Members) {
			return false
		}
		slot := t.Epoch.FindSlot(key)
		return !t.GetReported().Contains(slot) ||
			t.GetRecovery() != nil && slices.Contains(t.Epoch.Roster.Committee, slot)
	})
}
