package meterinput

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
	"fogsum.example/fogsum/meter"
)

func TestRisingSpikeOfAnIdleExportDoesNotEndTheReadings(t *testing.T) {
	const rowCount, minCount = maxFaultyRunLength + 30, 25
	for _, exportWh := range []int64{0, 2e6} {
		truth := listSteadyRows(rowCount, 400, 0)
		for index := range truth {
			truth[index].wh[1] = exportWh
		}
		rows := slices.Clone(truth)
		rows[4].wh[1] += 300
		rows[5].wh[1] += 500
		count, _ := feedRegisterRows(t, truth, rows, true)
		if count < minCount {
			t.Errorf("export %d: %d readings, expected %d", exportWh, count, minCount)
		}
		t.Run(fmt.Sprint("full count with export ", exportWh), func(t *testing.T) {
			knownbug.Expect(t, "ambiguous-rows-refused", "readings, expected", func() error {
				if count < rowCount-4 {
					return fmt.Errorf("%d readings, expected %d", count, rowCount-4)
				}
				return nil
			})
		})
	}
}

// The rise within the spike equals that of a replaced meter, so only the later readings are checked.
func TestNoRisingSpikeInLinesCostsOverADay(t *testing.T) {
	const rowCount, expectedCount = maxFaultyRunLength + 30, 20
	for channel := range 2 {
		for _, spikeWh := range []int64{300, 20_000, 5e6, 4e9} {
			truth := listSteadyRows(rowCount, 400*int64(channel), 400*int64(1-channel))
			rows := slices.Clone(truth)
			rows[4].wh[channel] += spikeWh
			rows[5].wh[channel] += spikeWh + 100
			client, _ := recordAcrossRestarts(t, false, rows[:5], rows[5:50], rows[50:])
			later := slices.DeleteFunc(client.readings, func(reading meter.Reading) bool {
				return reading.Interval <= timing.IntervalAt(testStart)+4
			})
			if err := checkReadings(truth, later); err != nil || len(later) < expectedCount {
				t.Errorf("channel %d, spike %d: %v, in %d readings", channel, spikeWh, err, len(later))
			}
		}
	}
}

func TestNewRegisterThatFailsGivesNoWrongReading(t *testing.T) {
	for riseWh, failedCount := range map[int64]int{900: 6, 4500: 10} {
		truth := listSteadyRows(17, 400, 0)
		for index := range truth {
			truth[index].wh[1] = riseWh * int64(max(0, index-2))
		}
		rows := slices.Clone(truth)
		for index := range failedCount {
			rows[7+index].wh[1] = 0
		}
		feedRegisterRows(t, truth, rows, true)
	}
}

// The file is also that of an export that has risen, and is then stuck at an old value.
func TestRisingSpikeOfAUsedExportCostsOnlyItsOwnReadings(t *testing.T) {
	rows := listSteadyRows(12, 400, 0)
	rows[4].wh[1] += 300
	rows[5].wh[1] += 500
	knownbug.Expect(t, "ambiguous-rows-refused", "^3 readings", func() error {
		if count, _ := feedRegisterRows(t, listSteadyRows(12, 400, 0), rows, true); count < 8 {
			return fmt.Errorf("%d readings, expected 8", count)
		}
		return nil
	})
}

// Version 1 kept the peak of an idle register after its suspicion had ended.
func TestIdleRegisterOfVersion1IsSuspectOnlyAtAFault(t *testing.T) {
	for faultInterval, expected := range map[uint32]bool{5: false, 9: true} {
		data, _ := binary.Append([]byte{1}, binary.BigEndian, baselineStatus{Interval: 9, FaultInterval: faultInterval})
		data, _ = binary.Append(data, binary.BigEndian, []int64{3, unknownWh, 2e6})
		if b, err := decodeCheckpoint(data); err != nil || b.registers[0].isSuspect() != expected {
			t.Errorf("checkpoint is %v with error %v, expected isSuspect %t", b, err, expected)
		}
	}
}

// Each pair of values replaces two samples of an idle register, from its first, second or a later one.
func TestNoTwoBadSamplesOfAnIdleRegisterCostOverADay(t *testing.T) {
	const rowCount, expectedCount = maxFaultyRunLength + 20, 10
	values := []int64{0, 255, 10_007, 20_007, 65_535, 2e6, 2e6 + 300, 1<<32 - 1}
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 34))
		channel, idleWh, first := random.IntN(2), []int64{0, 7, 2e6}[random.IntN(3)], random.IntN(4)
		truth := listSteadyRows(rowCount, 400, 400)
		for index := range truth {
			truth[index].wh[channel] = idleWh
		}
		rows := slices.Clone(truth)
		for index := range 2 {
			rows[first+index].wh[channel] = values[random.IntN(len(values))]
		}
		client, _ := recordAcrossRestarts(t, seed%2 == 0, rows[:50], rows[50:])
		later := slices.DeleteFunc(client.readings, func(reading meter.Reading) bool {
			return reading.Interval <= timing.IntervalAt(testStart)+uint32(first)+1
		})
		if err := checkReadings(truth, later); err != nil || len(later) < expectedCount {
			t.Fatalf("seed %d: %v, in %d readings from %v", seed, err, len(later), rows[:7])
		}
	}
}

func TestUsedRegisterThatIsStuckForDaysGivesNoWrongReading(t *testing.T) {
	const rowCount = 4 * maxFaultyRunLength
	for channel := range 2 {
		for _, stuckWh := range []int64{0, 255, 1<<32 - 1} {
			// With the later start, no day before it is free of faults.
			for _, first := range []int{minRiseCount + 1, 2 * maxFaultyRunLength} {
				truth := listSteadyRows(rowCount, 400, 900)
				rows := slices.Clone(truth)
				for index := range rows {
					if index >= first || first > maxFaultyRunLength && index%50 == 2 {
						rows[index].wh[channel] = stuckWh
					}
				}
				feedRegisterRows(t, truth, rows, false)
			}
		}
	}
}

func TestLongGapEndsNoSuspicion(t *testing.T) {
	const gapEnd = maxFaultyRunLength + 20
	truth := listSteadyRows(gapEnd+12, 400, 900)
	rows := slices.Clone(truth)
	for index := range 8 {
		rows[gapEnd+index].wh[0] = truth[3].wh[0]
	}
	feedRegisterRows(t, truth, slices.Delete(rows, 9, gapEnd), false)
}
