package store

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// writeFrames returns a log with one frame for each of records, and the offset of each.
func writeFrames(t *testing.T, records ...Record) (content []byte, offsets []int) {
	fileSystem := vfs.NewMem()
	log, state := openLog(t, fileSystem)
	for _, record := range records {
		offsets = append(offsets, int(schemetest.Must(fileSystem.Stat(testPath)).Size()))
		schemetest.Must(state.Group(7).Put(record))
		requireNoError(t, log.Apply(state.TakeChanges()))
	}
	return schemetest.Must(io.ReadAll(schemetest.Must(fileSystem.Open(testPath)))), offsets
}

func TestZeroedHeaderReplaysNoFrameWithinItsPayload(t *testing.T) {
	entry := NewState().Group(7).appendEntry(nil, newRecord(9))
	guessedNonce := bytes.Repeat([]byte{0xff}, nonceSize)
	forged := appendFrame(appendFrame(nil, entry), slices.Concat(guessedNonce, entry))
	content, offsets := writeFrames(t,
		newRecord(0), Record{TableKey: TableKey{Kind: KindOffsets}, Value: forged}, newRecord(1))
	clear(content[offsets[1]:][:frameHeaderSize])
	log, state := openLog(t, newFileSystemWithLog(t, content))
	requireRecords(t, state, 2)
	if count := state.Group(7).Table(testKey).Count(); count != 2 || !log.WasDamaged() {
		t.Errorf("%d reports and damaged %t, expected 2 and true", count, log.WasDamaged())
	}
}

func TestZeroedConfirmedFramesCountAsDamage(t *testing.T) {
	content, offsets := writeFrames(t, newRecord(0), newRecord(1), newRecord(2))
	clear(content[offsets[1]:])
	log, _ := openLog(t, newFileSystemWithLog(t, content))
	knownbug.Expect(t, "guards/log-zeroed-tail", "not reported", func() error {
		if !log.WasDamaged() {
			return errors.New("the loss of 2 synced frames is not reported")
		}
		return nil
	})
}
