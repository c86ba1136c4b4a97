package export

import (
	"bytes"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

// The writer keeps the metadata of each row group in memory until it closes.
func TestLongParquetExportHasFewRowGroups(t *testing.T) {
	var file bytes.Buffer
	writer := newParquetWriter(&file, func(total *client.Total) int { return len(total.Included) })
	total := &client.Total{Included: slices.Repeat([]string{"m"}, 500)}
	const firstRowCount = 509
	for range 48 * firstRowCount {
		schemetest.Must(0, writer.Write(total))
	}
	schemetest.Must(0, writer.Close())
	groups := schemetest.Must(parquet.OpenFile(bytes.NewReader(file.Bytes()), int64(file.Len()))).RowGroups()
	if len(groups) > 16 || groups[0].NumRows() != firstRowCount {
		t.Errorf("%d row groups, of which the first has %d rows, expected at most 16, and %d rows",
			len(groups), groups[0].NumRows(), firstRowCount)
	}
}
