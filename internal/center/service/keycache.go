package service

// A node has in memory what totals need of the epochs in force, about 85 bytes for each meter. Of the other
// epochs in a config it has only the secrets, in the SecretCache. See journal/rosters-on-disk.md.

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fogsum.example/fogsum/internal/center/admission"
	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// coverage identifies a version of an epoch's members by two counts, neither of which ever falls.
type coverage struct{ slotCount, lateKeyCount int }

func (c *coverage) coversRoster(r *ledger.RosterSummary) bool {
	return c != nil && c.slotCount >= r.MemberCount && c.lateKeyCount >= r.LateKeyCount
}

// epochKeys is what the freezes and decryptions of one epoch need. It is immutable, and is not part of the ledger.
type epochKeys struct {
	coverage
	context           [32]byte
	authorizationKeys []keys.Symmetric
	decrypter         scheme.Decrypter
	// memberKeys has the epoch key of each slot, and encodedIDs its ID, after one byte with the length.
	memberKeys []keys.Public
	encodedIDs string
}

// selectIDs iterates over the IDs of slots.
func (k *epochKeys) selectIDs(slots slotset.Set) iter.Seq[string] {
	return func(yield func(string) bool) {
		for slot, rest := 0, k.encodedIDs; rest != ""; slot++ {
			end := 1 + int(rest[0])
			if slots.Contains(slot) && !yield(rest[1:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

type epochID struct {
	neighborhood uint32
	epoch        uint16
	// These tell an epoch from a revoked one with its number.
	seed, committeeHash roster.Hash
	centerSerial        uint16
}

func newEpochID(h *roster.Header, seed roster.Seed) epochID {
	return epochID{h.Neighborhood, h.Epoch, seed, h.CommitteeHash, h.Center.Serial}
}

type keyCache struct {
	mutex   sync.Mutex
	entries map[epochID]*keyCacheEntry
}

type keyCacheEntry struct {
	// mutex is held while keys or secrets are computed.
	mutex sync.Mutex
	keys  atomic.Pointer[epochKeys]
	// savedSecrets describes those that the SecretCache had last.
	savedSecrets atomic.Pointer[coverage]
}

func (c *keyCache) getEntry(r *ledger.RosterSummary) *keyCacheEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id := newEpochID(&r.Header, r.Seed)
	entry := c.entries[id]
	if entry == nil {
		entry = &keyCacheEntry{}
		c.entries[id] = entry
	}
	return entry
}

// findKeys returns the keys for every slot of r, or nil.
func (e *keyCacheEntry) findKeys(r *ledger.RosterSummary) *epochKeys {
	if k := e.keys.Load(); k != nil && k.coversRoster(r) {
		return k
	}
	return nil
}

// getKeys returns the keys for every slot of summary, and computes them unless they are in memory.
func (s *Service) getKeys(reader keyvalue.Reader, summary *ledger.RosterSummary) (*epochKeys, error) {
	entry := s.keys.getEntry(summary)
	if cached := entry.findKeys(summary); cached != nil {
		return cached, nil
	}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if cached := entry.findKeys(summary); cached != nil {
		return cached, nil
	}
	r, err := summary.Read(reader)
	if err != nil {
		return nil, err
	}
	computed, err := s.computeKeys(entry, r)
	if err != nil {
		return nil, fmt.Errorf("keys of neighborhood %q, epoch %d: %w", r.NeighborhoodID, r.Epoch, err)
	}
	entry.keys.Store(computed)
	return computed, nil
}

// computeKeys needs entry.mutex.
func (s *Service) computeKeys(entry *keyCacheEntry, r *roster.Roster) (*epochKeys, error) {
	if r.IsClosing() {
		return &epochKeys{}, nil
	}
	secrets, err := s.computeSecrets(entry, r)
	if err != nil {
		return nil, err
	}
	params, center := r.SchemeParams(s.config.Deployment), s.getSecrets(r.Center.Serial)
	k := &epochKeys{
		coverage: coverage{len(r.Members), len(r.LateKeys)}, context: params.Context,
		authorizationKeys: make([]keys.Symmetric, len(r.Committee)), memberKeys: r.ListEpochKeys(),
	}
	for holder, slot := range r.Committee {
		k.authorizationKeys[holder] = centerlink.DeriveAuthorizationKey(secrets[slot], k.context)
	}
	var encodedIDs []byte
	for slot := range r.Members {
		encodedIDs = append(append(encodedIDs, byte(len(r.Members[slot].ID))), r.Members[slot].ID...)
	}
	k.encodedIDs = string(encodedIDs)
	epoch, err := s.config.NewEpoch(params)
	if err != nil {
		return nil, err
	}
	k.decrypter, err = epoch.NewDecrypter(scheme.CenterSecrets{
		PaillierKey: center.Paillier, Meters: secrets,
		Scale: centerlink.DeriveScaleSeed(center.Agreement, params.Context),
	})
	return k, err
}

// listMeterIDs returns the IDs of slots in the epoch of record. It reads no roster if the epoch is in force.
func (s *Service) listMeterIDs(
	reader keyvalue.Reader, group *ledger.Group, record *ledger.Record, slots slotset.Set,
) ([]string, error) {
	if r := group.FindEpoch(record.Epoch); r != nil && uint32(r.Version) >= record.RosterVersion &&
		r.FirstInterval <= record.Interval {
		if k := s.keys.getEntry(r).findKeys(r); k != nil {
			return slices.AppendSeq(make([]string, 0, slots.Count()), k.selectIDs(slots)), nil
		}
	}
	r, err := group.ReadRoster(reader, record)
	if err != nil {
		return nil, err
	}
	return ledger.ListMeterIDs(r, slots), nil
}

// isInForce reports whether r, of group, is that of the open interval or of the last closed one, and has an
// unsettled interval. An epoch's first total is due a whole interval after this begins to hold.
func (s *Service) isInForce(group *ledger.Group, r *ledger.RosterSummary, now time.Time) bool {
	interval := s.config.Deployment.Timing.IntervalAt(now)
	return (r == group.FindRoster(interval) || r == group.FindRoster(interval-1)) &&
		slices.Contains(group.ListUnsettledRosters(), r)
}

// ListUnpreparedRosters returns the rosters that need PrepareKeys, because they are in force, and the others
// that need PrepareSecrets.
func (s *Service) ListUnpreparedRosters(now time.Time) (inForce, others ledger.RosterSummaries) {
	for _, group := range s.ledger.GetState().Groups() {
		for _, r := range group.Rosters {
			switch entry := s.keys.getEntry(r); {
			case r.IsClosing():
			case s.isInForce(group, r, now) && entry.findKeys(r) == nil:
				inForce = append(inForce, r)
			case !entry.savedSecrets.Load().coversRoster(r):
				others = append(others, r)
			}
		}
	}
	return inForce, others
}

// PrepareKeys computes the keys of rosters, so that no total waits for them.
func (s *Service) PrepareKeys(reader keyvalue.Reader, rosters ...*ledger.RosterSummary) error {
	return s.runInClass(admission.Background, len(rosters), func(index int) error {
		_, err := s.getKeys(reader, rosters[index])
		return err
	})
}

// EvictKeys drops the keys of the epochs that are not in force, and the secrets of those that no config has.
func (s *Service) EvictKeys(now time.Time) {
	s.ledger.GetState().EvictSlotIndexes()
	// A request may add an epoch at any time, so each call uses the latest state.
	findEpoch := func(neighborhood uint32, epoch uint16) (*ledger.Group, *ledger.RosterSummary) {
		if group := s.ledger.GetState().GetGroup(neighborhood); group != nil {
			return group, group.FindEpoch(uint32(epoch))
		}
		return nil, nil
	}
	s.config.SecretCache.DeleteSecrets(func(neighborhood uint32, epoch uint16) bool {
		_, r := findEpoch(neighborhood, epoch)
		return r == nil
	})
	s.keys.mutex.Lock()
	defer s.keys.mutex.Unlock()
	maps.DeleteFunc(s.keys.entries, func(id epochID, entry *keyCacheEntry) bool {
		group, r := findEpoch(id.neighborhood, id.epoch)
		if r != nil && !s.isInForce(group, r, now) {
			entry.keys.Store(nil)
		}
		return r == nil || id != newEpochID(&r.Header, r.Seed)
	})
}
