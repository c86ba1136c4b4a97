package energy

import (
	"fmt"
	"math"
	"regexp"
	"strings"
)

// maxTypicalKWh is 40 kW for 15 minutes if a value is kWh, and 40 W if it is Wh.
const maxTypicalKWh = 10

// minKWhRunLength is the number of successive rows with under 1 Wh in all that show a part of a file to be kWh.
const minKWhRunLength = 3

// groupedPattern matches a number below 100,000 with a point as its thousands separator.
var groupedPattern = regexp.MustCompile(`^\D?[1-9]\d?\.\d{3}$`)

// unitEvidence collects the signs that a column's values are read 1,000 times too small.
type unitEvidence struct {
	hasFraction bool
	// The counts omit zeros, which both units have.
	smallCount, largeCount int
	// These classify the text of the values.
	hasGrouped, hasDecimalPoint, hasInteger bool
}

func (e *unitEvidence) addSpelling(text string, wh float64) {
	switch {
	case groupedPattern.MatchString(text):
		e.hasGrouped = e.hasGrouped || math.Abs(wh) < maxTypicalKWh
	case strings.Contains(text, "."):
		e.hasDecimalPoint = true
	case wh != 0:
		e.hasInteger = true
	}
}

func (e *unitEvidence) addValue(wh float64) {
	switch magnitude := math.Abs(wh); {
	case magnitude == 0:
	case magnitude < maxTypicalKWh:
		e.smallCount++
	default:
		e.largeCount++
	}
	e.hasFraction = e.hasFraction || wh != math.Trunc(wh)
}

// addRow extends or ends the run of rows with a tiny amount of energy.
func (l *Layout) addRow(channels []Channel) {
	var grossWh float64
	for _, channel := range channels {
		grossWh += math.Abs(channel.Wh)
	}
	if l.runLength++; grossWh == 0 || grossWh >= 1 {
		l.runLength = 0
	}
	l.maxRunLength = max(l.maxRunLength, l.runLength)
}

// CheckUnits fails if the rows that ParseRow has read look like kWh, or like thousands, in a column of Wh, or
// like numbers that were cut at a comma.
func (l *Layout) CheckUnits() error {
	for _, c := range l.columns {
		if c.commas.isSplit() {
			return fmt.Errorf("column %q and the next can be one number in each row that has both; quote a number "+
				"that has a comma", c.header)
		}
		if c.unit == "wh" && c.evidence.hasGrouped && c.evidence.hasInteger && !c.evidence.hasDecimalPoint {
			return fmt.Errorf("column %q has whole numbers, and others whose point may separate thousands; write "+
				"them without that separator, or with a fourth decimal", c.header)
		}
		if c.unit == "wh" && c.evidence.hasFraction &&
			(c.evidence.smallCount > c.evidence.largeCount || l.maxRunLength >= minKWhRunLength) {
			return fmt.Errorf("the unit of column %q is %s, but it has fractions and many readings are below %d, as "+
				"k%[2]s are; name the unit k%[4]s, and divide the values by 1000 if they are %[2]s", c.header, l.unit,
				maxTypicalKWh, strings.ToLower(l.unit))
		}
	}
	return nil
}
