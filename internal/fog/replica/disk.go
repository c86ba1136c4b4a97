package replica

// disk tracks the Writes of a node. They are numbered from 1.
type disk struct {
	issuedCount    uint64
	syncedCount    uint64
	wait           waitTimer
	writeRequested bool
	hasJustSynced  bool
	// appendedSize is the number of bytes appended since the last snapshot, and
	// snapshotSize is the size of that snapshot.
	appendedSize int
	snapshotSize int
}

// getCoveringWrite returns the number of the Write that makes the present
// content of the store durable.
func (n *Node) getCoveringWrite() uint64 {
	if n.state.ChangeSize() > 0 {
		return n.disk.issuedCount + 1
	}
	return n.disk.issuedCount
}

func (n *Node) isDiskStalled() bool { return n.disk.wait.hasExceeded(n.now, n.tuning.stallTimeout) }

func (n *Node) isDiskSlow() bool { return n.disk.wait.isSlow(n.now) }

func (n *Node) emitWrite() {
	d := &n.disk
	if d.issuedCount > d.syncedCount {
		return
	}
	switch {
	case n.isCompactionDue():
		n.output.Write = n.state.TakeSnapshot()
		d.appendedSize, d.snapshotSize = 0, n.state.Size()
	case d.writeRequested && n.state.ChangeSize() > 0:
		d.appendedSize += n.state.ChangeSize()
		n.output.Write = n.state.TakeChanges()
	}
	if d.writeRequested = false; n.output.Write != nil {
		d.issuedCount++
		d.wait.start(n.now)
	}
}

// isCompactionDue reports whether half of the log is garbage. A snapshot delays
// acks, so a busy node tolerates more.
func (n *Node) isCompactionDue() bool {
	liveSize := n.state.Size()
	limit := max(liveSize, minCompactionSize)
	if n.activity.busy {
		limit *= 3
	}
	return n.disk.snapshotSize+n.disk.appendedSize-liveSize > limit
}

// HandleSynced records that the last Write is durable.
func (n *Node) HandleSynced() {
	n.disk.wait.stop(n.now)
	n.disk.syncedCount, n.disk.hasJustSynced = n.disk.issuedCount, true
	groups := n.awaitingDisk
	n.awaitingDisk = make([]*group, 0, len(groups))
	for _, g := range groups {
		g.awaitsDisk = false
		if g.leader != nil {
			g.leader.handleDurable()
		} else {
			g.sendConfirm()
		}
	}
}

// isDurable reports whether write is synced. If it is not, the group runs again
// after the next sync.
func (g *group) isDurable(write uint64) bool {
	n := g.node
	if write > n.disk.syncedCount && !g.awaitsDisk {
		g.awaitsDisk = true
		n.awaitingDisk = append(n.awaitingDisk, g)
	}
	return write <= n.disk.syncedCount
}
