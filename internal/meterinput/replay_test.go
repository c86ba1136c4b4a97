package meterinput

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/meter"
)

// A source sends a run of bad samples, restarts twice with the meter or without, and each time resumes at any
// earlier sample.
func TestRestartsAndResendsGiveNoWrongReading(t *testing.T) {
	const rowCount, firstBadIndex, netWh = 30, 6, 400
	for seed := range uint64(3000) {
		random, isFile := rand.New(rand.NewPCG(seed, 32)), seed%2 == 0
		exportWh := 100 * random.Int64N(2)
		truth := listSteadyRows(rowCount, netWh+exportWh, exportWh)
		rows, badCount, staleWh := slices.Clone(truth), 1+random.IntN(10), truth[random.IntN(firstBadIndex-2)].wh
		badWh := []int64{staleWh[0], 0, 77, truth[firstBadIndex].wh[0] + 1<<14, 1<<32 - 1}[random.IntN(5)]
		isWholeRow := badWh == staleWh[0] && random.IntN(2) == 0
		for index := range badCount {
			if rows[firstBadIndex+index].wh[0] = badWh; isWholeRow {
				rows[firstBadIndex+index].wh = staleWh
			}
		}
		firstEnd := firstBadIndex + random.IntN(14)
		secondEnd := firstEnd + random.IntN(rowCount-firstEnd)
		runs := [][]registerRow{rows[:firstEnd], rows[random.IntN(firstEnd):secondEnd], rows[random.IntN(secondEnd+1):]}
		if !isFile && random.IntN(2) == 0 {
			runs = [][]registerRow{slices.Concat(runs...)}
		}
		actual, _ := feedAcrossRestarts(t, isFile, runs...)
		if count := strings.Count(actual, ":"); strings.Count(actual+" ", ":400 ") != count ||
			count < rowCount-firstBadIndex-badCount-faultReadingCount {
			t.Fatalf("seed %d: readings are %q, expected 400 for most intervals, from %v", seed, actual, runs)
		}
	}
}

func TestLateSamplesOfAFaultCostOneEvent(t *testing.T) {
	rows := listSteadyRows(12, 400, 0)
	for index := range 4 {
		rows[4+index].wh = rows[0].wh
	}
	actual, refusals := feedAcrossRestarts(t, false, rows[:5], slices.Concat(rows[10:], rows[5:10]))
	count := len(slices.DeleteFunc(refusals, func(err error) bool { return !errors.Is(err, errReplayedFault) }))
	if expected := "0:400 1:400 2:400 10:400"; actual != expected || count != 1 {
		t.Errorf("readings are %q with %d events for the late samples, expected %q and 1", actual, count, expected)
	}
}

func TestLateLinesBeforeAFaultAreRecorded(t *testing.T) {
	rows := listSteadyRows(12, 400, 0)
	rows[8].wh[0] = 77
	actual, _ := feedAcrossRestarts(t, false, slices.Concat(rows[:1], rows[4:]), rows[:5])
	if !strings.HasSuffix(actual, "0:400 1:400 2:400 3:400") {
		t.Errorf("readings are %q, expected those of the gap too", actual)
	}
}

func TestHighRunWithinABackfillGivesNoWrongReading(t *testing.T) {
	truth := listSteadyRows(20, 400, 0)
	rows := slices.Clone(truth)
	for index := range 4 {
		rows[6+index].wh[0] = truth[6].wh[0] + 1<<14
	}
	feedRegisterRows(t, truth, slices.Concat(rows[:3], rows[15:], rows[2:16]), false)
}

// feedAcrossRestarts feeds each run to a new process with the same storage, and returns all readings and refusals.
func feedAcrossRestarts(t *testing.T, isFile bool, runs ...[]registerRow) (readings string, refusals []error) {
	t.Helper()
	client, refusals := recordAcrossRestarts(t, isFile, runs...)
	return client.formatReadings(), refusals
}

func recordAcrossRestarts(t *testing.T, isFile bool, runs ...[]registerRow) (client *fakeRecorder, refusals []error) {
	t.Helper()
	client, process := &fakeRecorder{}, Process{IsRegister: true}
	process.Config.Storage = meter.NewMemoryStorage()
	for _, run := range runs {
		runRefusals, err := feedText(t, process, client, isFile, formatRegisterRows(run))
		if refusals = append(refusals, runRefusals...); err != nil {
			t.Fatal(err)
		}
	}
	return client, refusals
}
