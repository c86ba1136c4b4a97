package api

// The followers of the feed all ask for the same rows at about the same time. Reading and encoding them for each
// follower would delay every one of them: see journal/feed-followers.md.

import (
	"bytes"
	"sync"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/export"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

// minCachedRowCount is the capacity of feedCache for a fleet with fewer neighborhoods.
const minCachedRowCount = 256

// feedCache has the latest rows of the feed as JSON, without meter lists: about one interval of the fleet.
// A row depends only on its sequence number and on history, retention and directory.
type feedCache struct {
	// mutex is held while rows are encoded, so that concurrent followers wait for those instead of repeating them.
	mutex     sync.Mutex
	history   uint64
	retention Retention
	directory []Neighborhood
	// rows is indexed by the sequence number modulo its length.
	rows []cachedRow
}

type cachedRow struct {
	sequence uint64
	// encoded is empty if the retention has deleted the outcome. It is never modified.
	encoded []byte
}

func countCachedRows(directory []Neighborhood) uint64 {
	return uint64(max(len(directory), minCachedRowCount))
}

// selectSource empties the cache, unless its rows are those of head and directory. The caller holds the mutex.
func (f *feedCache) selectSource(head FeedHead, directory []Neighborhood) {
	if f.history != head.History || f.retention != head.Retention || len(f.directory) != len(directory) ||
		&f.directory[0] != &directory[0] {
		f.history, f.retention, f.directory = head.History, head.Retention, directory
		f.rows = make([]cachedRow, countCachedRows(directory))
	}
}

func (f *feedCache) findRow(sequence uint64) *cachedRow { return &f.rows[sequence%uint64(len(f.rows))] }

// readCachedFeed returns the rows with after < sequence <= through.
// It returns none if the cache is not meant for them, or the retention has deleted one.
func (s *server) readCachedFeed(
	c *call, head FeedHead, directory []Neighborhood, after, through uint64,
) (rows [][]byte, err error) {
	if c.withIncluded || after >= through || len(directory) == 0 || head.Sequence-after > countCachedRows(directory) {
		return nil, nil
	}
	if err := c.lease.acquireWorker(c.ctx); err != nil {
		return nil, err
	}
	cache := &s.feedCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.selectSource(head, directory)
	for sequence := after + 1; sequence <= through; sequence++ {
		if cache.findRow(sequence).sequence != sequence {
			if err := s.fillFeedCache(c, sequence, through); err != nil {
				return nil, err
			}
		}
		encoded := cache.findRow(sequence).encoded
		if len(encoded) == 0 {
			return nil, nil
		}
		rows = append(rows, encoded)
	}
	return rows, nil
}

// fillFeedCache adds row first, and the missing ones that follow it up to through. The caller holds the mutex.
func (s *server) fillFeedCache(c *call, first, through uint64) error {
	cache, end := &s.feedCache, first+1
	for end <= through && cache.findRow(end).sequence != end {
		end++
	}
	outcomes, err := s.readFeed(first-1, end-first)
	if err != nil {
		return err
	}
	var buffer bytes.Buffer
	visit := s.newTotalVisitor(c, export.NewJSONLinesWriter[client.Total](&buffer).Write)
	for index := range outcomes {
		if buffer.Reset(); outcomes[index].Status != outcome.Pending {
			if err := visitFeed(cache.directory, outcomes[index:index+1], visit); err != nil {
				return err
			}
		}
		sequence := first + uint64(index)
		*cache.findRow(sequence) = cachedRow{sequence, bytes.Clone(buffer.Bytes())}
	}
	return nil
}
