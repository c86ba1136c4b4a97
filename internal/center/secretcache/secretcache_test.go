package secretcache

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
)

var fleet = centertest.NewFleet()

func newCache(directory string, key *keys.Private) *Cache {
	return schemetest.Must(New(vfs.Default, directory, key, slog.New(slog.DiscardHandler)))
}

func newService(cache *Cache) *service.Service {
	return service.New(service.Config{Deployment: fleet.Deployment, Secrets: fleet.Secrets, SecretCache: cache})
}

func newRoster(neighborhood uint32) *roster.Roster {
	return schemetest.Must(roster.Parse(fleet.SignRoster(centertest.NewSpec(neighborhood, 20))))
}

// prepareAfterRestart has a new service prepare r, checks the cache, and returns its file.
func prepareAfterRestart(t *testing.T, cache *Cache, r *roster.Roster) []byte {
	t.Helper()
	schemetest.Must(r, newService(cache).PrepareKeys(r))
	if expected := schemetest.Must(fleet.Secrets.Agreement.AgreeAll(r.ListEpochKeys())); !slices.Equal(
		cache.LoadSecrets(r), expected) {
		t.Fatal("the cached secrets differ from the key agreements")
	}
	return schemetest.Must(os.ReadFile(cache.getPath(r)))
}

func TestRestartReusesAndAmendmentExtendsTheFile(t *testing.T) {
	cache, r := newCache(t.TempDir(), fleet.Secrets.Agreement), newRoster(0)
	// Each write has a new nonce.
	if content := prepareAfterRestart(t, cache, r); !bytes.Equal(content, prepareAfterRestart(t, cache, r)) {
		t.Error("a restart recomputed the secrets")
	}
	amended := *r
	amended.Members = append(slices.Clone(r.Members), centertest.NewMember("added"))
	if count := len(cache.LoadSecrets(&amended)); count != len(r.Members) {
		t.Errorf("%d secrets of the amended roster were loaded, expected %d", count, len(r.Members))
	}
	prepareAfterRestart(t, cache, &amended)
	prepareAfterRestart(t, cache, r) // The ledger lost the amendment in a power loss.
}

func TestFileOpensOnlyWithTheSameCenterAndMeterKeys(t *testing.T) {
	directory, r := t.TempDir(), newRoster(0)
	cache := newCache(directory, fleet.Secrets.Agreement)
	if content := prepareAfterRestart(t, cache, r); bytes.Contains(content, cache.LoadSecrets(r)[0][:]) {
		t.Error("the file contains a plaintext secret")
	}
	if len(newCache(directory, centertest.DeriveKey("other")).LoadSecrets(r)) > 0 {
		t.Error("another agreement key loaded the secrets")
	}
	rotated := *r
	if rotated.Center.Agreement = centertest.DeriveKey("other").Public(); len(cache.LoadSecrets(&rotated)) > 0 {
		t.Error("the secrets were loaded for a roster with another center key")
	}
	if r.Members[19] = centertest.NewMember("other"); len(cache.LoadSecrets(r)) > 0 {
		t.Error("the secrets were loaded for another meter key")
	}
}

func TestDamagedFileIsRecomputed(t *testing.T) {
	cache, r := newCache(t.TempDir(), fleet.Secrets.Agreement), newRoster(0)
	content := prepareAfterRestart(t, cache, r)
	for offset := range content {
		flipped := slices.Clone(content)
		flipped[offset] ^= 2
		for name, damaged := range map[string][]byte{"bit flip": flipped, "truncation": content[:offset]} {
			schemetest.Must(r, os.WriteFile(cache.getPath(r), damaged, 0o600))
			if count := len(cache.LoadSecrets(r)); count > 0 {
				t.Fatalf("%d secrets were loaded after a %s at offset %d", count, name, offset)
			}
		}
	}
	prepareAfterRestart(t, cache, r)
}

func TestUnwritableCacheDoesNotFailKeyPreparation(t *testing.T) {
	cache := newCache(filepath.Join(t.TempDir(), "file"), fleet.Secrets.Agreement)
	schemetest.Must(cache, os.WriteFile(filepath.Dir(cache.directory), nil, 0o600))
	if err := newService(cache).PrepareKeys(newRoster(0)); err != nil {
		t.Error(err)
	}
}

func TestEvictionDeletesOnlyObsoleteFiles(t *testing.T) {
	cache := newCache(t.TempDir(), fleet.Secrets.Agreement)
	s, current, otherEpoch := newService(cache), newRoster(0), newRoster(0)
	otherEpoch.Epoch++
	schemetest.Must(s, s.Ledger().Reload(centertest.NewProvisionedCenter(centertest.NewSpec(0, 20)).Store))
	schemetest.Must(s, s.PrepareKeys(current, otherEpoch, newRoster(1)))
	s.EvictKeys()
	if paths := schemetest.Must(filepath.Glob(filepath.Join(cache.directory, "*"))); !slices.Equal(paths,
		[]string{cache.getPath(current)}) {
		t.Errorf("files are %q, expected only %q", paths, cache.getPath(current))
	}
}
