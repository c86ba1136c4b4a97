package export

import "time"

// The operators of ESPI's DstRuleType.
const (
	operatorDayOfMonth       = 0
	operatorWeekdayOnOrAfter = 1
	operatorFirstWeekday     = 2
	operatorLastWeekday      = 7

	noDaylightSavingRule = 0xFFFFFFFF
	// calendarCycleYears is the period in which a date falls on every weekday.
	calendarCycleYears = 28
)

// localTimeParameters is ESPI's description of a time zone. Offsets are in seconds.
type localTimeParameters struct {
	ZoneOffset, DaylightOffset int
	StartRule, EndRule         uint32
}

// describeLocalTime describes the time zone of instant in its year.
func describeLocalTime(instant time.Time) localTimeParameters {
	start, daylightOffset := findClockChange(instant.Location(), instant.Year(), true)
	end, _ := findClockChange(instant.Location(), instant.Year(), false)
	if start.IsZero() || end.IsZero() {
		_, offset := instant.Zone()
		return localTimeParameters{ZoneOffset: offset, StartRule: noDaylightSavingRule, EndRule: noDaylightSavingRule}
	}
	_, offset := start.Zone()
	return localTimeParameters{
		ZoneOffset: offset, DaylightOffset: daylightOffset,
		StartRule: encodeRule(instant.Location(), start, true), EndRule: encodeRule(instant.Location(), end, false),
	}
}

// findClockChange returns the first forward or backward change of a year, with the
// offset that applies before it, or the zero time if there is none.
func findClockChange(location *time.Location, year int, isForward bool) (change time.Time, stepSeconds int) {
	for instant := time.Date(year, time.January, 2, 0, 0, 0, 0, location); ; {
		_, end := instant.ZoneBounds()
		if !end.After(instant) || end.Year() > year {
			return time.Time{}, 0
		}
		_, offset := instant.Zone()
		if _, nextOffset := end.Zone(); nextOffset != offset && nextOffset > offset == isForward {
			return end.In(time.FixedZone("", offset)), nextOffset - offset
		}
		instant = end
	}
}

// encodeRule returns the DstRuleType of change. The time zone database exposes only
// dates, so the rule is inferred from the following years. If they follow no rule
// that ESPI can express, the result is the date of change.
func encodeRule(location *time.Location, change time.Time, isForward bool) uint32 {
	firstDay, isRegular := change.Day(), true
	for offset := range calendarCycleYears {
		later, _ := findClockChange(location, change.Year()+offset, isForward)
		isRegular = isRegular && !later.IsZero() && later.Month() == change.Month() &&
			later.Weekday() == change.Weekday()
		firstDay = min(firstDay, later.Day())
	}
	monthLength := time.Date(change.Year(), change.Month()+1, 0, 0, 0, 0, 0, time.UTC).Day()
	operator, day, weekday := operatorWeekdayOnOrAfter, firstDay, (int(change.Weekday())+6)%7+1
	switch {
	case !isRegular:
		operator, day, weekday = operatorDayOfMonth, change.Day(), 0
	case firstDay == monthLength-6:
		operator, day = operatorLastWeekday, 0
	case firstDay%7 == 1:
		operator, day = operatorFirstWeekday+firstDay/7, 0
	}
	return uint32(change.Month())<<28 |
		uint32(operator<<25|day<<20|weekday<<17|change.Hour()<<12|(60*change.Minute()+change.Second()))
}
