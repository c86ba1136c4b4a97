package meterinput

import (
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/meter"
)

func TestResendFromAnyLineRecordsNoRefusedReading(t *testing.T) {
	const rowCount, firstBadIndex, badCount = 20, 5, 8
	for _, exportWh := range []int64{0, 100} {
		truth := listSteadyRows(rowCount, 400+exportWh, exportWh)
		for name, damageRow := range map[string]func(*registerRow){
			"old sample":      func(row *registerRow) { row.wh = truth[1].wh },
			"previous sample": func(row *registerRow) { row.wh = truth[firstBadIndex-2].wh },
			"low import":      func(row *registerRow) { row.wh[0] = 77 },
			"invalid import":  func(row *registerRow) { row.wh[0] = 1<<32 - 1 },
		} {
			rows := slices.Clone(truth)
			for index := range badCount {
				damageRow(&rows[firstBadIndex+index])
			}
			for restartIndex := 1; restartIndex < rowCount; restartIndex++ {
				for resendIndex := range restartIndex {
					actual := feedAcrossRestart(t, rows[:restartIndex], rows[resendIndex:])
					if count := strings.Count(actual, ":"); strings.Count(actual+" ", ":400 ") != count || count < 9 {
						t.Errorf("%s, export %d, lines %d to %d twice: readings are %q, expected at least 9 of 400",
							name, exportWh, resendIndex, restartIndex-1, actual)
					}
				}
			}
		}
	}
}

func TestLateLinesBeforeAFaultAreRecorded(t *testing.T) {
	rows := listSteadyRows(12, 400, 0)
	rows[8].wh[0] = 77
	actual := feedAcrossRestart(t, slices.Concat(rows[:1], rows[4:]), rows[:5])
	if !strings.HasSuffix(actual, "0:400 1:400 2:400 3:400") {
		t.Errorf("readings are %q, expected those of the gap too", actual)
	}
}

// feedAcrossRestart feeds each run as lines to a new process with the same storage, and returns all readings.
func feedAcrossRestart(t *testing.T, runs ...[]registerRow) string {
	t.Helper()
	client, process := &fakeRecorder{}, Process{IsRegister: true}
	process.Config.Storage = meter.NewMemoryStorage()
	for _, run := range runs {
		if _, err := feedText(t, process, client, false, formatRegisterRows(run)); err != nil {
			t.Fatal(err)
		}
	}
	return client.formatReadings()
}
