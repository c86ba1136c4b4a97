package meterinput

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// drawSolarRows returns the registers of a home that imports and exports in each interval.
func drawSolarRows(random *rand.Rand, rowCount int) []registerRow {
	rows := []registerRow{{wh: [2]int64{5e6, 2e6}}}
	for offset := 1; offset < rowCount; offset++ {
		wh := rows[offset-1].wh
		wh = [2]int64{wh[0] + 1 + random.Int64N(500), wh[1] + 1 + random.Int64N(500)}
		rows = append(rows, registerRow{offset, wh})
	}
	return rows
}

// Lines have a gap with a run of bad samples, and the source sends that gap later, with or without a restart.
func TestFaultWithinALateGapGivesNoWrongReading(t *testing.T) {
	const rowCount, firstBadIndex = 30, 8
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 33))
		truth := drawSolarRows(random, rowCount)
		rows, badCount, channel, kind := slices.Clone(truth), 1+random.IntN(10), random.IntN(2), random.IntN(5)
		for index := firstBadIndex; index < firstBadIndex+badCount; index++ {
			rows[index].wh[channel] = []int64{
				0, truth[firstBadIndex-3].wh[channel], truth[firstBadIndex].wh[channel] + 1<<14,
				truth[index].wh[channel] + 100_000, 1<<32 - 1,
			}[kind]
		}
		gapStart, gapEnd := 2+random.IntN(firstBadIndex-2), firstBadIndex+badCount+random.IntN(5)
		// The late lines may include the samples on each side of the gap.
		runs := [][]registerRow{
			slices.Concat(rows[:gapStart+1], rows[gapEnd:]), rows[gapStart+random.IntN(2) : gapEnd+random.IntN(2)],
		}
		if random.IntN(2) == 0 {
			runs = [][]registerRow{slices.Concat(runs...)}
		}
		client, _ := recordAcrossRestarts(t, false, runs...)
		minCount := rowCount - 3 - badCount - faultReadingCount
		if err := checkReadings(truth, client.readings); err != nil || len(client.readings) < minCount {
			t.Fatalf("seed %d: %v, in %s from %v, expected %d readings", seed, err, client.formatReadings(), runs,
				minCount)
		}
	}
}

// No file has both the start and the end of the offset, and the register rises on each side of its start.
func TestOffsetAcrossTwoFilesGivesNoWrongReading(t *testing.T) {
	const rowCount, firstBadIndex, badCount = 24, 8, 8
	for channel := range 2 {
		truth := listSteadyRows(rowCount, 400, 100)
		rows := slices.Clone(truth)
		for index := range badCount {
			rows[firstBadIndex+index].wh[channel] += 100_000
		}
		for end := 2; end < rowCount-1; end++ {
			client, _ := recordAcrossRestarts(t, true, rows[:end], rows[end:])
			err := checkReadings(truth, client.readings)
			if err != nil || len(client.readings) < rowCount-badCount-faultReadingCount {
				t.Errorf("channel %d, second file from row %d: %v, in %s", channel, end, err, client.formatReadings())
			}
		}
	}
}

func TestEnergyOfAGapConfirmsNoOffset(t *testing.T) {
	truth := listSteadyRows(13, 1100, 0)
	rows := slices.Clone(truth)
	for index := 4; index < len(rows); index++ {
		rows[index].wh[0] += 20_000
	}
	if count, _ := feedRegisterRows(t, truth, slices.Delete(rows, 5, 10), true); count != 5 {
		t.Errorf("%d readings, expected 5", count)
	}
}

func TestFaultAfterAGapKeepsItsLowerBound(t *testing.T) {
	truth := listSteadyRows(17, 400, 900)
	rows := slices.Clone(truth)
	for _, index := range []int{3, 4, 5, 6, 7, 8, 12} {
		rows[index].wh[1] = 0
	}
	feedRegisterRows(t, truth, slices.Concat(rows[:3], rows[9:], rows[3:9]), false)
}

// Four rows have a misplaced decimal point, so they still rise.
func TestBadRunAtTheStartOfASecondFileGivesNoWrongReading(t *testing.T) {
	const rowCount, firstBadIndex, badCount = 17, 6, 4
	for _, factor := range []float64{0.1, 10} {
		truth := listSteadyRows(rowCount, 412, 0)
		rows := slices.Clone(truth)
		for index := firstBadIndex; index < firstBadIndex+badCount; index++ {
			rows[index].wh[0] = int64(factor * float64(rows[index].wh[0]))
		}
		for end := 2; end <= firstBadIndex; end++ {
			client, _ := recordAcrossRestarts(t, true, rows[:end], rows[end:])
			err := checkReadings(truth, client.readings)
			if err != nil || len(client.readings) < rowCount-badCount-faultReadingCount {
				t.Errorf("factor %g, second file from row %d: %v, in %s", factor, end, err, client.formatReadings())
			}
		}
	}
}

// checkRunAtBoundary feeds two files that share sharedCount rows. The first ends with badCount of 5 scaled rows.
func checkRunAtBoundary(t *testing.T, factor float64, badCount, sharedCount int) error {
	const rowCount, firstBadIndex, runLength = 18, 6, 5
	truth := listSteadyRows(rowCount, 412, 0)
	rows, end := slices.Clone(truth), firstBadIndex+badCount
	for index := firstBadIndex; index < firstBadIndex+runLength; index++ {
		rows[index].wh[0] = int64(factor * float64(rows[index].wh[0]))
	}
	client, _ := recordAcrossRestarts(t, true, rows[:end], rows[end-sharedCount:])
	if len(client.readings) < rowCount-runLength-faultReadingCount {
		t.Errorf("too few readings: %s", client.formatReadings())
	}
	return checkReadings(truth, client.readings)
}

func TestBadRunAtTheBoundaryOfTwoFilesGivesNoWrongReading(t *testing.T) {
	for _, factor := range []float64{0.1, 10} {
		for _, c := range []struct{ badCount, sharedCount int }{{0, 1}, {1, 0}, {1, 1}} {
			if err := checkRunAtBoundary(t, factor, c.badCount, c.sharedCount); err != nil {
				t.Errorf("factor %g, %+v: %v", factor, c, err)
			}
		}
	}
}

func TestBadRunThatRisesAtTheEndOfAFileGivesNoWrongReading(t *testing.T) {
	knownbug.Expect(t, "bad-run-at-file-boundary", "is wrong", func() error { return checkRunAtBoundary(t, 10, 2, 0) })
}
