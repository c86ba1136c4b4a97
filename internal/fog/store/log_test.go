package store

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const (
	testDirectory = "/data"
	testPath      = testDirectory + "/" + logName
)

var testKey = TableKey{Kind: KindReport, Epoch: 1, Interval: 100}

func newRecord(slot int) Record {
	return Record{TableKey: testKey, Slot: slot, Value: bytes.Repeat([]byte{byte(slot%255 + 1)}, 32)}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openLog(t testing.TB, fileSystem vfs.FS) (*Log, *State) {
	t.Helper()
	log, state, err := Open(fileSystem, testDirectory, "node 1")
	requireNoError(t, err)
	return log, state
}

func putRecords(t testing.TB, state *State, firstSlot, endSlot int) {
	t.Helper()
	for slot := firstSlot; slot < endSlot; slot++ {
		requireNoError(t, state.Group(7).PutEncoded(newRecord(slot).Append(nil)))
	}
}

func requireRecords(t *testing.T, state *State, endSlot int) {
	t.Helper()
	for slot := range endSlot {
		if value := state.Group(7).Table(testKey).Get(slot); !bytes.Equal(value, newRecord(slot).Value) {
			t.Fatalf("slot %d of %d has value %x", slot, endSlot, value)
		}
	}
}

func keepMarker(uint64) bool { return false }

// buildLogFile returns a log with a marker and three appends.
func buildLogFile(t testing.TB) []byte {
	fileSystem := vfs.NewMem()
	log, state := openLog(t, fileSystem)
	state.Group(7).AddMarker(3, keepMarker)
	for batch := range 3 {
		putRecords(t, state, batch*5, batch*5+5)
		requireNoError(t, log.Apply(state.TakeChanges()))
	}
	file, err := fileSystem.Open(testPath)
	requireNoError(t, err)
	content, err := io.ReadAll(file)
	requireNoError(t, err)
	return bytes.TrimRight(content, "\x00")
}

func newFileSystemWithLog(t testing.TB, content []byte) vfs.FS {
	fileSystem := vfs.NewMem()
	requireNoError(t, fileSystem.MkdirAll(testDirectory, 0o700))
	file, err := fileSystem.Create(testPath, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write(slices.Clone(content))
	requireNoError(t, err)
	return fileSystem
}

func TestFirstReportWinsAndLastAddressWins(t *testing.T) {
	for kind, expected := range map[Kind]string{KindReport: "a", KindOffsets: "a", KindAddress: "b"} {
		group, key := NewState().Group(1), TableKey{Kind: kind}
		for _, value := range []string{"a", "b"} {
			_, err := group.Put(Record{TableKey: key, Slot: 9, Value: []byte(value)})
			requireNoError(t, err)
		}
		if table := group.Table(key); string(table.Get(9)) != expected || table.Count() != 1 {
			t.Errorf("kind %d: value %q and count %d, expected %q and 1", kind, table.Get(9), table.Count(), expected)
		}
	}
}

// Each operation on the disk fails in turn. What the failed write left behind is
// then lost, kept, or kept in part.
func TestConfirmedWritesSurviveFailureAndCrash(t *testing.T) {
	for failingIndex, completed := int32(0), false; !completed; failingIndex++ {
		memory := vfs.NewCrashableMem()
		injector := errorfs.ErrInjected.If(errorfs.OnIndex(failingIndex))
		log, state, err := Open(errorfs.Wrap(memory, injector), testDirectory, "node 1")
		durableCount := 0
		for batch := 0; batch < 5 && err == nil; batch++ {
			putRecords(t, state, durableCount, durableCount+300)
			state.Group(7).AddMarker(3, keepMarker)
			takeWrite := state.TakeChanges
			if batch == 2 {
				takeWrite = state.TakeSnapshot
			}
			if err = log.Apply(takeWrite()); err == nil {
				durableCount += 300
			}
		}
		completed = err == nil
		for _, keptPercent := range []int{0, 30, 70, 100} {
			crashed := memory.CrashClone(vfs.CrashCloneCfg{
				UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(1, uint64(failingIndex))),
			})
			log, state := openLog(t, crashed)
			requireRecords(t, state, durableCount)
			if log.WasDamaged() || durableCount > 0 && !slices.Equal(state.Group(7).Markers(), []uint64{3}) {
				t.Fatalf("operation %d failed, %d%% kept: damaged %t, markers %v",
					failingIndex, keptPercent, log.WasDamaged(), state.Group(7).Markers())
			}
		}
	}
}

func TestEveryFlippedBitRemovesTheMarkers(t *testing.T) {
	content := buildLogFile(t)
	if log, state := openLog(t, newFileSystemWithLog(t, content)); log.WasDamaged() ||
		len(state.Group(7).Markers()) != 1 {
		t.Fatal("the undamaged log has lost its marker")
	}
	for offset := range content {
		content[offset] ^= 1 << (offset % 8)
		fileSystem := newFileSystemWithLog(t, content)
		content[offset] ^= 1 << (offset % 8)
		log, state := openLog(t, fileSystem)
		if !log.WasDamaged() || state.Group(7).Table(testKey).Count() < 10 {
			t.Fatalf("offset %d: damaged %t, %d records salvaged",
				offset, log.WasDamaged(), state.Group(7).Table(testKey).Count())
		}
		requireNoError(t, log.Close())
		if _, reopened := openLog(t, fileSystem); len(state.Group(7).Markers())+len(reopened.Group(7).Markers()) > 0 {
			t.Fatalf("offset %d: a damaged log still has a marker", offset)
		}
	}
}

func TestSnapshotDropsDeletedRecords(t *testing.T) {
	fileSystem := vfs.NewMem()
	log, state := openLog(t, fileSystem)
	putRecords(t, state, 0, 1000)
	requireNoError(t, log.Apply(state.TakeChanges()))
	state.DeleteGroups(func(uint32) bool { return true })
	requireNoError(t, log.Apply(state.TakeSnapshot()))
	requireNoError(t, log.Close())
	if _, reopened := openLog(t, fileSystem); state.Size() != 0 || reopened.Size() != 0 {
		t.Errorf("size is %d, and %d after reopening, expected 0", state.Size(), reopened.Size())
	}
}

func TestOpenRefusesAnotherOwnerAndASecondProcess(t *testing.T) {
	fileSystem := newFileSystemWithLog(t, buildLogFile(t))
	if _, _, err := Open(fileSystem, testDirectory, "node 2"); err == nil || !strings.Contains(err.Error(), "node 1") {
		t.Errorf("error is %v, expected one that names the owner", err)
	}
	_, state := openLog(t, fileSystem)
	requireRecords(t, state, 15)
	if _, _, err := Open(fileSystem, testDirectory, "node 1"); err == nil {
		t.Error("a locked directory was opened")
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(buildLogFile(f))
	f.Fuzz(func(t *testing.T, content []byte) {
		fileSystem := newFileSystemWithLog(t, content)
		log, state, err := Open(fileSystem, testDirectory, "node 1")
		if err != nil {
			return
		}
		requireNoError(t, log.Close())
		if log, reopened := openLog(t, fileSystem); log.WasDamaged() || reopened.Size() != state.Size() {
			t.Errorf("rewritten log: damaged %t, size %d, expected %d", log.WasDamaged(), reopened.Size(), state.Size())
		}
	})
}

func FuzzPutEncoded(f *testing.F) {
	f.Add(newRecord(3).Append(newRecord(500).Append(nil)))
	f.Fuzz(func(t *testing.T, records []byte) {
		state, replayed := NewState(), NewState()
		_ = state.Group(1).PutEncoded(records)
		requireNoError(t, replayed.replayFrame(state.TakeChanges().Frames[0]))
		if replayed.Size() != state.Size() || len(replayed.Group(1).Markers()) > 0 {
			t.Errorf("replayed size %d and markers %v, expected %d and none",
				replayed.Size(), replayed.Group(1).Markers(), state.Size())
		}
	})
}
