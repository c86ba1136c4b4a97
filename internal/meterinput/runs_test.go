package meterinput

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/meter"
)

// drawRegisterRows returns the registers of a vacant, a solar or an ordinary home, whose car may start to charge.
func drawRegisterRows(random *rand.Rand, rowCount int) []registerRow {
	rows := []registerRow{{wh: [2]int64{100_000 + random.Int64N(9e6), random.Int64N(2) * (1e5 + random.Int64N(1e6))}}}
	kind, chargingOffset := random.IntN(3), random.IntN(2*rowCount)
	for offset := 1; offset < rowCount; offset++ {
		wh := rows[offset-1].wh
		switch {
		case offset >= chargingOffset:
			wh[0] += 5500 + random.Int64N(500)
		case kind == 1 && wh[1] > 0:
			wh[1] += 1 + random.Int64N(1500)
		case kind > 0:
			wh[0] += 1 + random.Int64N(2000)
		}
		rows = append(rows, registerRow{offset, wh})
	}
	return rows
}

// feedRegisterRows fails unless each reading from rows is that of truth, and returns their number.
func feedRegisterRows(t *testing.T, truth, rows []registerRow, isFile bool) (readingCount, refusalCount int) {
	t.Helper()
	client := &fakeRecorder{}
	refusals, err := feedText(t, Process{IsRegister: true}, client, isFile, formatRegisterRows(rows))
	if err = errors.Join(err, checkReadings(truth, client.readings)); err != nil {
		t.Fatalf("isFile %t: %v, in %s from %v", isFile, err, client.formatReadings(), rows)
	}
	return len(client.readings), len(refusals)
}

func checkReadings(truth []registerRow, readings []meter.Reading) (err error) {
	for _, reading := range readings {
		offset := reading.Interval - timing.IntervalAt(testStart)
		if start, end := truth[offset].wh, truth[offset+1].wh; reading.Wh != end[0]-start[0]-(end[1]-start[1]) {
			err = errors.Join(err, fmt.Errorf("reading %d is wrong", offset))
		}
	}
	return err
}

func TestNoRunOfBadSamplesGivesAWrongReading(t *testing.T) {
	const rowCount = 30
	for seed := range uint64(1000) {
		random, isFile := rand.New(rand.NewPCG(seed, 31)), seed%2 == 0
		truth := drawRegisterRows(random, rowCount)
		if count, _ := feedRegisterRows(t, truth, truth, isFile); count != rowCount-1 {
			t.Fatalf("seed %d: %d readings without a fault, expected %d, from %v", seed, count, rowCount-1, truth)
		}
		first, length, channel := 2+random.IntN(10), 2+random.IntN(5), random.IntN(2)
		lowWh, highWh := truth[first-1].wh[channel]/2, truth[rowCount-1].wh[channel]+30_000+random.Int64N(200_000)
		badWh := []int64{0, lowWh, highWh, 1<<32 - 1}[random.IntN(4)]
		// Lines cannot tell a run that rises from a replaced meter: see TestIndistinguishableInputs.
		stepWh := random.Int64N(2) * random.Int64N(900)
		if !isFile || badWh == 0 {
			stepWh = 0
		}
		rows := slices.Clone(truth)
		for index := range length {
			rows[first+index].wh[channel] = badWh + int64(index)*stepWh
		}
		count, refusalCount := feedRegisterRows(t, truth, rows, isFile)
		if count+refusalCount < rowCount-1 || count < rowCount-1-length-faultReadingCount {
			t.Fatalf("seed %d: %d readings and %d refusals from %v", seed, count, refusalCount, rows)
		}
	}
}

func TestRepeatedSpikeDoesNotEndTheReadingsOfAnIdleRegister(t *testing.T) {
	client := &fakeRecorder{}
	text := formatRows("", "100,0,900,0", "110,50,900,0", "120,50,900,0", "130,0,900,0", "140,0,900,0", "150,0,900,0")
	if _, err := feedText(t, Process{IsRegister: true}, client, false, text); err != nil ||
		!strings.HasSuffix(client.formatReadings(), "3:10 4:10") {
		t.Errorf("readings are %q with error %v, expected those after the spike", client.formatReadings(), err)
	}
}

// Each input is also that of an ordinary home, whose reading must be accepted, so no rule can refuse the fault.
func TestIndistinguishableInputs(t *testing.T) {
	for meanings, test := range map[string]struct {
		isRegister bool
		values     []string
		expected   string
	}{
		"a car charges, or the newest sample spikes": {true, []string{"9000,0", "9400,0", "14900,0"}, "0:400 1:5500"},
		"a meter is replaced, or misread twice":      {true, []string{"900120,0", "14210,0", "14900,0"}, "1:690"},
		"a home is vacant, or its logger is frozen":  {true, []string{"9000,0", "9400,0", "9400,0"}, "0:400 1:0"},
		"an idle export has spiked, or an active one is stuck": {
			true, []string{"9000,70", "9400,90", "9800,70", "10200,70"}, "0:380 2:400",
		},
		"an unused export's first sample is bad, or a used one fails from its second": {
			true, []string{"9000,65535", "9400,0", "9800,0"}, "1:400",
		},
		"a factory, or a register's first line": {false, []string{"120000"}, "0:120000"},
	} {
		for index := range test.values {
			test.values[index] += ",900,0"
		}
		client := &fakeRecorder{}
		_, err := feedText(t, Process{IsRegister: test.isRegister}, client, false, formatRows("", test.values...))
		if actual := client.formatReadings(); actual != test.expected || err != nil {
			t.Errorf("%s: readings are %q with error %v, expected %q", meanings, actual, err, test.expected)
		}
	}
}

func TestRegisterIsNotTakenForReadings(t *testing.T) {
	for isFile, expected := range map[bool]string{true: "", false: "0:120000 1:120412"} {
		client := &fakeRecorder{}
		text := formatRows("interval_start,wh,duration_s,outage_s", "120000,900,0", "120412,900,0", "120824,900,0")
		refusals, err := feedText(t, Process{}, client, isFile, text)
		if client.formatReadings() != expected || !errors.Is(errors.Join(append(refusals, err)...), errCumulative) {
			t.Errorf("readings are %q, refusals %v and error %v", client.formatReadings(), refusals, err)
		}
	}
}

func TestBackfillOfALargeGapIsRecorded(t *testing.T) {
	var truth []registerRow
	for offset := range 10 {
		truth = append(truth, registerRow{offset, [2]int64{90_000 + 2750*int64(offset)}})
	}
	if count, _ := feedRegisterRows(t, truth, slices.Concat(truth[:2], truth[9:], truth), false); count != 9 {
		t.Errorf("%d readings, expected 9", count)
	}
}

func TestCheckpointOfVersion1IsRead(t *testing.T) {
	const wh, increaseWh, unknown = "\x00\x00\x00\x00\x00\x00\x01\x00", "\x00\x00\x00\x00\x00\x00\x00\x07",
		"\x80\x00\x00\x00\x00\x00\x00\x00"
	actual, err := decodeCheckpoint([]byte("\x01\x00\x00\x00\x09\x00\x00\x00\x05\x01" +
		strings.Repeat(wh+increaseWh+unknown, 2)))
	expected := slices.Repeat([]register{{256, 7, unknownWh, unknownWh, unknownWh, registerActivity{}}}, 2)
	if err != nil || actual.baselineStatus != (baselineStatus{9, 5, true}) ||
		!slices.Equal(actual.registers, expected) {
		t.Errorf("checkpoint is %v with error %v, expected registers %v", actual, err, expected)
	}
}

func TestCheckpointOfAnEndedSourceIsErasedWithTheReadings(t *testing.T) {
	for name, test := range map[string]struct {
		wallAge, monotonicAge time.Duration
		isErased              bool
	}{
		"live source": {time.Hour, time.Hour, false}, "restart": {48 * time.Hour, 0, true},
		"frozen clock": {0, 48 * time.Hour, true},
	} {
		now := meter.Time{Wall: testStart.Add(time.Hour)}
		process := Process{IsRegister: true, ReadClocks: func() meter.Time { return now }}
		process.Config = meter.Config{Storage: meter.NewMemoryStorage(), Deployment: &meter.Deployment{Timing: timing}}
		storage := process.wrapStorage()
		_, err := feedText(t, process, &fakeRecorder{}, false, formatRows("", "9000,0,900,0", "9412,0,900,0"))
		err = errors.Join(err, storage.Commit(meter.Entry{Key: 1, Purge: true}))
		now = meter.Time{Wall: now.Wall.Add(test.wallAge), Monotonic: test.monotonicAge}
		err = errors.Join(err, storage.Commit(meter.Entry{Key: 2, Purge: true}))
		if isErased := storage.Get(checkpointKey) == nil; isErased != test.isErased || err != nil {
			t.Errorf("%s: isErased is %t with error %v, expected %t", name, isErased, err, test.isErased)
		}
	}
}

func TestRisingLoadOfAFactoryIsNoRegister(t *testing.T) {
	client := &fakeRecorder{}
	text := formatRows("", "120000,900,0", "121000,900,0", "135000,900,0", "150000,900,0")
	if refusals, err := feedText(t, Process{}, client, false, text); len(client.readings) != 4 {
		t.Errorf("readings are %q with refusals %v and error %v", client.formatReadings(), refusals, err)
	}
}

func TestSourceThatRepeatsAnOldSampleGivesNoWrongReading(t *testing.T) {
	var truth []registerRow
	for offset := range 16 {
		truth = append(truth, registerRow{offset, [2]int64{50_000 + 400*int64(offset)}})
	}
	for _, isFile := range []bool{false, true} {
		for age := 2; age <= 5; age++ {
			for length := 1; length <= 6; length++ {
				rows := slices.Clone(truth)
				for index := range length {
					rows[6+index].wh = truth[6-age].wh
				}
				feedRegisterRows(t, truth, rows, isFile)
			}
		}
	}
}

func TestIdleRegisterDoesNotEndTheReadings(t *testing.T) {
	for name, exports := range map[string][]int64{
		"bad first sample": {65535}, "two bad values": {0, 0, 65535000, 16777215},
	} {
		var rows []registerRow
		for offset := range 10 {
			rows = append(rows, registerRow{offset, [2]int64{50_000 + 400*int64(offset)}})
			if offset < len(exports) {
				rows[offset].wh[1] = exports[offset]
			}
		}
		client := &fakeRecorder{}
		if _, err := feedText(t, Process{IsRegister: true}, client, false, formatRegisterRows(rows)); err != nil ||
			!strings.HasSuffix(client.formatReadings(), "6:400 7:400 8:400") {
			t.Errorf("%s: readings are %q with error %v, expected the last three", name, client.formatReadings(), err)
		}
	}
}

// listSteadyRows returns count rows whose registers rise by importWh and exportWh in each interval.
func listSteadyRows(count int, importWh, exportWh int64) (rows []registerRow) {
	for offset := range int64(count) {
		rows = append(rows, registerRow{int(offset), [2]int64{900_000 + importWh*offset, 70_000 + exportWh*offset}})
	}
	return rows
}

func TestFileThatRepeatsAnOldSampleForLongGivesNoWrongReading(t *testing.T) {
	for _, importWh := range []int64{400, 40_000} {
		for staleCount, rowCount := range map[int]int{8: 14, maxFaultyRunLength + 9: 130} {
			truth := listSteadyRows(rowCount, importWh, 0)
			rows := slices.Clone(truth)
			for index := range staleCount {
				rows[6+index].wh = truth[2].wh
			}
			if count, _ := feedRegisterRows(t, truth, rows, true); count < rowCount-staleCount-5 {
				t.Errorf("%d readings from %d rows, of which %d are stale", count, rowCount, staleCount)
			}
		}
	}
}

func TestIdleTariffOfANewMeterDoesNotEndTheReadings(t *testing.T) {
	for _, exportWh := range []int{0, 7, 19, 25} { // A factory test leaves a few Wh.
		values := []string{"540000,610000,19", "540000,610400,19", "540400,610400,19"}
		for index := range 4 {
			values = append(values, fmt.Sprintf("%d,95,%d", 120+400*index, exportWh))
		}
		client := &fakeRecorder{}
		_, err := feedText(t, Process{IsRegister: true}, client, true,
			formatRows("read_at,import_t1_wh,import_t2_wh,export_wh", values...))
		if actual := client.formatReadings(); !strings.HasSuffix(actual, "3:400 4:400 5:400") {
			t.Errorf("export %d: readings are %q with error %v, expected the new meter's", exportWh, actual, err)
		}
	}
}
