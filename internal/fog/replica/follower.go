package replica

import "fogsum.example/fogsum/internal/protocol/rpc"

// Invariants of a follower:
//   - It confirms an Append only after that Append and all before it in the
//     session are fsynced.
//   - Once it has sent its records to the leader of a view, it accepts nothing
//     for a lower view. Otherwise the old leader could ack a report that the new
//     leader's merge missed.

// follower is the receiving end of a replication session.
type follower struct {
	session  uint64
	sequence uint64
	// unconfirmed maps sequences to the Writes that cover them, in ascending order.
	unconfirmed []unconfirmedAppend
}

type unconfirmedAppend struct {
	sequence uint64
	write    uint64
}

func (g *group) handleSync(p *peer, sync *rpc.Sync) {
	if sync.View > g.adoptedView {
		g.adoptView(sync.View, p.node)
		g.leader = nil
	}
	if !g.isFromLeader(p, sync.View) {
		g.sendReject(p, sync.View, sync.Session)
		return
	}
	if sync.Session <= g.follower.session {
		return
	}
	g.follower = follower{session: sync.Session}
	reply := &rpc.SyncReply{
		View: sync.View, Session: sync.Session, Inventory: g.listInventory(), Markers: g.records.Markers(),
	}
	for reply.Records, reply.Truncated = range g.encodeMissingRecords(sync.Inventory) {
		break
	}
	g.send(p, &rpc.GroupMessage{Kind: &rpc.GroupMessage_SyncReply{SyncReply: reply}})
}

// isFromLeader reports whether view is the adopted view, and p leads it.
func (g *group) isFromLeader(p *peer, view uint64) bool {
	return view == g.adoptedView && p.node == g.adoptedLeader
}

func (g *group) handleAppend(p *peer, message *rpc.Append) {
	f := &g.follower
	if !g.isFromLeader(p, message.View) || message.Session != f.session || message.Sequence > f.sequence+1 {
		g.sendReject(p, message.View, message.Session)
		return
	}
	if message.Sequence <= f.sequence {
		return
	}
	if err := g.records.PutEncoded(message.Records); err != nil {
		g.logger.Error("invalid records from the leader", "peer", p.node, "error", err)
		return
	}
	f.sequence = message.Sequence
	if message.Merged {
		g.addMarker(message.View)
	}
	g.node.scheduleFlush()
	write := g.node.getCoveringWrite()
	if last := len(f.unconfirmed) - 1; last >= 0 && f.unconfirmed[last].write == write {
		f.unconfirmed = f.unconfirmed[:last]
	}
	f.unconfirmed = append(f.unconfirmed, unconfirmedAppend{sequence: f.sequence, write: write})
	g.sendConfirm()
}

func (g *group) sendConfirm() {
	f := &g.follower
	count := 0
	for count < len(f.unconfirmed) && g.isDurable(f.unconfirmed[count].write) {
		count++
	}
	if count == 0 {
		return
	}
	confirm := &rpc.Confirm{View: g.adoptedView, Session: f.session, Sequence: f.unconfirmed[count-1].sequence}
	f.unconfirmed = append(f.unconfirmed[:0], f.unconfirmed[count:]...)
	g.send(g.node.findPeer(g.adoptedLeader), &rpc.GroupMessage{Kind: &rpc.GroupMessage_Confirm{Confirm: confirm}})
}

func (g *group) sendReject(p *peer, view, session uint64) {
	reject := &rpc.Reject{View: view, Session: session, KnownView: g.adoptedView}
	g.send(p, &rpc.GroupMessage{Kind: &rpc.GroupMessage_Reject{Reject: reject}})
}
