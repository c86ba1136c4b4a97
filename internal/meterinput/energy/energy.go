// Package energy reads the energy columns of a readings file: Wh or kWh, import and
// export, in total or by tariff. It reads reactive energy in the same way, so a "Wh" in a name may also be a varh.
package energy

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/platform/table"
)

// Bits keeps a signed number of Wh exact in a float64.
const Bits = 48

const qualifierPattern = `(?:(?P<import>import(?:ed)?|consum(?:ed|ption))|` +
	`(?P<export>export(?:ed)?|received|returned)|` +
	`(?:t|tariff|rate)(?P<tariff>[1-9])|(?P<tariff>low|high|normal|day|night|(?:on|mid|off)?peak)(?:tariff)?)*`

// headerPattern matches a header such as kwh, export_t1_kwh or "Wh import (off-peak)".
var headerPattern = regexp.MustCompile(`^` + qualifierPattern + `(?P<unit>k?wh)` + qualifierPattern + `$`)

// reactivePattern matches a header such as kvarh or "Reactive energy export (varh)".
var reactivePattern = regexp.MustCompile(`^(?:reactive(?:energy)?)?` + qualifierPattern + `(?:reactive(?:energy)?)?` +
	`(?P<unit>k?varh)` + qualifierPattern + `$`)

var (
	// ReactiveColumn matches all columns of reactive energy.
	ReactiveColumn = table.Column{Name: "varh or kvarh", Pattern: reactivePattern, Optional: true}
	// Column matches all energy columns of a file.
	Column = table.Column{Name: "wh or kwh", Pattern: headerPattern, Optional: true}
	// MeterColumn names the meter of a row.
	MeterColumn = table.Column{Name: "meter", Synonyms: []string{"meter_id", "meter_number", "serial_number"}}
	// HarmlessPattern matches the headers that cannot change what a reading means.
	HarmlessPattern = regexp.MustCompile(
		`^(address|street|customer|name|neighbou?rhood|feeder|substation|currency|(cost|price|temperature|voltage).*)$`)
)

// Channel is the value of one energy column.
type Channel struct {
	Wh       float64
	IsExport bool
}

// ComputeNet returns import minus export in Wh.
func ComputeNet(channels []Channel) (wh float64) {
	for _, channel := range channels {
		if channel.IsExport {
			wh -= channel.Wh
		} else {
			wh += channel.Wh
		}
	}
	return removeBinaryError(wh)
}

// removeBinaryError makes 1.001 kWh a whole number of Wh, and 0.5005 kWh a tie.
func removeBinaryError(wh float64) float64 {
	whole := math.Trunc(wh)
	return whole + math.Round((wh-whole)*1e6)/1e6
}

// Layout is the energy columns of one file: imports before exports, each in order of tariff.
type Layout struct {
	// unit is "Wh" or "varh".
	unit    string
	columns []column
	// runLength counts the latest rows that have some energy, but under 1 Wh.
	runLength, maxRunLength int
}

type column struct {
	// unit is "wh" or "kwh", also for reactive energy.
	header, tariff, unit string
	isImport, isExport   bool
	evidence             unitEvidence
	commas               commaEvidence
	hasCostFraction      bool
}

// NewLayout returns the layout of the file that has row. Errors do not name the file.
func NewLayout(row table.Row) (*Layout, error) { return newLayout(row, Column, "Wh") }

// NewReactiveLayout is NewLayout for the columns of reactive energy.
func NewReactiveLayout(row table.Row) (*Layout, error) { return newLayout(row, ReactiveColumn, "varh") }

func newLayout(row table.Row, matched table.Column, unit string) (*Layout, error) {
	layout := &Layout{unit: unit}
	for _, header := range row.ListMatches(matched.Name) {
		groups := map[string]string{}
		for index, text := range matched.Pattern.FindStringSubmatch(table.NormalizeName(header)) {
			groups[matched.Pattern.SubexpNames()[index]] += text
		}
		layout.columns = append(layout.columns, column{
			header: header, tariff: groups["tariff"], unit: strings.Replace(groups["unit"], "varh", "wh", 1),
			isImport: groups["import"] != "", isExport: groups["export"] != "",
		})
	}
	slices.SortStableFunc(layout.columns, func(a, b column) int {
		switch {
		case a.isExport == b.isExport:
			return strings.Compare(a.tariff, b.tariff)
		case a.isExport:
			return 1
		}
		return -1
	})
	return layout, layout.checkColumns()
}

func (l *Layout) checkColumns() error {
	if len(l.columns) == 0 || l.columns[0].isExport {
		return fmt.Errorf("expected exactly one of the columns %s and k%[1]s, or columns such as import_t1_k%[1]s",
			strings.ToLower(l.unit))
	}
	last := l.columns[len(l.columns)-1]
	for index, c := range l.columns {
		switch previous := l.columns[max(index-1, 0)]; {
		case c.isImport && c.isExport:
			return fmt.Errorf("column %q names both import and export", c.header)
		case index > 0 && previous.isExport == c.isExport && (previous.tariff == "" || previous.tariff == c.tariff):
			return fmt.Errorf("the columns %q and %q count the same energy; delete one", previous.header, c.header)
		case last.isExport && !c.isImport && !c.isExport:
			return fmt.Errorf("column %q may already have %q subtracted; rename it to import_%s if not, or else "+
				"delete %[2]q", c.header, last.header, strings.Replace(c.unit, "wh", strings.ToLower(l.unit), 1))
		}
	}
	return nil
}

func isEmpty(text string) bool { return text == "" || strings.EqualFold(text, "null") }

// HasValue reports whether any energy column of row is not empty.
func (l *Layout) HasValue(row table.Row) bool {
	return slices.ContainsFunc(l.columns, func(c column) bool { return !isEmpty(row.Text(c.header)) })
}

// ParseRow returns one channel for each column, or nil if all of them are empty.
// Errors reach a meter's log, so they quote no value.
func (l *Layout) ParseRow(row table.Row) ([]Channel, error) {
	if !l.HasValue(row) {
		return nil, nil
	}
	channels := make([]Channel, len(l.columns))
	for index, c := range l.columns {
		wh, err := row.ParseNumber(c.header)
		if c.unit == "kwh" {
			wh *= 1000
		}
		switch next := row.FindIgnoredCell(c.header); {
		case isEmpty(row.Text(c.header)):
			return nil, row.Errorf("%s is empty; write its value or 0, or delete the column", c.header)
		case err != nil:
			return nil, row.Errorf("%s is not a number, or its thousands separator could be a decimal mark", c.header)
		case c.mayExtendInto(next, wh):
			return nil, row.Errorf("%s and the next cell can be one number; quote a number that has a comma", c.header)
		case math.Abs(wh) >= 1<<(Bits-1):
			return nil, row.Errorf("%s: reading is out of range", c.header)
		case wh < 0 && (c.isImport || c.isExport):
			return nil, row.Errorf("%s is negative, expected the energy of one direction", c.header)
		}
		channels[index] = Channel{Wh: removeBinaryError(wh), IsExport: c.isExport}
	}
	for index, channel := range channels {
		c := &l.columns[index]
		c.evidence.addValue(channel.Wh)
		c.evidence.addSpelling(row.Text(c.header), channel.Wh)
		c.commas.addCells(row.Text(c.header), channel.Wh, c.unit, row.FindIgnoredCell(c.header))
	}
	l.addRow(channels)
	return channels, nil
}
