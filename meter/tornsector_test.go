package meter

import (
	"bytes"
	"testing"
)

func TestStateSurvivesATornSector(t *testing.T) {
	var expected MemoryStorage
	file, logEnd := encodeStateFile(&expected)
	// Two commits share each sector, so a torn write can also destroy a confirmed one.
	for key := range uint64(2 * logSectorCount) {
		changes := []Entry{{Key: key, Value: bytes.Repeat([]byte("v"), 200)}}
		commit, firstOffset := logEnd.encodeCommit(changes)
		for _, offset := range []int{firstOffset, firstOffset + logSize} {
			truncated, erased := bytes.Clone(file), bytes.Clone(file)
			copy(truncated[offset:], commit[:3*key])
			copy(erased[offset/pageSize*pageSize:], bytes.Repeat([]byte{0xff}, pageSize))
			for _, torn := range [][]byte{file, truncated, erased} {
				var actual MemoryStorage
				err := decodeStateFile(torn, &actual)
				if err != nil || !bytes.Equal(actual.encodeEntries(), expected.encodeEntries()) {
					t.Fatalf("a torn write at offset %d gave %d entries and error %v, expected %d entries",
						offset, len(actual.entries), err, len(expected.entries))
				}
			}
			copy(file[offset:], commit)
			expected.applyChanges(changes)
		}
	}
}
