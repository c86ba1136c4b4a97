package export

import (
	"io"

	"github.com/parquet-go/parquet-go"
)

const (
	// rowGroupValues bounds the values that are buffered for one row group.
	rowGroupValues = 1 << 18
	// scalarValuesPerRow is about the number of columns that are not lists.
	scalarValuesPerRow = 16
	// pageSize is buffered for each column.
	pageSize = 64 << 10
)

// parquetWriter takes its schema from the tags of Row. Only the footer grows
// with the file, by a few kilobytes for each row group.
type parquetWriter[Row any] struct {
	writer          *parquet.GenericWriter[Row]
	countListValues func(*Row) int
	bufferedValues  int
	batch           [1]Row
}

func newParquetWriter[Row any](output io.Writer, countListValues func(*Row) int) Writer[Row] {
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
	if w.bufferedValues += scalarValuesPerRow + w.countListValues(row); w.bufferedValues < rowGroupValues {
		return nil
	}
	w.bufferedValues = 0
	return w.writer.Flush()
}

func (w *parquetWriter[Row]) Close() error { return w.writer.Close() }
