package export

// A Parquet file has the columns of a feature only if a row fills them. That is known only after the last row, and the
// schema is in the footer.

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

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
	destination struct{ io.Writer }
	features    []string
}

func newParquetTotalWriter(output io.Writer, _ Options) Writer[client.Total] {
	w := &parquetTotalWriter{}
	w.destination.Writer = output
	w.rows = newParquetWriter(&w.destination, func(total *client.Total) int { return len(total.Included) })
	return w
}

func (w *parquetTotalWriter) Write(total *client.Total) error {
	w.features = appendFeatures(w.features, total)
	return w.rows.Write(total)
}

func (w *parquetTotalWriter) Close() error {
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
	removeFields(metadata, func(name string) bool { return !isColumnInUse(w.features, name) })
	if err := thrift.NewEncoder(new(thrift.CompactProtocol).NewWriter(tail)).Encode(metadata); err != nil {
		return err
	}
	content := binary.LittleEndian.AppendUint32(tail.Bytes(), uint32(tail.Len()-footerOffset))
	_, err := output.Write(append(content, parquetMagic...))
	return err
}

// removeFields removes the top-level fields that match from metadata. Their pages of nulls stay in the file.
func removeFields(metadata *format.FileMetaData, isRemoved func(name string) bool) {
	// The schema is a tree in depth-first order, and each leaf is a column.
	schema, keptColumns, columnCount := metadata.Schema[:1:1], []int{}, 0
	for rest := metadata.Schema[1:]; len(rest) > 0; {
		isKept := !isRemoved(rest[0].Name)
		if !isKept {
			schema[0].NumChildren.V--
		}
		for remainingCount := int32(1); remainingCount > 0; rest = rest[1:] {
			if remainingCount += rest[0].NumChildren.V - 1; isKept {
				schema = append(schema, rest[0])
			}
			if rest[0].Type.Valid {
				if columnCount++; isKept {
					keptColumns = append(keptColumns, columnCount-1)
				}
			}
		}
	}
	metadata.Schema, metadata.ColumnOrders = schema, selectElements(metadata.ColumnOrders, keptColumns)
	for groupIndex := range metadata.RowGroups {
		group := &metadata.RowGroups[groupIndex]
		for index, column := range group.Columns {
			if !slices.Contains(keptColumns, index) {
				group.TotalByteSize -= column.MetaData.TotalUncompressedSize
				group.TotalCompressedSize -= column.MetaData.TotalCompressedSize
			}
		}
		group.Columns = selectElements(group.Columns, keptColumns)
	}
}

func selectElements[Element any](elements []Element, indexes []int) (selected []Element) {
	for _, index := range indexes {
		selected = append(selected, elements[index])
	}
	return selected
}
