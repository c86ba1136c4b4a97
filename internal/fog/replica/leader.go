package replica

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// Invariants of a leader:
//   - It holds every member's records before any member gets the view's marker.
//   - It asks for activation only when every member has fsynced the union.
//   - A session's durablePosition is p only if the peer has fsynced, in this
//     view, every record that the leader held when it sent batch p.

// leader is the state of the node that leads a view.
type leader struct {
	*group
	view *rpc.View
	// sessions has one entry for each reachable participant. One that is not a
	// member receives the records too, and does not count for acks.
	sessions    []*session
	lastSession uint64
	// merged means that the store holds the records of every member, and
	// mergeWrite is the Write that makes them durable.
	merged     bool
	mergeWrite uint64
	// markers is what this node's disk carried before the merge.
	markers []uint64

	// position is the number of the last batch sent. The merge is batch 1.
	position uint64
	batch    []byte

	// acks await replication, in ascending order of position. sealedAcks await the
	// frozen set of their interval.
	acks       []pendingAck
	sealedAcks []pendingAck
	// includedSets caches frozen sets by interval.
	includedSets map[uint32]slotset.Set
	recoveries   []*activeRecovery
	// polledPaths holds the source of each holder's last poll.
	polledPaths map[meterID]path
}

// session is the sending end of replication to one incarnation of one peer.
type session struct {
	peer        *peer
	incarnation uint64
	isMember    bool
	id          uint64
	// reply is nil until the peer has answered this session's Sync.
	reply *rpc.SyncReply
	// sequence is that of the last Append, and is 0 until the peer has been sent
	// the records that it lacked. That ended with catchUpSequence, at catchUpPosition.
	sequence        uint64
	confirmed       uint64
	catchUpSequence uint64
	catchUpPosition uint64
	durablePosition uint64
	markers         []uint64
	// waitingSince is the start of the present wait for a confirmation, or never.
	waitingSince time.Duration
	restartAt    time.Duration
	restartCount int
}

// newLeader returns the leader of view. previous is nil unless this node also
// led the view before, whose pending work then carries over.
func newLeader(g *group, view *rpc.View, previous *leader) *leader {
	g.logger.Info("leading view", "view", view.Number, "member_count", len(view.Members))
	g.node.stats.ViewsLed++
	l := &leader{
		group: g, view: view, markers: g.records.Markers(), position: 1,
		includedSets: map[uint32]slotset.Set{}, polledPaths: map[meterID]path{},
	}
	if previous != nil {
		l.acks, l.sealedAcks, l.recoveries, l.polledPaths = previous.acks, previous.sealedAcks, previous.recoveries,
			previous.polledPaths
		for index := range l.acks {
			l.acks[index].position = l.position
		}
	}
	return l
}

func (l *leader) advance() {
	l.updateSessions()
	l.merge()
	if !l.isViewActive() && l.isReplicated(1, l.mergeWrite) {
		l.requestActivation()
	}
	l.releaseAcks()
	l.answerSealedAcks()
	l.reviseMembers()
	l.settleIntervals()
	l.advanceRecoveries()
}

func (l *leader) findSession(node uint32) *session {
	for _, s := range l.sessions {
		if s.peer.node == node {
			return s
		}
	}
	return nil
}

func (s *session) isConnected() bool {
	return s.peer.reachable && s.peer.getIncarnation() == s.incarnation
}

func (l *leader) updateSessions() {
	n := l.node
	l.sessions = slices.DeleteFunc(l.sessions, func(s *session) bool {
		return !s.isConnected() || !slices.Contains(l.participants, s.peer.node)
	})
	for _, node := range l.participants {
		if p := n.findPeer(node); p.isReachable() && l.findSession(node) == nil {
			isMember := findMember(l.view.Members, node).GetIncarnation() == p.getIncarnation()
			l.sessions = append(l.sessions, &session{
				peer: p, incarnation: p.getIncarnation(), isMember: isMember, waitingSince: n.now,
			})
		}
	}
	for _, s := range l.sessions {
		s.peer.isFollower = true
		// A restart discards the confirmations that a slow disk is about to give.
		restartAt := s.restartAt
		if s.sequence > 0 && n.isDiskSlow() {
			restartAt += n.tuning.progressTimeout / 3
		}
		if s.waitingSince != never && n.isDue(restartAt) {
			l.restartSession(s)
		}
	}
}

func (l *leader) restartSession(s *session) {
	n := l.node
	l.lastSession++
	s.id, s.reply, s.sequence, s.confirmed = l.lastSession, nil, 0, 0
	s.waitingSince = min(s.waitingSince, n.now)
	s.restartAt = n.now + computeBackoff(n.tuning.failureTimeout, s.restartCount, n.tuning.progressTimeout)
	s.restartCount++
	l.sendInSession(s, &rpc.GroupMessage{Kind: &rpc.GroupMessage_Sync{
		Sync: &rpc.Sync{View: l.view.Number, Session: s.id, Inventory: l.listInventory()},
	}})
}

func (l *leader) sendInSession(s *session, message *rpc.GroupMessage) {
	if s.isConnected() {
		l.send(s.peer, message)
	}
}

func (l *leader) handleMessage(p *peer, message *rpc.GroupMessage) {
	s := l.findSession(p.node)
	isCurrent := func(view, session uint64) bool {
		return s != nil && s.isConnected() && view == l.view.Number && session == s.id
	}
	switch kind := message.Kind.(type) {
	case *rpc.GroupMessage_Uplink:
		l.handleRelayedUplink(p, kind.Uplink)
	case *rpc.GroupMessage_SyncReply:
		if isCurrent(kind.SyncReply.View, kind.SyncReply.Session) && s.reply == nil {
			l.handleSyncReply(s, kind.SyncReply)
		}
	case *rpc.GroupMessage_Confirm:
		if isCurrent(kind.Confirm.View, kind.Confirm.Session) {
			l.handleConfirm(s, kind.Confirm.Sequence)
		}
	case *rpc.GroupMessage_Reject:
		if kind.Reject.KnownView > l.view.Number {
			l.refreshState()
		} else if isCurrent(kind.Reject.View, kind.Reject.Session) {
			l.restartSession(s)
		}
	}
}

func (l *leader) handleSyncReply(s *session, reply *rpc.SyncReply) {
	if err := l.records.PutEncoded(reply.Records); err != nil {
		l.logger.Error("invalid records from a follower", "peer", s.peer.node, "error", err)
		return
	}
	if len(reply.Records) > 0 {
		l.beginBatch()
		l.batch = append(l.batch, reply.Records...)
	}
	if reply.Truncated {
		s.waitingSince, s.restartCount = l.node.now, 0
		l.restartSession(s)
		return
	}
	s.reply, s.markers = reply, reply.Markers
	l.markDirty()
}

// merge sends each peer the records that it lacks, once all members have sent
// theirs.
func (l *leader) merge() {
	if !l.merged {
		if !l.holdsForMembers(func(s *session) bool { return s.reply != nil }) {
			return
		}
		l.addMarker(l.view.Number)
		l.merged, l.mergeWrite = true, l.node.getCoveringWrite()
	}
	for _, s := range l.sessions {
		if s.reply == nil || s.sequence > 0 {
			continue
		}
		for records, truncated := range l.encodeMissingRecords(s.reply.Inventory) {
			// A peer outside the view writes the marker too, which proves that its
			// disk works. The center reads markers only from a view's members.
			l.sendAppend(s, records, !truncated)
		}
		s.catchUpSequence, s.catchUpPosition = s.sequence, l.position
		s.reply = &rpc.SyncReply{}
		s.peer.expedite()
	}
}

// holdsForMembers reports whether every other member has a session for which
// condition is true.
func (l *leader) holdsForMembers(condition func(*session) bool) bool {
	count := 1
	for _, s := range l.sessions {
		if s.isMember && condition(s) {
			count++
		}
	}
	return count == len(l.view.Members)
}

// isReplicated reports whether the other members have fsynced batch position,
// and this node has fsynced write.
func (l *leader) isReplicated(position, write uint64) bool {
	return l.merged && l.holdsForMembers(func(s *session) bool { return s.durablePosition >= position }) &&
		l.isDurable(write)
}

func (l *leader) requestActivation() {
	activate := &rpc.ActivateView{
		View: l.view.Number, AckHorizon: l.node.openInterval,
		Markers: []*rpc.DiskMarkers{{Node: l.node.Node, Views: l.markers}},
	}
	for _, s := range l.sessions {
		if s.isMember {
			activate.Markers = append(activate.Markers, &rpc.DiskMarkers{Node: s.peer.node, Views: s.markers})
		}
	}
	l.request(operationKey{kind: operationActivateView}, &rpc.Operation{
		Kind: &rpc.Operation_ActivateView{ActivateView: activate},
	})
}

// storeRecord stores record and batches it for the followers. isNew is false if
// the store already had it.
func (l *leader) storeRecord(record store.Record) (isNew bool, err error) {
	if isNew, err = l.records.Put(record); isNew {
		l.beginBatch()
		l.batch = record.Append(l.batch)
	}
	return isNew, err
}

func (l *leader) beginBatch() {
	if len(l.batch) == 0 {
		l.batch = make([]byte, 0, initialBatchCapacity)
		l.node.unflushed = append(l.node.unflushed, l.group)
		l.node.scheduleFlush()
	}
}

// getCoveringPosition returns the batch that completes the replication of
// everything in the store.
func (l *leader) getCoveringPosition() uint64 {
	if len(l.batch) > 0 {
		return l.position + 1
	}
	return l.position
}

func (l *leader) replicateBatch() {
	if len(l.batch) == 0 {
		return
	}
	l.position++
	for _, s := range l.sessions {
		if s.sequence > 0 {
			l.sendAppend(s, l.batch, false)
		}
	}
	l.batch = nil
}

func (l *leader) sendAppend(s *session, records []byte, merged bool) {
	if s.sequence++; s.waitingSince == never {
		s.waitingSince, s.restartAt = l.node.now, l.node.now+l.node.tuning.failureTimeout
	}
	l.sendInSession(s, &rpc.GroupMessage{Kind: &rpc.GroupMessage_Append{
		Append: &rpc.Append{View: l.view.Number, Session: s.id, Sequence: s.sequence, Records: records, Merged: merged},
	}})
}

func (l *leader) handleConfirm(s *session, sequence uint64) {
	n := l.node
	if sequence <= s.confirmed || sequence > s.sequence {
		return
	}
	s.confirmed, s.restartCount = sequence, 0
	if s.waitingSince, s.restartAt = n.now, n.now+n.tuning.failureTimeout; sequence == s.sequence {
		s.waitingSince = never
	}
	if sequence >= s.catchUpSequence {
		s.durablePosition = max(s.durablePosition, s.catchUpPosition+sequence-s.catchUpSequence)
	}
	if !s.isMember {
		l.markDirty()
	}
	l.handleDurable()
}

// handleDurable continues whatever waited for a disk or a confirmation.
func (l *leader) handleDurable() {
	if l.isViewActive() {
		l.releaseAcks()
	} else {
		l.markDirty()
	}
}
