package service

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// moveIndex finds the enrollments of a meter's key in the served rosters. It takes 4 bytes for each meter, reads
// only the rosters that have changed, and is safe for concurrent use. A map of every key would take 60 bytes.
type moveIndex struct {
	mutex sync.Mutex
	// isRefreshing is true while the holder of mutex reads many rosters.
	isRefreshing atomic.Bool
	// revision is the directory revision of the other fields.
	revision uint64
	groups   map[uint32]*groupKeys
	// leavingCounts has the number of groups with each key in leavingKeys.
	leavingCounts map[keys.Public]int
	// periods has the enrollments of the keys that were looked up, in order of time.
	periods map[keys.Public][]enrollmentPeriod
}

type groupKeys struct {
	rosters ledger.RosterSummaries
	// keyPrefixes is ascending. A collision only costs a needless read.
	keyPrefixes []uint32
	// leavingKeys has those whose enrollment ends.
	leavingKeys []keys.Public
}

// enrollmentPeriod is a meter's enrollment in consecutive epochs of one neighborhood.
type enrollmentPeriod struct {
	neighborhood, from, end uint32
}

func getKeyPrefix(key keys.Public) uint32 { return binary.BigEndian.Uint32(key[:]) }

// listPeriods returns the enrollments of the meter with key. With isLeavingOnly, it returns none unless one ends.
func (m *moveIndex) listPeriods(
	reader keyvalue.Reader, state *ledger.State, key keys.Public, isLeavingOnly bool,
) ([]enrollmentPeriod, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.refreshIndex(reader, state, func() {}); err != nil || isLeavingOnly && m.leavingCounts[key] == 0 {
		return nil, err
	}
	periods, found := m.periods[key]
	if found {
		return periods, nil
	}
	for _, group := range m.groups {
		if _, mayContain := slices.BinarySearch(group.keyPrefixes, getKeyPrefix(key)); mayContain {
			schedule, err := group.rosters.Read(reader)
			if err != nil {
				return nil, err
			}
			periods = append(periods, findPeriods(schedule, key)...)
		}
	}
	slices.SortFunc(periods, func(a, b enrollmentPeriod) int {
		return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.end, b.end),
			cmp.Compare(a.neighborhood, b.neighborhood))
	})
	m.periods[key] = periods
	return periods, nil
}

// refreshIndex needs m.mutex. After an error, the next call continues.
// It calls pause between the reads of a large change.
func (m *moveIndex) refreshIndex(reader keyvalue.Reader, state *ledger.State, pause func()) error {
	// A fleet-wide change takes seconds, and a usual one milliseconds.
	const maxQuickReadCount = 200
	if m.groups == nil {
		m.groups, m.leavingCounts = map[uint32]*groupKeys{}, map[keys.Public]int{}
	} else if m.revision >= state.Metadata.DirectoryRevision {
		return nil
	}
	defer m.isRefreshing.Store(false)
	m.periods = map[keys.Public][]enrollmentPeriod{}
	readCount := 0
	for number, group := range state.Groups() {
		previous := cmp.Or(m.groups[number], &groupKeys{})
		if slices.Equal(previous.rosters, group.Rosters) {
			continue
		}
		if readCount++; readCount > maxQuickReadCount {
			m.isRefreshing.Store(true)
			pause()
		}
		schedule, err := group.Rosters.Read(reader)
		if err != nil {
			return err
		}
		m.groups[number] = newGroupKeys(group.Rosters, schedule)
		for _, key := range m.groups[number].leavingKeys {
			m.leavingCounts[key]++
		}
		for _, key := range previous.leavingKeys {
			if m.leavingCounts[key]--; m.leavingCounts[key] == 0 {
				delete(m.leavingCounts, key)
			}
		}
	}
	m.revision = state.Metadata.DirectoryRevision
	return nil
}

func newGroupKeys(rosters ledger.RosterSummaries, schedule roster.Schedule) *groupKeys {
	var keyPrefixes []uint32
	leaving := make(map[keys.Public]struct{})
	for _, r := range schedule {
		for slot := range r.Members {
			member := &r.Members[slot]
			keyPrefixes = append(keyPrefixes, getKeyPrefix(member.Key))
			if r == schedule.GetLatest() && member.Until == 0 {
				delete(leaving, member.Key)
			} else {
				leaving[member.Key] = struct{}{}
			}
		}
	}
	slices.Sort(keyPrefixes)
	g := &groupKeys{rosters: rosters, keyPrefixes: slices.Clone(slices.Compact(keyPrefixes))}
	for key := range leaving {
		g.leavingKeys = append(g.leavingKeys, key)
	}
	return g
}

// findPeriods returns the enrollments of the meter with key in one neighborhood.
func findPeriods(schedule roster.Schedule, key keys.Public) (periods []enrollmentPeriod) {
	for index, r := range schedule {
		slot, epochEnd := ledger.FindSlot(r, key), uint32(math.MaxUint32)
		if slot < 0 {
			continue
		} else if index+1 < len(schedule) {
			epochEnd = schedule[index+1].FirstInterval
		}
		member := &r.Members[slot]
		from, end := max(member.From, r.FirstInterval), min(cmp.Or(member.Until, epochEnd), epochEnd)
		if last := len(periods) - 1; last < 0 || periods[last].end < from && from < end {
			periods = append(periods, enrollmentPeriod{r.Neighborhood, min(from, end), end})
		} else if from < end {
			periods[last].end = end
		}
	}
	return periods
}

// IndexMoves prepares for LocateMeter, which would otherwise first read the rosters that have changed.
// pause may block while other work needs the processors.
func (s *Service) IndexMoves(reader keyvalue.Reader, pause func()) error {
	s.moves.mutex.Lock()
	defer s.moves.mutex.Unlock()
	return s.moves.refreshIndex(reader, s.ledger.GetState(), pause)
}
