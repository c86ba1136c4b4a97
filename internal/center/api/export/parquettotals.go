package export

// A Parquet file has the columns of subtotals only if a row fills them, like a table or JSON Lines. So a fleet without
// labels keeps the schema that its databases and verifiers expect. That is known only after the last row, and the
// schema is in the footer.

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"fogsum.example/fogsum/client"
)

const (
	parquetMagic = "PAR1"
	// parquetTrailerSize is that of the footer's length and parquetMagic, which end a file.
	parquetTrailerSize = 4 + len(parquetMagic)
)

type parquetTotalWriter struct {
	rows *parquetWriter[client.Total]
	// destination is where rows writes to. Close redirects it.
	destination  struct{ io.Writer }
	hasSubtotals bool
}

func newParquetTotalWriter(output io.Writer, _ Options) Writer[client.Total] {
	w := &parquetTotalWriter{}
	w.destination.Writer = output
	w.rows = newParquetWriter(&w.destination, func(total *client.Total) int { return len(total.Included) })
	return w
}

func (w *parquetTotalWriter) Write(total *client.Total) error {
	w.hasSubtotals = w.hasSubtotals || len(total.Subtotals) > 0
	return w.rows.Write(total)
}

func (w *parquetTotalWriter) Close() error {
	if w.hasSubtotals {
		return w.rows.Close()
	}
	if err := w.rows.writer.Flush(); err != nil {
		return err
	}
	output, tail := w.destination.Writer, new(bytes.Buffer)
	w.destination.Writer = tail
	if err := w.rows.Close(); err != nil {
		return err
	}
	trailerOffset := tail.Len() - parquetTrailerSize
	footerOffset := trailerOffset - int(binary.LittleEndian.Uint32(tail.Bytes()[trailerOffset:]))
	tail.Truncate(footerOffset)
	metadata := w.rows.writer.File().Metadata()
	removeSubtotalColumns(metadata)
	if err := thrift.NewEncoder(new(thrift.CompactProtocol).NewWriter(tail)).Encode(metadata); err != nil {
		return err
	}
	content := binary.LittleEndian.AppendUint32(tail.Bytes(), uint32(tail.Len()-footerOffset))
	_, err := output.Write(append(content, parquetMagic...))
	return err
}

// removeSubtotalColumns removes the last fields of client.Total from metadata. Their pages of nulls stay in the file.
func removeSubtotalColumns(metadata *format.FileMetaData) {
	isSubtotal := func(element format.SchemaElement) bool { return strings.HasPrefix(element.Name, subtotalPrefix) }
	firstIndex, columnCount := slices.IndexFunc(metadata.Schema, isSubtotal), 0
	for index, element := range metadata.Schema {
		if isSubtotal(element) {
			metadata.Schema[0].NumChildren.V--
		} else if index < firstIndex && element.Type.Valid {
			columnCount++
		}
	}
	metadata.Schema, metadata.ColumnOrders = metadata.Schema[:firstIndex], metadata.ColumnOrders[:columnCount]
	for index := range metadata.RowGroups {
		group := &metadata.RowGroups[index]
		for _, column := range group.Columns[columnCount:] {
			group.TotalByteSize -= column.MetaData.TotalUncompressedSize
			group.TotalCompressedSize -= column.MetaData.TotalCompressedSize
		}
		group.Columns = group.Columns[:columnCount]
	}
}
