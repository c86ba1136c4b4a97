// Package secretcache keeps the center's X25519 secrets with the meters on a node's
// own disk, so that neither a restart nor a new node repeats a key agreement.
// See journal/secret-cache.md.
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

func (c *Cache) getPath(r *roster.Roster) string { return c.getEpochPath(r.Neighborhood, r.Epoch) }

func (c *Cache) getEpochPath(neighborhood uint32, epoch uint16) string {
	return c.fs.PathJoin(c.directory, fmt.Sprintf(fileNameFormat, neighborhood, epoch))
}

// HasFile reports whether an epoch has a file, which may be outdated or damaged.
func (c *Cache) HasFile(neighborhood uint32, epoch uint16) bool {
	_, err := c.fs.Stat(c.getEpochPath(neighborhood, epoch))
	return err == nil
}

// ExportFile returns the encrypted file of an epoch for another center node, or nil.
func (c *Cache) ExportFile(neighborhood uint32, epoch uint16) []byte {
	path := c.getEpochPath(neighborhood, epoch)
	data, err := c.readFile(path, roster.MaxSlotCount)
	c.logFailure(path, err)
	return data
}

// ImportFile stores a result of ExportFile. Like any file, it is authenticated when it is loaded.
func (c *Cache) ImportFile(neighborhood uint32, epoch uint16, data []byte) {
	path := c.getEpochPath(neighborhood, epoch)
	c.logFailure(path, c.writeFile(path, data))
}

// readFile truncates a file with more than slotCount secrets, which then fails authentication.
func (c *Cache) readFile(path string, slotCount int) ([]byte, error) {
	file, err := c.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, min(info.Size(), int64(1+c.aead.Overhead()+slotCount*keys.Size)))
	size, err := io.ReadFull(file, data)
	return data[:size], err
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
	data, err := c.readFile(c.getPath(r), len(r.Members))
	size, overhead := len(data), 1+c.aead.Overhead()
	switch {
	case err != nil:
		return nil, err
	case size < overhead:
		return nil, io.ErrUnexpectedEOF
	case data[0] != formatVersion:
		return nil, fmt.Errorf("format version is %d, expected %d", data[0], formatVersion)
	}
	// The file may be from before any of the late keys, whose secrets are then zero.
	for earlier := *r; ; earlier.LateKeys = earlier.LateKeys[:len(earlier.LateKeys)-1] {
		plaintext, err := c.aead.Open(nil, nil, data[1:size], encodeAssociatedData(&earlier, (size-overhead)/keys.Size))
		if err == nil || len(earlier.LateKeys) == 0 {
			return plaintext, err
		}
	}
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
