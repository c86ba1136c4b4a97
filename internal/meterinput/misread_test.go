package meterinput

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/verify/knownbug"
	"fogsum.example/fogsum/meter"
)

func TestInputCutAtAnyByteGivesNoWrongReading(t *testing.T) {
	texts := map[bool]string{
		true:  formatRows("interval_start,wh", "412", "412") + "\n",
		false: formatRows("", "412,900,0", "412,900,0", "7,900,850") + "\n",
	}
	for isFile, text := range texts {
		for size := range len(text) + 1 {
			client, process := &fakeRecorder{}, Process{Input: strings.NewReader(text[:size])}
			if isFile {
				process.ReadingsPath = writeText(t, text[:size])
			}
			_, err := feedInput(t, process, client)
			if actual := client.formatReadings(); !strings.HasPrefix("0:412 1:412 ", actual+" ") && actual != "" ||
				size == len(text) && len(client.readings) != 2 {
				t.Errorf("%q gave readings %q and error %v", text[:size], actual, err)
			}
		}
	}
}

func TestMisleadingFileGivesOnlyTrueReadings(t *testing.T) {
	for name, text := range map[string]string{
		"comma before a note":   formatRows("interval_start,kwh,note", "0.412", "0,412"),
		"comma":                 formatRows("interval_start,wh,note", "412,", "1,412,"),
		"thousands, no cost":    formatRows("interval_start,wh,cost", "412", "1,412"),
		"one row, no cost":      formatRows("interval_start,kwh,cost", "1,412", "0.412,0.10"),
		"large row, no cost":    formatRows("interval_start,wh,cost", "412", "10,412", "1,412"),
		"many rows, no cost":    formatRows("interval_start,kwh,cost", "0.412,0.12", "0,413", "0,387", "0,41"),
		"many rows, no note":    formatRows("interval_start,import_wh,export_wh,note", "1,412,0", "0,1,300", "0,1,420"),
		"decimals, no cost":     formatRows("interval_start,kwh,cost", "0,412", "1,412", "0,087"),
		"whole kWh, no voltage": formatRows("interval_start,kwh,voltage", "0,412", "1", "0,412"),
		"second header":         formatRows("interval_start,wh", "412") + formatRows("\ninterval_start,kwh", "", "2"),
		"wider header": formatRows("interval_start,wh", "412") +
			formatRows("\ninterval_start,wh,outage_s", "", "412,0"),
		"price":                  formatRows("interval_start,Import (kWh),Export (€/kWh)", "0.412,0.08"),
		"minus sign":             formatRows("interval_start,T1 kWh+,T2 kWh-", "0.612,0.2"),
		"leading minus":          formatRows("interval_start,T1 +kWh,T2 -kWh", "0.612,0.2"),
		"inner minus":            formatRows("interval_start,kWh+ T1,kWh– T2", "0.612,0.2"),
		"other header":           formatRows("interval_start,kwh", "0.412") + formatRows("\nStart,kW", "", "2"),
		"hourly part":            formatRows("interval_start,wh", "824", "", "824", "", "412", "412"),
		"sparse values":          formatRows("interval_start,wh", "824", " ", "824", " ", "824", " "),
		"hourly part with a gap": formatRows("interval_start,wh", "412", "824", "", "824", "", "", "", "824"),
		"split interval": formatRows("interval_start,wh", "412", "150", "412") +
			"\n2021-01-18T10:20:00Z,262",
		"thousands point": formatRows("interval_start,wh", "412", "412", "1.412"),
		"part in kWh":     formatRows("interval_start,wh", "412", "412", "412", "0.412", "0.412", "0.412"),
	} {
		client := &fakeRecorder{}
		refusals, err := feedText(t, Process{}, client, true, text)
		if actual := client.formatReadings(); strings.Count(actual+" ", ":412 ") != len(client.readings) ||
			err == nil && refusals == nil {
			t.Errorf("%s: readings are %q and refusals %v, expected only 412 and a refusal", name, actual, refusals)
		}
	}
}

func TestOneBadLineCostsOneEventWithoutItsValue(t *testing.T) {
	for _, line := range []string{
		"timeout while reading, retrying", `1"0,5`, "2021-01-18T10:15:00Z;4127 Wh",
		"slow start, retrying, got;4127 Wh", "timeout while reading kWh, retrying",
		"null,null,null,null", "level=warn,error=timeout,port=1,retry=2",
	} {
		for _, isFile := range []bool{false, true} {
			client := &fakeRecorder{}
			text := "interval_start,wh,duration_s,outage_s\n" + line + formatRows("", "412,900,0")
			refusals, err := feedText(t, Process{}, client, isFile, text)
			if len(client.readings) != 1 || len(refusals) != 1 || strings.Contains(fmt.Sprint(refusals), ";4127") {
				t.Errorf("%q gave %v, refusals %v and error %v", line, client.readings, refusals, err)
			}
		}
	}
}

func TestLineOfTheOpenIntervalIsRefused(t *testing.T) {
	now, client := meter.Time{Wall: testStart.Add(timing.Interval + time.Second)}, &fakeRecorder{}
	refusals, err := feedText(t, Process{ReadClocks: func() meter.Time { return now }}, client, false,
		formatRows("", "412,900,0", "500,900,0"))
	if client.formatReadings() != "0:412" || !errors.Is(errors.Join(refusals...), meter.ErrFuture) || err != nil {
		t.Errorf("readings are %q with refusals %v and error %v, expected only the first", client.formatReadings(),
			refusals, err)
	}
}

func TestOrdinaryFileIsNotTakenForAMisleadingOne(t *testing.T) {
	for expected, text := range map[string]string{
		"0:412 1:83":     formatRows("interval_start,wh", "412", "83.333"),
		"0:412 1:5 2:83": formatRows("interval_start,wh,voltage", "412,230", "5", "83,231"),
		"0:0 1:0 2:0":    formatRows("interval_start,kwh,voltage", "0,230", "0,", "0,231"),
		"0:412 1:1000":   formatRows("interval_start,kwh,cost", "0.412", "1,25"),
		"0:1000 1:2000":  formatRows("interval_start,kwh,cost", "1,412", "2,824"),
		"0:6 1:7":        formatRows("interval_start,wh,customer", "6,00481516", "7,00481516"),
		"0:62 1:61":      formatRows("interval_start,wh,voltage", "62,230.4", "61"),
		"0:2000 1:1900":  formatRows("interval_start,kwh,cost", "2,150", "1.9,142.5"),
		"0:405":          formatRows("interval_start,wh,note", "405,17"),
		"0:412":          formatRows("interval_start,Import - T1 (kWh),Export-T1 (kWh)", "0.612,0.200,"),
		"0:-210 1:99 2:100 3:99 4:-50 5:-50": formatRows("interval_start,import_wh,export_wh", "100,310", "100,0.6",
			"100,0.3", "100,0.8", "100,150", "100,150"),
	} {
		client := &fakeRecorder{}
		if refusals, err := feedText(t, Process{}, client, true, text); client.formatReadings() != expected {
			t.Errorf("readings are %q, expected %q: %v, %v", client.formatReadings(), expected, refusals, err)
		}
	}
}

// Each file is also the text of a fault: rows of 30 minutes, or a decimal comma.
func TestTrueFileThatEqualsAMisleadingOneIsRecorded(t *testing.T) {
	for errorPattern, text := range map[string]string{
		"several intervals apart": formatRows("interval_start,wh", "824", "824", "", "824", "", "", "", "824"),
		"can be one number":       formatRows("interval_start,kwh,cost", "2,150", "2,150", "1.912,143.4"),
	} {
		knownbug.Expect(t, "ambiguous-rows-refused", errorPattern, func() error {
			refusals, err := feedText(t, Process{}, &fakeRecorder{}, true, text)
			return errors.Join(append(refusals, err)...)
		})
	}
}

func TestEmptyRowsOfTheSkippedHourAreMissingReadings(t *testing.T) {
	location, err := time.LoadLocation("Europe/Amsterdam")
	if err != nil {
		t.Fatal(err)
	}
	samples, rowErrors, err := format{timing: timing, location: location}.readFile(writeText(t,
		"interval_start,wh\n2026-03-29 01:45,412\n2026-03-29 02:00,\n2026-03-29 02:15,7\n2026-03-29 03:00,412\n"))
	if len(samples) != 2 || len(rowErrors) != 1 || err != nil {
		t.Errorf("%d samples with errors %v and %v, expected 2, and an error for row 4", len(samples), rowErrors, err)
	}
}

func TestLinesUnderAHeaderWithOtherFieldsAreNotRecorded(t *testing.T) {
	for _, header := range []string{
		"interval_start,avg_power_w,duration_s,outage_s", "interval_start,[kWh],duration_s,outage_s",
		"time,1.8.0 kWh,duration_s,outage_s", "ts,mean kW,duration_s,outage_s", "ts,power_w,duration,downtime",
	} {
		client := &fakeRecorder{}
		_, err := feedText(t, Process{}, client, false, formatRows(header, "2,900,0"))
		if len(client.readings) > 0 || !strings.Contains(fmt.Sprint(err), "header is not") {
			t.Errorf("%s: readings are %q with error %v, expected none", header, client.formatReadings(), err)
		}
	}
}

func TestHeaderAfterATornLineEndsNoInput(t *testing.T) {
	for _, fragment := range []string{"2027-01-08T10:15:00Z,41", "\x00\x00\x00", "interval_start,w"} {
		client := &fakeRecorder{}
		refusals, err := feedText(t, Process{}, client, false,
			formatRows(fragment+"interval_start,wh,duration_s,outage_s", "2,900,0"))
		if len(client.readings) != 1 || len(refusals) != 1 || err != nil {
			t.Errorf("%q: readings are %q with refusals %v and error %v, expected one reading and one refusal",
				fragment, client.formatReadings(), refusals, err)
		}
	}
}

func TestMisplacedReadingIsInNoError(t *testing.T) {
	for _, text := range []string{
		formatRows("interval_start,kwh,meter,note", "0,3977,", "0,4127,"),
		formatRows("interval_start,wh,duration_s", "900,-4127"),
	} {
		refusals, err := feedText(t, Process{}, &fakeRecorder{}, true, text)
		_, message, _ := strings.Cut(fmt.Sprint(refusals, err), " row ")
		if message == "" || strings.Contains(message, "4127") {
			t.Errorf("%q gave refusals %v and error %v, expected a row without its value", text, refusals, err)
		}
	}
}
