package ack

import (
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// ReplyToReport tells the sender of u what to do after its report of interval, which got disposition. needsReply means
// that the meter retries until it has a reply.
func (a *Sender) ReplyToReport(u served.Uplink, interval uint32, disposition gateway.Disposition, needsReply bool) {
	n := u.Neighborhood
	switch {
	case a.mesh.HasNAT() && interval >= n.GetFirstUnconfirmedInterval() && a.mesh.Center.IsUnreachable():
		// A replica with the center has confirmed the roster of interval. A reply would end the meter's retries, which
		// alone can reach that replica.
	case disposition == gateway.OutOfRange:
		if a.mesh.IsBeforeAcceptWindow(interval) {
			a.queuePrematureReply(waitingReply{meter: u.Meter, to: u.From, interval: interval})
		} else if n.HasCurrentConfig() {
			a.ReplyWithStatus(u.Meter, u.From, interval)
		}
	case disposition == gateway.Unavailable && len(u.GetOffsets()) != u.Epoch.Sizes.Offsets:
		if n.GetMergeTime() <= a.mesh.Timer.Now { // Until then another replica may supply them.
			a.requestOffsets(u, interval)
		}
	case !needsReply && !n.State.IsSettled(interval):
	case !a.isReceiptPermitted(u.Meter, interval, disposition):
		a.ReplyWithStatus(u.Meter, u.From, interval)
	// Under an old state or assignment, another leader may freeze the total, or may have done so.
	case n.HasMergedMajority() && !a.mesh.Term.HasOldState(n) && !a.assignment.MayBeFormerReplica():
		a.queueDurableReply(waitingReply{meter: u.Meter, to: u.From, interval: interval}, wire.StatusReceipt)
	case a.mesh.Collection.IsOverdue(interval): // Until then the meter's retries may find a better leader.
		a.ReplyWithStatus(u.Meter, u.From, interval)
	}
}

// isReceiptPermitted reports whether the report of m is stored, and will join any total of interval that this leader
// freezes. Once the total is sealed, a proposal without that report may still win.
func (a *Sender) isReceiptPermitted(m served.Meter, interval uint32, disposition gateway.Disposition) bool {
	if t := m.FindTotal(interval); t != nil && (t.IsVolatile() || t.IsSealed()) {
		return false
	}
	return (disposition == gateway.Accepted || disposition == gateway.Replayed) &&
		!a.quarantine.MayBeExcluded(m, interval)
}

func (a *Sender) requestOffsets(u served.Uplink, interval uint32) {
	u.GetState().RequestOffsets(u.Epoch.Sizes.Offsets, func() {
		a.sendAck(u.Meter, u.From, wire.Ack{Interval: interval, Status: wire.StatusNeedOffsets})
	})
}

// ReplyToOffsets ends the meter's retries only once a majority has its address. A next leader without that could not
// ask it for its first report. The offsets themselves need no fsync, because a leader that lacks them asks again.
func (a *Sender) ReplyToOffsets(u served.Uplink) {
	if !a.mesh.HasNAT() && u.Neighborhood.HasMergedMajority() {
		a.queueDurableReply(waitingReply{meter: u.Meter, to: u.From}, wire.StatusOffsetsStored)
	} else {
		a.reply(u.Meter, u.From, 0, wire.StatusOffsetsStored)
	}
}

// ReplyToStatement ends the meter's retries of the statement that ends before interval, once a majority has it.
func (a *Sender) ReplyToStatement(u served.Uplink, interval uint32) {
	if u.Neighborhood.HasMergedMajority() {
		a.queueDurableReply(waitingReply{meter: u.Meter, to: u.From, interval: interval}, wire.StatusStatementStored)
	}
}

// ReplyWithStatus answers a meter's own retry or poll with the state of its total.
func (a *Sender) ReplyWithStatus(m served.Meter, to gateway.Path, interval uint32) {
	reply := waitingReply{meter: m, to: to, interval: interval}
	if !a.tryReplyWithStatus(reply) && len(a.lookups) < maxWaitingReplies {
		a.lookups = append(a.lookups, reply)
	}
}

func (a *Sender) tryReplyWithStatus(reply waitingReply) (isSent bool) {
	status, isKnown := a.FindStatus(reply.meter, reply.interval)
	if a.quarantine.DeferFinalAck(reply.meter, reply.interval) {
		status = wire.StatusPending
	}
	if n := reply.meter.Neighborhood; !reply.meter.IsInForce(reply.interval) && n.HasCurrentConfig() {
		// The meter drops its reading for wrong_epoch, and may have a later roster than this node.
		if status, isKnown = wire.StatusPending, true; n.HasRecentConfigCheck() {
			status = wire.StatusWrongEpoch
		}
	}
	if isKnown {
		a.reply(reply.meter, reply.to, reply.interval, status)
	} else {
		a.requestOutcome(reply.meter.Neighborhood, reply.interval)
	}
	return isKnown
}
