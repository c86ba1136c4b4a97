package service

// Every fog node follows the fleet's feed for the few outcomes of its own neighborhoods. A scan for each
// would cost fog nodes times neighborhoods in every interval. See journal/center-at-scale.md.

import (
	"cmp"
	"slices"
	"sync"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
)

const (
	// maxIndexedCount is the number of latest outcomes that feedIndex keeps for each neighborhood.
	maxIndexedCount = 16
	// maxScanLength is the number of feed entries that one request reads if its cursor precedes the index.
	maxScanLength = 1 << 15
)

type sequencedEntry struct {
	ledger.FeedEntry
	sequence uint64
}

type neighborhoodFeed struct {
	entries []sequencedEntry
	// evictedSequence is that of the latest entry that entries no longer has, or 0.
	evictedSequence uint64
}

// feedIndex holds the latest feed entries with start < sequence <= end, by neighborhood. It is
// derived from the store on demand, and is safe for concurrent use.
type feedIndex struct {
	mutex               sync.Mutex
	history, start, end uint64
	feeds               map[uint32]*neighborhoodFeed
}

// listEntries returns the entries of the neighborhoods of node with after < sequence <= through, in order.
// through is above after, and at most the head of the feed in state, which must be above after too.
func (x *feedIndex) listEntries(
	reader keyvalue.Reader, state *ledger.State, node uint32, after uint64,
) (entries []sequencedEntry, through uint64, err error) {
	groups := state.ListAssignedGroups(node)
	entries, indexedAfter, err := x.findIndexed(reader, state, groups, after)
	if err != nil || indexedAfter <= after {
		slices.SortFunc(entries, func(a, b sequencedEntry) int { return cmp.Compare(a.sequence, b.sequence) })
		return entries, state.CountOutcomes(), err
	}
	length := min(indexedAfter-after, state.CountOutcomes()-after, maxScanLength)
	scanned, err := ledger.ReadFeedEntries(reader, after, int(length))
	isAssigned := make(map[uint32]bool, len(groups))
	for _, group := range groups {
		isAssigned[group.Number] = true
	}
	entries = nil
	for index, entry := range scanned {
		if isAssigned[entry.Neighborhood] {
			entries = append(entries, sequencedEntry{entry, after + 1 + uint64(index)})
		}
	}
	return entries, after + uint64(len(scanned)), err
}

// findIndexed returns the entries of groups that follow after. They are complete from indexedAfter on.
func (x *feedIndex) findIndexed(
	reader keyvalue.Reader, state *ledger.State, groups []*ledger.Group, after uint64,
) (entries []sequencedEntry, indexedAfter uint64, err error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if err := x.readNewEntries(reader, state); err != nil {
		return nil, 0, err
	}
	indexedAfter = x.start
	for _, group := range groups {
		feed := x.feeds[group.Number]
		if feed == nil {
			continue
		}
		indexedAfter = max(indexedAfter, feed.evictedSequence)
		for _, entry := range slices.Backward(feed.entries) {
			if entry.sequence <= after {
				break
			} else if entry.sequence <= state.CountOutcomes() {
				entries = append(entries, entry)
			}
		}
	}
	return entries, indexedAfter, nil
}

// readNewEntries extends the index to the head of state. After a restore or a long gap it starts again.
func (x *feedIndex) readNewEntries(reader keyvalue.Reader, state *ledger.State) error {
	head, groupCount := state.CountOutcomes(), uint64(state.CountGroups())
	if x.feeds == nil || x.history != state.Metadata.History || head > x.end+maxIndexedCount*groupCount {
		x.start = head - min(head, 2*initialCopyIntervals*groupCount)
		x.history, x.end, x.feeds = state.Metadata.History, x.start, map[uint32]*neighborhoodFeed{}
	}
	if head <= x.end {
		return nil
	}
	entries, err := ledger.ReadFeedEntries(reader, x.end, int(head-x.end))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		feed := x.feeds[entry.Neighborhood]
		if feed == nil {
			feed = &neighborhoodFeed{}
			x.feeds[entry.Neighborhood] = feed
		}
		if len(feed.entries) == maxIndexedCount {
			feed.evictedSequence, feed.entries = feed.entries[0].sequence, slices.Delete(feed.entries, 0, 1)
		}
		x.end++
		feed.entries = append(feed.entries, sequencedEntry{entry, x.end})
	}
	return nil
}
