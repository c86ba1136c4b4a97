package energy

import (
	"math"
	"regexp"
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/platform/table"
)

// maxLikelyKWh is 400 kW for 15 minutes.
const maxLikelyKWh = 100

// thousandsGroupPattern matches what follows the last thousands separator of a number.
var thousandsGroupPattern = regexp.MustCompile(`^\d{3}(\.|$)`)

// commaEvidence collects the signs that a column's values have an unquoted comma, and so extend into the ignored
// column after it.
type commaEvidence struct {
	// hasAmbiguousRow means that one row has a different reading if its two cells are one number.
	hasAmbiguousRow bool
	// isMalformed means that a row lacks the next cell, or that the cell starts with a zero, as only a fraction does.
	isMalformed bool
	// isSeparate means that a row shows the comma to be a separator.
	isSeparate bool
}

func (e *commaEvidence) addCells(text string, wh float64, unit string, next table.IgnoredCell) {
	switch {
	case unit == "kwh" && strings.Contains(text, "."):
		e.isSeparate = true
	case next.Text == "":
		e.isMalformed = e.isMalformed || next.IsOmitted
	case !next.CanContinue || unit == "wh" &&
		(!thousandsGroupPattern.MatchString(next.Text) || math.Abs(wh) >= maxLikelyKWh):
		e.isSeparate = true
	case unit == "wh" && math.Abs(wh) >= maxTypicalKWh: // It is evidence of neither.
	case unit == "wh" || strings.Trim(next.Text, "0") != "":
		e.hasAmbiguousRow = true
		e.isMalformed = e.isMalformed || next.Text[0] == '0'
	}
}

func (e *commaEvidence) isSplit() bool { return e.hasAmbiguousRow && e.isMalformed && !e.isSeparate }

// FindCostFractions lets ParseRow refuse a row whose cost is three digits, if another of rows has a cost with a
// point, and a value that is exact to the Wh.
func (l *Layout) FindCostFractions(rows []table.Row) {
	for index := range l.columns {
		c := &l.columns[index]
		c.hasCostFraction = slices.ContainsFunc(rows, func(row table.Row) bool {
			next := row.FindIgnoredCell(c.header)
			_, decimals, _ := strings.Cut(row.Text(c.header), ".")
			return strings.HasPrefix(next.Header, "cost") && strings.Contains(next.Text, ".") &&
				(c.unit == "wh" || len(decimals) == 3)
		})
	}
}

// mayExtendInto reports whether next may be the rest of the value of c.
func (c *column) mayExtendInto(next table.IgnoredCell, wh float64) bool {
	if next.IsNote {
		return next.CanContinue && (c.unit == "kwh" || len(next.Text) >= 3) // Fewer digits are a fraction of a Wh.
	}
	return next.CanContinue && c.hasCostFraction && len(next.Text) == 3 &&
		(c.unit == "kwh" || math.Abs(wh) < maxTypicalKWh)
}
