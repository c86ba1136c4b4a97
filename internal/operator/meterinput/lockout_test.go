package meterinput

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

func TestRisingSpikeOfAnIdleExportDoesNotEndTheReadings(t *testing.T) {
	const rowCount = maxFaultyRunLength + 30
	for exportWh, minCount := range map[int64]int{0: rowCount - 4, 2e6: 25} {
		truth := listSteadyRows(rowCount, 400, 0)
		for index := range truth {
			truth[index].wh[1] = exportWh
		}
		rows := slices.Clone(truth)
		rows[4].wh[1] += 300
		rows[5].wh[1] += 500
		if count, _ := feedRegisterRows(t, truth, rows, true); count < minCount {
			t.Errorf("export %d: %d readings, expected %d", exportWh, count, minCount)
		}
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
