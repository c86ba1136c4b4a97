package meterinput

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/meter"
)

// registerRow is the import and export at the close that is offset intervals after testStart.
type registerRow struct {
	offset int
	wh     [2]int64
}

func formatRegisterRows(rows []registerRow) string {
	var text strings.Builder
	text.WriteString("read_at,import_wh,export_wh,duration_s,outage_s\n")
	for _, row := range rows {
		readAt := testStart.Add(time.Duration(row.offset) * timing.Interval)
		fmt.Fprintf(&text, "%s,%d,%d,900,0\n", readAt.Format(time.RFC3339), row.wh[0], row.wh[1])
	}
	return text.String()
}

// injectFault damages or repeats the row at index. A value between its neighbors is no fault
// that a source can detect, and neither is a spike of plausible size in the newest sample.
func injectFault(random *rand.Rand, rows []registerRow, index int, isNextKnown bool) []registerRow {
	channel := random.IntN(2)
	faulty, previousWh, nextWh := rows[index], rows[index-1].wh[channel], rows[index+1].wh[channel]
	spikeWh := nextWh + maxUnconfirmedWh + 1 + random.Int64N(300_000)
	if isNextKnown && random.IntN(2) == 0 {
		spikeWh = nextWh + 1 + random.Int64N(500)
	}
	badValues := []int64{0, -1 - random.Int64N(1e9), previousWh - 1 - random.Int64N(500), spikeWh}
	faulty.wh[channel] = badValues[random.IntN(len(badValues))]
	rows = slices.Clone(rows)
	switch random.IntN(5) {
	case 0: // a conflicting repeat of any size
		faulty.wh[channel] = max(0, rows[index].wh[channel]+random.Int64N(2000)-1000)
		return slices.Insert(rows, index+1, faulty)
	case 1: // a right value with an earlier time
		rows[index].offset -= 1 + random.IntN(5)
	case 2:
		return slices.Insert(rows, index+random.IntN(2), faulty)
	default:
		rows[index] = faulty
	}
	return rows
}

func TestNoSingleBadSampleGivesAWrongReading(t *testing.T) {
	const rowCount, maxLostCount = 12, 4
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 20))
		truth := []registerRow{{wh: [2]int64{1000 + random.Int64N(200_000), 1000 + random.Int64N(20_000)}}}
		for offset := 1; offset < rowCount; offset++ {
			last := truth[offset-1].wh
			truth = append(truth, registerRow{offset, [2]int64{
				last[0] + 1 + random.Int64N(2000), last[1] + random.Int64N(2)*random.Int64N(1500),
			}})
		}
		isFile, restartIndex := seed%2 == 0, random.IntN(2*rowCount)
		rows := injectFault(random, truth, 1+random.IntN(rowCount-2), isFile && restartIndex >= rowCount)
		runs := [][]registerRow{rows}
		// The source sends up to three samples again. The first run must have a valid reading: a
		// file without one is an error, and leaves the second run nothing to compare with.
		if restartIndex >= 3 && restartIndex < rowCount {
			runs = [][]registerRow{rows[:restartIndex+1], rows[max(0, restartIndex+1-random.IntN(4)):]}
		}
		client, process := &fakeRecorder{}, Process{IsRegister: true}
		process.Config.Storage = meter.NewMemoryStorage()
		for _, run := range runs {
			// A short file may have no valid reading at all, which is an error.
			if _, err := feedText(t, process, client, isFile, formatRegisterRows(run)); err != nil &&
				(!isFile || len(run) > 4) {
				t.Fatalf("seed %d: the meter stopped: %v", seed, err)
			}
		}
		for _, reading := range client.readings {
			offset := int(reading.Interval) - int(timing.IntervalAt(testStart))
			if offset < 0 || reading.Wh != truth[offset+1].wh[0]-truth[offset].wh[0]-
				(truth[offset+1].wh[1]-truth[offset].wh[1]) {
				t.Fatalf("seed %d: reading %d is wrong in %s, from %v", seed, offset, client.formatReadings(), runs)
			}
		}
		if len(client.readings) < rowCount-1-maxLostCount {
			t.Fatalf("seed %d: the readings are only %s, from %v", seed, client.formatReadings(), runs)
		}
	}
}

// countingStorage counts commits, and fails them once isFailing is set.
type countingStorage struct {
	meter.MemoryStorage
	commitCount int
	isFailing   bool
}

func (s *countingStorage) Commit(changes ...meter.Entry) error {
	if s.commitCount++; s.isFailing {
		return fmt.Errorf("commit %d failed", s.commitCount)
	}
	return s.MemoryStorage.Commit(changes...)
}

// committingRecorder commits each new reading, as a meter does.
type committingRecorder struct {
	fakeRecorder
	storage meter.Storage
}

func (r *committingRecorder) Record(reading meter.Reading) error {
	count := len(r.readings)
	if err := r.fakeRecorder.Record(reading); err != nil || len(r.readings) == count {
		return err
	}
	return r.storage.Commit(meter.Entry{Key: 1, Value: []byte{byte(count)}})
}

func TestCheckpointCostsNoFurtherCommit(t *testing.T) {
	rows := []registerRow{
		{0, [2]int64{900}}, {1, [2]int64{950}}, {2, [2]int64{0}}, {3, [2]int64{70}}, {4, [2]int64{90}},
	}
	storage, process := &countingStorage{}, Process{IsRegister: true}
	process.Config = meter.Config{Storage: storage, Deployment: &meter.Deployment{Timing: timing}}
	client := &committingRecorder{storage: process.wrapStorage()}
	for range 2 {
		if _, err := feedText(t, process, client, true, formatRegisterRows(rows)); err != nil ||
			storage.commitCount != len(rows) {
			t.Errorf("%d commits with error %v, expected one for each new row", storage.commitCount, err)
		}
	}
	storage.isFailing = true
	if _, err := feedText(t, process, client, false, formatRegisterRows([]registerRow{{offset: 5}})); !isStopped(err) {
		t.Errorf("a failed checkpoint gave error %v, expected ErrStorage", err)
	}
}

func TestSuspicionOfAnIdleExportRegister(t *testing.T) {
	const invalidWh = 1<<32 - 1
	for expected, rows := range map[string][]registerRow{
		// A replaced meter, and later a missing sample
		"0:412 2:412 5:412": {
			{0, [2]int64{5000, 7000}}, {1, [2]int64{5512, 7100}}, {2, [2]int64{400, 0}}, {3, [2]int64{812, 0}},
			{5, [2]int64{1636, 0}}, {6, [2]int64{2048, 0}},
		},
		// A large register that has been idle since the first sample, and then reads 0
		"0:400": {{0, [2]int64{5000, 2e6}}, {1, [2]int64{5400, 2e6}}, {2, [2]int64{5800}}, {3, [2]int64{6500}}},
		// A failed first read
		"1:412": {{0, [2]int64{5000, 0}}, {1, [2]int64{5412, 700_000}}, {2, [2]int64{5824, 700_000}}},
		// A run of invalid values in a register that has never risen
		"0:412": {
			{0, [2]int64{5000, 7000}}, {1, [2]int64{5412, 7000}}, {2, [2]int64{5824, invalidWh}},
			{3, [2]int64{6236, invalidWh}},
		},
	} {
		client := &fakeRecorder{}
		_, err := feedText(t, Process{IsRegister: true}, client, false, formatRegisterRows(rows))
		if actual := client.formatReadings(); actual != expected {
			t.Errorf("readings are %q with error %v, expected %q", actual, err, expected)
		}
	}
}
