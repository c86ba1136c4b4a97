package table

import (
	"math"
	"regexp"
	"strconv"
	"strings"
)

// numberPatterns holds the syntax of a number for each decimal mark. The other
// mark, a space or an apostrophe may separate groups of three digits.
var numberPatterns = map[rune]*regexp.Regexp{
	'.': regexp.MustCompile(`^[+-]?(\d*|[1-9]\d{0,2}([,'’ \x{a0}\x{202f}]\d{3})+)(\.\d*)?([eE][+-]?\d+)?$`),
	',': regexp.MustCompile(`^[+-]?(\d*|[1-9]\d{0,2}([.'’ \x{a0}\x{202f}]\d{3})+)(,\d*)?([eE][+-]?\d+)?$`),
}

// ParseNumber returns the value of column, written with a decimal point or a
// decimal comma. A value such as 1,234 is read with the mark that the column's
// other values use. If they do not tell, it is an error, except that a
// comma-separated file has decimal points.
func (r Row) ParseNumber(column string) (float64, error) {
	text := r.Text(column)
	withPoint, allowsPoint := parseDecimal(text, '.')
	withComma, allowsComma := parseDecimal(text, ',')
	switch {
	case !allowsPoint && !allowsComma:
		return 0, r.Errorf("%s is %q, expected a number", column, text)
	case !allowsPoint:
		return withComma, nil
	case !allowsComma || withPoint == withComma:
		return withPoint, nil
	}
	switch mark := inferConvention(r.source, r.source.decimalMarks, column, findDecimalMark); {
	case mark == ',':
		return withComma, nil
	case mark == '.' || r.source.header.separator == ',' && strings.Contains(text, "."):
		return withPoint, nil
	}
	return 0, r.Errorf("%s is %q, which can mean %v or %v; write it without a thousands separator, or with a "+
		"fourth decimal",
		column, text, withPoint, withComma)
}

// ParseInteger is ParseNumber for a whole number from minimum to maximum. It refuses a value such as 1,234
// whatever the column's other values are, because another program would not infer the mark from them.
func (r Row) ParseInteger(column string, minimum, maximum int64) (int64, error) {
	value, err := r.ParseNumber(column)
	if err != nil {
		return 0, err
	}
	text := r.Text(column)
	withPoint, allowsPoint := parseDecimal(text, '.')
	withComma, allowsComma := parseDecimal(text, ',')
	isStandard := r.source.header.separator == ',' && !strings.Contains(text, ",") && value == withPoint
	if allowsPoint && allowsComma && withPoint != withComma && !isStandard {
		return 0, r.Errorf("%s is %q, which can mean %v or %v; write it with digits only",
			column, text, withPoint, withComma)
	}
	if value != math.Trunc(value) || value < float64(minimum) || value > float64(maximum) || math.Abs(value) >= 1<<53 {
		return 0, r.Errorf("%s is %q, expected a whole number from %d to %d", column, text, minimum, maximum)
	}
	return int64(value), nil
}

// findDecimalMark returns the only decimal mark with which text parses, or 0.
func findDecimalMark(text string) rune {
	_, allowsPoint := parseDecimal(text, '.')
	switch _, allowsComma := parseDecimal(text, ','); {
	case allowsPoint == allowsComma:
		return 0
	case allowsPoint:
		return '.'
	}
	return ','
}

func parseDecimal(text string, mark rune) (float64, bool) {
	text = strings.Replace(text, "\u2212", "-", 1)
	if !numberPatterns[mark].MatchString(text) {
		return 0, false
	}
	value, err := strconv.ParseFloat(strings.Map(func(character rune) rune {
		switch {
		case character == mark:
			return '.'
		case strings.ContainsRune("0123456789+-eE", character):
			return character
		}
		return -1
	}, text), 64)
	return value, err == nil
}
