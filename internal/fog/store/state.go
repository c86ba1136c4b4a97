package store

import (
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"
)

// Deletions are not logged: a restarted node deletes again what the center reports as settled.

const neighborhoodSize = 4

// State is the content of a fog node's disk. It does no I/O, and is not safe for
// concurrent use.
type State struct {
	groups  map[uint32]*Group
	changes []byte
	// sizes is the encoded size of the live records of each kind.
	sizes      [kindCount]int
	reportSize int
}

// NewState returns the State of an empty disk.
func NewState() *State { return &State{groups: map[uint32]*Group{}} }

// Group holds the records of one neighborhood.
type Group struct {
	state        *State
	neighborhood uint32
	tables       map[TableKey]*Table
	tableCounts  [kindCount]int
	// slotCount is the number of slots for which a new table has capacity.
	slotCount  int
	reportSize int
}

// Group returns the records of neighborhood, which may be none.
func (s *State) Group(neighborhood uint32) *Group {
	group := s.groups[neighborhood]
	if group == nil {
		group = &Group{state: s, neighborhood: neighborhood, tables: map[TableKey]*Table{}}
		s.groups[neighborhood] = group
	}
	return group
}

// DeleteGroups deletes each neighborhood for which isObsolete returns true.
func (s *State) DeleteGroups(isObsolete func(neighborhood uint32) bool) {
	for neighborhood, group := range s.groups {
		if isObsolete(neighborhood) {
			group.DeleteTables(func(TableKey) bool { return true })
			delete(s.groups, neighborhood)
		}
	}
}

// Size returns the approximate length in bytes of a snapshot.
func (s *State) Size() (size int) {
	for _, kindSize := range s.sizes {
		size += kindSize
	}
	return size
}

// ReportSize returns the memory that the tables of reports take, however few slots they have.
func (s *State) ReportSize() int { return s.reportSize }

// ChangeSize returns the length in bytes of what TakeChanges would return.
func (s *State) ChangeSize() int { return len(s.changes) }

// Write is a unit of work for a Log.
type Write struct {
	// Frames may be read by another goroutine than that of the State. Each is valid until the next.
	Frames iter.Seq[[]byte]
	// Replace means that Frames are a snapshot, which replaces the log.
	Replace bool
}

// TakeChanges returns the Write that makes every change so far durable.
func (s *State) TakeChanges() *Write {
	write := &Write{Frames: slices.Values([][]byte{s.changes})}
	s.changes = make([]byte, 0, len(s.changes)*5/4)
	return write
}

// TakeSnapshot is TakeChanges, but also drops deleted records from the log. It shares the
// values that never change with s, because a copy would double the memory of a long backlog.
func (s *State) TakeSnapshot() *Write {
	type tableSnapshot struct {
		*Table
		group *Group
		key   TableKey
	}
	var tables []tableSnapshot
	for _, neighborhood := range slices.Sorted(maps.Keys(s.groups)) {
		group := s.groups[neighborhood]
		for _, key := range group.ListTableKeys() {
			table := *group.tables[key]
			if table.slots = slices.Clone(table.slots); key.Kind == KindAddress {
				table.values = slices.Clone(table.values)
			}
			tables = append(tables, tableSnapshot{&table, group, key})
		}
	}
	s.changes = nil
	return &Write{Replace: true, Frames: func(yield func([]byte) bool) {
		var frame []byte
		for _, table := range tables {
			frame = frame[:0]
			for slot := range table.slots.All() {
				frame = table.group.appendEntry(frame, Record{TableKey: table.key, Slot: slot, Value: table.Get(slot)})
			}
			if !yield(frame) {
				return
			}
		}
	}}
}

// replayFrame applies one frame of a Write.
func (s *State) replayFrame(frame []byte) error {
	for len(frame) > 0 {
		if len(frame) < neighborhoodSize {
			return fmt.Errorf("log entry has %d bytes, expected at least %d", len(frame), neighborhoodSize)
		}
		record, rest, err := parseRecord(frame[neighborhoodSize:])
		if err != nil {
			return err
		}
		if record.Kind != kindMarkers {
			s.Group(binary.BigEndian.Uint32(frame)).insert(record)
		}
		frame = rest
	}
	return nil
}

func computeEntrySize(valueSize int) int { return neighborhoodSize + recordHeaderSize + valueSize }

func (g *Group) appendEntry(dst []byte, record Record) []byte {
	return record.Append(binary.BigEndian.AppendUint32(dst, g.neighborhood))
}

// Reserve sizes new tables for slotCount slots, which saves growing them.
func (g *Group) Reserve(slotCount int) { g.slotCount = slotCount }

// Table returns the table with key, or nil.
func (g *Group) Table(key TableKey) *Table { return g.tables[key] }

// CountReportTables returns the number of intervals that have a report.
func (g *Group) CountReportTables() int { return g.tableCounts[KindReport] }

// ReportSize returns the group's part of State.ReportSize.
func (g *Group) ReportSize() int { return g.reportSize }

func (g *Group) addReportSize(size int) {
	g.reportSize += size
	g.state.reportSize += size
}

// ListTableKeys returns the keys of all tables, in ascending order.
func (g *Group) ListTableKeys() []TableKey {
	return slices.SortedFunc(maps.Keys(g.tables), CompareTableKeys)
}

func (g *Group) insert(record Record) (changed bool) {
	if !g.tables[record.TableKey].AcceptsSize(len(record.Value)) {
		g.DeleteTables(func(key TableKey) bool { return key == record.TableKey })
	}
	table := g.tables[record.TableKey]
	if table == nil {
		table = &Table{valueSize: len(record.Value)}
		g.tables[record.TableKey] = table
		g.tableCounts[record.Kind]++
	}
	previousCount, previousCapacity := table.count, cap(table.values)
	if table.values == nil {
		table.values = make([]byte, 0, g.slotCount*len(record.Value))
	}
	if changed = table.put(record); record.Kind == KindReport {
		g.addReportSize(cap(table.values) - previousCapacity)
	}
	g.state.sizes[record.Kind] += (table.count - previousCount) * computeEntrySize(table.valueSize)
	return changed
}

// Put stores a copy of record, and reports whether that changed the table. It replaces a table whose
// values have another size, so that one malformed record cannot block all later ones.
func (g *Group) Put(record Record) (changed bool, err error) {
	if record.Kind == kindMarkers {
		return false, fmt.Errorf("unknown record kind %d", record.Kind)
	}
	if changed = g.insert(record); changed {
		g.state.changes = g.appendEntry(g.state.changes, record)
	}
	return changed, nil
}

// DeleteTables deletes each table for which isObsolete returns true.
func (g *Group) DeleteTables(isObsolete func(TableKey) bool) {
	for key, table := range g.tables {
		if isObsolete(key) {
			g.state.sizes[key.Kind] -= table.count * computeEntrySize(table.valueSize)
			g.tableCounts[key.Kind]--
			if delete(g.tables, key); key.Kind == KindReport {
				g.addReportSize(-cap(table.values))
			}
		}
	}
}
