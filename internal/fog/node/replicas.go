package node

// A node follows only the leader that the center names, and a leader merges only records that fit a roster.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replication"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// deferredSync is a Sync under a fence that the center has yet to confirm to this node.
type deferredSync struct {
	sender    *peer.Peer
	session   uint64
	message   *rpc.GroupMessage
	expiresAt time.Duration
}

// isLedBy reports whether p may sync under fence. Without the center, a new leader cannot be told from another node.
func (m *mesh) isLedBy(p *peer.Peer, fence uint64) bool {
	if fence > m.state.Fence {
		return m.node.isCenterUnreachable()
	}
	recorded := m.getRecordedLeader()
	return fence == m.state.Fence && recorded != nil && recorded.Node == p.Node
}

func (g *group) hasUnconfirmedFence(sync *rpc.Sync) bool {
	return g != nil && sync.GetFence() > g.mesh.state.Fence && !g.node.isCenterUnreachable()
}

func (n *Node) deferSync(p *peer.Peer, message *rpc.GroupMessage) {
	n.center.requestPoll()
	n.deferredSyncs = append(n.deferredSyncs, deferredSync{p, p.GetSession(), message, n.now + 2*n.getCenterTimeout()})
}

// resumeSyncs handles each deferred Sync whose fence is confirmed, and refuses the expired ones.
func (n *Node) resumeSyncs() {
	n.deferredSyncs = slices.DeleteFunc(n.deferredSyncs, func(d deferredSync) bool {
		switch {
		case d.sender != n.findPeer(d.sender.Node) || d.session != d.sender.GetSession(): // Another Sync follows.
		case !n.groups[d.message.Neighborhood].hasUnconfirmedFence(d.message.GetSync()):
			n.handleMessage(d.sender, d.message)
		case n.now >= d.expiresAt:
			n.refuseMessage(d.sender, d.message)
		default:
			n.wakeBy(d.expiresAt)
			return false
		}
		return true
	})
}

// refuseMessage drops a message that the assignment does not permit. The next assignment resets the session.
func (n *Node) refuseMessage(p *peer.Peer, message *rpc.GroupMessage) {
	n.stats.RefusedMessages++
	n.unassignedSenders[p.Node] = true
	n.center.requestPoll()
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
	case record.Kind == store.KindReport:
		return size == m.epoch.sizes.Report && record.Interval >= m.epoch.roster.FirstInterval &&
			record.Interval <= g.filterVersion.Interval+1
	case record.TableKey != m.epoch.getTableKey(record.Kind):
		return false
	case record.Kind == store.KindOffsets:
		return size == m.epoch.sizes.Offsets
	}
	return record.Kind == store.KindAddress && store.ParseAddress(record.Value).IsValid()
}
