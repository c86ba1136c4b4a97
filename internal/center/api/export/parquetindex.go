package export

// A reader with a filter skips pages by their index or their statistics, and finds the others by their offsets.
// Forged ones would hide rows from it, or show it pages that were not verified.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// pageSummary is the actual location and content of a data page. The bounds are null if all its values are.
type pageSummary struct {
	offset, size, firstRowIndex, nullCount int64
	minimum, maximum                       parquet.Value
	isList                                 bool
}

// isWithinRange reports whether every value of the page is in bounds.
func (p *pageSummary) isWithinRange(bounds valueRange) bool {
	return p.minimum.IsNull() || bounds.contains(p.minimum) && bounds.contains(p.maximum)
}

// checkPageIndexes fails unless the offset index and the column index of chunk, if it has them, describe its pages.
func checkPageIndexes(chunk *parquet.FileColumnChunk, metadata *format.ColumnMetaData) error {
	pages, err := summarizePages(chunk, metadata)
	if err != nil {
		return err
	}
	if offsets, err := chunk.OffsetIndex(); err == nil && !matchesOffsetIndex(pages, offsets) {
		return errors.New("its offset index contradicts its pages")
	} else if err != nil && !errors.Is(err, parquet.ErrMissingOffsetIndex) {
		return err
	}
	if index, err := chunk.ColumnIndex(); err == nil && !matchesColumnIndex(pages, index, chunk.Type()) {
		return errors.New("its column index contradicts its pages")
	} else if err != nil && !errors.Is(err, parquet.ErrMissingColumnIndex) {
		return err
	}
	return nil
}

// summarizePages reads the data pages of chunk, and checks the statistics in their headers.
func summarizePages(chunk *parquet.FileColumnChunk, metadata *format.ColumnMetaData) ([]pageSummary, error) {
	start := cmp.Or(metadata.DictionaryPageOffset, metadata.DataPageOffset)
	content, err := io.ReadAll(io.NewSectionReader(chunk.File(), start, metadata.TotalCompressedSize))
	if err != nil {
		return nil, err
	}
	reader, pages := bytes.NewBuffer(content), chunk.Pages()
	defer pages.Close()
	var summaries []pageSummary
	for offset, rowCount := start, int64(0); reader.Len() > 0; offset = start + int64(len(content)-reader.Len()) {
		var header format.PageHeader
		remainingSize := reader.Len()
		if err := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(reader)).Decode(&header); err != nil {
			return nil, err
		}
		if reader.Next(int(header.CompressedPageSize)); header.Type == format.DictionaryPage {
			continue
		}
		page, err := pages.ReadPage()
		if err != nil {
			return nil, err
		}
		minimum, maximum, _ := page.Bounds()
		summary := pageSummary{
			offset: offset, size: int64(remainingSize - reader.Len()), firstRowIndex: rowCount,
			nullCount: page.NumNulls(), minimum: minimum.Clone(), maximum: maximum.Clone(),
			isList: page.RepetitionLevels() != nil,
		}
		rowCount += page.NumRows()
		parquet.Release(page)
		if !summary.isWithinRange(parseRange(chunk.Type(), &header.DataPageHeader.V.Statistics)) ||
			!summary.isWithinRange(parseRange(chunk.Type(), &header.DataPageHeaderV2.V.Statistics)) {
			return nil, fmt.Errorf("the page at offset %d has a value outside the range in its statistics", offset)
		}
		summaries = append(summaries, summary)
	}
	return summaries, nil
}

func matchesOffsetIndex(pages []pageSummary, offsets parquet.OffsetIndex) bool {
	if offsets.NumPages() != len(pages) {
		return false
	}
	for number, page := range pages {
		if offsets.Offset(number) != page.offset || offsets.CompressedPageSize(number) != page.size ||
			offsets.FirstRowIndex(number) != page.firstRowIndex {
			return false
		}
	}
	return true
}

func matchesColumnIndex(pages []pageSummary, index parquet.ColumnIndex, columnType parquet.Type) bool {
	if index.NumPages() != len(pages) {
		return false
	}
	var previous valueRange
	isOrdered := func(earlier, later parquet.Value) bool {
		if earlier.IsNull() {
			return true
		}
		order := columnType.Compare(earlier, later)
		return (order <= 0 || !index.IsAscending()) && (order >= 0 || !index.IsDescending())
	}
	for number, page := range pages {
		// Writers disagree on whether an empty list counts as null.
		if !page.isList && index.NullCount(number) != page.nullCount ||
			index.NullPage(number) && !page.minimum.IsNull() {
			return false
		} else if index.NullPage(number) {
			continue
		}
		bounds := valueRange{columnType, index.MinValue(number), index.MaxValue(number)}
		if !page.isWithinRange(bounds) ||
			!isOrdered(previous.minimum, bounds.minimum) || !isOrdered(previous.maximum, bounds.maximum) {
			return false
		}
		previous = bounds
	}
	return true
}
