package export

import (
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
)

// standardCSVWriter is the alternative to csvWriter that uses encoding/csv.
type standardCSVWriter struct {
	writer *csv.Writer
	record []string
	cell   []byte
}

func (w *standardCSVWriter) Write(total *client.Total) error {
	w.record = w.record[:0]
	for _, column := range totalColumns {
		w.cell = column.appendCell(w.cell[:0], total)
		w.record = append(w.record, string(w.cell))
	}
	return w.writer.Write(w.record)
}

func (w *standardCSVWriter) Close() error {
	w.writer.Flush()
	return w.writer.Error()
}

type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// BenchmarkWriteTotal measures one row of each format.
func BenchmarkWriteTotal(b *testing.B) {
	totals, source := make([]client.Total, 50000), rand.NewChaCha8([32]byte{})
	for index := range totals {
		var randomBytes [96]byte
		_, _ = source.Read(randomBytes[:]) // It cannot fail.
		start := time.Unix(int64(2_000_000+index)*900, 0).UTC()
		totals[index] = client.Total{
			Neighborhood: fmt.Sprint("n", index/960), Feeder: "f1", Interval: uint32(2_000_000 + index), Start: start,
			End:    start.Add(15 * time.Minute),
			Status: client.StatusPublished, TotalWh: new(int64(source.Uint64() % 1e6)), IncludedCount: 495,
			ReportedCount: new(495), EnrolledCount: 500,
			SettledAt: start.Add(945123 * time.Millisecond), IncludedHash: hex.EncodeToString(randomBytes[:32]),
			Signature: hex.EncodeToString(randomBytes[32:]),
		}
	}
	standard := Format{Name: "standard-csv", NewTotalWriter: func(output io.Writer, _ Options) Writer[client.Total] {
		return &standardCSVWriter{writer: csv.NewWriter(output)}
	}}
	for _, format := range append([]Format{standard}, formats...) {
		b.Run(format.Name, func(b *testing.B) {
			var byteCount byteCounter
			writer := format.NewTotalWriter(&byteCount, Options{Location: time.UTC})
			for index := 0; b.Loop(); index++ {
				if err := writer.Write(&totals[index%len(totals)]); err != nil {
					b.Fatal(err)
				}
			}
			if err := writer.Close(); err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(float64(byteCount)/float64(b.N), "bytes/row")
		})
	}
}
