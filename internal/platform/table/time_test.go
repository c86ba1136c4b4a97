package table

import (
	"testing"
	"time"
	_ "time/tzdata"
)

func TestDateMeansTheStartOfItsDay(t *testing.T) {
	for zone, expected := range map[string]string{
		"America/Santiago": "2026-09-06T01:00:00-03:00", // Midnight is skipped.
		"America/Havana":   "2026-11-01T00:00:00-04:00", // Midnight is repeated.
		"Asia/Kathmandu":   "2026-09-06T00:00:00+05:45",
	} {
		location, err := time.LoadLocation(zone)
		if err != nil {
			t.Fatal(err)
		}
		if start, err := ParseTime(expected[:len(time.DateOnly)], location); start.Format(time.RFC3339) != expected {
			t.Errorf("%s: the day starts at %s with error %v, expected %s", zone, start, err, expected)
		}
	}
}
