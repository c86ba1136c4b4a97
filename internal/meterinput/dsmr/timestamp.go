package dsmr

import (
	"errors"
	"strings"
	"time"
	_ "time/tzdata" // A static binary may run where no time zone database is installed.

	"fogsum.example/fogsum/internal/platform/table"
)

// DefaultTimeZone is that of DSMR. Belgium, Luxembourg, Sweden and most of central Europe share its offsets.
const DefaultTimeZone = "Europe/Amsterdam"

// parseTimestamp reads YYMMDDhhmmss and a DST flag. W is the winter time of location and S is one hour more, on any
// date: Swedish and Finnish meters send W all year. Without a flag, the repeated hour in October is an error.
func parseTimestamp(text string, location *time.Location) (time.Time, error) {
	digits, isSummer := strings.CutSuffix(text, "S")
	if !isSummer {
		digits = strings.TrimSuffix(text, "W")
	}
	local, err := time.Parse("20060102150405", "20"+digits)
	if err != nil {
		return time.Time{}, errors.New("expected one time YYMMDDhhmmss with S or W")
	}
	if digits == text {
		instant, err := table.ParseTime(local.Format(time.DateTime), location)
		if err != nil {
			return time.Time{}, errors.New("the time lacks S or W, and daylight saving skips or repeats it")
		}
		return instant.UTC(), nil
	}
	// Time.IsDST does not suit: the time zone database may define Irish winter time as the shifted one.
	_, januaryOffset := time.Date(local.Year(), time.January, 1, 0, 0, 0, 0, location).Zone()
	_, julyOffset := time.Date(local.Year(), time.July, 1, 0, 0, 0, 0, location).Zone()
	offset := time.Duration(min(januaryOffset, julyOffset)) * time.Second
	if isSummer {
		offset += time.Hour
	}
	return local.Add(-offset), nil
}
