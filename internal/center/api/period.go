package api

import (
	"sort"
	"time"
	_ "time/tzdata" // A static binary may run where no time zone database is installed.
	"unicode"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// calendar divides intervals into periods. An interval belongs to the local hour,
// day or month in which it starts.
type calendar struct {
	timing   deployment.Timing
	period   string
	location *time.Location
}

// maxPeriods exceed the longest local periods.
var maxPeriods = map[string]time.Duration{"hour": 50 * time.Hour, "day": 50 * time.Hour, "month": 33 * 24 * time.Hour}

func (s *server) parseCalendar(c *call) (calendar, error) {
	period, err := c.parseChoice("period", "interval", "hour", "day", "month")
	if err != nil {
		return calendar{}, err
	}
	location, err := c.parseTimeZone()
	return calendar{s.timing, period, location}, err
}

func (c *call) parseTimeZone() (*time.Location, error) {
	name := c.parameters.Get("time_zone")
	location, err := time.LoadLocation(name)
	// Local, and the files of a system such as localtime and posixrules, may differ between center nodes.
	if err != nil || name == "Local" || name != "" && !unicode.IsUpper(rune(name[0])) {
		return nil, newParameterError("time_zone is %.100q, expected an IANA name such as Europe/Zurich", name)
	}
	return location, nil
}

// getStartTime returns the local time at which interval starts.
func (c calendar) getStartTime(interval uint32) time.Time {
	return c.timing.StartTime(interval).In(c.location)
}

// findPeriod returns the intervals from <= t < to of the period of interval. It
// searches the intervals, because local midnight can be skipped or repeated and
// time.Date then picks an unspecified side.
func (c calendar) findPeriod(interval uint32) (from, to uint32) {
	if c.period == "interval" {
		return interval, interval + 1
	}
	key, maxCount := c.getPeriodKey(interval), uint32(maxPeriods[c.period]/c.timing.Interval)+1
	earlierCount := sort.Search(int(min(maxCount, interval)), func(n int) bool {
		return c.getPeriodKey(interval-1-uint32(n)) != key
	})
	laterCount := sort.Search(int(maxCount), func(n int) bool { return c.getPeriodKey(interval+1+uint32(n)) != key })
	return interval - uint32(earlierCount), interval + 1 + uint32(laterCount)
}

type periodKey struct{ year, month, day, hour, zoneOffset int }

func (c calendar) getPeriodKey(interval uint32) periodKey {
	start := c.getStartTime(interval)
	year, month, day := start.Date()
	key := periodKey{year: year, month: int(month)}
	if c.period != "month" {
		key.day = day
	}
	if c.period == "hour" {
		key.hour = start.Hour()
		_, key.zoneOffset = start.Zone() // Distinguishes the repeated hour in autumn.
	}
	return key
}
