package ledger

import (
	"container/list"
	"errors"
	"fmt"
	"slices"
	"sync"

	"fogsum.example/fogsum/internal/protocol/roster"
)

// maxCachedSlotCount takes about 55 MB. It covers the neighborhoods whose rosters change at one time.
const maxCachedSlotCount = 1 << 19

// rosterCache holds the rosters that were used last. It affects no result, and is safe for concurrent use.
type rosterCache struct {
	mutex     sync.Mutex
	slotCount int
	// recency has a cachedRoster for each of elements, the most recently used first.
	recency  list.List
	elements map[*RosterSummary]*list.Element
	slots    slotIndex
}

type cachedRoster struct {
	summary *RosterSummary
	roster  *roster.Roster
}

func newRosterCache() *rosterCache {
	return &rosterCache{elements: map[*RosterSummary]*list.Element{}}
}

func (c *rosterCache) get(summary *RosterSummary) *roster.Roster {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[summary]
	if element == nil {
		return nil
	}
	c.recency.MoveToFront(element)
	return element.Value.(cachedRoster).roster
}

// put charges a roster for one more slot than it has, so that those of closures are evicted too.
func (c *rosterCache) put(summary *RosterSummary, r *roster.Roster) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.elements[summary] != nil {
		return
	}
	c.elements[summary] = c.recency.PushFront(cachedRoster{summary, r})
	for c.slotCount += summary.MemberCount + 1; c.slotCount > maxCachedSlotCount; {
		evicted := c.recency.Remove(c.recency.Back()).(cachedRoster).summary
		delete(c.elements, evicted)
		c.slotCount -= evicted.MemberCount + 1
	}
}

// readRoster is RosterSummary.Read for a command, which may have written the roster itself.
func (u *update) readRoster(summary *RosterSummary) (*roster.Roster, error) {
	if written := u.writtenRosters[summary]; written != nil {
		return written, nil
	}
	r, err := summary.Read(u.tx)
	if errors.Is(err, ErrRosterChanged) {
		// As a rejection it would depend on the cache, and so differ between nodes.
		return nil, fmt.Errorf("the stored roster of neighborhood %d, epoch %d is not version %d",
			summary.Neighborhood, summary.Epoch, summary.Version)
	}
	return r, err
}

// storeRoster writes r, and returns its summary.
func (u *update) storeRoster(r *roster.Roster) *RosterSummary {
	data, _ := r.MarshalBinary() // only an unsigned roster fails
	u.setValue(makeKey(prefixRoster, r.Neighborhood, uint32(r.Epoch)), data)
	summary := u.summarizeRoster(r)
	if u.writtenRosters == nil {
		u.writtenRosters = map[*RosterSummary]*roster.Roster{}
	}
	u.writtenRosters[summary] = r
	u.rosterCache.put(summary, r)
	return summary
}

// setRosters makes Rosters describe schedule. Each of its epochs is in g, or else is that of added.
func (g *Group) setRosters(schedule roster.Schedule, added *RosterSummary) {
	candidates := slices.Concat(RosterSummaries{added}, g.Rosters)
	g.Rosters = make(RosterSummaries, len(schedule))
	for index, r := range schedule {
		g.Rosters[index] = candidates[slices.IndexFunc(candidates, func(c *RosterSummary) bool {
			return c.Epoch == r.Epoch
		})]
	}
}
