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
	"fogsum.example/fogsum/internal/center/keyvalue/keyvaluetest"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

var fleet = centertest.NewFleet()

func newCache(directory string, key *keys.Private) *Cache {
	return schemetest.Must(New(vfs.Default, directory, key, slog.New(slog.DiscardHandler)))
}

// newService returns a restarted service whose ledger has rosters, which are of neighborhood 0.
func newService(cache *Cache, rosters ...*roster.Roster) (*service.Service, *centertest.Center) {
	c := centertest.NewCenter(keyvaluetest.NewMemoryStore())
	change := &rpc.ApplyRequest{
		FogNodes: centertest.NewFogNodes(1), Neighborhoods: []*rpc.Neighborhood{centertest.NewNeighborhood(0, 0)},
	}
	for _, r := range rosters {
		change.Rosters = append(change.Rosters, schemetest.Must(r.MarshalBinary()))
	}
	c.SetClock(centertest.FirstInterval-10, 0)
	schemetest.Must(c.CommitChange(change))
	s := service.New(service.Config{Deployment: fleet.Deployment, Secrets: fleet.Secrets, SecretCache: cache})
	return schemetest.Must(s, s.Ledger().Reload(c.Store)), c
}

func prepareKeys(cache *Cache, r *roster.Roster) error {
	s, c := newService(cache, r)
	return s.PrepareKeys(c.Store, s.Ledger().GetState().GetGroup(0).Rosters...)
}

func newRoster(neighborhood uint32) *roster.Roster {
	return schemetest.Must(roster.Parse(fleet.SignRoster(centertest.NewSpec(neighborhood, 20))))
}

// prepareAfterRestart has a new service prepare r, checks the cache, and returns its file.
func prepareAfterRestart(t *testing.T, cache *Cache, r *roster.Roster) []byte {
	t.Helper()
	schemetest.Must(r, prepareKeys(cache, r))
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
	amended := schemetest.Must(roster.Parse(fleet.SignAmendment(r, roster.Amendment{
		Interval: centertest.FirstInterval + 4, Add: []roster.Member{centertest.NewMember("added")},
	})))
	if count := len(cache.LoadSecrets(amended)); count != len(r.Members) {
		t.Errorf("%d secrets of the amended roster were loaded, expected %d", count, len(r.Members))
	}
	prepareAfterRestart(t, cache, amended)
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
	if err := prepareKeys(cache, newRoster(0)); err != nil {
		t.Error(err)
	}
}

func TestEvictionDeletesOnlyObsoleteFiles(t *testing.T) {
	cache := newCache(t.TempDir(), fleet.Secrets.Agreement)
	current, otherEpoch := newRoster(0), newRoster(0)
	otherEpoch.Epoch++
	s, c := newService(cache, current)
	for _, r := range []*roster.Roster{current, otherEpoch, newRoster(1)} {
		cache.SaveSecrets(r, make([]keys.Secret, len(r.Members)))
	}
	s.EvictKeys(c.Now)
	if paths := schemetest.Must(filepath.Glob(filepath.Join(cache.directory, "*"))); !slices.Equal(paths,
		[]string{cache.getPath(current)}) {
		t.Errorf("files are %q, expected only %q", paths, cache.getPath(current))
	}
}

func TestLateKeyKeepsTheOtherSecrets(t *testing.T) {
	cache, r := newCache(t.TempDir(), fleet.Secrets.Agreement), newRoster(0)
	secrets := schemetest.Must(fleet.Secrets.Agreement.AgreeAll(r.ListEpochKeys()))
	var lateKeys []roster.LateKey
	for _, slot := range []int{3, 7} {
		lateKeys = append(lateKeys, roster.LateKey{Slot: slot, Key: r.Members[slot].EpochKey})
		r.Members[slot].EpochKey, secrets[slot] = keys.Public{}, keys.Secret{}
	}
	cache.SaveSecrets(r, secrets)
	if !slices.Equal(cache.LoadSecrets(r.AddLateKeys(lateKeys...)), secrets) {
		t.Error("the secrets from before two late keys were not loaded")
	}
}

func TestFileOpensOnAnotherNodeOfTheSameCenter(t *testing.T) {
	source, r := newCache(t.TempDir(), fleet.Secrets.Agreement), newRoster(0)
	prepareAfterRestart(t, source, r)
	destination := newCache(t.TempDir(), fleet.Secrets.Agreement)
	if destination.HasFile(0, 1) || destination.ExportFile(0, 1) != nil {
		t.Error("an empty cache has a file")
	}
	destination.ImportFile(0, 1, source.ExportFile(0, 1))
	if !destination.HasFile(0, 1) || !slices.Equal(destination.LoadSecrets(r), source.LoadSecrets(r)) {
		t.Error("the imported secrets differ from the exported ones")
	}
}
