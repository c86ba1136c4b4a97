package service

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"fogsum.example/fogsum/internal/center/admission"
	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// SecretCache keeps the results of key agreements across restarts. It may lose any
// of them, and is safe for concurrent use on different epochs.
type SecretCache interface {
	// LoadSecrets returns the secrets of a possibly empty prefix of the slots of r.
	LoadSecrets(r *roster.Roster) []keys.Secret
	// SaveSecrets stores the secret of every slot of r.
	SaveSecrets(r *roster.Roster, secrets []keys.Secret)
	// DeleteSecrets deletes the epochs for which isObsolete returns true.
	DeleteSecrets(isObsolete func(neighborhood uint32, epoch uint16) bool)
}

// epochKeys is the center's immutable key material for the first len(secrets)
// slots of one epoch. It is derived, and is not part of the ledger.
type epochKeys struct {
	context           [32]byte
	scale             scheme.ScaleSeed
	secrets           []keys.Secret
	authorizationKeys []keys.Symmetric
	decrypter         scheme.Decrypter
}

type epochID struct {
	neighborhood uint32
	epoch        uint16
	// These tell an epoch from a revoked one with its number.
	seed, committeeHash roster.Hash
	centerSerial        uint16
}

type keyCache struct {
	mutex   sync.Mutex
	entries map[epochID]*keyCacheEntry
}

type keyCacheEntry struct {
	// mutex is held while keys is computed.
	mutex sync.Mutex
	keys  atomic.Pointer[epochKeys]
}

func (c *keyCache) getEntry(r *roster.Roster) *keyCacheEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id := epochID{r.Neighborhood, r.Epoch, r.Seed, r.CommitteeHash, r.Center.Serial}
	if c.entries[id] == nil {
		c.entries[id] = &keyCacheEntry{}
	}
	return c.entries[id]
}

func (c *keyCache) containsRoster(r *roster.Roster) bool {
	return c.getEntry(r).keys.Load().coversRoster(r)
}

func (k *epochKeys) coversRoster(r *roster.Roster) bool {
	return k != nil && len(k.secrets) >= len(r.Members) &&
		!slices.ContainsFunc(r.LateKeys, func(late roster.LateKey) bool {
			return k.secrets[late.Slot] == keys.Secret{}
		})
}

// getKeys returns the keys for every slot of r, and computes those not yet cached.
func (s *Service) getKeys(r *roster.Roster) (*epochKeys, error) {
	entry := s.keys.getEntry(r)
	if cached := entry.keys.Load(); cached.coversRoster(r) {
		return cached, nil
	}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	cached := entry.keys.Load()
	if cached.coversRoster(r) {
		return cached, nil
	}
	computed, err := s.computeKeys(r, cached)
	if err != nil {
		return nil, fmt.Errorf("keys of neighborhood %q, epoch %d: %w", r.NeighborhoodID, r.Epoch, err)
	}
	entry.keys.Store(computed)
	return computed, nil
}

// computeSecrets runs the key agreements for the slots of r that are neither in
// previous, which may be nil, nor in the SecretCache. A slot without a key has a zero secret.
func (s *Service) computeSecrets(r *roster.Roster, previous *epochKeys) (secrets []keys.Secret, err error) {
	cache := s.config.SecretCache
	if previous != nil {
		secrets = previous.secrets
	} else if cache != nil {
		secrets = cache.LoadSecrets(r)
	}
	secrets = slices.Concat(secrets, make([]keys.Secret, max(len(r.Members)-len(secrets), 0)))
	hasNewSecret := false
	for slot := range r.Members {
		if secrets[slot] == (keys.Secret{}) && r.CanReport(slot) {
			if secrets[slot], err = s.getSecrets(r.Center.Serial).Agreement.Agree(r.GetEpochKey(slot)); err != nil {
				return nil, err
			}
			hasNewSecret = true
		}
	}
	if hasNewSecret && len(secrets) == len(r.Members) && cache != nil {
		cache.SaveSecrets(r, secrets)
	}
	return secrets, nil
}

// computeKeys extends previous, which may be nil, to the slots of r.
func (s *Service) computeKeys(r *roster.Roster, previous *epochKeys) (*epochKeys, error) {
	if r.IsClosing() {
		return &epochKeys{}, nil
	}
	secrets, err := s.computeSecrets(r, previous)
	if err != nil {
		return nil, err
	}
	params := r.SchemeParams(s.config.Deployment)
	k := &epochKeys{
		context:           params.Context,
		scale:             centerlink.DeriveScaleSeed(s.getSecrets(r.Center.Serial).Agreement, params.Context),
		secrets:           secrets,
		authorizationKeys: make([]keys.Symmetric, len(r.Committee)),
	}
	for holder, slot := range r.Committee {
		k.authorizationKeys[holder] = centerlink.DeriveAuthorizationKey(k.secrets[slot], k.context)
	}
	epoch, err := s.config.NewEpoch(params)
	if err != nil {
		return nil, err
	}
	k.decrypter, err = epoch.NewDecrypter(scheme.CenterSecrets{
		PaillierKey: s.getSecrets(r.Center.Serial).Paillier, Meters: k.secrets, Scale: k.scale,
	})
	return k, err
}

// ListUnpreparedRosters returns the rosters of unsettled intervals whose keys are
// not cached.
func (s *Service) ListUnpreparedRosters() []*roster.Roster {
	var unprepared []*roster.Roster
	for _, group := range s.ledger.GetState().Groups() {
		for _, r := range group.ListUnsettledRosters() {
			if !s.keys.containsRoster(r) {
				unprepared = append(unprepared, r)
			}
		}
	}
	return unprepared
}

// PrepareKeys caches the keys of rosters, so that no later request waits for them.
func (s *Service) PrepareKeys(rosters ...*roster.Roster) error {
	rosters = slices.DeleteFunc(slices.Clone(rosters), s.keys.containsRoster)
	return s.runInClass(admission.Background, len(rosters), func(index int) error {
		_, err := s.getKeys(rosters[index])
		return err
	})
}

// EvictKeys drops the keys of the epochs that have no unsettled interval.
func (s *Service) EvictKeys() {
	isObsolete := func(neighborhood uint32, epoch uint16) bool {
		group := s.ledger.GetState().GetGroup(neighborhood)
		return group == nil || !slices.ContainsFunc(group.ListUnsettledRosters(), func(r *roster.Roster) bool {
			return r.Epoch == epoch
		})
	}
	if s.config.SecretCache != nil {
		s.config.SecretCache.DeleteSecrets(isObsolete)
	}
	s.keys.mutex.Lock()
	defer s.keys.mutex.Unlock()
	maps.DeleteFunc(s.keys.entries, func(id epochID, _ *keyCacheEntry) bool {
		return isObsolete(id.neighborhood, id.epoch)
	})
}
