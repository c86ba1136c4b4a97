package export

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/platform/table"
)

// jsonRowOptions accepts each value in the types that pandas and databases infer for it.
var jsonRowOptions = json.JoinOptions(json.RejectUnknownMembers(true), json.WithUnmarshalers(json.JoinUnmarshalers(
	json.UnmarshalFunc(unmarshalTime), json.UnmarshalFromFunc(unmarshalText), json.UnmarshalFunc(unmarshalFloat),
	json.UnmarshalFunc(unmarshalInteger[int]), json.UnmarshalFunc(unmarshalInteger[int64]),
	json.UnmarshalFunc(unmarshalInteger[uint32]))))

// integerPattern matches an integer, also as the float that pandas makes of it in a column with a null, or as text.
var integerPattern = regexp.MustCompile(`^"?(0|-?[1-9][0-9]*)(\.0+)?"?$`)

func unmarshalInteger[Integer int | int64 | uint32](value []byte, integer *Integer) error {
	if string(value) == "null" {
		return nil
	} else if match := integerPattern.FindSubmatch(value); match != nil {
		value = match[1]
	}
	number, err := strconv.ParseInt(string(value), 10, 64)
	if *integer = Integer(number); err != nil || int64(*integer) != number {
		return fmt.Errorf("the value is %.40s, expected an integer in range", value)
	}
	return nil
}

func unmarshalFloat(value []byte, number *float64) (err error) {
	if string(value) == "null" {
		return nil
	}
	*number, err = strconv.ParseFloat(strings.Trim(string(value), `"`), 64)
	if err != nil || math.IsNaN(*number) {
		return fmt.Errorf("the value is %.40s, expected a number", value)
	}
	return nil
}

// unmarshalText accepts a number, as which a tool saves an ID such as "42".
func unmarshalText(decoder *jsontext.Decoder, text *string) error {
	if decoder.PeekKind() != '0' {
		return errors.ErrUnsupported // The default applies.
	}
	value, err := decoder.ReadValue()
	*text = string(value)
	return err
}

// unmarshalTime accepts a database's "2027-01-04 05:15:00+00", and the Unix milliseconds of pandas.
func unmarshalTime(value []byte, instant *time.Time) error {
	if milliseconds, err := strconv.ParseInt(string(value), 10, 64); err == nil {
		*instant = time.UnixMilli(milliseconds).UTC()
		return nil
	}
	var text *string
	err := json.Unmarshal(value, &text)
	if err == nil && text != nil {
		*instant, err = table.ParseTime(*text, time.UTC)
	}
	return err
}

// jsonRow has every key that a row of JSON may have.
type jsonRow struct {
	client.Total
	FlatSubtotals
	// These two hide the fields of Total.
	Final           *bool                     `json:"final"`
	CoveragePercent *float64                  `json:"coverage_percent"`
	Unknown         map[string]jsontext.Value `json:",embed"`
}

func (r *jsonRow) buildTotal() *client.Total {
	derivedFields{r.Final, r.CoveragePercent}.applyTo(&r.Total)
	r.appendTo(&r.Total)
	return &r.Total
}

// parseJSONRow matches keys exactly and refuses a repeated one, so that every reader sees the same values.
func parseJSONRow(line []byte) (*client.Total, error) {
	var row jsonRow
	if err := json.Unmarshal(line, &row, jsonRowOptions); err != nil {
		return nil, err
	}
	for name, value := range row.Unknown {
		// A nested value could hold a row, on a line of its own for a reader that splits at CR.
		if !table.IsAnnotation(name) || value.Kind() == '{' || value.Kind() == '[' {
			return nil, newUnknownColumnError(name)
		}
	}
	return row.buildTotal(), nil
}
