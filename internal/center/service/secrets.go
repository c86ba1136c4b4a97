package service

import (
	"slices"
	"sync"

	"fogsum.example/fogsum/internal/center/admission"
	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// SecretCache keeps the results of the key agreements with meters. It may lose any
// of them, and is safe for concurrent use on different epochs.
type SecretCache interface {
	// LoadSecrets returns the secrets of a possibly empty prefix of the slots of r. Any of them may be zero.
	LoadSecrets(r *roster.Roster) []keys.Secret
	// SaveSecrets stores the secret of every slot of r.
	SaveSecrets(r *roster.Roster, secrets []keys.Secret)
	// DeleteSecrets deletes the epochs for which isObsolete returns true.
	DeleteSecrets(isObsolete func(neighborhood uint32, epoch uint16) bool)
}

// memorySecretCache maps an epochID to its secrets.
type memorySecretCache struct{ epochs sync.Map }

func (c *memorySecretCache) LoadSecrets(r *roster.Roster) []keys.Secret {
	value, _ := c.epochs.Load(newEpochID(&r.Header, r.Seed))
	secrets, _ := value.([]keys.Secret)
	return secrets[:min(len(secrets), len(r.Members))]
}

func (c *memorySecretCache) SaveSecrets(r *roster.Roster, secrets []keys.Secret) {
	c.epochs.Store(newEpochID(&r.Header, r.Seed), secrets)
}

func (c *memorySecretCache) DeleteSecrets(isObsolete func(neighborhood uint32, epoch uint16) bool) {
	for key := range c.epochs.Range {
		if id := key.(epochID); isObsolete(id.neighborhood, id.epoch) {
			c.epochs.Delete(id)
		}
	}
}

// readSecrets returns the roster of summary, and the secret of each of its slots.
func (s *Service) readSecrets(
	reader keyvalue.Reader, summary *ledger.RosterSummary,
) (*roster.Roster, []keys.Secret, error) {
	r, err := summary.Read(reader)
	if err != nil {
		return nil, nil, err
	}
	entry := s.keys.getEntry(summary)
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	secrets, err := s.computeSecrets(entry, r)
	return r, secrets, err
}

// computeSecrets runs the key agreements for the slots of r that the SecretCache lacks. A slot
// without a key may have a zero secret. It needs entry.mutex.
func (s *Service) computeSecrets(entry *keyCacheEntry, r *roster.Roster) (secrets []keys.Secret, err error) {
	secrets = s.config.SecretCache.LoadSecrets(r)
	secrets = slices.Concat(secrets, make([]keys.Secret, len(r.Members)-len(secrets)))
	hasNewSecret := false
	for slot := range r.Members {
		if secrets[slot] == (keys.Secret{}) && r.CanReport(slot) {
			if secrets[slot], err = s.getSecrets(r.Center.Serial).Agreement.Agree(r.GetEpochKey(slot)); err != nil {
				return nil, err
			}
			hasNewSecret = true
		}
	}
	if hasNewSecret {
		s.config.SecretCache.SaveSecrets(r, secrets)
	}
	entry.savedSecrets.Store(&coverage{len(r.Members), len(r.LateKeys)})
	return secrets, nil
}

// PrepareSecrets runs the key agreements of rosters, so that neither a config nor the start of the epoch waits.
func (s *Service) PrepareSecrets(reader keyvalue.Reader, rosters ...*ledger.RosterSummary) error {
	return s.runInClass(admission.Background, len(rosters), func(index int) error {
		_, _, err := s.readSecrets(reader, rosters[index])
		return err
	})
}
