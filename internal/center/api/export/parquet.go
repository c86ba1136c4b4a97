package export

import (
	"io"

	"github.com/parquet-go/parquet-go"
)

const (
	// The first row groups have minRowGroupValues, so that the response begins soon. Later ones have a quarter
	// of the values so far, because each takes about 20 KB of memory until the footer is written.
	minRowGroupValues = 1 << 18
	// maxRowGroupValues bounds the time without output, and maxRowGroupSize the buffered bytes.
	maxRowGroupValues = 1 << 23
	maxRowGroupSize   = 4 << 20
	// scalarValuesPerRow is about the number of columns that are not lists.
	scalarValuesPerRow = 16
	// pageSize is buffered for each column. Above 128 KiB, each Zstandard encoder would take 16 MB.
	pageSize = 64 << 10
)

// parquetWriter takes its schema from the tags of Row. Only the footer grows with the file.
type parquetWriter[Row any] struct {
	writer                                     *parquet.GenericWriter[Row]
	countListValues                            func(*Row) int
	valueCount, flushedValueCount, flushedSize int64
	batch                                      [1]Row
}

func newParquetWriter[Row any](output io.Writer, countListValues func(*Row) int) *parquetWriter[Row] {
	return &parquetWriter[Row]{
		writer: parquet.NewGenericWriter[Row](output, parquet.Compression(&parquet.Zstd),
			parquet.PageBufferSize(pageSize)),
		countListValues: countListValues,
	}
}

func (w *parquetWriter[Row]) Write(row *Row) error {
	w.batch[0] = *row
	if _, err := w.writer.Write(w.batch[:]); err != nil {
		return err
	}
	w.valueCount += int64(scalarValuesPerRow + w.countListValues(row))
	valueLimit := min(max(w.flushedValueCount/4, minRowGroupValues), maxRowGroupValues)
	if w.valueCount-w.flushedValueCount < valueLimit && w.writer.Size()-w.flushedSize < maxRowGroupSize {
		return nil
	}
	err := w.writer.Flush()
	w.flushedValueCount, w.flushedSize = w.valueCount, w.writer.Size()
	return err
}

func (w *parquetWriter[Row]) Close() error { return w.writer.Close() }
