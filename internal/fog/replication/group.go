package replication

import (
	"fmt"
	"maps"
	"time"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// Group is one replica's records of one neighborhood.
type Group struct {
	Records *store.Group
	// Certificate is this node's, which each Sync carries. The caller sets it.
	Certificate  *rpc.ReplicaCertificate
	log          *Log
	neighborhood uint32
	// fence is the highest known, and leader is the peer that has synced under it, or nil.
	fence  uint64
	leader *peer.Peer
	// settledBefore is the interval below which reports are obsolete, and announcedBefore that of the leader.
	settledBefore, announcedBefore uint32
	// supplied holds the slots of the reports that came from other replicas.
	supplied map[supplyKey]slotset.Set

	// The leader's fields.
	isLeader    bool
	followers   []follower
	former      []*formerReplica
	batch       []byte
	isUnflushed bool
	filter      Filter
	// rejectedCount is the number of records that filter has rejected.
	rejectedCount int
}

// follower is the leader's knowledge of another replica.
type follower struct {
	*peer.Peer
	// session is the peer's session in which the last Sync was sent.
	session uint64
	// requestBatch is the batch that was open when the last Sync was sent.
	requestBatch uint64
	// progressAt is the time of the first Sync of that session, or of the last reply with further records.
	progressAt time.Duration
	// received lists the records of the truncated replies so far. The leader may have deleted them as obsolete.
	received map[store.TableKey]slotset.Set
	// syncedBatch is the first batch with which the follower has all records, or 0.
	syncedBatch uint64
	// isMerged means that the leader has every record that the follower confirmed to another.
	isMerged bool
	// hasRefused means that the follower has refused the last Sync.
	hasRefused bool
	// mayHaveNewerFence means that it has been unreachable or has refused a Sync, and has accepted none since.
	mayHaveNewerFence bool
	// rejectedVersion is the version of the first filter that rejected one of its records, or nil.
	rejectedVersion *FilterVersion
}

func (f *follower) isSynced() bool {
	return f.syncedBatch != 0 && f.session == f.GetSession() && f.IsReachable()
}

// addReceived adds well-formed records to f.received, and reports whether that lacked any.
func (f *follower) addReceived(records []byte) (hasGrown bool) {
	if f.received == nil {
		f.received = map[store.TableKey]slotset.Set{}
	}
	_ = store.ForEachRecord(records, func(record store.Record) (bool, error) {
		slots := f.received[record.TableKey]
		hasGrown = hasGrown || !slots.Contains(record.Slot)
		slots.Add(record.Slot)
		f.received[record.TableKey] = slots
		return false, nil
	})
	return hasGrown
}

// NewGroup returns the group of neighborhood, as a follower.
func (l *Log) NewGroup(neighborhood uint32) *Group {
	return &Group{Records: l.State.Group(neighborhood), log: l, neighborhood: neighborhood}
}

// RaiseFence makes the group refuse leaders with a lower fence. The fence is not stored, so a
// node calls this with the center's before it handles any message.
func (g *Group) RaiseFence(fence uint64) {
	if fence > g.fence {
		g.Resign()
		g.fence, g.leader = fence, nil
	}
}

// Lead makes this node the leader under fence, with peers as the other replicas. If it already is, the followers that
// remain keep their state, because a new Sync could wait behind their catch-up.
func (g *Group) Lead(fence uint64, peers []*peer.Peer) {
	if g.RaiseFence(fence); fence != g.fence {
		g.Resign()
		return
	}
	followers := make([]follower, len(peers))
	for index, p := range peers {
		followers[index] = follower{Peer: p}
		if f, isFormer := g.findSource(p); f != nil && !isFormer {
			followers[index] = *f
		}
	}
	g.isLeader, g.followers = true, followers
}

// IsLedBy reports whether p has synced under the highest known fence.
func (g *Group) IsLedBy(p *peer.Peer) bool { return p == g.leader }

// FindLeaderAfter returns the peer that has synced under a higher fence than fence, or nil.
func (g *Group) FindLeaderAfter(fence uint64) *peer.Peer {
	if g.fence <= fence {
		return nil
	}
	return g.leader
}

// Resign ends this node's leadership.
func (g *Group) Resign() {
	g.isLeader, g.followers, g.batch = false, nil, nil
	for _, f := range g.former {
		f.follower = follower{Peer: f.Peer}
	}
}

// Put stores a record at the leader, and reports whether it is new.
func (g *Group) Put(record store.Record) (isNew bool, err error) {
	if isNew, err = g.Records.Put(record); isNew && len(g.followers) > 0 {
		g.batch = record.Append(g.batch)
		g.markUnflushed()
	}
	return isNew, err
}

// GetSettledBefore returns the interval below which a leader has seen every outcome.
func (g *Group) GetSettledBefore() uint32 { return g.settledBefore }

// GetAnnouncedBefore returns the GetSettledBefore of this follower's leader. The caller decides when to delete.
func (g *Group) GetAnnouncedBefore() uint32 { return g.announcedBefore }

// SetSettledBefore deletes the reports below interval, and announces that to the followers.
func (g *Group) SetSettledBefore(interval uint32) {
	if interval != g.settledBefore {
		g.settledBefore = interval
		g.Records.DeleteTables(func(key store.TableKey) bool {
			return key.Kind.IsPerTotal() && key.Interval < interval
		})
		maps.DeleteFunc(g.supplied, func(key supplyKey, _ slotset.Set) bool { return key.Interval < interval })
		g.markUnflushed()
	}
}

func (g *Group) markUnflushed() {
	if !g.isUnflushed && len(g.followers) > 0 {
		g.isUnflushed = true
		g.log.unflushed = append(g.log.unflushed, g)
	}
}

func (g *Group) flush() {
	for index := range g.followers {
		if f := &g.followers[index]; f.isSynced() {
			g.sendAppend(f.Peer, g.batch)
		}
	}
	g.batch, g.isUnflushed = make([]byte, 0, len(g.batch)), false
}

func (g *Group) sendAppend(p *peer.Peer, records []byte) {
	message := &rpc.Append{Records: records, SettledBefore: g.settledBefore}
	p.Send(&rpc.GroupMessage{Neighborhood: g.neighborhood, Kind: &rpc.GroupMessage_Append{Append: message}})
}

// SyncFollowers starts a sync with each connected follower that may have missed a message.
func (g *Group) SyncFollowers(now time.Duration) {
	for index := range g.followers {
		f := &g.followers[index]
		g.invalidateMerge(f)
		f.mayHaveNewerFence = f.mayHaveNewerFence || !f.IsReachable()
		g.startSync(now, f)
	}
	g.syncFormerReplicas(now)
}

func (g *Group) startSync(now time.Duration, f *follower) {
	if f.IsConnected() && f.session != f.GetSession() {
		f.progressAt = now
		g.sendSync(f)
	}
}

func (g *Group) sendSync(f *follower) {
	f.session, f.requestBatch, f.syncedBatch, f.hasRefused = f.GetSession(), g.log.batch+1, 0, false
	sync := &rpc.Sync{Fence: g.fence, Inventory: listInventory(g.Records, f.received), Certificate: g.Certificate}
	f.Send(&rpc.GroupMessage{Neighborhood: g.neighborhood, Kind: &rpc.GroupMessage_Sync{Sync: sync}})
	f.Expedite()
}

// HandleMessage processes a Sync, SyncReply or Append from another replica.
func (g *Group) HandleMessage(now time.Duration, p *peer.Peer, message *rpc.GroupMessage) error {
	switch kind := message.Kind.(type) {
	case *rpc.GroupMessage_Sync:
		g.handleSync(p, kind.Sync)
		return nil
	case *rpc.GroupMessage_SyncReply:
		return g.handleSyncReply(now, p, kind.SyncReply)
	case *rpc.GroupMessage_Append:
		return g.handleAppend(p, kind.Append)
	}
	return fmt.Errorf("message has kind %T, expected sync, sync_reply or append", message.Kind)
}

func (g *Group) handleSync(p *peer.Peer, sync *rpc.Sync) {
	if sync.GetFence() < g.fence || sync.GetFence() == g.fence && g.isLeader {
		RefuseSync(p, g.neighborhood)
		return
	}
	g.RaiseFence(sync.GetFence())
	g.leader = p
	if g.announcedBefore > g.settledBefore {
		g.SetSettledBefore(g.announcedBefore) // The merge must not wait for settled reports.
	}
	g.ReplyToSync(p, sync)
}

// RefuseSync tells p not to wait for the records of neighborhood. No leader has the fence 0.
func RefuseSync(p *peer.Peer, neighborhood uint32) {
	refusal := &rpc.GroupMessage_SyncReply{SyncReply: &rpc.SyncReply{}}
	p.Send(&rpc.GroupMessage{Neighborhood: neighborhood, Kind: refusal})
	p.Expedite()
}

// ReplyToSync sends p the first chunk of the records that sync lacks, without taking p as the leader.
func (g *Group) ReplyToSync(p *peer.Peer, sync *rpc.Sync) {
	reply := &rpc.SyncReply{Fence: sync.GetFence(), Inventory: listInventory(g.Records, nil)}
	for reply.Records, reply.Truncated = range encodeMissingRecords(g.Records, sync.GetInventory()) {
		break
	}
	p.Send(&rpc.GroupMessage{Neighborhood: g.neighborhood, Kind: &rpc.GroupMessage_SyncReply{SyncReply: reply}})
	p.Expedite()
}

func (g *Group) handleSyncReply(now time.Duration, p *peer.Peer, reply *rpc.SyncReply) error {
	f, isFormer := g.findSource(p)
	if f == nil || f.syncedBatch != 0 {
		return nil
	}
	f.hasRefused, f.mayHaveNewerFence = reply.GetFence() == 0, reply.GetFence() != g.fence
	if f.mayHaveNewerFence {
		return nil
	}
	rejectedCount := g.rejectedCount
	if err := g.putRecords(reply.Records, p.Node, g.mergeRecord); err != nil {
		f.hasRefused = true
		return err
	}
	if g.rejectedCount != rejectedCount && f.rejectedVersion == nil {
		f.rejectedVersion = new(g.filter.Version)
	}
	if reply.Truncated {
		if f.addReceived(reply.Records) {
			f.progressAt = now
		}
		g.sendSync(f)
		return nil
	}
	if !isFormer && f.IsReachable() {
		for records := range encodeMissingRecords(g.Records, reply.Inventory) {
			g.sendAppend(p, records)
		}
	}
	f.syncedBatch, f.isMerged, f.received = g.log.batch+1, true, nil
	return nil
}

// handleAppend resets the session unless it stores the records, so that their batch is
// never confirmed.
func (g *Group) handleAppend(p *peer.Peer, message *rpc.Append) error {
	if p != g.leader {
		p.ResetSession()
		return nil
	}
	if err := g.putRecords(message.GetRecords(), p.Node, g.Records.Put); err != nil {
		p.ResetSession()
		return err
	}
	g.announcedBefore = message.GetSettledBefore()
	return nil
}

// HasMergedMajority reports whether the leader has the records of a majority of the
// replicas, and still reaches them.
func (g *Group) HasMergedMajority() bool {
	return g.hasMajority(true, func(f *follower) bool { return f.isMerged && f.IsReachable() })
}

// HasFencedMajority reports whether a majority of the replicas has ever answered this leader, so that no
// earlier one can give a receipt.
func (g *Group) HasFencedMajority() bool {
	return g.hasMajority(true, func(f *follower) bool { return f.isMerged })
}

// IsFollowedByMajority reports whether the leader reaches a majority of the replicas, without those that may follow
// a later leader.
func (g *Group) IsFollowedByMajority() bool {
	return g.hasMajority(true, func(f *follower) bool { return f.IsReachable() && !f.mayHaveNewerFence })
}

// IsDurable reports whether a majority of the replicas has fsynced the records up to batch.
func (g *Group) IsDurable(batch uint64) bool {
	isOnOwnDisk := g.log.GetDurableBatch(g.log.node) >= batch
	return g.hasMajority(isOnOwnDisk, func(f *follower) bool { return f.hasBatch(batch) })
}

func (f *follower) hasBatch(batch uint64) bool {
	return f.isSynced() && f.Heartbeat.DurableBatch >= max(batch, f.syncedBatch)
}

// HasCaughtUp reports whether p has fsynced all that it lacked at its last sync.
func (g *Group) HasCaughtUp(p *peer.Peer) bool {
	// Indexing avoids a copy of the follower, which would escape to the heap.
	for index := range g.followers {
		if f := &g.followers[index]; f.Peer == p {
			return f.hasBatch(0)
		}
	}
	return false
}

func (g *Group) hasMajority(isLeaderCounted bool, isCounted func(*follower) bool) bool {
	count := 0
	if isLeaderCounted {
		count++
	}
	for index := range g.followers {
		if isCounted(&g.followers[index]) {
			count++
		}
	}
	return g.isLeader && 2*count > len(g.followers)+1
}
