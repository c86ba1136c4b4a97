package meterinput

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"fogsum.example/fogsum/meter"
)

// feedValues gives valuesWh as a file or as lines. It returns the readings, and whether one was taken for a register.
func feedValues(t *testing.T, p Process, isFile bool, valuesWh []int64) (readings []meter.Reading, isRefused bool) {
	t.Helper()
	var values []string
	for _, wh := range valuesWh {
		values = append(values, fmt.Sprint(wh, ",900,0"))
	}
	client := &fakeRecorder{}
	refusals, err := feedText(t, p, client, isFile, formatRows("interval_start,wh,duration_s,outage_s", values...))
	return client.readings, errors.Is(errors.Join(append(refusals, err)...), errCumulative)
}

func makeRegister(firstWh, stepWh int64, count int) (valuesWh []int64) {
	for index := range int64(count) {
		valuesWh = append(valuesWh, firstWh+stepWh*index)
	}
	return valuesWh
}

func TestRegisterIsNotTakenForReadings(t *testing.T) {
	for name, test := range map[string]struct {
		valuesWh   []int64
		isOnlyFile bool
	}{
		"rising":          {valuesWh: makeRegister(120_000, 412, 6)},
		"one value":       {valuesWh: []int64{120_000}},
		"idle":            {valuesWh: makeRegister(120_000, 0, 6)},
		"net export":      {valuesWh: makeRegister(-120_000, -412, 6)},
		"failed read":     {valuesWh: []int64{120_000, 120_412, 0, 121_236}},
		"busy interval":   {valuesWh: []int64{120_000, 120_412, 123_162, 123_574}},
		"from zero":       {makeRegister(0, 412, 8), true},
		"reset every day": {append(makeRegister(0, 412, 96), makeRegister(0, 412, 96)...), true},
	} {
		for _, isFile := range []bool{true, test.isOnlyFile} {
			if readings, isRefused := feedValues(t, Process{}, isFile, test.valuesWh); readings != nil || !isRefused {
				t.Errorf("%s, file %t: readings are %v, expected a refusal of all", name, isFile, readings)
			}
			readings, _ := feedValues(t, Process{IsNotCumulative: true}, isFile, test.valuesWh)
			if len(readings) != len(test.valuesWh) {
				t.Errorf("%s, file %t: readings with the flag are %v, expected all", name, isFile, readings)
			}
		}
	}
}

func TestRegisterInAnyColumnRefusesItsFile(t *testing.T) {
	for _, header := range []string{"interval_start,import_kwh,export_kwh", "interval_start,kwh,kvarh"} {
		p, client := Process{Config: meter.Config{MeasuresReactive: strings.Contains(header, "varh")}}, &fakeRecorder{}
		_, err := feedText(t, p, client, true, formatRows(header, "0.4,30.1", "0.2,30.1", "0.3,30.4"))
		if !errors.Is(err, errCumulative) || client.readings != nil {
			t.Errorf("%s: readings are %v with error %v, expected a refusal of all", header, client.readings, err)
		}
	}
}

func TestLoadOfAnySizeIsRecorded(t *testing.T) {
	for _, test := range []struct {
		maxReadingWh int64
		valuesWh     []int64
	}{
		{valuesWh: []int64{300, 300, 250_000, 300, -250_000, 0}},
		{valuesWh: []int64{120_000, 119_000, 119_100, 119_200, 118_000}},
		{valuesWh: []int64{2750, 2752, 2752, 2760}},
		{valuesWh: makeRegister(100, 100, 13)},
		{maxReadingWh: meter.MaxReadingWh, valuesWh: []int64{250_000, 250_000, 250_000}},
	} {
		for _, isFile := range []bool{false, true} {
			p := Process{Config: meter.Config{MaxReadingWh: test.maxReadingWh}}
			if readings, _ := feedValues(t, p, isFile, test.valuesWh); len(readings) != len(test.valuesWh) {
				t.Errorf("%v, file %t: readings are %v, expected all", test.valuesWh, isFile, readings)
			}
		}
	}
}

func TestSolarMorningIsNoRegister(t *testing.T) {
	var rows []string
	for index, exportWh := range append(make([]int64, 12), makeRegister(19, 165, 20)...) {
		importWh := 0
		if exportWh == 0 {
			importWh = 80 + 30*(index%2)
		}
		rows = append(rows, fmt.Sprint(importWh, ",", exportWh))
	}
	client := &fakeRecorder{}
	_, err := feedText(t, Process{}, client, true, formatRows("interval_start,import_wh,export_wh", rows...))
	if err != nil || len(client.readings) != len(rows) {
		t.Errorf("%d readings with error %v, expected %d", len(client.readings), err, len(rows))
	}
}

func TestReactiveRegisterOfLinesStaysRefused(t *testing.T) {
	p, client := Process{Config: meter.Config{MeasuresReactive: true}}, &fakeRecorder{}
	text := formatRows("interval_start,wh,varh,duration_s,outage_s",
		"412,120000,900,0", "380,120000,900,0", "420,120040,900,0")
	if _, err := feedText(t, p, client, false, text); err != nil || len(client.readings) != 3 {
		t.Fatalf("%d readings with error %v, expected 3", len(client.readings), err)
	}
	for _, reading := range client.readings {
		if reading.Varh != nil {
			t.Errorf("interval %d has %d varh, expected no reactive energy", reading.Interval, *reading.Varh)
		}
	}
}
