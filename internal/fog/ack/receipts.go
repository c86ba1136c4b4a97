package ack

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// queueDurableReply sends reply with status once a majority has fsynced the open batch. Replies share that fsync for up
// to Delays.Heartbeat, which is a small part of the time after which a meter retries.
func (a *Sender) queueDurableReply(reply waitingReply, status wire.Status) {
	if len(a.receipts) < maxWaitingReplies {
		reply.status, reply.batch = status, a.mesh.Log.GetBatch()+1
		a.receipts = append(a.receipts, reply)
		a.mesh.ScheduleFlush(a.mesh.Delays.Heartbeat)
	}
}

// sendDurableReplies sends those whose batch is durable. Without a majority it discards the others, and their meters
// retry.
func (a *Sender) sendDurableReplies() {
	for ; len(a.receipts) > 0; a.receipts = a.receipts[1:] {
		if reply, n := a.receipts[0], a.receipts[0].meter.Neighborhood; n.IsDurable(reply.batch) {
			a.reply(reply.meter, reply.to, reply.interval, reply.status)
		} else if n.HasMergedMajority() {
			return
		}
	}
}

// AwaitsDisks reports whether a reply waits for an fsync.
func (a *Sender) AwaitsDisks() bool { return len(a.receipts) > 0 }

// HandleFlush makes the followers confirm the flushed batch if a reply waits for it. The batch may have no records, as
// after a repeated report, and the next heartbeat of an idle leader may be far off.
func (a *Sender) HandleFlush() {
	if len(a.receipts) > 0 && !a.mesh.IsCollecting() {
		for _, p := range a.mesh.Replicas {
			p.Expedite()
		}
	}
}

// estimateStorageTime returns the time until the receipt for a report that a follower has relayed. The report waits
// for a read and a flush, and crosses the backhaul for the relay and for the replication.
func (a *Sender) estimateStorageTime() time.Duration {
	var roundTrip time.Duration
	for _, p := range a.mesh.Replicas {
		roundTrip = max(roundTrip, p.GetRoundTrip())
	}
	return 2 * (a.mesh.Delays.Heartbeat + roundTrip)
}
