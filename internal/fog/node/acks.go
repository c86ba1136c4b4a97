package node

// Invariant: a final ack comes only from an outcome that the center has committed, so it
// depends on no fog disk. A receipt is sent only once a majority has fsynced the report.

import (
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// maxWaitingReplies bounds each list of replies that wait for the center or for disks.
const maxWaitingReplies = 1 << 15

// acks holds what a leader has yet to tell meters about their reports.
type acks struct {
	outcomes map[totalID]outcome
	// unresolved and lookups wait for an outcome to be read from the center.
	unresolved        []*announcement
	lookups, receipts []waitingReply
	// premature waits for a sample of the meters' time.
	premature []waitingReply
	// isHandoverPending means that the previous leader may not have sent its last acks.
	isHandoverPending bool
}

// outcome is the center's decision on one total.
type outcome struct {
	// included is empty if the total was withheld without a freeze.
	included slotset.Set
	// isHeld means that a restored center does not know the outcome.
	isHeld    bool
	expiresAt time.Duration
}

type waitingReply struct {
	meter    replica.Meter
	to       gateway.Path
	interval uint32
	// status is that of a reply that waits until a majority has fsynced batch.
	status wire.Status
	batch  uint64
}

// announcement is the acks of one total that no meter has asked for.
type announcement struct {
	epoch    *servedEpoch
	interval uint32
	// slots lists the meters that are owed one.
	slots slotset.Set
}

// announce queues an ack for the meters in reported, and for those of the frozen set.
func (s *servedEpoch) announce(interval uint32, reported slotset.Set) {
	a := &s.leader.acks
	a.unresolved = append(a.unresolved, &announcement{epoch: s, interval: interval, slots: slices.Clone(reported)})
}

// advanceAcks queues the announcements whose outcome is known, and sends the receipts that have become true.
func (l *leader) advanceAcks() {
	a := &l.acks
	if a.isHandoverPending && !slices.ContainsFunc(l.mesh.Neighborhoods, l.term.HasOldState) {
		a.isHandoverPending = false
		for _, s := range l.epochs {
			if closed := l.openInterval - 1; s.group.State.IsSettled(closed) && s.IsInForce(closed) &&
				!l.collection.IsOverdue(closed) {
				s.announce(closed, nil)
			}
		}
	}
	a.unresolved = slices.DeleteFunc(a.unresolved, l.resolveAnnouncement)
	a.lookups = slices.DeleteFunc(a.lookups, l.tryReplyWithStatus)
	for ; len(a.receipts) > 0; a.receipts = a.receipts[1:] {
		reply := a.receipts[0]
		if !reply.meter.Neighborhood.IsDurable(reply.batch) {
			if reply.meter.Neighborhood.HasMergedMajority() {
				break
			}
			continue // the meter retries
		}
		l.reply(reply.meter, reply.to, reply.interval, reply.status)
	}
}

// resolveAnnouncement queues the meters of a, unless its outcome has yet to be read.
func (l *leader) resolveAnnouncement(a *announcement) (isResolved bool) {
	s := a.epoch
	_, included, isKnown := l.findStatus(s.group, s.epoch, a.interval)
	if !isKnown {
		l.requestOutcome(s.group, a.interval)
		return false
	}
	owed := slotset.Unite(a.slots, included)
	a.slots = nil
	for slot := range owed.All() {
		if state := s.GetMeter(slot); state != nil && state.IsReachable() {
			a.slots.Add(slot)
			state.QueueAck()
		}
	}
	s.addAnnouncement(a)
	return true
}

// repeatAck queues the ack of interval for a meter that still keeps that report, and so has missed the first ack.
func (s *servedEpoch) repeatAck(slot int, interval uint32) {
	a := &announcement{epoch: s, interval: interval}
	hasInterval := func(a *announcement) bool { return a.interval == interval }
	if index := slices.IndexFunc(s.announcements, hasInterval); index >= 0 {
		a = s.announcements[index]
	}
	a.slots.Add(slot)
	s.addAnnouncement(a)
	s.GetMeter(slot).QueueAck()
}

// addAnnouncement replaces the one of a.interval, and keeps the newest first.
func (s *servedEpoch) addAnnouncement(a *announcement) {
	s.announcements = slices.DeleteFunc(s.announcements, func(other *announcement) bool {
		return other.interval == a.interval || other.slots.Count() == 0
	})
	index, _ := slices.BinarySearchFunc(s.announcements, a, func(a, b *announcement) int {
		return int(int64(b.interval) - int64(a.interval))
	})
	s.announcements = slices.Insert(s.announcements, index, a)
}

// SendAck implements collection.Source. One ack covers consecutive intervals with the same final status.
func (s *servedEpoch) SendAck(state *collection.Meter) {
	l, m := s.leader, s.getMeter(int(state.Slot))
	var ack wire.Ack
	for _, a := range s.announcements {
		if !a.slots.Contains(m.Slot) || l.deferFinalAck(m, a.interval) {
			continue
		}
		if status, _ := l.findMeterStatus(m, a.interval); ack.Status == 0 {
			ack.Interval, ack.Status = a.interval, status
		} else if status == ack.Status && status.IsFinal() && a.interval+uint32(ack.EarlierCount)+1 == ack.Interval {
			ack.EarlierCount++
		} else {
			state.QueueAck()
			break
		}
		a.slots.Remove(m.Slot)
	}
	if ack.Status != 0 && state.IsReachable() {
		l.sendAck(m, l.selectPath(m), ack)
		state.AddOneWay(wire.Overhead + wire.AckSize)
	}
}

func (l *leader) requestOutcome(g *replica.Neighborhood, interval uint32) {
	l.requestFrozen(g, interval, func(result *rpc.Result) {
		// Acks cannot come from the frozen set of an unsettled total, which may still be withheld.
		if !result.State.IsSettled(interval) || result.Frozen == nil && result.Code != rpc.Code_CODE_NOT_FOUND {
			return
		}
		l.acks.outcomes[totalID{g.Number, interval}] = outcome{
			included: result.Frozen.GetIncluded(), isHeld: result.Frozen == nil,
			expiresAt: l.mesh.Timer.Now + outcomeCacheIntervals*l.timing.Interval,
		}
	})
}

// findStatus returns the status of the meters of e in included. isKnown is false, and the status
// pending, until the outcome has been read from the center.
func (l *leader) findStatus(
	g *replica.Neighborhood, e *rostercache.Epoch, interval uint32,
) (_ wire.Status, included slotset.Set, isKnown bool) {
	result, found := l.acks.outcomes[totalID{g.Number, interval}]
	switch {
	case !g.State.IsSettled(interval) || result.isHeld || !g.IsKnownInForce(e, interval):
		return wire.StatusPending, nil, true
	case !found:
		return wire.StatusPending, nil, false
	case len(result.included) == 0:
		return wire.StatusWithheld, nil, true
	}
	return wire.StatusIncluded, result.included, true
}

func (l *leader) findMeterStatus(m replica.Meter, interval uint32) (_ wire.Status, isKnown bool) {
	status, included, isKnown := l.findStatus(m.Neighborhood, m.Epoch, interval)
	return status.ForSlot(included, m.Slot), isKnown
}

// replyWithStatus answers a meter's own retry or poll with the state of its total.
func (l *leader) replyWithStatus(m replica.Meter, to gateway.Path, interval uint32) {
	reply := waitingReply{meter: m, to: to, interval: interval}
	if !l.tryReplyWithStatus(reply) && len(l.acks.lookups) < maxWaitingReplies {
		l.acks.lookups = append(l.acks.lookups, reply)
	}
}

func (l *leader) tryReplyWithStatus(reply waitingReply) (isSent bool) {
	status, isKnown := l.findMeterStatus(reply.meter, reply.interval)
	if l.deferFinalAck(reply.meter, reply.interval) {
		status = wire.StatusPending
	}
	if g := reply.meter.Neighborhood; !reply.meter.IsInForce(reply.interval) && g.HasCurrentConfig() {
		// The meter drops its reading for wrong_epoch, and may have a later roster than this node.
		if status, isKnown = wire.StatusPending, true; g.HasRecentConfigCheck() {
			status = wire.StatusWrongEpoch
		}
	}
	if isKnown {
		l.reply(reply.meter, reply.to, reply.interval, status)
	} else {
		l.requestOutcome(reply.meter.Neighborhood, reply.interval)
	}
	return isKnown
}

// queueDurableReply lets replies share an fsync, for a small part of the time after which a meter retries.
func (l *leader) queueDurableReply(reply waitingReply) {
	if len(l.acks.receipts) < maxWaitingReplies {
		reply.batch = l.mesh.Log.GetBatch() + 1
		l.acks.receipts = append(l.acks.receipts, reply)
		l.mesh.ScheduleFlush(l.mesh.Delays.Heartbeat)
	}
}

// expediteReceipts follows a flush. The followers must confirm its batch even if that has no records, as after a
// repeated report, and the next heartbeat of an idle leader may be far off.
func (l *leader) expediteReceipts() {
	if len(l.acks.receipts) > 0 && !l.isCollecting() {
		for _, p := range l.mesh.Replicas {
			p.Expedite()
		}
	}
}

// estimateStorageTime returns the time until the receipt for a report that a follower has relayed. The report waits
// for a read and a flush, and crosses the backhaul for the relay and for the replication.
func (l *leader) estimateStorageTime() time.Duration {
	var roundTrip time.Duration
	for _, p := range l.mesh.Replicas {
		roundTrip = max(roundTrip, p.GetRoundTrip())
	}
	return 2 * (l.mesh.Delays.Heartbeat + roundTrip)
}

// reply sends an ack to the source of the meter's datagram.
func (l *leader) reply(m replica.Meter, to gateway.Path, interval uint32, status wire.Status) {
	getState(m).Reply(wire.Overhead+wire.AckSize, func() {
		l.sendAck(m, to, wire.Ack{Interval: interval, Status: status})
	})
}

// sendAck adds to ack when and where the meter should send next.
func (l *leader) sendAck(m replica.Meter, to gateway.Path, ack wire.Ack) {
	config, tick := m.Neighborhood.Config, l.timing.Tick()
	if ack.Status == wire.StatusPending || ack.Status == wire.StatusReceipt {
		ack.EarlierCount = uint16(min(m.Neighborhood.State.CountUnsettledBefore(ack.Interval), math.MaxUint16))
	}
	ack.Generation = m.Neighborhood.GetGeneration(ack.Interval)
	gatewayIndex := getState(m).GetGatewayIndex()
	gateway := l.findGateway(gatewayIndex)
	if l.collection.HasNAT && gatewayIndex > 0 { // Only the meter's own datagram shows which replica it reaches.
		gateway = to.Gateway
	}
	ack.Leader = uint8(max(slices.IndexFunc(config.Route.Replicas, func(e roster.Endpoint) bool {
		return e.Node == gateway
	}), 0))
	roundTime, sendDelay := getState(m).GetSchedule()
	if l.collection.HasNAT {
		roundTime = max(roundTime, getState(m).GetMinRoundTime(l.estimateStorageTime()))
		ack.PollDelay = uint8(min((l.getPollDelay(m, ack)+tick-1)/tick, math.MaxUint8))
	} else if !l.isStoredAddress(m, to.Address) {
		ack.PollDelay = uint8(max(l.timing.KeepalivePeriod()/tick, 1))
	}
	ack.RoundTime = uint16(min(roundTime/tick, math.MaxUint16))
	ack.SendDelay = uint16(min(sendDelay/tick, math.MaxUint16))
	var buffer [wire.AckSize]byte
	l.node.gateway.Send(m, to, m.MakeHeader(wire.TypeAck), ack.Append(buffer[:0]))
	l.mesh.Counters.Acks++
}

// getPollDelay returns the time after ack at which a meter behind a NAT should poll, or 0. The meter's clock may
// have closed ack.Interval early.
func (l *leader) getPollDelay(m replica.Meter, ack wire.Ack) (delay time.Duration) {
	isEarly := ack.Interval == l.openInterval
	if !isEarly && l.mesh.Center.IsUnreachable() && l.collection.IsOverdue(l.openInterval-1) {
		return 0
	}
	for alias := range iterateActiveAliases(m) {
		if l.needsPolls(alias) || getState(alias).IsNeededForDrain() {
			return l.timing.KeepalivePeriod()
		} else if !slices.Contains(alias.Epoch.Roster.Committee, alias.Slot) {
			continue
		} else if isEarly {
			return l.timing.KeepalivePeriod()
		}
		if holderDelay := getState(alias).GetHolderDelay(); holderDelay > 0 && (delay == 0 || holderDelay < delay) {
			delay = holderDelay
		}
	}
	if delay == 0 && ack.Status == wire.StatusReceipt && ack.EarlierCount == 0 {
		return getState(m).GetOutcomeDelay(ack.Interval)
	}
	return delay
}
