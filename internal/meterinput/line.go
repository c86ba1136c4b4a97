package meterinput

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/meterinput/energy"
	"fogsum.example/fogsum/meter"
)

// lineFields are the fields of a line. The last is optional.
var lineFields = []string{"interval_start", "wh", "duration_s", "outage_s", "closed_at_s"}

const (
	requiredFieldCount = 4
	// varhIndex is where a line with reactive energy has one more field. If a line is read with the wrong one of the
	// two layouts, its duration, outage or stamp is invalid.
	varhIndex = 2
)

// listLineFields returns the fields of a line of f.
func (f format) listLineFields() []string {
	if f.hasReactive {
		return slices.Insert(slices.Clone(lineFields), varhIndex, "varh")
	}
	return lineFields
}

// wordsPattern matches a line with several fields, each of which starts with a letter.
var wordsPattern = regexp.MustCompile(`^\W*\pL[^,;\t]*([,;\t]["' ]*(\pL[^,;\t]*)?)+$`)

// unitPattern matches Wh or a multiple at the end of a word.
var unitPattern = regexp.MustCompile(`(?i)kwh|wh(\PL|$)`)

// amountPattern matches a number with a unit of energy, as in a source's log message.
var amountPattern = regexp.MustCompile(`(?i)[\s=:]\d+\s*k?wh`)

// timeFieldPattern matches a line whose first field is the name of a time.
var timeFieldPattern = regexp.MustCompile(`(?i)^\W*((interval|start|end|read|at|date|time|stamp|utc)[\W_]*)+[,;\t]`)

// outageFieldPattern matches a line whose last field is the name of the outage.
var outageFieldPattern = regexp.MustCompile(`(?i),\W*outage[\W_]+s(ec(onds)?)?\W*$`)

// namesPattern matches a line that starts with a letter, and whose fields are each one word that is no number.
var namesPattern = regexp.MustCompile(`^"?\pL[^\s,=:]*(,[^\s,=:]*\pL[^\s,=:]*)+$`)

// isHeader reports whether line names columns, and is no log message.
func isHeader(line string) bool {
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values(splitLine(line)))))
	namesTime, hasAllFields := timeFieldPattern.MatchString(line), len(splitLine(line)) >= requiredFieldCount
	hasOnlyNames := namesPattern.MatchString(line) && distinctCount >= requiredFieldCount
	if hasAllFields && (namesTime || outageFieldPattern.MatchString(line) || hasOnlyNames) {
		return true
	}
	return wordsPattern.MatchString(line) && unitPattern.MatchString(line) &&
		(namesTime || hasAllFields && !amountPattern.MatchString(line))
}

// isTornLine reports whether the header of a restarted source follows the start of another line.
func (f format) isTornLine(line string) bool {
	fields := f.listLineFields()
	fragment, hasHeader := strings.CutSuffix(strings.TrimSuffix(normalizeHeader(line), ",closed_at_s"),
		strings.Join(fields[:len(fields)-1], ","))
	return hasHeader && fragment != ""
}

func normalizeHeader(line string) string {
	return strings.ReplaceAll(strings.ToLower(strings.Join(splitLine(line), ",")), " ", "_")
}

// checkHeader fails for a header such as interval_start,kwh, below which every line would be misread.
func (f format) checkHeader(line string) error {
	expected := strings.Join(f.listLineFields(), ",")
	if !f.hasReactive && strings.HasPrefix(normalizeHeader(line), "interval_start,wh,varh,") {
		return errNeedsReactiveFlag
	} else if !strings.HasPrefix(expected+",", normalizeHeader(line)+",") {
		return fmt.Errorf("header is not %s; pass a CSV file with --readings", expected)
	}
	return nil
}

func splitLine(line string) []string {
	fields := strings.Split(line, ",")
	for index := range fields {
		fields[index] = strings.Trim(fields[index], "\" \t")
	}
	return fields
}

var errNeedsReactiveFlag = errors.New("it has reactive energy, which is read only with --reactive")

// errNoDuration refuses a line that only a wall clock delimits. With a step back and a step
// forward, the operator can make such a line cover a moment, in every home but one.
var errNoDuration = errors.New("duration_s is missing; measure it on a timer that time synchronization cannot " +
	"adjust, such as CLOCK_MONOTONIC_RAW")

// parseLine decodes a line. Programs write this format, so it has one spelling.
func (f format) parseLine(line string) (reading meter.Reading, err error) {
	const durationIndex, outageIndex = 2, 3
	fields := splitLine(line)
	if names := f.listLineFields(); len(fields) < durationIndex || len(fields) > len(names) {
		return reading, fmt.Errorf("%d comma-separated fields, expected %s", len(fields), strings.Join(names, ","))
	}
	instant, err := time.Parse(time.RFC3339, fields[0])
	if err != nil {
		return reading, errors.New("interval_start is not an RFC 3339 time such as 2027-01-08T10:15:00Z")
	}
	if reading, err = f.newReading(instant); err != nil {
		return reading, err
	}
	if reading.Wh, err = strconv.ParseInt(fields[1], 10, energy.Bits); err != nil {
		return reading, errors.New("wh is not a whole number of at most 14 digits, without a unit")
	}
	if f.hasReactive && len(fields) > varhIndex {
		if text := fields[varhIndex]; text != "" {
			varh, err := strconv.ParseInt(text, 10, energy.Bits)
			if reading.Varh = &varh; err != nil {
				return reading, errors.New("varh is not a whole number of at most 14 digits, without a unit")
			}
		}
		fields = slices.Delete(fields, varhIndex, varhIndex+1)
	}
	for len(fields) > durationIndex && fields[len(fields)-1] == "" {
		fields = fields[:len(fields)-1]
	}
	for index := durationIndex; index < len(fields); index++ {
		seconds, err := strconv.ParseFloat(fields[index], 64)
		if err != nil {
			return reading, fmt.Errorf("%s is not a number", lineFields[index])
		}
		if err := setSeconds(&reading, lineFields[index], seconds); err != nil {
			return reading, err
		}
	}
	if len(fields) == durationIndex {
		return reading, errNoDuration
	} else if len(fields) <= outageIndex {
		return reading, errors.New("outage_s is missing; state the seconds without supply, or 0")
	} else if len(fields) > requiredFieldCount && reading.ClosedAt == 0 {
		return reading, errors.New("closed_at_s is 0, expected the seconds on CLOCK_MONOTONIC_RAW at the close")
	}
	return reading, nil
}
