package segmentkeeper

import (
	"maps"
	"slices"
	"sync"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/center/segment/summary"
)

const (
	recentPartLength = summary.WindowLength
	// maxRecentLength bounds the memory while sealing has stalled. It exceeds what is otherwise unsealed.
	maxRecentLength = 2 * 288
)

// RecentSummaries keeps summaries of the latest unsealed intervals in memory. Without them, a roll-up of the
// fleet up to now would spend most of its time on the last day. A summary lists its outcomes, and those never
// change, so an outdated one is still right. It is safe for concurrent use, but for Advance.
type RecentSummaries struct {
	mutex sync.Mutex
	// parts is by first interval.
	parts map[uint32]recentPart
	// sequence is that of the last feed entry that Advance has read.
	sequence uint64
}

type recentPart struct {
	summary.Part
	// lateCount is the number of outcomes that have arrived since it was built.
	lateCount uint64
}

// ListParts returns the parts that have an interval from <= t < to, ascending. from must not be within a segment.
func (r *RecentSummaries) ListParts(from, to uint32) (parts []summary.Part) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, first := range slices.Sorted(maps.Keys(r.parts)) {
		if part := r.parts[first]; max(from, part.Cells.From) < min(to, part.Cells.To) {
			parts = append(parts, part.Part)
		}
	}
	return parts
}

// Advance builds the latest part that is missing, or lacks over 1% of its outcomes, and reports whether there was one.
func (r *RecentSummaries) Advance(state *ledger.State, database keyvalue.Reader, pace segment.PaceFunc) (bool, error) {
	end := (state.Metadata.LatestInterval + 1) / recentPartLength * recentPartLength
	start := max(state.GetSegmentState().SealedBefore, end-min(end, maxRecentLength))
	if err := r.countLate(state, database, start); err != nil {
		return false, err
	}
	for ; end > start; end -= recentPartLength {
		first := end - recentPartLength
		if part, exists := r.parts[first]; exists && 100*part.lateCount <= part.Cells.Count() {
			continue
		}
		builder, err := state.Summarize(database, first, end, func(_, value []byte) error { return pace(len(value)) })
		if err != nil {
			return false, err
		}
		part := recentPart{Part: builder.BuildPart()}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.parts[first] = part
		return true, nil
	}
	return false, nil
}

// countLate reads the new feed entries, and drops the parts before start.
func (r *RecentSummaries) countLate(state *ledger.State, database keyvalue.Reader, start uint32) (err error) {
	// More than that arrive only with a snapshot or a long backlog.
	newCount, maxCount := state.CountOutcomes()-r.sequence, uint64(16*state.CountGroups())
	var entries []ledger.FeedEntry
	if newCount > 0 && newCount <= maxCount {
		entries, err = ledger.ReadFeedEntries(database, r.sequence, int(newCount))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.sequence = state.CountOutcomes(); r.parts == nil || uint64(len(entries)) < newCount {
		r.parts = map[uint32]recentPart{}
	}
	maps.DeleteFunc(r.parts, func(first uint32, _ recentPart) bool { return first < start })
	for _, entry := range entries {
		first := entry.Interval - entry.Interval%recentPartLength
		if part, exists := r.parts[first]; exists {
			part.lateCount++
			r.parts[first] = part
		}
	}
	return err
}
