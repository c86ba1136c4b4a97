// Package secretcache keeps the center's X25519 secrets with the meters on a node's
// own disk, so that a restart repeats no key agreement. See journal/secret-cache.md.
//
// Invariants:
//   - A file is useless without the center's agreement key, from which, with the
//     public roster, its content can be computed anyway.
//   - A file opens only for the center and meter keys that it was written for, so a
//     damaged, outdated or foreign one is a cache miss. No write needs an fsync or a rename.
package secretcache

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// A file is formatVersion, and then the secrets of one epoch's first slots under
// AES-256-GCM with a random nonce. The associated data is formatVersion, the roster's
// center agreement key and the epoch keys of those slots.
const (
	formatVersion  = 2
	keyLabel       = "fogsum/v1/secret-cache"
	directoryName  = "secret-cache"
	fileNameFormat = "%d-%d" // Neighborhood and epoch.
)

// Cache implements service.SecretCache. It logs I/O errors, and otherwise ignores them.
type Cache struct {
	fs         vfs.FS
	directory  string
	aead       cipher.AEAD
	logger     *slog.Logger
	failureLog rate.Sometimes
}

// New returns the cache in a subdirectory of dataDirectory.
func New(fileSystem vfs.FS, dataDirectory string, agreementKey *keys.Private, logger *slog.Logger) (*Cache, error) {
	block, err := aes.NewCipher(keys.Secret(agreementKey.Bytes()).DeriveBytes(keyLabel, nil, keys.Size))
	if err != nil {
		return nil, err
	}
	c := &Cache{
		fs: fileSystem, directory: fileSystem.PathJoin(dataDirectory, directoryName), logger: logger,
		failureLog: rate.Sometimes{Interval: time.Minute},
	}
	c.aead, err = cipher.NewGCMWithRandomNonce(block)
	return c, err
}

func (c *Cache) getPath(r *roster.Roster) string {
	return c.fs.PathJoin(c.directory, fmt.Sprintf(fileNameFormat, r.Neighborhood, r.Epoch))
}

func encodeAssociatedData(r *roster.Roster, slotCount int) []byte {
	data := append(append(make([]byte, 0, 1+(1+slotCount)*keys.Size), formatVersion), r.Center.Agreement[:]...)
	for slot := range slotCount {
		key := r.GetEpochKey(slot)
		data = append(data, key[:]...)
	}
	return data
}

// LoadSecrets implements service.SecretCache.
func (c *Cache) LoadSecrets(r *roster.Roster) []keys.Secret {
	plaintext, err := c.decryptFile(r)
	c.logFailure(c.getPath(r), err)
	secrets := make([]keys.Secret, len(plaintext)/keys.Size)
	for slot := range secrets {
		secrets[slot] = keys.Secret(plaintext[slot*keys.Size:])
	}
	return secrets
}

func (c *Cache) decryptFile(r *roster.Roster) ([]byte, error) {
	file, err := c.fs.Open(c.getPath(r))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// A file with more slots than r is truncated here, and fails authentication.
	overhead := 1 + c.aead.Overhead()
	data := make([]byte, overhead+len(r.Members)*keys.Size)
	size, err := io.ReadFull(file, data)
	switch {
	case size < overhead:
		return nil, err
	case data[0] != formatVersion:
		return nil, fmt.Errorf("format version is %d, expected %d", data[0], formatVersion)
	}
	return c.aead.Open(data[1:1], nil, data[1:size], encodeAssociatedData(r, (size-overhead)/keys.Size))
}

// SaveSecrets implements service.SecretCache.
func (c *Cache) SaveSecrets(r *roster.Roster, secrets []keys.Secret) {
	plaintext := make([]byte, 0, len(secrets)*keys.Size)
	for slot := range secrets {
		plaintext = append(plaintext, secrets[slot][:]...)
	}
	path := c.getPath(r)
	c.logFailure(path, c.writeFile(path,
		c.aead.Seal([]byte{formatVersion}, nil, plaintext, encodeAssociatedData(r, len(r.Members)))))
}

func (c *Cache) writeFile(path string, data []byte) error {
	if err := c.fs.MkdirAll(c.directory, 0o700); err != nil {
		return err
	}
	file, err := c.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

// DeleteSecrets implements service.SecretCache.
func (c *Cache) DeleteSecrets(isObsolete func(neighborhood uint32, epoch uint16) bool) {
	names, err := c.fs.List(c.directory)
	c.logFailure(c.directory, err)
	for _, name := range names {
		var neighborhood uint32
		var epoch uint16
		if _, err := fmt.Sscanf(name, fileNameFormat, &neighborhood, &epoch); err == nil &&
			isObsolete(neighborhood, epoch) {
			path := c.fs.PathJoin(c.directory, name)
			c.logFailure(path, c.fs.Remove(path))
		}
	}
}

func (c *Cache) logFailure(path string, err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.failureLog.Do(func() {
			c.logger.Warn("secret cache access failed; missing secrets are recomputed", "path", path, "error", err)
		})
	}
}
