package node

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// initialSessionCost is the cost assumed of one meter's sync, until some are measured.
const initialSessionCost = 6000

// maxFirstReplyCount bounds the copies of a session's first reply.
const maxFirstReplyCount = 4

// setup admits the meters' syncs no faster than the mesh completes them. A meter that is
// being served retries quickly, and one that waits for its first reply does not.
type setup struct {
	admitted, waiting scheduler.Queue[string]
	// servedAt holds the time of the last reply to each meter.
	servedAt map[link.Meter]time.Duration
	// unconfirmed holds the first replies that no request has followed yet, oldest first. A meter
	// that has waited for long retries rarely, so the leader repeats a lost one.
	unconfirmed []firstReply
	// sessionAirtime is the average setup airtime between two admissions. bookedAirtime is the
	// total at the last one.
	sessionAirtime, bookedAirtime time.Duration
	admitAt                       time.Duration
	// announcedSlots holds the meters whose late key has been announced to the holders.
	announcedSlots []link.Meter
	// unlistedDueAt limits the rate of serveUnlisted.
	unlistedDueAt time.Duration
}

type firstReply struct {
	request uplink
	sentAt  time.Duration
	count   int
}

func (s *setup) hasWork() bool { return !s.admitted.IsEmpty() || !s.waiting.IsEmpty() }

// queueSyncReply answers a sync request when the radio is idle, or at once if a recovery waits for the meter.
func (l *leader) queueSyncReply(u uplink) Disposition {
	s := &l.setup
	u.body = slices.Clone(u.body)
	l.announceLateKeys(u.meter)
	switch servedAt, found := s.servedAt[u.getID()]; {
	case l.isScheduled && l.awaitsShare(u.meter) && l.scheduler.CanReply(l.node.now):
		l.scheduler.CountReply(l.node.now, l.sendSyncReply(u))
	case !l.isScheduled || found && l.node.now < servedAt+l.timing.SessionTimeout():
		s.admitted.Add(string(u.body), func() { l.sendSyncReply(u) })
	default:
		s.waiting.Add(string(u.body), func() { l.sendFirstReply(firstReply{request: u}) })
	}
	return Accepted
}

func (l *leader) awaitsShare(m meter) bool {
	key := m.epoch.roster.Members[m.slot].Key
	return slices.ContainsFunc(l.totals[:l.currentCount], func(t *total) bool {
		return t.group == m.group && t.recovery != nil &&
			slices.Contains(t.epoch.roster.Committee, t.epoch.findSlot(key))
	})
}

// sendSyncReply returns the cost of the reply, or 0 if that waits for the center.
func (l *leader) sendSyncReply(u uplink) (cost int) {
	u.group.serveRoster(u, func(header wire.Header, body []byte) {
		cost = l.scheduler.GetCost(wire.Overhead + len(body))
		if l.transmit(scheduler.ClassSetup, u.meter, u.from, header, body); l.isScheduled {
			l.setup.servedAt[u.getID()] = l.node.now
		}
	})
	return cost
}

// sendFirstReply expects another request from a meter whose share offsets are still missing.
func (l *leader) sendFirstReply(reply firstReply) {
	u := reply.request
	l.sendSyncReply(u)
	reply.sentAt = l.node.now
	if reply.count++; reply.count < maxFirstReplyCount && len(l.getOffsets(u.meter)) != u.epoch.sizes.Offsets {
		l.setup.unconfirmed = append(l.setup.unconfirmed, reply)
	}
}

// sendNextSyncReply sends one reply, and reports whether one was due.
func (l *leader) sendNextSyncReply() bool {
	s, now := &l.setup, l.node.now
	if s.admitted.SendNext() {
		return true
	}
	if len(s.unconfirmed) > 0 {
		reply := s.unconfirmed[0]
		if repeatAt := reply.sentAt + l.timing.SessionTimeout()/2; now < repeatAt {
			l.node.wakeBy(repeatAt)
		} else {
			if s.unconfirmed = s.unconfirmed[1:]; s.servedAt[reply.request.getID()] == reply.sentAt {
				l.sendFirstReply(reply)
			}
			return true
		}
	}
	switch {
	case s.waiting.IsEmpty():
		return false
	case now < s.admitAt:
		l.node.wakeBy(s.admitAt)
		return false
	}
	booked := l.scheduler.GetBookedAirtime()[scheduler.ClassSetup]
	s.sessionAirtime += (booked - s.bookedAirtime - s.sessionAirtime) / 16
	s.bookedAirtime, s.admitAt = booked, now+s.sessionAirtime/2
	return s.waiting.SendNext()
}

// serveRoster passes the reply to a sync request to send, now or after a call to the center.
func (g *group) serveRoster(u uplink, send func(wire.Header, []byte)) Disposition {
	key, config := u.epoch.roster.Members[u.slot].Key, g.config
	e, slot := config.findMeter(key)
	if e == nil {
		return UnknownMeter
	}
	if rostersync.GetUploadedKey(u.body) != nil {
		g.uploadEpochKey(u, send)
		return Accepted
	}
	// A meter that leaves must not get an answer before the center has said where it goes.
	if isLeaving := e.roster.Members[slot].Until != 0 || e != config.getLatestEpoch(); isLeaving &&
		!config.located[key] {
		u.body = slices.Clone(u.body)
		g.request(operationKey{kind: operationLocateMeter, subject: uint32(slot)}, func() *rpc.Operation {
			return &rpc.Operation{Kind: &rpc.Operation_LocateMeter{LocateMeter: &rpc.LocateMeter{MeterKey: key[:]}}}
		}, func(result *rpc.Result) {
			if config.located[key] = true; len(result.Route) > 0 {
				config.syncServer.SetForward(key, result.Route)
			}
			g.serveRoster(u, send)
		})
		return Unavailable
	}
	reply, err := config.syncServer.Respond(key, u.body)
	if err != nil {
		return Malformed
	}
	u.header.Type = wire.TypeSyncReply
	send(u.header, reply)
	return Accepted
}
