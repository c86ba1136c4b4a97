package export

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// tableBlockRows is the number of rows that are aligned together. Columns only
// widen from one block to the next.
const tableBlockRows = 1000

var headingReplacer = strings.NewReplacer("_count", "", "_percent", "%", "name", "neighborhood")

// optionalTableColumns are shown only once a row has filled them.
var optionalTableColumns = []string{
	"no_supply_count", "supply_outage",
	"subtotals", "label", "total_varh", "published_varh", "power_factor", "peak_kw", "peak_start",
	"peak_coverage_percent", "load",
}

// tableWriter writes aligned columns for a terminal.
type tableWriter[Row any] struct {
	output  io.Writer
	columns []column[Row]
	widths  []int
	// hasValue says for each column whether a row has filled it.
	hasValue []bool
	// cells holds the headings, and then the current block, row after row.
	cells []string
	// isShown says for each column whether the last headings have it. It is nil before the first block.
	isShown []bool
}

func newTableWriter[Row any](output io.Writer, columns []column[Row]) Writer[Row] {
	w := &tableWriter[Row]{output: output, columns: columns, widths: make([]int, len(columns))}
	w.hasValue = make([]bool, len(columns))
	for index, column := range columns {
		w.addCell(index, strings.ToUpper(headingReplacer.Replace(column.name)))
	}
	return w
}

func (w *tableWriter[Row]) addCell(columnIndex int, text string) {
	if text == "" {
		text = "-"
	} else if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsGraphic(r) }) {
		text = strconv.QuoteToGraphic(text) // A terminal would interpret control characters.
	}
	w.cells = append(w.cells, text)
	w.widths[columnIndex] = max(w.widths[columnIndex], utf8.RuneCountInString(text))
}

func (w *tableWriter[Row]) Write(row *Row) error {
	for index, column := range w.columns {
		text := string(column.appendCell(nil, row))
		w.addCell(index, text)
		w.hasValue[index] = w.hasValue[index] || text != ""
	}
	if len(w.cells) < tableBlockRows*len(w.columns) {
		return nil
	}
	return w.flushBlock()
}

func (w *tableWriter[Row]) Close() error { return w.flushBlock() }

// flushBlock repeats the headings if the block has a further column.
func (w *tableWriter[Row]) flushBlock() error {
	block, isShown := w.cells, make([]bool, len(w.columns))
	for index, column := range w.columns {
		isShown[index] = w.hasValue[index] || !slices.Contains(optionalTableColumns, column.name)
	}
	if slices.Equal(isShown, w.isShown) {
		block = block[len(w.columns):]
	}
	w.isShown = isShown
	var line []byte
	for cells := range slices.Chunk(block, len(w.columns)) {
		line = line[:0]
		for index, text := range cells {
			switch {
			case !isShown[index]:
			case w.columns[index].kind == cellNumber:
				line = fmt.Appendf(line, "%*s  ", w.widths[index], text)
			case index < len(cells)-1:
				line = fmt.Appendf(line, "%-*s  ", w.widths[index], text)
			default:
				line = append(line, text...)
			}
		}
		if _, err := w.output.Write(append(bytes.TrimRight(line, " "), '\n')); err != nil {
			return err
		}
	}
	w.cells = w.cells[:len(w.columns)]
	return nil
}
