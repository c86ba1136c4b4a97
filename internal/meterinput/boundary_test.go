package meterinput

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
	"fogsum.example/fogsum/meter"
)

// faultyRows has a run of bad samples from firstBadIndex to before endIndex. truth has only the home's consumption.
type faultyRows struct {
	truth, rows             []registerRow
	firstBadIndex, endIndex int
}

// drawFaultyRows returns a home with a bad run that rises. If hasJump, a meter with a higher register replaces the
// first one shortly before a low run, or shortly after a high one.
func drawFaultyRows(random *rand.Rand, hasJump bool) faultyRows {
	const rowCount = 36
	c := faultyRows{truth: drawSolarRows(random, rowCount), firstBadIndex: 9 + random.IntN(4)}
	c.rows, c.endIndex = slices.Clone(c.truth), c.firstBadIndex+2+random.IntN(9)
	channel, offsetWh, slopeWh := random.IntN(2), 30_000+random.Int64N(900_000), 1+random.Int64N(900)
	jumpIndex, jumpWh := c.endIndex+1+random.IntN(6), 30_000+random.Int64N(900_000)
	if random.IntN(2) == 0 {
		offsetWh, jumpIndex = -offsetWh, c.firstBadIndex-1-random.IntN(6)
	}
	if random.IntN(4) == 0 {
		jumpWh = max(offsetWh, -offsetWh) // Each run is then a complete explanation.
	}
	for index := range c.rows {
		if hasJump && index >= jumpIndex {
			c.rows[index].wh[channel] += jumpWh
		}
		if index >= c.firstBadIndex && index < c.endIndex {
			c.rows[index].wh[channel] += offsetWh + slopeWh*int64(index-c.firstBadIndex)
		}
	}
	return c
}

// listReadingsFrom returns the readings that end at firstRowIndex or later.
func listReadingsFrom(readings []meter.Reading, firstRowIndex int) []meter.Reading {
	return slices.DeleteFunc(slices.Clone(readings), func(reading meter.Reading) bool {
		return int(reading.Interval-timing.IntervalAt(testStart))+1 < firstRowIndex
	})
}

// Only a file that ends within the run may give wrong readings: see TestEndOfAFileCannotShowABadRunThatRises.
func TestNoBadRunInTwoFilesGivesAWrongReading(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 34))
		c := drawFaultyRows(random, seed%2 == 0)
		end, sharedCount := 3+random.IntN(len(c.rows)-6), random.IntN(4)
		client, _ := recordAcrossRestarts(t, true, c.truth[:end], c.truth[end-sharedCount:])
		if len(client.readings) != len(c.truth)-1 {
			t.Fatalf("seed %d: the readings without a fault are only %s", seed, client.formatReadings())
		}
		runs := [][]registerRow{c.rows[:end], c.rows[end-sharedCount:]}
		client, refusals := recordAcrossRestarts(t, true, runs...)
		checked := client.readings
		if end > c.firstBadIndex && end <= c.endIndex {
			checked = listReadingsFrom(checked, end)
		}
		// The rows between the run and the jump are refused too.
		minCount := len(c.rows) - 1 - (c.endIndex - c.firstBadIndex) - faultReadingCount
		if seed%2 == 0 {
			minCount -= 6 + faultReadingCount
		}
		if err := checkReadings(c.truth, checked); err != nil || len(client.readings) < minCount ||
			len(client.readings)+len(refusals) < len(c.rows)-1 {
			t.Fatalf("seed %d: %v, in %s with %d refusals from %v, expected %d readings", seed, err,
				client.formatReadings(), len(refusals), runs, minCount)
		}
	}
}

// See journal/bug-jump-before-low-run.md.
func TestJumpBeforeALongerLowRunGivesNoWrongReading(t *testing.T) {
	truth := listSteadyRows(17, 412, 0)
	rows := slices.Clone(truth)
	for index := 3; index < len(rows); index++ {
		if rows[index].wh[0] += 900_000; index >= 6 && index < 11 {
			rows[index].wh[0] -= 500_000 + 300*int64(index)
		}
	}
	for _, runs := range [][][]registerRow{{rows}, {rows[:4], rows[4:]}} {
		client, _ := recordAcrossRestarts(t, true, runs...)
		if err := checkReadings(truth, client.readings); err != nil || len(client.readings) < 6 {
			t.Errorf("%d files: %v, in %s", len(runs), err, client.formatReadings())
		}
	}
}

func TestLowRunAfterTheVeryFirstRowGivesNoWrongReading(t *testing.T) {
	truth := listSteadyRows(12, 412, 0)
	rows := slices.Clone(truth)
	for index := 1; index < 5; index++ {
		rows[index].wh[0] /= 10
	}
	if count, _ := feedRegisterRows(t, truth, rows, true); count != 6 {
		t.Errorf("%d readings, expected 6", count)
	}
}

func TestLowSampleAfterAHighRunGivesNoWrongReading(t *testing.T) {
	truth := listSteadyRows(26, 412, 0)
	rows := slices.Clone(truth)
	for index := 5; index < 14; index++ {
		rows[index].wh[0] = 1<<32 - 1
	}
	rows[18].wh[0] -= 3000
	feedRegisterRows(t, truth, rows, true)
}

func TestRowsBetweenTwoSpikesAreRecorded(t *testing.T) {
	truth := listSteadyRows(40, 412, 0)
	rows := slices.Clone(truth)
	for _, index := range []int{5, 6, 30, 31} {
		rows[index].wh[0] += 900_000
	}
	if client, _ := recordAcrossRestarts(t, true, rows[:20], rows[20:]); len(client.readings) != 33 {
		t.Errorf("readings are %s, expected 33", client.formatReadings())
	}
}

// The two true rows before the decrease are the shortest run that explains it.
func TestSmallLowRunAfterALargeLoadGivesNoWrongReading(t *testing.T) {
	truth := listSteadyRows(17, 412, 0)
	for index := range truth {
		truth[index].wh[0] += int64(min(index, 2)) * (20_000 - 412)
	}
	rows := slices.Clone(truth)
	for index := 4; index < 7; index++ {
		rows[index].wh[0] -= 5000
	}
	client, _ := recordAcrossRestarts(t, true, rows[:2], rows[2:6], rows[2:])
	knownbug.Expect(t, "stored-rows-clear-low-run", "is wrong", func() error {
		return checkReadings(truth, client.readings)
	})
}

// interruptingStorage fails one commit.
type interruptingStorage struct {
	meter.MemoryStorage
	// remainingCount is the number of commits before the first failure.
	remainingCount int
}

func (s *interruptingStorage) Commit(changes ...meter.Entry) error {
	if s.remainingCount--; s.remainingCount == -1 {
		return fmt.Errorf("commit of %d changes is interrupted", len(changes))
	}
	return s.MemoryStorage.Commit(changes...)
}

func TestSecondFileThatIsResumedWithinABadRunGivesNoWrongReading(t *testing.T) {
	const end, badCount = 6, 5
	truth := listSteadyRows(18, 412, 0)
	rows := slices.Clone(truth)
	for index := end; index < end+badCount; index++ {
		rows[index].wh[0] *= 10
	}
	for commitCount := end; commitCount < len(rows); commitCount++ {
		client, process := &fakeRecorder{}, Process{IsRegister: true}
		process.Config.Storage = &interruptingStorage{remainingCount: commitCount}
		for index, run := range [][]registerRow{rows[:end], rows[end:], rows[end:]} {
			if _, err := feedText(t, process, client, true, formatRegisterRows(run)); (err != nil) != (index == 1) {
				t.Fatalf("%d commits: run %d has error %v, expected only run 1 to fail", commitCount, index, err)
			}
		}
		if err := checkReadings(truth, client.readings); err != nil || len(client.readings) < 10 {
			t.Errorf("%d commits: %v, in %s", commitCount, err, client.formatReadings())
		}
	}
}

// One home's last rows are ten times too high. The other's meter is replaced, and it starts to charge a car.
func TestEndOfAFileCannotShowABadRunThatRises(t *testing.T) {
	scaled, replaced := listSteadyRows(8, 412, 0), listSteadyRows(8, 412, 0)
	for index := 6; index < 8; index++ {
		scaled[index].wh[0] *= 10
		replaced[index].wh[0] = 9_024_720 + 4120*int64(index-6)
	}
	client, _ := recordAcrossRestarts(t, true, replaced)
	if actual := client.formatReadings(); !slices.Equal(scaled, replaced) ||
		actual != "0:412 1:412 2:412 3:412 4:412 6:4120" {
		t.Errorf("readings are %q, expected equal files and the true reading of the new meter", actual)
	}
}

func TestCheckpointHasOnlyRecentRows(t *testing.T) {
	rows, process := listSteadyRows(storedIntervalCount+20, 412, 0), Process{IsRegister: true}
	process.Config.Storage = meter.NewMemoryStorage()
	_, feedErr := feedText(t, process, &fakeRecorder{}, true, formatRegisterRows(slices.Delete(rows, 50, 60)))
	checkpoint := process.Config.Storage.Get(checkpointKey)
	b, err := decodeCheckpoint(checkpoint)
	if err = errors.Join(feedErr, err); err != nil || len(b.storedRows) != storedIntervalCount-10 {
		t.Errorf("%d rows with error %v, expected %d", len(b.storedRows), err, storedIntervalCount-10)
	}
	for size := range len(b.storedRows) * getStoredRowSize(2) {
		if _, err := decodeCheckpoint(checkpoint[:size]); !errors.Is(err, meter.ErrCorrupt) {
			t.Fatalf("the first %d bytes gave error %v, expected ErrCorrupt", size, err)
		}
	}
}

// See journal/bug-hidden-rows-spare-low-sample.md.
func TestStaleRowsAtTheEndOfAFileAreNoBaseline(t *testing.T) {
	const runEnd, staleIndex = 9, 11
	for isTrueLoad, jumpIndex := range map[bool]int{false: 6, true: runEnd} {
		for staleCount := 1; staleCount <= 3; staleCount++ {
			truth, end := listSteadyRows(18, 412, 0), staleIndex+staleCount
			rows := slices.Clone(truth)
			for index := jumpIndex; index < len(rows); index++ {
				if isTrueLoad {
					truth[index].wh[0] += 20_000 * int64(index-jumpIndex+1)
					rows[index] = truth[index]
				} else if index < runEnd {
					rows[index].wh[0] += 900_000
				}
				if index >= staleIndex && index < end {
					rows[index].wh = truth[jumpIndex-1].wh
				}
			}
			for sharedCount := range 3 {
				for _, firstEnd := range []int{3, runEnd} {
					files := [][]registerRow{rows[:firstEnd], rows[firstEnd:end], rows[end-sharedCount:]}
					client, _ := recordAcrossRestarts(t, true, files...)
					if err := checkReadings(truth, listReadingsFrom(client.readings, end)); err != nil {
						t.Errorf("isTrueLoad %t, %d stale and %d shared rows, second file from row %d: %v", isTrueLoad,
							staleCount, sharedCount, firstEnd, err)
					}
				}
			}
		}
	}
}

func TestLowSampleNearTheEndOfAFileCostsOnlyItsOwnReadings(t *testing.T) {
	truth := listSteadyRows(17, 8000, 0)
	rows := slices.Clone(truth)
	rows[15].wh = truth[4].wh
	if count, _ := feedRegisterRows(t, truth, rows, true); count < len(rows)-1-faultReadingCount {
		t.Errorf("%d readings, expected %d", count, len(rows)-1-faultReadingCount)
	}
}
