package meter_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

func TestFileStoragePersistsAndLocks(t *testing.T) {
	directory := t.TempDir()
	storage := requireValue(meter.OpenFileStorage(directory))
	requireNoError(storage.Commit(meter.Entry{Key: 9, Value: []byte("c")}, meter.Entry{Key: 2, Value: []byte("a")},
		meter.Entry{Key: 5, Value: []byte("b")}))
	requireNoError(storage.Commit(meter.Entry{Key: 5}, meter.Entry{Key: 2, Value: []byte("d")}))
	if _, err := meter.OpenFileStorage(directory); err == nil {
		t.Error("a locked storage was opened again")
	}
	requireNoError(storage.Close())
	requireNoError(os.WriteFile(filepath.Join(directory, "meter.state.tmp"), []byte("torn write"), 0o600))

	storage = requireValue(meter.OpenFileStorage(directory))
	if keys := storage.List(2, 9); !slices.Equal(keys, []uint64{2, 9}) || string(storage.Get(2)) != "d" {
		t.Errorf("keys are %v and key 2 is %q, expected [2 9] and d", keys, storage.Get(2))
	}
	if mode := requireValue(os.Stat(filepath.Join(directory, "meter.state"))).Mode(); mode != 0o600 {
		t.Errorf("file mode is %s, expected 0600", mode)
	}
	requireNoError(storage.Close())
}

func TestFileStorageMustBeReopenedAfterAFailedCommit(t *testing.T) {
	directory := t.TempDir()
	storage := requireValue(meter.OpenFileStorage(directory))
	key := requireValue(meter.GenerateIdentity(storage, meter.RootID{}, nil)).Key
	requireNoError(os.Mkdir(filepath.Join(directory, "meter.state.tmp"), 0o700))
	if err := meter.EraseState(storage); !errors.Is(err, meter.ErrStorage) {
		t.Errorf("error is %v, expected ErrStorage", err)
	}
	requireNoError(os.Remove(filepath.Join(directory, "meter.state.tmp")))
	if _, err := meter.GenerateIdentity(storage, meter.RootID{}, nil); err == nil {
		t.Error("the storage accepted a commit after a failed one")
	}
	storage = requireValue(meter.OpenFileStorage(directory))
	if requireValue(meter.LoadPublicKey(storage)) != key {
		t.Error("the key changed")
	}
	requireNoError(storage.Close())
}

func TestFileStorageDetectsEveryFlipAndTruncation(t *testing.T) {
	directory, storage := t.TempDir(), meter.NewMemoryStorage()
	requireValue(meter.GenerateIdentity(storage, meter.RootID{}, nil))
	intact := requireValue(storage.MarshalBinary())
	for index := range intact {
		flipped := bytes.Clone(intact)
		flipped[index] ^= 0x10
		for _, content := range [][]byte{flipped, intact[:index]} {
			requireNoError(os.WriteFile(filepath.Join(directory, "meter.state"), content, 0o600))
			if _, err := meter.OpenFileStorage(directory); !errors.Is(err, meter.ErrCorrupt) {
				t.Fatalf("damage at byte %d gave error %v, expected ErrCorrupt", index, err)
			}
		}
	}
}

// FuzzStoredState starts a meter from arbitrary state with a valid checksum.
func FuzzStoredState(f *testing.F) {
	n := newNetwork(f)
	g := n.startGroup(scheme.ElGamal, 5)
	g.status = wire.StatusPending
	n.runInterval(firstInterval)
	g.requestShare(g.getLatestRoster(), 0, firstInterval, makeSet(5))
	valid := requireValue(n.devices[0].storage.(*meter.MemoryStorage).MarshalBinary())
	f.Add(valid[:len(valid)-sha256.Size])
	f.Fuzz(func(t *testing.T, content []byte) {
		checksum, storage := sha256.Sum256(content), meter.NewMemoryStorage()
		encoded := slices.Concat(content, checksum[:])
		if storage.UnmarshalBinary(encoded) != nil {
			return
		}
		if !bytes.Equal(requireValue(storage.MarshalBinary()), encoded) {
			t.Error("the storage does not encode to its input")
		}
		if m, err := meter.New(meter.Config{Deployment: n.deployment, Storage: storage, Cache: n.cache}); err == nil {
			if err := m.Tick(n.devices[0].getTime(), &meter.Output{}); errors.Is(err, meter.ErrStorage) {
				t.Errorf("Tick returned %v", err)
			}
		}
	})
}
