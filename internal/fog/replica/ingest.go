package replica

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Invariant: a report is acked in one of two ways only.
//   - Every member of the active view has fsynced it, its interval is within the
//     ack horizon, and the leader has not sealed the interval. Any later freeze,
//     in this view or a successor, then includes it.
//   - The interval's frozen set includes it.

// pendingAck is a reply that waits for replication or for a frozen set.
type pendingAck struct {
	meter meterID
	to    path
	// interval is 0 for share offsets.
	interval uint32
	// position and write are the batch and the Write that cover the record.
	position uint64
	write    uint64
}

// handleUplink processes an authenticated datagram from a slot of a known epoch.
func (l *leader) handleUplink(from path, header wire.Header, body []byte) Disposition {
	e, meter := l.config.findEpoch(header.Epoch), meterID{epoch: header.Epoch, slot: header.Slot}
	switch header.Type {
	case wire.TypeReport:
		if report, err := wire.ParseReport(body); err == nil && len(report.Payload) == e.sizes.Report &&
			report.Interval != 0 {
			return l.handleReport(e, pendingAck{meter: meter, to: from, interval: report.Interval}, report.Payload)
		}
	case wire.TypeOffsets:
		if offsets, err := wire.ParseOffsets(body); err == nil && len(offsets.Payload) == e.sizes.Offsets &&
			e.sizes.Offsets > 0 {
			return l.acceptRecord(store.TableKey{Kind: store.KindOffsets, Epoch: meter.epoch},
				pendingAck{meter: meter, to: from}, offsets.Payload)
		}
	case wire.TypeShareResponse:
		if response, err := wire.ParseShareResponse(body); err == nil {
			return l.handleShareResponse(meter, response)
		}
	case wire.TypePoll:
		if _, err := wire.ParsePoll(body); err == nil && slices.Contains(e.roster.Committee, int(meter.slot)) {
			return l.handlePoll(meter, from)
		}
	default:
	}
	return Malformed
}

func (l *leader) handleReport(e *epoch, ack pendingAck, payload []byte) Disposition {
	n := l.node
	key := store.TableKey{Kind: store.KindReport, Epoch: ack.meter.epoch, Interval: ack.interval}
	l.recordBacklogProgress(ack.interval, false)
	switch {
	case ack.interval > max(n.openInterval+1, l.state.AckHorizon):
		// The horizon vouches for an interval even if this node's clock is behind.
		return OutOfRange
	case !l.isRosterKnown(ack.interval):
		return Unavailable
	case l.config.findEpochInForce(ack.interval) != e || !e.roster.IsEnrolled(int(ack.meter.slot), ack.interval):
		l.sendAck(ack, wire.StatusWrongEpoch)
		return OutOfRange
	case l.isSettled(ack.interval) && ack.interval+deployment.RetainedIntervals < n.openInterval:
		l.sendAck(ack, wire.StatusTooLate)
		return OutOfRange
	case l.isFrozen(ack.interval):
		l.answerSealedAck(ack)
		return Late
	case !l.hasOffsets(e, int(ack.meter.slot)):
		l.sendAck(ack, wire.StatusNeedOffsets)
		return Unavailable
	case n.isStoreFull() && l.records.Table(key) == nil:
		l.sendAck(ack, wire.StatusDeferred)
		return Unavailable
	}
	disposition := l.acceptRecord(key, ack, payload)
	if c := l.findCollection(ack.interval); c != nil && disposition == Accepted {
		l.recordNewReport(c)
		if count := l.records.Table(key).Count(); count == c.enrolledCount || count == c.requiredCount {
			l.markDirty()
		}
	}
	return disposition
}

func (n *Node) isStoreFull() bool { return n.state.ReportSize() >= maxReportSize }

func (g *group) getOffsets(e *epoch) *store.Table {
	return g.records.Table(store.TableKey{Kind: store.KindOffsets, Epoch: e.roster.Epoch})
}

func (g *group) hasOffsets(e *epoch, slot int) bool {
	return e.sizes.Offsets == 0 || g.getOffsets(e).Slots().Contains(slot)
}

// acceptRecord stores a meter's record, and queues its ack. A repeated record
// changes nothing, and is acked again because the first ack may have been lost.
func (l *leader) acceptRecord(key store.TableKey, ack pendingAck, value []byte) Disposition {
	slot := int(ack.meter.slot)
	isNew, err := l.storeRecord(store.Record{TableKey: key, Slot: slot, Value: value})
	if isNew {
		// Only a new record moves the address: anyone can replay an old one.
		encoded := ack.to.encode()
		_, err = l.storeRecord(store.Record{
			TableKey: store.TableKey{Kind: store.KindAddress, Epoch: key.Epoch}, Slot: slot, Value: encoded[:],
		})
		if ack.to.gateway == l.node.Node {
			l.recordContact(ack.meter, ack.to.address)
		}
	}
	if err != nil {
		l.logger.Error("cannot store a record", "slot", slot, "error", err)
		return Unavailable
	}
	// Replays can fill only half of the queue.
	if limit := l.getAckLimit(); len(l.acks) < limit/2 || isNew && len(l.acks) < limit {
		ack.position, ack.write = l.getCoveringPosition(), l.node.getCoveringWrite()
		l.acks = append(l.acks, ack)
	}
	if !isNew {
		l.releaseAcks()
		return Replayed
	}
	return Accepted
}

// getAckLimit returns the capacity of a queue of acks. A meter whose ack does not
// fit sends its report again.
func (l *leader) getAckLimit() int {
	return 64 + 2*len(l.config.getLatestEpoch().roster.Members)
}

// releaseAcks sends the acks whose records every member has fsynced.
func (l *leader) releaseAcks() {
	if len(l.acks) == 0 || !l.isViewActive() {
		return
	}
	count := 0
	for ; count < len(l.acks) && l.isReplicated(l.acks[count].position, l.acks[count].write); count++ {
		switch ack := l.acks[count]; {
		case ack.interval == 0:
			l.sendAck(ack, wire.StatusOffsetsStored)
		case !l.isRosterKnown(ack.interval):
		case l.isSealed(ack.interval):
			l.answerSealedAck(ack)
		case ack.interval > l.state.AckHorizon:
			l.extendHorizon(ack.interval)
			l.deferIfCenterUnreachable(ack)
		default:
			l.sendAck(ack, wire.StatusAcked)
		}
	}
	l.acks = slices.Delete(l.acks, 0, count)
}

func (l *leader) extendHorizon(interval uint32) {
	extend := &rpc.ExtendHorizon{View: l.view.Number, AckHorizon: max(interval, l.node.openInterval)}
	l.request(operationKey{kind: operationExtendHorizon}, &rpc.Operation{
		Kind: &rpc.Operation_ExtendHorizon{ExtendHorizon: extend},
	})
}

// deferIfCenterUnreachable tells the meter to spare the radio while its answer
// depends on a center that is down, and reports whether it did.
func (l *leader) deferIfCenterUnreachable(ack pendingAck) bool {
	if !l.node.isCenterUnreachable() {
		return false
	}
	l.sendAck(ack, wire.StatusDeferred)
	return true
}

// answerSealedAck answers from the frozen set, now or once that set is known.
func (l *leader) answerSealedAck(ack pendingAck) {
	included, known := l.includedSets[ack.interval]
	switch {
	case known && included.Contains(int(ack.meter.slot)):
		l.sendAck(ack, wire.StatusAcked)
	case known:
		l.sendAck(ack, wire.StatusTooLate)
	case !l.deferIfCenterUnreachable(ack) && len(l.sealedAcks) < l.getAckLimit():
		l.sealedAcks = append(l.sealedAcks, ack)
		if l.isFrozen(ack.interval) && len(l.requests) < maxFrozenLookups {
			l.requestFrozen(ack.interval)
		}
	}
}

func (l *leader) answerSealedAcks() {
	acks := l.sealedAcks
	l.sealedAcks = nil
	for _, ack := range acks {
		l.answerSealedAck(ack)
	}
}

func (l *leader) sendAck(ack pendingAck, status wire.Status) {
	n := l.node
	if status == wire.StatusAcked {
		n.stats.Acks++
	}
	leaderIndex := slices.IndexFunc(l.config.route.Replicas, func(endpoint roster.Endpoint) bool {
		return endpoint.Node == n.Node
	})
	var buffer [8]byte
	body := wire.Ack{
		Interval: ack.interval, Status: status, Leader: uint8(max(leaderIndex, 0)),
		Generation: l.config.syncServer.Generation(),
	}
	l.sendToMeter(ack.meter, ack.to, wire.TypeAck, body.Append(buffer[:0]))
}
