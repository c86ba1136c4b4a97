package export

import (
	"bytes"
	"io"
	"strings"
)

const (
	// textMarker makes a spreadsheet treat a cell as text.
	textMarker = "'"
	// markedPrefixes can start a formula. The marker itself is among them, so that
	// removing one leading marker always restores the original text.
	markedPrefixes = "=+-@ \t\r\n" + textMarker
	// quotedCharacters include the separators of every spreadsheet locale.
	quotedCharacters = "\",;\t\r\n"
)

// csvWriter writes RFC 4180. Unlike encoding/csv, it needs no string for each
// cell and scans only text cells: see journal/api-queries.md.
type csvWriter[Row any] struct {
	output  io.Writer
	columns []column[Row]
	// line initially holds the header, which is written with the first row.
	line, cell []byte
}

func newCSVWriter[Row any](output io.Writer, columns []column[Row]) Writer[Row] {
	var names []string
	for _, column := range columns {
		names = append(names, column.name)
	}
	return &csvWriter[Row]{output: output, columns: columns, line: []byte(strings.Join(names, ",") + "\n")}
}

func (w *csvWriter[Row]) Write(row *Row) error {
	for _, column := range w.columns {
		if column.kind == cellText {
			w.cell = column.appendCell(w.cell[:0], row)
			w.line = appendCSVText(w.line, w.cell)
		} else {
			w.line = column.appendCell(w.line, row)
		}
		w.line = append(w.line, ',')
	}
	w.line[len(w.line)-1] = '\n'
	return w.flushLine()
}

func (w *csvWriter[Row]) Close() error { return w.flushLine() }

func (w *csvWriter[Row]) flushLine() error {
	_, err := w.output.Write(w.line)
	w.line = w.line[:0]
	return err
}

func appendCSVText(dst, text []byte) []byte {
	if len(text) > 0 && strings.IndexByte(markedPrefixes, text[0]) >= 0 {
		text = append([]byte(textMarker), text...)
	}
	if !bytes.ContainsAny(text, quotedCharacters) {
		return append(dst, text...)
	}
	if bytes.IndexByte(text, '"') >= 0 { // ReplaceAll copies any text, and a list of gaps has megabytes.
		text = bytes.ReplaceAll(text, []byte(`"`), []byte(`""`))
	}
	return append(append(append(dst, '"'), text...), '"')
}

// removeTextMarker undoes appendCSVText. It keeps an apostrophe that the writer cannot have added, as in a copy from
// a database.
func removeTextMarker(text string) string {
	rest, isMarked := strings.CutPrefix(text, textMarker)
	if isMarked && strings.IndexAny(rest, markedPrefixes) == 0 {
		return rest
	}
	return text
}
