package meter

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const cacheCapacity = 16

// Cache lets the meters of one neighborhood that run in one process verify and
// store each public object once. It holds no secret, a hit requires identical
// input bytes and the same *Deployment, and it is safe for concurrent use.
type Cache struct {
	mutex sync.Mutex
	// entries are immutable, and ordered from least to most recently used.
	entries []cacheEntry
}

type cacheEntry struct {
	// parent is the trusted object against which value was verified.
	parent any
	value  any
}

// NewCache returns an empty cache.
func NewCache() *Cache { return &Cache{} }

// memoize returns the cached value of parent that matches, or else computes it.
// The cache may be nil. Errors are not cached.
func memoize[T any](cache *Cache, parent any, matches func(*T) bool, compute func() (*T, error)) (*T, error) {
	if cache == nil {
		return compute()
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for index, entry := range slices.Backward(cache.entries) {
		if value, ok := entry.value.(*T); ok && entry.parent == parent && matches(value) {
			cache.entries = append(slices.Delete(cache.entries, index, index+1), entry)
			return value, nil
		}
	}
	value, err := compute()
	if err != nil {
		return nil, err
	}
	if len(cache.entries) == cacheCapacity {
		cache.entries = slices.Delete(cache.entries, 0, 1)
	}
	cache.entries = append(cache.entries, cacheEntry{parent: parent, value: value})
	return value, nil
}

type verifiedRoute struct {
	*roster.Route
	encoded []byte
}

// parseRoute decodes a route that is stored, or that the caller passes to verifyRoute.
func (m *Meter) parseRoute(encoded []byte) (*verifiedRoute, error) {
	matches := func(route *verifiedRoute) bool { return bytes.Equal(route.encoded, encoded) }
	return memoize(m.cache, m.deployment, matches, func() (*verifiedRoute, error) {
		route, err := rostersync.ParseRoute(encoded)
		return &verifiedRoute{Route: route, encoded: bytes.Clone(encoded)}, err
	})
}

type verifiedHeader struct {
	roster.Header
	certificateRank uint32
	// successorID is zero unless a successor root has issued the certificate.
	successorID RootID
	encoded     []byte
}

func (m *Meter) verifyHeader(encoded []byte) (*verifiedHeader, error) {
	matches := func(header *verifiedHeader) bool { return bytes.Equal(header.encoded, encoded) }
	return memoize(m.cache, m.deployment, matches, func() (*verifiedHeader, error) {
		signed, err := roster.ParseSignedHeader(encoded)
		if err != nil {
			return nil, err
		}
		header := &verifiedHeader{
			signed.Header, signed.Certificate.GetRank(), signed.Certificate.GetSuccessorID(), bytes.Clone(encoded),
		}
		return header, signed.Verify(m.deployment)
	})
}

// verifiedPeers is the committee section or, for a holder, the members section.
type verifiedPeers struct {
	encoded   []byte
	committee []keys.Public
	// members is nil for the committee section.
	members *roster.Peers
	context [sha256.Size]byte
	scheme  scheme.Epoch
}

func (m *Meter) verifyPeers(header *verifiedHeader, hasMembers bool, encoded []byte) (*verifiedPeers, error) {
	matches := func(peers *verifiedPeers) bool {
		return (peers.members != nil) == hasMembers && bytes.Equal(peers.encoded, encoded)
	}
	return memoize(m.cache, header, matches, func() (peers *verifiedPeers, err error) {
		peers = &verifiedPeers{encoded: bytes.Clone(encoded)}
		if !hasMembers {
			peers.committee, err = rostersync.ParseCommittee(&header.Header, encoded)
		} else if peers.members, err = header.ParsePeers(encoded); err == nil {
			peers.committee = peers.members.Committee
		}
		if err != nil {
			return nil, err
		}
		params := header.BuildSchemeParams(m.deployment, peers.committee)
		peers.context, params.Accelerator = params.Context, m.hook.Accelerator
		peers.scheme, err = schemes.NewEpoch(params)
		return peers, err
	})
}

type verifiedSet struct {
	interval uint32
	included slotset.Set
	lateKeys []roster.LateKey
	hash     [sha256.Size]byte
}

// verifyIncludedSet returns the hash of included, if it meets the limits of e.
func (m *Meter) verifyIncludedSet(e *epoch, interval uint32, included slotset.Set) ([sha256.Size]byte, error) {
	matches := func(set *verifiedSet) bool {
		return set.interval == interval && bytes.Equal(set.included, included) && slices.Equal(set.lateKeys, e.lateKeys)
	}
	set, err := memoize(m.cache, e.verifiedPeers, matches, func() (*verifiedSet, error) {
		if err := e.members.CheckIncluded(e.header.Limits, interval, included); err != nil {
			return nil, err
		}
		hash := centerlink.HashIncludedSet(e.context, e.listEpochKeys(), included)
		return &verifiedSet{interval: interval, included: included, lateKeys: e.lateKeys, hash: hash}, nil
	})
	if err != nil {
		return [sha256.Size]byte{}, err
	}
	return set.hash, nil
}
