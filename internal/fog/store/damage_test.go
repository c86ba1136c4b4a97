package store

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

// writeFrames returns a log with one frame for each of records, and the offset of each.
func writeFrames(t *testing.T, fileSystem vfs.FS, records ...Record) (content []byte, offsets []int) {
	log, state := openLog(t, fileSystem)
	for _, record := range records {
		offsets = append(offsets, int(schemetest.Must(fileSystem.Stat(testPath)).Size()))
		schemetest.Must(state.Group(7).Put(record))
		requireNoError(t, log.Apply(state.TakeChanges()))
	}
	requireNoError(t, log.Close())
	return schemetest.Must(io.ReadAll(schemetest.Must(fileSystem.Open(testPath)))), offsets
}

func TestZeroedHeaderReplaysNoFrameWithinItsPayload(t *testing.T) {
	entry := NewState().Group(7).appendEntry(nil, newRecord(9))
	guessedNonce := bytes.Repeat([]byte{0xff}, nonceSize)
	forged := appendFrame(appendFrame(nil, entry), slices.Concat(guessedNonce, entry))
	content, offsets := writeFrames(t, vfs.NewMem(),
		newRecord(0), Record{TableKey: TableKey{Kind: KindOffsets}, Value: forged}, newRecord(1))
	clear(content[offsets[1]:][:frameHeaderSize])
	log, state := openLog(t, newFileSystemWithLog(t, content))
	requireRecords(t, state, 2)
	if count := state.Group(7).Table(testKey).Count(); count != 2 || !log.WasDamaged() {
		t.Errorf("%d reports and damaged %t, expected 2 and true", count, log.WasDamaged())
	}
}

func TestLossOfSyncedFramesCountsAsDamage(t *testing.T) {
	for name, test := range map[string]struct {
		alter     func(content []byte, lastOffset int) []byte
		isDamaged bool
	}{
		"zeroed":    {func(content []byte, offset int) []byte { clear(content[offset:]); return content }, true},
		"truncated": {func(content []byte, offset int) []byte { return content[:offset] }, true},
		"unsynced":  {func(content []byte, _ int) []byte { return append(content, make([]byte, 99)...) }, false},
	} {
		fileSystem := vfs.NewMem()
		content, offsets := writeFrames(t, fileSystem, newRecord(0), newRecord(1))
		file := schemetest.Must(fileSystem.Create(testPath, vfs.WriteCategoryUnspecified))
		schemetest.Must(file.Write(test.alter(content, offsets[1])))
		if log, _ := openLog(t, fileSystem); log.WasDamaged() != test.isDamaged {
			t.Errorf("%s end: damaged is %t, expected %t", name, log.WasDamaged(), test.isDamaged)
		}
	}
}
