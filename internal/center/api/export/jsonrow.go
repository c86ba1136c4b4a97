package export

import (
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/platform/table"
)

// timeUnmarshalers accepts the times that a database writes, such as "2027-01-04 05:15:00+00".
var timeUnmarshalers = json.WithUnmarshalers(json.UnmarshalFunc(func(value []byte, instant *time.Time) error {
	var text *string
	err := json.Unmarshal(value, &text)
	if err == nil && text != nil {
		*instant, err = table.ParseTime(*text, time.UTC)
	}
	return err
}))

// parseJSONRow matches keys exactly and refuses a repeated one, so that every reader sees the same values.
func parseJSONRow(line []byte) (*client.Total, error) {
	var row struct {
		client.Total
		FlatSubtotals
		// These two hide the fields of Total.
		Final           *bool                     `json:"final"`
		CoveragePercent *float64                  `json:"coverage_percent"`
		Unknown         map[string]jsontext.Value `json:",embed"`
	}
	if err := json.Unmarshal(line, &row, timeUnmarshalers, json.RejectUnknownMembers(true)); err != nil {
		return nil, err
	}
	for name, value := range row.Unknown {
		// A nested value could hold a row, on a line of its own for a reader that splits at CR.
		if !table.IsAnnotation(name) || value.Kind() == '{' || value.Kind() == '[' {
			return nil, newUnknownColumnError(name)
		}
	}
	derivedFields{row.Final, row.CoveragePercent}.applyTo(&row.Total)
	row.appendTo(&row.Total)
	return &row.Total, nil
}
