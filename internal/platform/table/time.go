package table

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
)

// dateOrder says how to read a date such as 01/02/2024. Zero means unknown.
type dateOrder int

const (
	dayFirst dateOrder = iota + 1
	monthFirst
)

var (
	// timePattern splits a value into date, time of day and UTC offset.
	timePattern = regexp.MustCompile(
		`^(.+?)(?:(?:T|,?\s+)(\d{1,2}:\d\d(?::\d\d(?:[.,]\d+)?)?\s*(?:[AP]M)?)\s*(Z|UTC|GMT|[+-]\d\d(?::?\d\d)?)?)?$`)
	// dayEndPattern matches ISO 8601's spelling of the midnight that ends a day.
	dayEndPattern = regexp.MustCompile(`^24:00(:00([.,]0+)?)?$`)

	unambiguousLayouts = []string{
		"2006-1-2", "2006/1/2", "2006.1.2", "20060102", "2.1.2006", "2.1.06", "2-Jan-2006", "2-Jan-06",
		"2 Jan 2006", "2 January 2006", "Jan 2, 2006", "January 2, 2006", "Jan 2 2006", "January 2 2006",
	}
	orderedLayouts = map[dateOrder][]string{
		dayFirst:   {"2/1/2006", "2/1/06", "2-1-2006"},
		monthFirst: {"1/2/2006", "1/2/06", "1-2-2006"},
	}
	clockLayouts  = []string{"15:04:05", "15:04", "3:04:05PM", "3:04PM", ""}
	offsetLayouts = []string{"Z07:00", "-0700", "-07", "MST"}

	errNotTime = errors.New("expected a date and time such as 2031-12-24 18:15")
)

// DaylightSavingError is the cause of the error for a local time that is skipped or repeated.
type DaylightSavingError struct {
	// Instants has the two meanings of a repeated time, in ascending order.
	Instants []time.Time
	location *time.Location
}

func (e *DaylightSavingError) Error() string {
	return fmt.Sprintf("daylight saving in %s skips or repeats this time; add its UTC offset", e.location)
}

// ParseTime returns the value of column as an instant. A value without a UTC
// offset is a time in location. A date such as 01/02/2024 is read in the order
// that the column's other values use, and is an error if they do not tell.
func (r Row) ParseTime(column string, location *time.Location) (time.Time, error) {
	instant, err := r.ParseTimeUnquoted(column, location)
	if err != nil {
		return time.Time{}, r.Errorf("%s is %q: %w", column, r.Text(column), err)
	}
	return instant, nil
}

// ParseTimeUnquoted is ParseTime with only the cause as its error, for a row that must not reach a log.
func (r Row) ParseTimeUnquoted(column string, location *time.Location) (time.Time, error) {
	return parseTime(r.Text(column), location, func() dateOrder {
		return inferConvention(r.source, r.source.dateOrders, column, func(text string) dateOrder {
			dateText, _, _ := splitTime(text)
			return findDateOrder(dateText)
		})
	})
}

// ParseTime is Row.ParseTime for a single value, such as a command's argument.
func ParseTime(text string, location *time.Location) (time.Time, error) {
	instant, err := parseTime(strings.TrimSpace(text), location, func() dateOrder { return 0 })
	if err != nil {
		return time.Time{}, fmt.Errorf("%q: %w", text, err)
	}
	return instant, nil
}

func parseTime(text string, location *time.Location, inferOrder func() dateOrder) (time.Time, error) {
	if instant, err := time.Parse(time.RFC3339, text); err == nil {
		return instant, nil
	}
	dateText, clockText, offsetText := splitTime(text)
	date, err := parseDate(dateText, inferOrder)
	if err != nil {
		return time.Time{}, err
	}
	if clockText == "" {
		return findDayStart(date, location), nil
	}
	if clockText = strings.Join(strings.Fields(clockText), ""); dayEndPattern.MatchString(clockText) {
		date, clockText = date.AddDate(0, 0, 1), "0:00"
	}
	clock, ok := parseLayouts(clockText, clockLayouts)
	if !ok {
		return time.Time{}, errNotTime
	}
	if offsetText != "" {
		zoned, ok := parseLayouts(offsetText, offsetLayouts)
		if !ok {
			return time.Time{}, errNotTime
		}
		location = time.FixedZone(zoned.Zone())
	}
	instant := time.Date(date.Year(), date.Month(), date.Day(), clock.Hour(), clock.Minute(), clock.Second(),
		clock.Nanosecond(), location)
	matchesWallClock := func(shift time.Duration) bool { return instant.Add(shift).Hour() == clock.Hour() }
	switch {
	case !matchesWallClock(0):
		return time.Time{}, &DaylightSavingError{location: location}
	case matchesWallClock(time.Hour):
		return time.Time{}, &DaylightSavingError{[]time.Time{instant, instant.Add(time.Hour)}, location}
	case matchesWallClock(-time.Hour):
		return time.Time{}, &DaylightSavingError{[]time.Time{instant.Add(-time.Hour), instant}, location}
	}
	return instant, nil
}

// findDayStart returns the first instant of date, whose midnight daylight saving may skip or repeat.
func findDayStart(date time.Time, location *time.Location) time.Time {
	const zoneResolution = 15 * time.Minute
	start := time.Date(date.Year(), date.Month(), date.Day(), 12, 0, 0, 0, location)
	for start.Add(-zoneResolution).Day() == date.Day() {
		start = start.Add(-zoneResolution)
	}
	return start
}

func splitTime(text string) (dateText, clockText, offsetText string) {
	if match := timePattern.FindStringSubmatch(strings.ToUpper(text)); match != nil {
		return match[1], match[2], match[3]
	}
	return "", "", ""
}

func parseDate(text string, inferOrder func() dateOrder) (time.Time, error) {
	if date, ok := parseLayouts(text, unambiguousLayouts); ok {
		return date, nil
	}
	asDayFirst, allowsDayFirst := parseLayouts(text, orderedLayouts[dayFirst])
	asMonthFirst, allowsMonthFirst := parseLayouts(text, orderedLayouts[monthFirst])
	switch {
	case !allowsDayFirst && !allowsMonthFirst:
		return time.Time{}, errNotTime
	case !allowsDayFirst || asDayFirst.Equal(asMonthFirst):
		return asMonthFirst, nil
	case !allowsMonthFirst || inferOrder() == dayFirst:
		return asDayFirst, nil
	case inferOrder() == monthFirst:
		return asMonthFirst, nil
	}
	return time.Time{}, fmt.Errorf("the date can mean %s or %s; write it in that form",
		asDayFirst.Format(time.DateOnly), asMonthFirst.Format(time.DateOnly))
}

// findDateOrder returns the only order in which the date text parses, or 0.
func findDateOrder(text string) dateOrder {
	_, allowsDayFirst := parseLayouts(text, orderedLayouts[dayFirst])
	switch _, allowsMonthFirst := parseLayouts(text, orderedLayouts[monthFirst]); {
	case allowsDayFirst == allowsMonthFirst:
		return 0
	case allowsDayFirst:
		return dayFirst
	}
	return monthFirst
}

func parseLayouts(text string, layouts []string) (time.Time, bool) {
	for _, layout := range layouts {
		if parsed, err := time.ParseInLocation(layout, text, time.UTC); err == nil {
			return parsed, true
		}
	}
	return time.Time{}, false
}
