package relay

import (
	"bytes"
	"slices"

	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	// maxLogSize bounds the bytes of the entries that a relay holds for its neighbors.
	maxLogSize = 16_000
	// noChild is the origin of the meter's own entries, and of those that no Forward can follow.
	noChild = 0xff
)

// entryLog holds the entries of one interval. An entry keeps its index. When room is needed, the oldest ones that have
// been delivered are evicted: only their names stay, which still route the fog's datagrams.
type entryLog struct {
	entries []wire.Entry
	// origins has, for each entry, the index of the child that has last handed over an entry of the same meter.
	origins []uint8
	// size is the length in bytes of all entries.
	size int
	// The entries before evictedCount are names. None from reportEnd on is a report.
	evictedCount, reportEnd int
}

func (l *entryLog) count() int { return len(l.entries) }

// makeRoom reports whether added fits, after evicting entries before deliveredCount.
func (l *entryLog) makeRoom(added []wire.Entry, deliveredCount int) bool {
	addedSize := 0
	for _, e := range added {
		addedSize += len(e.Datagram)
	}
	if len(added) > 0 && l.count()+len(added) > wire.MaxEntryCount {
		return false
	}
	for l.size+addedSize > maxLogSize && l.evictedCount < min(deliveredCount, l.count()) {
		l.evictNext()
	}
	return len(added) == 0 || l.size+addedSize <= maxLogSize
}

// isFull reports whether another bundle would probably not fit, even after evicting the entries before deliveredCount.
func (l *entryLog) isFull(deliveredCount int) bool {
	const bundleSize, bundleCount = wire.MaxPackedSize * 5 / 4, 16 // Unpacked entries are longer.
	size := l.size
	for _, e := range l.entries[:min(deliveredCount, l.count())] {
		size -= len(e.Datagram) - wire.HeaderSize
	}
	return size+bundleSize > maxLogSize || l.count()+bundleCount > wire.MaxEntryCount
}

func (l *entryLog) evictNext() {
	e := &l.entries[l.evictedCount]
	l.size -= len(e.Datagram) - wire.HeaderSize
	e.Datagram = bytes.Clone(e.GetName().Datagram)
	l.evictedCount++
}

func (l *entryLog) evictAll() {
	for l.evictedCount < l.count() {
		l.evictNext()
	}
}

// add appends a copy of e unless the log has one. It compares all bytes, so that a forged entry displaces no real one.
func (l *entryLog) add(e wire.Entry, origin uint8) {
	isNew := true
	for index, other := range l.entries {
		if !isSameMeter(other, e) {
			continue
		}
		if origin != noChild && !e.HasNoRoute {
			l.origins[index] = origin
		}
		isNew = isNew && (other.HasNoRoute != e.HasNoRoute || !bytes.Equal(other.Datagram, e.Datagram))
	}
	if !isNew {
		return
	}
	if e.Datagram = bytes.Clone(e.Datagram); e.HasNoRoute {
		origin = noChild
	}
	l.entries, l.origins, l.size = append(l.entries, e), append(l.origins, origin), l.size+len(e.Datagram)
	if entryType := wire.GetType(e.Datagram); entryType != wire.TypeShareResponse && entryType != wire.TypePoll {
		l.reportEnd = l.count()
	}
}

func isSameMeter(a, b wire.Entry) bool {
	return bytes.Equal(a.Datagram[1:wire.HeaderSize], b.Datagram[1:wire.HeaderSize])
}

// findOrigin returns the child that leads to the meter which e names, or noChild.
func (l *entryLog) findOrigin(e wire.Entry) uint8 {
	for index, other := range slices.Backward(l.entries) {
		if l.origins[index] != noChild && isSameMeter(other, e) {
			return l.origins[index]
		}
	}
	return noChild
}

// listFrom returns the entries from index start on, which may be beyond the end.
func (l *entryLog) listFrom(start int) []wire.Entry { return l.entries[min(start, l.count()):] }

// containsPayload reports whether one of entries carries payload, which may be nil.
func containsPayload(entries []wire.Entry, payload []byte) bool {
	return payload != nil &&
		slices.ContainsFunc(entries, func(e wire.Entry) bool { return bytes.Contains(e.Datagram, payload) })
}

// makeFixedBundle returns entries as a wire.Bundle. Zeros replace an entry of another size, so that indexes stay valid.
func makeFixedBundle(entries []wire.Entry) (bundle wire.Bundle) {
	for _, e := range entries {
		if len(e.Datagram) == wire.RelayedReportSize {
			bundle = append(bundle, e.Datagram...)
		} else {
			bundle = append(bundle, make([]byte, wire.RelayedReportSize)...)
		}
	}
	return bundle
}
