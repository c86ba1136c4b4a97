package meter_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"fogsum.example/fogsum/meter"
)

func TestFileStorageMigratesFormat1AndMatchesMemory(t *testing.T) {
	directory, expected, random := t.TempDir(), meter.NewMemoryStorage(), rand.New(rand.NewPCG(1, 2))
	requireNoError(expected.Commit(meter.Entry{Key: 8, Value: []byte("format 1")}))
	requireNoError(os.WriteFile(filepath.Join(directory, "meter.state"), requireValue(expected.MarshalBinary()), 0o600))
	for round := range 40 {
		storage := requireValue(meter.OpenFileStorage(directory))
		for key := range uint64(9) {
			if value := storage.Get(key); !bytes.Equal(value, expected.Get(key)) ||
				(value == nil) != (expected.Get(key) == nil) {
				t.Fatalf("round %d: key %d is %x, expected %x", round, key, value, expected.Get(key))
			}
		}
		for range 10 {
			// Early rounds fill the log. In later ones, some commits exceed a sector.
			changes := []meter.Entry{
				{
					Key:   random.Uint64N(8),
					Value: bytes.Repeat([]byte{byte(random.IntN(3) - 1)}, random.IntN(1+15*round)),
				},
				{Key: random.Uint64N(8)},
			}
			requireNoError(errors.Join(storage.Commit(changes...), expected.Commit(changes...)))
		}
		requireNoError(storage.Close())
	}
}

func TestDamageToTheLogNeverUndoesACommit(t *testing.T) {
	directory := t.TempDir()
	path, storage := filepath.Join(directory, "meter.state"), requireValue(meter.OpenFileStorage(directory))
	for key := range uint64(5) {
		requireNoError(storage.Commit(meter.Entry{Key: key, Value: bytes.Repeat([]byte("v"), 200)}))
	}
	requireNoError(storage.Close())
	intact := requireValue(os.ReadFile(path))
	const logOffset, logSize, sectorSize = 4096, 16384, 512
	if !bytes.Contains(intact[logOffset+sectorSize:], []byte("vvvv")) {
		t.Fatal("the commits did not reach the second sector of the log")
	}
	// The commits fill two sectors, so only the first page can have a torn write.
	for index := range intact {
		sectorIndex := max(index-logOffset, 0) % logSize / sectorSize
		if isUsedSector := index >= logOffset && sectorIndex < 2; !isUsedSector && index%128 != 0 {
			continue
		}
		flipped, zeroed, zeroedTwice := bytes.Clone(intact), bytes.Clone(intact), bytes.Clone(intact)
		flipped[index] ^= 0x10
		clear(zeroed[max(index, logOffset)/sectorSize*sectorSize:][:sectorSize])
		clear(zeroedTwice[logOffset+sectorIndex*sectorSize:][:sectorSize])
		clear(zeroedTwice[logOffset+logSize+sectorIndex*sectorSize:][:sectorSize])
		for variant, content := range [][]byte{flipped, zeroed, zeroedTwice, intact[:index]} {
			requireNoError(errors.Join(os.Remove(path), os.WriteFile(path, content, 0o600)))
			storage, err := meter.OpenFileStorage(directory)
			if variant < 2 && sectorIndex < 8 && (index >= logOffset || variant == 1) {
				if err != nil || slices.ContainsFunc([]uint64{0, 1, 2, 3, 4}, func(key uint64) bool {
					return !bytes.Equal(storage.Get(key), bytes.Repeat([]byte("v"), 200))
				}) {
					t.Fatalf("damage at byte %d gave error %v or undid a commit, expected the other copy", index, err)
				}
				requireNoError(storage.Close())
			} else if !errors.Is(err, meter.ErrCorrupt) {
				t.Fatalf("damage at byte %d gave error %v, expected ErrCorrupt", index, err)
			}
		}
	}
}

func TestPurgeLeavesNoCopyInTheFile(t *testing.T) {
	directory, secret := t.TempDir(), []byte("secret")
	storage := requireValue(meter.OpenFileStorage(directory))
	requireNoError(errors.Join(storage.Commit(meter.Entry{Key: 1, Value: secret}),
		storage.Commit(meter.Entry{Key: 1, Value: secret}), storage.Commit(meter.Entry{Key: 1, Purge: true}),
		storage.Close()))
	if bytes.Contains(requireValue(os.ReadFile(filepath.Join(directory, "meter.state"))), secret) {
		t.Error("the file contains the purged value")
	}
}
