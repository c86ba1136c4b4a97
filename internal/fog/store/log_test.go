package store

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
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
		requireNoError(t, ForEachRecord(newRecord(slot).Append(nil), state.Group(7).Put))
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

// buildLogFile returns a log with three appends.
func buildLogFile(t testing.TB) []byte {
	fileSystem := vfs.NewMem()
	log, state := openLog(t, fileSystem)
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

func TestHighestAddressVersionWinsInAnyOrder(t *testing.T) {
	older := Address{netip.MustParseAddrPort("192.0.2.9:9"), 1}
	newer := Address{netip.MustParseAddrPort("192.0.2.1:1"), 2}
	for _, order := range [][]Address{{older, newer}, {newer, older}} {
		group, key := NewState().Group(1), TableKey{Kind: KindAddress}
		for _, address := range order {
			_, err := group.Put(Record{TableKey: key, Value: address.Append(nil)})
			requireNoError(t, err)
		}
		if stored := ParseAddress(group.Table(key).Get(0)); stored != newer {
			t.Errorf("after %v the address is %v, expected %v", order, stored, newer)
		}
	}
}

func TestFirstReportWins(t *testing.T) {
	for kind, expected := range map[Kind]string{KindReport: "a", KindOffsets: "a"} {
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
			if log.WasDamaged() {
				t.Fatalf("operation %d failed, %d%% kept: a crash counts as damage", failingIndex, keptPercent)
			}
		}
	}
}

func TestEveryFlippedBitIsDetectedAndAltersNoRecord(t *testing.T) {
	content := buildLogFile(t)
	if log, _ := openLog(t, newFileSystemWithLog(t, content)); log.WasDamaged() {
		t.Fatal("the undamaged log counts as damaged")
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
		for slot := range state.Group(7).Table(testKey).Slots().All() {
			if value := state.Group(7).Table(testKey).Get(slot); !bytes.Equal(value, newRecord(slot).Value) {
				t.Fatalf("offset %d: slot %d has value %x", offset, slot, value)
			}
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

func FuzzForEachRecord(f *testing.F) {
	f.Add(newRecord(3).Append(newRecord(500).Append(nil)))
	f.Fuzz(func(t *testing.T, records []byte) {
		state, replayed := NewState(), NewState()
		_ = ForEachRecord(records, state.Group(1).Put)
		requireNoError(t, replayed.replayFrame(slices.Collect(state.TakeChanges().Frames)[0]))
		if replayed.Size() != state.Size() {
			t.Errorf("replayed size is %d, expected %d", replayed.Size(), state.Size())
		}
	})
}

func TestSnapshotIgnoresLaterChanges(t *testing.T) {
	state, replayed := NewState(), NewState()
	group := state.Group(1)
	group.Reserve(10)
	schemetest.Must(group.Put(newRecord(3)))
	snapshot, expectedSize := state.TakeSnapshot(), state.Size()
	schemetest.Must(group.Put(newRecord(2)))
	schemetest.Must(group.Put(newRecord(500)))
	group.DeleteTables(func(TableKey) bool { return true })
	for frame := range snapshot.Frames {
		requireNoError(t, replayed.replayFrame(frame))
	}
	record := newRecord(3)
	if value := replayed.Group(1).Table(record.TableKey).Get(3); replayed.Size() != expectedSize ||
		!bytes.Equal(value, record.Value) {
		t.Errorf("the snapshot has %d bytes and the value %x, expected only %v", replayed.Size(), value, record)
	}
}
