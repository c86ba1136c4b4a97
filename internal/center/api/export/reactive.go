package export

import (
	"strconv"
	"strings"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/platform/table"
)

var reactiveColumns = []column[client.Total]{
	{"total_varh", cellNumber, func(b []byte, t *client.Total) []byte { return appendInteger(b, t.TotalVarh) }},
	{"power_factor", cellNumber, func(b []byte, t *client.Total) []byte { return appendPowerFactor(b, t.PowerFactor) }},
	{"reactive_signature", cellToken, func(b []byte, t *client.Total) []byte {
		return append(b, t.ReactiveSignature...)
	}},
}

// isReactiveColumn reports whether name is one of reactiveColumns. Exports of earlier releases have none.
func isReactiveColumn(name string) bool {
	return name == "total_varh" || name == "power_factor" || name == "reactive_signature"
}

func appendPowerFactor(dst []byte, powerFactor *float64) []byte {
	return appendDecimal(dst, powerFactor, 4)
}

// parseCSVReactive sets the reactive energy of total. parseInteger records its own errors.
func parseCSVReactive(total *client.Total, row table.Row, parseInteger func(string, int64, int64) int64) error {
	total.ReactiveSignature = row.Text("reactive_signature")
	if row.Text("total_varh") != "" {
		total.TotalVarh = new(parseInteger("total_varh", -1<<53, 1<<53))
	}
	if text := row.Text("power_factor"); text != "" {
		powerFactor, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
		if total.PowerFactor = &powerFactor; err != nil {
			return row.Errorf("power_factor is %.100q, expected a number", text)
		}
	}
	return nil
}
