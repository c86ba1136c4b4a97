package ledger

// A meter's request names it by its key. In a fleet-wide key setup such requests arrive for all neighborhoods at once,
// whose rosters no cache could hold, and the log is applied by one goroutine. See journal/center-overload.md.

import (
	"crypto/sha256"
	"slices"
	"sync"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// keyDigest is long enough that nobody can find a second key with that of a member.
type keyDigest [16]byte

func computeKeyDigest(key keys.Public) keyDigest {
	hash := sha256.Sum256(key[:])
	return keyDigest(hash[:])
}

// slotIndex has the digest of each slot's long-term key, for the rosters in which a key was looked up recently.
// It affects no result, and is safe for concurrent use.
type slotIndex struct {
	mutex sync.Mutex
	// recent has the rosters that were used since the last evictIdle, and idle those of the period before.
	recent, idle map[*RosterSummary][]keyDigest
}

// findSlot calls read only if summary is not in the index.
func (i *slotIndex) findSlot(
	summary *RosterSummary, key keys.Public, read func() (*roster.Roster, error),
) (int, error) {
	digests, found := i.getDigests(summary)
	if !found {
		r, err := read()
		if err != nil {
			return -1, err
		}
		digests = make([]keyDigest, len(r.Members))
		for slot := range r.Members {
			digests[slot] = computeKeyDigest(r.Members[slot].Key)
		}
		i.putDigests(summary, digests)
	}
	return slices.Index(digests, computeKeyDigest(key)), nil
}

func (i *slotIndex) getDigests(summary *RosterSummary) (digests []keyDigest, found bool) {
	i.mutex.Lock()
	digests, isRecent := i.recent[summary]
	idleDigests, isIdle := i.idle[summary]
	i.mutex.Unlock()
	if !isRecent && isIdle {
		digests = idleDigests
		i.putDigests(summary, digests)
	}
	return digests, isRecent || isIdle
}

func (i *slotIndex) putDigests(summary *RosterSummary, digests []keyDigest) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.recent == nil {
		i.recent = map[*RosterSummary][]keyDigest{}
	}
	i.recent[summary] = digests
}

// replaceSummary moves the digests of previous to next, which has the same members.
func (i *slotIndex) replaceSummary(previous, next *RosterSummary) {
	if digests, found := i.getDigests(previous); found {
		i.putDigests(next, digests)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	delete(i.recent, previous)
}

func (i *slotIndex) evictIdle() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.recent, i.idle = nil, i.recent
}

// EvictSlotIndexes frees the 16 bytes for each meter of the rosters in which no key was looked up since the last call.
func (s *State) EvictSlotIndexes() { s.rosterCache.slots.evictIdle() }

// HasMember reports whether any element lists key. reader is as for Read.
func (s RosterSummaries) HasMember(reader keyvalue.Reader, key keys.Public) (bool, error) {
	for _, summary := range slices.Backward(s) {
		read := func() (*roster.Roster, error) { return summary.Read(reader) }
		if slot, err := summary.cache.slots.findSlot(summary, key, read); slot >= 0 || err != nil {
			return slot >= 0, err
		}
	}
	return false, nil
}

// findMeter returns the slot of the member of summary with key, or -1. summary may be nil, and key malformed.
func (u *update) findMeter(summary *RosterSummary, key []byte) (slot int, err error) {
	if summary == nil || len(key) != keys.Size {
		return -1, nil
	}
	read := func() (*roster.Roster, error) { return u.readRoster(summary) }
	return u.rosterCache.slots.findSlot(summary, keys.Public(key), read)
}
