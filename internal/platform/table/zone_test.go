package table

import (
	"testing"
	"time"
)

func TestGMTIsUTCInEveryLocalZone(t *testing.T) {
	london, err := time.LoadLocation("Europe/London")
	if err != nil {
		t.Fatal(err)
	}
	defer func(local *time.Location) { time.Local = local }(time.Local)
	time.Local = london
	actual, err := ParseTime("2027-01-08 23:30:00 GMT", london)
	if expected := time.Date(2027, time.January, 8, 23, 30, 0, 0, time.UTC); !actual.Equal(expected) || err != nil {
		t.Errorf("time is %s with error %v, expected %s", actual, err, expected)
	}
}
