// Package verifier parses and verifies routes, roster headers and peer sections, through an optional Cache.
package verifier

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"sync"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/trust"
)

const cacheCapacity = 16

// Cache is documented as meter.Cache.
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

// Verifier checks public objects against Deployment. Cache and Accelerator may be nil.
type Verifier struct {
	Deployment  *deployment.Deployment
	Cache       *Cache
	Accelerator scheme.Accelerator
}

// Memoize returns the cached value of parent that matches, or else computes it.
// The cache may be nil. Errors are not cached.
func Memoize[T any](cache *Cache, parent any, matches func(*T) bool, compute func() (*T, error)) (*T, error) {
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

// Route is a parsed route with its encoding.
type Route struct {
	*roster.Route
	Encoded []byte
}

// ParseRoute decodes a route that is stored, or that the caller passes to VerifyRoute.
func (v *Verifier) ParseRoute(encoded []byte) (*Route, error) {
	matches := func(route *Route) bool { return bytes.Equal(route.Encoded, encoded) }
	return Memoize(v.Cache, v.Deployment, matches, func() (*Route, error) {
		route, err := rostersync.ParseRoute(encoded)
		return &Route{Route: route, Encoded: bytes.Clone(encoded)}, err
	})
}

// Header is a roster header whose signature and certificate have been verified under the root.
type Header struct {
	roster.Header
	CertificateRank uint32
	// SuccessorID is zero unless a successor root has issued the certificate.
	SuccessorID trust.RootID
	Encoded     []byte
}

// VerifyHeader parses and verifies a signed header.
func (v *Verifier) VerifyHeader(encoded []byte) (*Header, error) {
	matches := func(header *Header) bool { return bytes.Equal(header.Encoded, encoded) }
	return Memoize(v.Cache, v.Deployment, matches, func() (*Header, error) {
		signed, err := roster.ParseSignedHeader(encoded)
		if err != nil {
			return nil, err
		}
		header := &Header{
			signed.Header, signed.Certificate.GetRank(), signed.Certificate.GetSuccessorID(), bytes.Clone(encoded),
		}
		return header, signed.Verify(v.Deployment)
	})
}

// Peers is the committee section or, for a holder, the members section.
type Peers struct {
	Encoded   []byte
	Committee []keys.Public
	// Members is nil for the committee section.
	Members *roster.Peers
	Context [sha256.Size]byte
	Scheme  scheme.Epoch
}

// VerifyPeers checks a members section, or else a committee section, against the hash in header.
func (v *Verifier) VerifyPeers(header *Header, hasMembers bool, encoded []byte) (*Peers, error) {
	matches := func(peers *Peers) bool {
		return (peers.Members != nil) == hasMembers && bytes.Equal(peers.Encoded, encoded)
	}
	return Memoize(v.Cache, header, matches, func() (peers *Peers, err error) {
		peers = &Peers{Encoded: bytes.Clone(encoded)}
		if !hasMembers {
			peers.Committee, err = rostersync.ParseCommittee(&header.Header, encoded)
		} else if peers.Members, err = header.ParsePeers(encoded); err == nil {
			peers.Committee = peers.Members.Committee
		}
		if err != nil {
			return nil, err
		}
		params := header.BuildSchemeParams(v.Deployment, peers.Committee)
		peers.Context, params.Accelerator = params.Context, v.Accelerator
		peers.Scheme, err = schemes.NewEpoch(params)
		return peers, err
	})
}

// VerifyRoute returns an error unless one of signingKeys has signed route.
func (v *Verifier) VerifyRoute(route *Route, signingKeys []ed25519.PublicKey) error {
	matches := func(verified *[]ed25519.PublicKey) bool {
		return slices.EqualFunc(*verified, signingKeys, slices.Equal)
	}
	_, err := Memoize(v.Cache, route, matches, func() (*[]ed25519.PublicKey, error) {
		return &signingKeys, route.Verify(v.Deployment.ID, signingKeys)
	})
	return err
}
