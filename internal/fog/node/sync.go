package node

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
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
func (l *leader) queueSyncReply(u uplink) Disposition {
	u.body = slices.Clone(u.body)
	l.announceLateKeys(u.meter)
	state := u.getState()
	state.CancelExchange()
	queue := &state.GetCollector().Setup
	if servedAt, found := l.setup.servedAt[u.getID()]; found && l.node.timer.Now < servedAt+l.timing.MaxBackoff() ||
		l.isAwaited(u.meter) {
		queue = &state.GetCollector().UrgentSetup
	}
	setQueued := func(isQueued bool) {
		for alias := range u.iterateAliases {
			alias.getState().SetSyncReplyQueued(isQueued)
		}
	}
	setQueued(true)
	serve := func() {
		setQueued(false)
		if rostersync.IsManifestRequest(u.body) {
			for alias := range u.iterateAliases {
				alias.getState().HandleManifestRequest(!u.group.canConfirmRoster())
			}
		}
		u.group.serveRoster(u, func(header wire.Header, body []byte) {
			u.send(u.from, header, body)
			state.AddOneWay(wire.Overhead + len(body))
			state.AwaitSetup(u.isInFirstSetup)
			l.setup.servedAt[u.getID()] = l.node.timer.Now
		})
	}
	// A meter without a slot cannot announce its address, and echoes to the old one may be keeping the window closed.
	if state.GetCollector().IsSilent() && !l.isStoredAddress(u.meter, u.from.address) {
		state.Reply(0, serve)
	} else {
		queue.Add(string(u.body), serve)
	}
	return Accepted
}

// isInFirstSetup reports whether m has yet to upload its key for the second epoch, which ends its first sync.
func (m meter) isInFirstSetup() bool {
	return m.group.config.syncServer.FindNextKeyEpoch(m.epoch.roster.Members[m.slot].Key) == 2
}

// isAwaited reports whether a total may wait for m. In the first epoch, whose key setup must not delay
// other neighborhoods, most of its reports must have arrived.
func (l *leader) isAwaited(m meter) bool {
	key := m.epoch.roster.Members[m.slot].Key
	if e := m.group.config.findEpochInForce(l.openInterval - 1); e != nil && e.roster.Epoch > 1 &&
		len(e.served.Totals) > 0 && !e.served.Totals[0].GetReported().Contains(e.findSlot(key)) {
		return true
	}
	return slices.ContainsFunc(l.totals[:l.currentCount], func(t *total) bool {
		if t.group != m.group || t.recovery == nil && 2*t.CountMissing() > len(t.epoch.roster.Members) {
			return false
		}
		slot := t.epoch.findSlot(key)
		return !t.GetReported().Contains(slot) || t.recovery != nil && slices.Contains(t.epoch.roster.Committee, slot)
	})
}

// serveRoster passes the reply to a sync request to send, now or after a call to the center.
func (g *group) serveRoster(u uplink, send func(wire.Header, []byte)) Disposition {
	key, config := u.epoch.roster.Members[u.slot].Key, g.config
	e, slot := config.findMeter(key)
	if e == nil {
		return UnknownMeter
	}
	send = g.storeCapabilities(u, send)
	if rostersync.GetUploadedKey(u.body) != nil {
		g.uploadEpochKey(u, send)
		return Accepted
	}
	if g.needsLookup(key, u.body) {
		u.body = slices.Clone(u.body)
		g.request(centerclient.Key{Kind: centerclient.LocateMeter, Subject: uint32(slot)}, func() *rpc.Operation {
			return &rpc.Operation{Kind: &rpc.Operation_LocateMeter{LocateMeter: &rpc.LocateMeter{MeterKey: key[:]}}}
		}, func(result *rpc.Result) {
			config.locatedUntil[key] = g.node.timer.Now + g.mesh.timing.Interval/2
			config.syncServer.SetForward(key, result.Route)
			g.serveRoster(u, send)
		})
		return Unavailable
	}
	reply, err := g.respondToSync(key, u.body)
	if err != nil {
		return Malformed
	}
	u.header.Type = wire.TypeSyncReply
	send(u.header, reply)
	return Accepted
}

// needsLookup reports whether the reply to body must wait until the center has said where else the meter is enrolled.
func (g *group) needsLookup(key keys.Public, body []byte) bool {
	expiry, isLocated := g.config.locatedUntil[key]
	isManifest := rostersync.IsManifestRequest(body)
	if g.node.center.IsUnreachable() {
		// A manifest that lacks a forward route would make the meter drop readings. No other reply can.
		return !isLocated && isManifest && g.canConfirmRoster() && g.mayBeEnrolledElsewhere(key)
	}
	return (!isLocated || isManifest && g.node.timer.Now >= expiry) && g.mayBeEnrolledElsewhere(key)
}

// respondToSync withholds a manifest that may be outdated, so that the meter asks the next replica.
func (g *group) respondToSync(key keys.Public, body []byte) ([]byte, error) {
	if rostersync.IsManifestRequest(body) && !g.canConfirmRoster() {
		return rostersync.MakeEmptyReply(body), nil
	}
	if rostersync.IsTimeRequest(body) {
		return g.makeTimeReply(body), nil
	}
	return g.config.syncServer.Respond(key, body)
}

// makeTimeReply adds the meters' time if its sample is complete and recent. While the first samples of a new leader
// contradict the center's time, the reply is empty, so that the meter asks again.
func (g *group) makeTimeReply(body []byte) []byte {
	now := g.node.timer.Now
	times := rostersync.Times{Center: g.node.center.GetOrigin().Add(now)}
	if l := g.mesh.leader; l != nil {
		clock := &l.collection.Clock
		switch median, found := clock.GetTime(now); {
		case clock.HasAllSamplesSince(now - l.timing.Interval):
			times.Meters = median
		case found && !clock.HasAllSamples() && now < l.since+l.timing.Deadline &&
			median.Sub(times.Center).Abs() > l.getClockTolerance():
			return rostersync.MakeEmptyReply(body)
		}
	}
	return rostersync.MakeTimeReply(body, times)
}

// mayBeEnrolledElsewhere reports whether the meter with key lacks an enrollment for any interval of the epochs of g,
// or may keep readings from the time of an epoch that the center has dropped.
func (g *group) mayBeEnrolledElsewhere(key keys.Public) bool {
	first, openInterval := g.config.epochs[0].roster, g.mesh.timing.IntervalAt(g.node.center.GetTime())
	if first.Epoch > 1 && openInterval < first.FirstInterval+deployment.RetainedIntervals {
		return true
	}
	return slices.ContainsFunc(g.config.epochs, func(e *epoch) bool {
		slot := e.findSlot(key)
		return slot < 0 || e.roster.Members[slot].Until != 0 || e.roster.Members[slot].From > e.roster.FirstInterval
	})
}
