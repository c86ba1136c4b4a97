package meter

import (
	"bytes"
	"math"
	"testing"

	"fogsum.example/fogsum/meter/internal/state"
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
				if err != nil || !bytes.Equal(state.EncodeEntries(&actual), state.EncodeEntries(&expected)) {
					t.Fatalf("a torn write at offset %d gave %d entries and error %v, expected %d entries",
						offset, len(actual.List(0, math.MaxUint64)), err, len(expected.List(0, math.MaxUint64)))
				}
			}
			copy(file[offset:], commit)
			expected = state.CopyWithChanges(&expected, changes)
		}
	}
}
