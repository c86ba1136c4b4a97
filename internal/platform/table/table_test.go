package table

import (
	"fmt"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"golang.org/x/text/encoding/unicode"
)

var testColumns = []Column{
	{Name: "meter", Aliases: []string{"meter_id"}}, {Name: "value"}, {Name: "note", Optional: true},
}

var testFormat = Format{Columns: testColumns, Ignored: AnyHeader}

// formatRows returns the results of parse joined by "|", or the first error.
func formatRows(text string, parse func(Row) (any, error)) string {
	var values []string
	err := testFormat.Read("input.csv", strings.NewReader(text), func(row Row) error {
		value, err := parse(row)
		values = append(values, fmt.Sprint(value))
		return err
	})
	if err != nil {
		return err.Error()
	}
	return strings.Join(values, "|")
}

// checkFiles compares each file's result. An expected error is given by a prefix.
func checkFiles(t *testing.T, parse func(Row) (any, error), expectedByText map[string]string) {
	t.Helper()
	for text, expected := range expectedByText {
		actual := formatRows(text, parse)
		if isError := strings.HasPrefix(expected, "input.csv"); actual != expected &&
			(!isError || !strings.HasPrefix(actual, expected)) {
			t.Errorf("%.80q gives %q, expected %q", text, actual, expected)
		}
	}
}

func TestLayouts(t *testing.T) {
	const expected = "007=x|Müller=y"
	utf16, err := unicode.UTF16(unicode.LittleEndian,
		unicode.UseBOM).NewEncoder().String("meter\tvalue\r\n007\tx\r\nMüller\ty\r\n")
	if err != nil {
		t.Fatal(err)
	}
	parse := func(row Row) (any, error) { return row.Text("meter") + "=" + row.Text("value"), nil }
	for _, text := range []string{
		"meter,value\n007,x\nMüller,y",
		"\ufeffMeter ID;VALUE;;\r\n007;x;;\r\n;;;\r\n\r\nMüller;y;;\r\n",
		"sep=|\n12\" export\n\nmeter\nvalue|other|meter\nx|1|007\ny|2|Müller\n",
		"\"meter\", \"value\"\n 007 , \"x\"\nmeter,value\nMüller\u00a0,y\n",
		"meter,value\r007,x\rMüller,y\r",
		utf16,
	} {
		checkFiles(t, parse, map[string]string{text: expected})
	}
	checkFiles(t, parse, map[string]string{
		"Title\nmeter,amount\n":         "input.csv: the header in row 2 has no column value",
		"meter,Meter-ID,value\n":        `input.csv: the headers "meter" and "Meter-ID" both mean meter`,
		"meter,value\na,1\n\nb,1,5\n":   "input.csv row 4: 3 fields, but the header has 2",
		"meter,value\na,\"1\nb,2\n":     "input.csv row 2: extraneous or missing",
		"meter,value\na,1\nM\xfcller,2": "input.csv row 3: the text is not UTF-8",

		"meter,value\n" + strings.Repeat("a", 4*MaxRowSize): "input.csv row 2: the row exceeds",

		"": "input.csv: none of the first 50 rows is a header with the columns meter, value",
	})
}

func TestParseNumber(t *testing.T) {
	checkFiles(t, func(row Row) (any, error) { return row.ParseNumber("value") }, map[string]string{
		"meter,value\na,1.234\nb,-2\nc,1.5E+3\nd,\u22124": "1.234|-2|1500|-4",
		"meter;value\na;1,234\nb;0,5\nc;1.234":            "1.234|0.5|1234",
		"meter;value\na;1,234\nb;1,234.5\nc;1'000":        "1234|1234.5|1000",
		"meter,value\na,\"1,234\"":                        `input.csv row 2: value is "1,234", which can mean`,
		"meter,value\na,NaN":                              `input.csv row 2: value is "NaN", expected a number`,
		"meter,value\na,1e999":                            `input.csv row 2: value is "1e999", expected a number`,
		"meter,value\na,":                                 `input.csv row 2: value is "", expected a number`,

		"meter;value\na;1.234\nb;7": `input.csv row 2: value is "1.234", which can mean 1.234 or 1234`,
	})
	checkFiles(t, func(row Row) (any, error) { return row.ParseInteger("value", -5, 5) }, map[string]string{
		"meter,value\na,5.00\nb,-5": "5|-5",
		"meter,value\na,6":          `input.csv row 2: value is "6", expected a whole number from -5 to 5`,
		"meter,value\na,0.5":        `input.csv row 2: value is "0.5", expected a whole number`,
	})
}

func TestParseIntegerRefusesAnAmbiguousMark(t *testing.T) {
	checkFiles(t, func(row Row) (any, error) { return row.ParseInteger("value", -1e6, 1e6) }, map[string]string{
		"meter,value\na,14.033\nb,\"7,0\"":      `input.csv row 2: value is "14.033", which can mean 14.033 or 14033`,
		"meter;value\na;-14,033\nb;7.0":         `input.csv row 2: value is "-14,033", which can mean -14033`,
		"meter;value\na;14,00\nb;14.033,00":     "14|14033",
		"meter,value\na,\"600,000\"\nb,\"7,0\"": `input.csv row 2: value is "600,000", which can mean 600000 or 600`,
		"meter,value\na,14.000\nb,14 033":       "14|14033",
	})
}

func TestParseTime(t *testing.T) {
	location, err := time.LoadLocation("Europe/Zurich")
	if err != nil {
		t.Fatal(err)
	}
	checkFiles(t, func(row Row) (any, error) {
		instant, err := row.ParseTime("value", location)
		return instant.UTC().Format("Jan 2 15:04"), err
	}, map[string]string{
		"meter;value\na;2024-02-01T13:15:00Z\nb;2024-02-01 13:15 UTC\n" +
			"c;2024-02-01 13:15:00+0200": "Feb 1 13:15|Feb 1 13:15|Feb 1 11:15",
		"meter;value\na;1.2.2024 13:15\nb;Feb 1, 2024 1:15 pm\nc;01-Feb-24": "Feb 1 12:15|Feb 1 12:15|Jan 31 23:00",
		"meter;value\na;2024-02-29 24:00\nb;2024-12-31T24:00:00Z":           "Feb 29 23:00|Jan 1 00:00",

		"meter;value\na;2024-02-29 24:15": `input.csv row 2: value is "2024-02-29 24:15": expected a date`,

		"meter;value\na;01/02/2024 1:00\nb;13/02/2024 1:00": "Feb 1 00:00|Feb 13 00:00",
		"meter;value\na;01/02/2024 1:00\nb;01/13/2024 1:00": "Jan 2 00:00|Jan 13 00:00",
		"meter;value\na;01/02/2024": `input.csv row 2: value is "01/02/2024": ` +
			`the date can mean 2024-02-01 or 2024-01-02`,
		"meter;value\na;2024-10-27 02:30": `input.csv row 2: value is "2024-10-27 02:30": daylight saving`,
		"meter;value\na;2024-03-31 02:30": `input.csv row 2: value is "2024-03-31 02:30": daylight saving`,
		"meter;value\na;2024-02-30":       `input.csv row 2: value is "2024-02-30": expected a date`,
	})
}

func FuzzRead(f *testing.F) {
	f.Add("Title\nmeter;value\na;1,234\nb;01/02/2024 1:00 PM\n")
	f.Fuzz(func(t *testing.T, text string) {
		previousNumber := 0
		err := testFormat.Read("input.csv", strings.NewReader(text), func(row Row) error {
			if row.Number <= previousNumber {
				t.Errorf("row %d follows row %d", row.Number, previousNumber)
			}
			previousNumber = row.Number
			_, _ = row.ParseNumber("value")
			_, _ = row.ParseTime("value", time.UTC)
			return nil
		})
		if err != nil && !strings.HasPrefix(err.Error(), "input.csv") {
			t.Errorf("error %q does not name the file", err)
		}
	})
}
