package node

// A node follows only the leader that the center names, and a leader merges only records that fit a roster.

import (
	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replication"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// acceptsMessage reports whether p may send message about g.
func (g *group) acceptsMessage(p *peer.Peer, message *rpc.GroupMessage) bool {
	m, sync := g.mesh, message.GetSync()
	switch {
	case sync == nil:
		return m.hasReplica(p.Node) || g.IsLedBy(p) || message.GetSyncReply() != nil && g.HasFormerReplica(p)
	case sync.Fence > m.state.Fence:
		return g.node.isSyncCertified(p, message)
	}
	recorded := m.getRecordedLeader()
	return sync.Fence == m.state.Fence && recorded != nil && recorded.Node == p.Node
}

// refuseMessage drops a message that the assignment does not permit. The next assignment resets the session.
func (n *Node) refuseMessage(p *peer.Peer, message *rpc.GroupMessage) {
	n.stats.RefusedMessages++
	n.unassignedSenders[p.Node] = true
	n.center.RequestPoll()
	if message.GetAppend() != nil {
		p.ResetSession()
	} else if message.GetSync() != nil {
		replication.RefuseSync(p, message.Neighborhood)
	}
}

// updateFilter follows a change of the config or of the open interval.
func (g *group) updateFilter(openInterval uint32) {
	version := replication.FilterVersion{Interval: openInterval}
	if g.config != nil {
		version.Config = g.config.version
	}
	if version != g.filterVersion {
		g.filterVersion = version
		g.SetFilter(replication.Filter{Accepts: g.acceptsRecord, Version: version})
	}
}

// acceptsRecord reports whether a leader could have stored record by now.
func (g *group) acceptsRecord(record store.Record) bool {
	m, found := g.findSlot(record.Epoch, record.Slot)
	switch size := len(record.Value); {
	case !found:
		return false
	case record.Kind.IsPerTotal() &&
		(record.Interval < m.epoch.roster.FirstInterval || record.Interval > g.filterVersion.Interval+1):
		return false
	case record.Kind == store.KindReport:
		return size == m.epoch.sizes.Report
	case record.Kind == store.KindPause:
		return size == 1
	case record.Kind == store.KindFrozenSet:
		return record.Slot == 0
	case record.TableKey != m.epoch.getTableKey(record.Kind):
		return false
	case record.Kind == store.KindOffsets:
		return size == m.epoch.sizes.Offsets
	}
	return record.Kind == store.KindAddress && store.ParseAddress(record.Value).IsValid()
}
