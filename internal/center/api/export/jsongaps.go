package export

// A year of the fleet has millions of gaps, on which the JSON library's reflection would spend most of a request.
// See journal/feeder-load.md.

import (
	"bytes"
	"io"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"fogsum.example/fogsum/client"
)

// gapListStart cannot occur within a JSON string, whose quotes are escaped.
var gapListStart = []byte(`"missing":[`)

// rollupLinesWriter encodes each roll-up with an empty list of gaps, and then inserts the gaps.
type rollupLinesWriter struct {
	output io.Writer
	// rows writes to encoded.
	rows    Writer[client.Rollup]
	encoded bytes.Buffer
	line    []byte
}

func newRollupLinesWriter(output io.Writer) Writer[client.Rollup] {
	w := &rollupLinesWriter{output: output}
	w.rows = newJSONLinesWriter[client.Rollup](&w.encoded, func(string) bool { return true })
	return w
}

func (w *rollupLinesWriter) Write(row *client.Rollup) (err error) {
	isFirstRow, head := w.line == nil, *row
	if !isFirstRow && len(row.Missing) > 0 { // The first row has its own format of times.
		head.Missing = []client.Gap{}
	}
	w.encoded.Reset()
	if err := w.rows.Write(&head); err != nil {
		return err
	}
	if w.line = append(w.line[:0], w.encoded.Bytes()...); len(head.Missing) < len(row.Missing) {
		offset := bytes.Index(w.line, gapListStart) + len(gapListStart)
		if w.line, err = appendJSONGaps(w.line[:offset], row.Missing); err != nil {
			return err
		}
		w.line = append(w.line, w.encoded.Bytes()[offset:]...)
	}
	_, err = w.output.Write(w.line)
	return err
}

func (*rollupLinesWriter) Close() error { return nil }

// appendJSONGaps appends the elements of the list. No status or reason needs an escape.
func appendJSONGaps(dst []byte, gaps []client.Gap) (_ []byte, err error) {
	var start, end formattedTime
	for index := range gaps {
		gap := &gaps[index]
		if index > 0 {
			dst = append(dst, ',')
		}
		if dst, err = jsontext.AppendQuote(append(dst, `{"neighborhood":`...), gap.Neighborhood); err != nil {
			return nil, err
		}
		dst = append(append(dst, `,"start":"`...), start.format(gap.Start)...)
		dst = append(append(dst, `","end":"`...), end.format(gap.End)...)
		dst = append(append(dst, `","status":"`...), gap.Status...)
		dst = append(append(dst, `","reason":"`...), gap.Reason...)
		dst = append(strconv.AppendBool(append(dst, `","final":`...), gap.Final), '}')
	}
	return dst, nil
}
