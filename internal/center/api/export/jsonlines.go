package export

// DuckDB takes a file's keys from its first 20,480 rows, and refuses the file if a later row has another. So the
// first row has every key in use, with null for those that the API omits.

import (
	"bytes"
	"io"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"fogsum.example/fogsum/client"
)

type jsonLinesWriter[Row any] struct {
	output  io.Writer
	encoder *jsontext.Encoder
	// line is the output of encoder for a client.Total. Any other row, which may be large, goes straight to output.
	line bytes.Buffer
	// isKeyInUse selects the keys of a file's first row. It is nil for every later row.
	isKeyInUse func(key string) bool
}

// NewJSONLinesWriter returns a Writer that passes each row to output as one line. Its rows omit keys, as the API's do.
func NewJSONLinesWriter[Row any](output io.Writer) Writer[Row] {
	return newJSONLinesWriter[Row](output, nil)
}

// newTotalLinesWriter starts a file whose rows may have features.
func newTotalLinesWriter(output io.Writer, features []string) Writer[client.Total] {
	return newJSONLinesWriter[client.Total](output, func(key string) bool { return isColumnInUse(features, key) })
}

func newJSONLinesWriter[Row any](output io.Writer, isKeyInUse func(string) bool) Writer[Row] {
	w := &jsonLinesWriter[Row]{output: output, isKeyInUse: isKeyInUse}
	if _, isTotal := any((*Row)(nil)).(*client.Total); isTotal {
		output = &w.line
	}
	w.encoder = jsontext.NewEncoder(output, json.FormatNilSliceAsNull(true))
	return w
}

func (w *jsonLinesWriter[Row]) Write(row *Row) error {
	w.line.Reset()
	if err := w.encodeRow(row); err != nil || w.line.Len() == 0 {
		return err
	}
	_, err := w.output.Write(padSettledAt(w.line.Bytes()))
	return err
}

// padSettledAt gives settled_at in line the three decimals of appendSettledAt. A format in the tag of that field would
// also apply to readers, which must accept any.
func padSettledAt(line []byte) []byte {
	const key, decimals = `"settled_at":"`, ".000"
	start := bytes.Index(line, []byte(key))
	if start < 0 {
		return line
	}
	start += len(key) + len(time.DateTime)
	if length := bytes.IndexAny(line[start:], "Z+-"); length < len(decimals) {
		return slices.Insert(line, start+length, []byte(decimals[length:])...)
	}
	return line
}

func (w *jsonLinesWriter[Row]) encodeRow(row *Row) error {
	isKeyInUse := w.isKeyInUse
	if isKeyInUse == nil {
		return json.MarshalEncode(w.encoder, row)
	}
	w.isKeyInUse = nil
	object, err := json.Marshal(row, w.encoder.Options(), json.WithMarshalers(json.MarshalFunc(marshalLocalTime)))
	if err != nil {
		return err
	}
	var members map[string]jsontext.Value
	if err := json.Unmarshal(object, &members); err != nil {
		return err
	}
	object = object[:len(object)-len("}")]
	for field := range reflect.TypeFor[Row]().Fields() {
		if key, _, _ := strings.Cut(field.Tag.Get("json"), ","); members[key] == nil && isKeyInUse(key) {
			object = append(object, `,"`+key+`":null`...)
		}
	}
	return w.encoder.WriteValue(append(object, '}'))
}

// marshalLocalTime writes a local offset of zero as "+00:00". If DuckDB sees only "Z", as in London's winter, it
// refuses the offset of a later row.
func marshalLocalTime(instant time.Time) ([]byte, error) {
	if instant.Location() == time.UTC {
		return instant.MarshalJSON()
	}
	return json.Marshal(instant.Format("2006-01-02T15:04:05.999999999-07:00"))
}

func (*jsonLinesWriter[Row]) Close() error { return nil }
