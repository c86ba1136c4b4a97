package meterinput

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/meter"
)

func newReactiveProcess() Process { return Process{Config: meter.Config{MeasuresReactive: true}} }

// makeReactiveEvents is makeP1Events with -900 varh in each interval.
func makeReactiveEvents() []p1Event {
	events := makeP1Events(10 * time.Second)
	for index := range events {
		seconds := int64(events[index].elapsed.Seconds())
		events[index].ImportVarh, events[index].ExportVarh = []int64{400 + seconds, 0}, []int64{8000 + 2*seconds, 0}
	}
	return events
}

func TestReactiveRegisterFaultCostsOnlyTheReactiveEnergy(t *testing.T) {
	const all = "0:1800/-900 1:1800/-900 2:1800/-900 3:1800/-900"
	removeRegisters := func(e *p1Event) { e.ImportVarh, e.ExportVarh = nil, nil }
	for name, test := range map[string]struct {
		fromMinute, toMinute float64
		changeEvent          func(*p1Event)
		readings, refusal    string
	}{
		"no fault":     {readings: all},
		"no registers": {-1, 99, removeRegisters, "0:1800 1:1800 2:1800 3:1800", "lacks the registers 3.8"},
		"one direction": {
			-1, 99, func(e *p1Event) { e.ExportVarh = nil }, "0:1800 1:1800 2:1800 3:1800", "lacks the registers 3.8",
		},
		"absent for a while": {16, 25, removeRegisters, all, "lacks the registers 3.8"},
		"stuck at zero": {
			16, 99, func(e *p1Event) { e.ExportVarh[0] = 0 }, "0:1800/-900 1:1800 2:1800 3:1800", "has not counted",
		},
		"rollover": {
			20, 99, func(e *p1Event) { e.ExportVarh[0] -= 9000 }, "0:1800/-900 1:1800 2:1800/-900 3:1800/-900",
			"reactive energy: a register decreased",
		},
		"spike at a close": {
			30, 30.1, func(e *p1Event) { e.ImportVarh[0] += 90_000 }, "0:1800/-900 1:1800 2:1800 3:1800/-900",
			"not accepted at its start or its close",
		},
	} {
		events := makeReactiveEvents()
		for index := range events {
			if events[index].isBetween(test.fromMinute, test.toMinute) {
				test.changeEvent(&events[index])
			}
		}
		readings, refusals := feedEventsTo(t, newReactiveProcess(), events)
		if readings != test.readings || (test.refusal == "") != (len(refusals) == 0) ||
			!strings.Contains(fmt.Sprint(refusals), test.refusal) {
			t.Errorf("%s: readings are %q and refusals %q, expected %q and %q", name, readings, refusals,
				test.readings, test.refusal)
		}
	}
}

func TestReactiveRegistersAreIgnoredWithoutTheFlag(t *testing.T) {
	readings, refusals := feedEvents(t, makeReactiveEvents())
	if readings != "0:1800 1:1800 2:1800 3:1800" || len(refusals) > 0 {
		t.Errorf("readings are %q and refusals %q, expected only active energy", readings, refusals)
	}
}

func TestStuckReactiveRegisterStaysFaultyAfterARestart(t *testing.T) {
	events, p := makeReactiveEvents(), newReactiveProcess()
	p.Config.Storage = meter.NewMemoryStorage()
	for index := range events {
		if events[index].isBetween(5, 99) {
			events[index].ExportVarh[0] = 0
		}
	}
	feedEventsTo(t, p, events[:60])
	if readings, _ := feedEventsTo(t, p, events[60:]); readings != "1:1800 2:1800 3:1800" {
		t.Errorf("readings are %q, expected no reactive energy", readings)
	}
}

func TestReactiveLinesAndFiles(t *testing.T) {
	const lineHeader = "interval_start,wh,varh,duration_s,outage_s"
	for name, test := range map[string]struct {
		isFile, lacksFlag       bool
		text, readings, problem string
	}{
		"lines": {
			text:     formatRows(lineHeader, "410,-35,900,0", "411,,900,0", "412,1.5,900,0", "413,0,900,0"),
			readings: "0:410/-35 1:411 3:413/0", problem: "varh is not a whole number",
		},
		"line with a register": {
			text:     formatRows(lineHeader, "410,900000,900,0", "411,7,900,0"),
			readings: "0:410 1:411/7", problem: "reactive energy: reading is out of range",
		},
		"row with a spike": {
			isFile: true, text: formatRows("interval_start,wh,varh", "410,-900000", "411,7"),
			readings: "0:410 1:411/7", problem: "reactive energy: reading is out of range",
		},
		"file with a register": {
			isFile: true, text: formatRows("interval_start,wh,varh", "410,249990", "411,250010", "412,250030"),
			problem: "nothing was recorded",
		},
		"lines without varh": {text: formatRows("", "410,900,0", "410,900,0,3600"), problem: "duration is 0s"},
		"header without varh": {
			text: "interval_start,wh,duration_s,outage_s", problem: "header is not " + lineHeader,
		},
		"lines without the flag": {
			lacksFlag: true, text: formatRows("", "410,900,900,0"), problem: "closed_at_s is 0",
		},
		"header without the flag": {lacksFlag: true, text: lineHeader, problem: "only with --reactive"},
		"file with fractions": {
			isFile:   true,
			text:     formatRows("interval_start,kWh,Reactive energy (kVArh)", "0.41,-0.0354", "0.41,", "0.41,-0.0354"),
			readings: "0:410/-35 1:410 2:410/-36",
		},
		"file with directions": {
			isFile: true, text: formatRows("interval_start,wh,export_varh,import_t1_varh,import_t2_varh", "9,50,10,15"),
			readings: "0:9/-25",
		},
		"file without the column": {
			isFile: true, text: formatRows("interval_start,wh", "9"), problem: "one of the columns varh and kvarh",
		},
		"file without the flag": {
			isFile: true, lacksFlag: true, text: formatRows("interval_start,wh,kvarh", "9,1"),
			problem: `column "kvarh": it has reactive energy`,
		},
		"kvarh under varh": {
			isFile: true, text: formatRows("interval_start,wh,varh", "90,0.04", "91,0.05"),
			problem: "name the unit kvarh",
		},
		"rows that differ in varh": {
			isFile: true, text: formatRows("interval_start,wh,varh", "9,1", "9,1") + formatRows("", "9,2"),
			readings: "1:9/1", problem: "neither is used",
		},
	} {
		client, p := &fakeRecorder{}, Process{Config: meter.Config{MeasuresReactive: !test.lacksFlag}}
		refusals, err := feedText(t, p, client, test.isFile, test.text)
		if readings := client.formatReadings(); readings != test.readings ||
			!strings.Contains(fmt.Sprint(refusals, err), test.problem) ||
			(test.problem == "") != (len(refusals) == 0 && err == nil) {
			t.Errorf("%s: readings are %q, refusals %q and error %v, expected %q and %q", name, readings, refusals,
				err, test.readings, test.problem)
		}
	}
}
