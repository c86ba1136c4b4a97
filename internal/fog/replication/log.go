// Package replication copies a leader's records to its disk and to the other replicas. It
// does no I/O, and its times are monotonic.
//
// Records form sets that only grow, so replicas need no order: they exchange what the other
// lacks. No outcome and no ack depends on this package. Receipts do:
//
// Invariant: if Group.IsDurable holds for a batch, a majority of the replicas has fsynced its
// records, each before it answered the Sync of any later leader.
package replication

import (
	"math"
	"time"

	"fogsum.example/fogsum/internal/fog/store"
)

const (
	never = time.Duration(math.MaxInt64)
	// minCompactionSize is the garbage that a log may hold regardless of its size.
	minCompactionSize = 256 << 10
	// maxWriteSize is the size of the changes at which they are written without delay.
	maxWriteSize = 1 << 20
)

// Log numbers a node's batches of new records, and tracks which batches of any leader
// are on its disk.
type Log struct {
	State *store.State
	node  uint32
	// batch is the number of the last batch that Flush has ended.
	batch     uint64
	unflushed []*Group
	// sources is indexed by leader, which may be this node.
	sources map[uint32]*source

	// writeAt is the time of the next write, and writingSince that of the one in progress.
	writeAt, writingSince time.Duration
	writeCount            uint64
	// fileSize is the size of the last snapshot plus all that was appended to it.
	fileSize int
}

// source holds the last batch of one leader that has reached each stage.
type source struct {
	incarnation              uint64
	stored, writing, durable uint64
}

// NewLog returns the log of node. All of state must be durable.
func NewLog(node uint32, state *store.State) *Log {
	return &Log{
		State: state, node: node, sources: map[uint32]*source{},
		writeAt: never, writingSince: never, fileSize: state.Size(),
	}
}

// GetBatch returns the number of the last complete batch. New records belong to the next.
func (l *Log) GetBatch() uint64 { return l.batch }

// Flush ends the open batch, and queues its records for the synced replicas.
func (l *Log) Flush() {
	for _, g := range l.unflushed {
		g.flush()
	}
	l.unflushed = l.unflushed[:0]
	l.batch++
	l.MarkStored(l.node, 0, l.batch)
}

// MarkStored records that State has the records of leader, at incarnation, up to batch.
func (l *Log) MarkStored(leader uint32, incarnation, batch uint64) {
	s := l.sources[leader]
	if s == nil || s.incarnation != incarnation {
		s = &source{incarnation: incarnation}
		l.sources[leader] = s
	}
	if s.stored = max(s.stored, batch); l.State.ChangeSize() == 0 {
		if s.writing = s.stored; l.writingSince == never {
			s.durable = s.stored
		}
	}
}

// GetDurableBatch returns the last batch of leader that this node has fsynced.
func (l *Log) GetDurableBatch(leader uint32) uint64 {
	if s := l.sources[leader]; s != nil {
		return s.durable
	}
	return 0
}

// ScheduleWrite makes the changes so far, if any, be written no later than at.
func (l *Log) ScheduleWrite(at time.Duration) {
	if l.State.ChangeSize() > 0 {
		l.writeAt = min(l.writeAt, at)
	}
}

// GetWriteTime returns the time at which TakeWrite has a result.
func (l *Log) GetWriteTime() time.Duration {
	if l.writingSince != never {
		return never
	}
	return l.writeAt
}

// TakeWrite returns the write that is due, or nil. HandleSynced must follow it. The log is
// rewritten once half of it is garbage, or three quarters if isBusy.
func (l *Log) TakeWrite(now time.Duration, isBusy bool) (write *store.Write) {
	maxGarbageSize := max(l.State.Size(), minCompactionSize)
	if isBusy {
		maxGarbageSize *= 3
	}
	switch {
	case l.writingSince != never:
		return nil
	case l.fileSize-l.State.Size() > maxGarbageSize:
		l.fileSize = l.State.Size()
		write = l.State.TakeSnapshot()
	case now >= l.writeAt || l.State.ChangeSize() >= maxWriteSize:
		l.fileSize += l.State.ChangeSize()
		write = l.State.TakeChanges()
	default:
		return nil
	}
	l.writeAt, l.writingSince = never, now
	for _, s := range l.sources {
		s.writing = s.stored
	}
	return write
}

// HandleSynced records that the last write is durable.
func (l *Log) HandleSynced() {
	l.writingSince = never
	l.writeCount++
	for _, s := range l.sources {
		s.durable = s.writing
	}
}

// GetWriteCount returns the number of durable writes.
func (l *Log) GetWriteCount() uint64 { return l.writeCount }

// HasWriteBefore reports whether a write that began before at is still in progress.
func (l *Log) HasWriteBefore(at time.Duration) bool { return l.writingSince < at }
