package table

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

func TestFormatUsesOrNamesEveryColumn(t *testing.T) {
	var results []string
	format := Format{
		Columns:       []Column{{Name: "meter"}, {Name: "value", Pattern: regexp.MustCompile(`^t\d$`), Optional: true}},
		Ignored:       regexp.MustCompile(`^street$`),
		HandleLongRow: func(err error) { results = append(results, err.Error()) },
	}
	for text, expected := range map[string]string{
		",meter,Street,Notes,unit\n0,a,Elm,new,\n": "a",
		"meter,T 1,value,t2\na,5,6,7\n":            "a|T 1=5|t2=7",
		"meter,T 1,t1\na,5,6\n":                    `input.csv: the headers "T 1" and "t1" both mean T 1`,
		"meter,rate,Behind NAT\na,,\nb,,yes\n":     `a|input.csv: unknown column "rate", "Behind NAT", which could`,
		"meter,,value\na,1,2\n":                    "input.csv: unknown column number 2 (no header)",

		"meter\na,1\nb\n": "input.csv row 2: 2 fields, but the header has 1; quote any value that contains ','|b",
	} {
		results = nil
		if err := format.Read("input.csv", strings.NewReader(text), func(row Row) error {
			results = append(results, row.Text("meter"))
			for _, column := range row.ListMatches("value") {
				results = append(results, fmt.Sprint(row.GetHeader(column), "=", row.Text(column)))
			}
			return nil
		}); err != nil {
			results = append(results, err.Error())
		}
		actual := strings.Join(results, "|")
		if actual != expected && (!strings.Contains(expected, "input.csv:") || !strings.HasPrefix(actual, expected)) {
			t.Errorf("%q gives %q, expected %q", text, actual, expected)
		}
	}
}
