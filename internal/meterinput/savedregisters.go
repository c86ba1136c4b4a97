package meterinput

// The checker's state is stored, so that a restart does not turn a stuck register into zero consumption.
// The record has each register at one moment, from which no reading follows.

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/meter"
)

const (
	// The keys are of a kind that package meter does not use.
	savedRegistersKey         = math.MaxUint64 - 2
	savedReactiveRegistersKey = math.MaxUint64 - 3
	// refreshPeriod bounds the decrease that a restart hides.
	refreshPeriod = 24 * time.Hour
	// minSavePeriod bounds the wear of the flash if a register keeps failing.
	minSavePeriod = time.Minute
)

// savedRegisters is the stored format.
type savedRegisters struct {
	// Meter is the result of formatIdentity.
	Meter      string  `json:"meter"`
	AcceptedWh []int64 `json:"accepted_wh"`
	// FaultyWh has the value of each faulty register, by its index.
	FaultyWh map[int]int64 `json:"faulty_wh,omitempty"`
}

func formatIdentity(a *arrival) string {
	return fmt.Sprintf("%q %q %d %d", a.Model, a.EquipmentID, len(a.ImportWh), len(a.ExportWh))
}

// isContinuedBy reports whether later differs from s only by increases, so that s restores the same verdicts.
func (s *savedRegisters) isContinuedBy(later *savedRegisters) bool {
	return s.Meter == later.Meter && maps.Equal(s.FaultyWh, later.FaultyWh) &&
		slices.EqualFunc(s.AcceptedWh, later.AcceptedWh, func(a, b int64) bool { return a <= b })
}

// registerStore keeps savedRegisters in the meter's storage.
type registerStore struct {
	storage meter.Storage
	key     uint64
	saved   savedRegisters
	// saveDueAt and refreshDueAt are the earliest and the latest time of the next commit, on the raw timer.
	saveDueAt, refreshDueAt time.Duration
}

func (s *registerStore) loadRegisters() error {
	if data := s.storage.Get(s.key); data != nil && json.Unmarshal(data, &s.saved) != nil {
		return fmt.Errorf("%w: the stored P1 registers are malformed; pass --accept-registers", meter.ErrCorrupt)
	}
	return nil
}

// saveRegisters stores the state after latest, if that is due.
func (s *registerStore) saveRegisters(latest *arrival, registers []register) error {
	current := savedRegisters{Meter: formatIdentity(latest), FaultyWh: map[int]int64{}}
	for index, wh := range listRegisters(latest) {
		if current.AcceptedWh = append(current.AcceptedWh, registers[index].acceptedWh); registers[index].isFaulty {
			current.FaultyWh[index] = wh
		}
	}
	isRefresh := latest.readAt >= s.refreshDueAt
	if latest.EquipmentID == "" || !isRefresh && (latest.readAt < s.saveDueAt || s.saved.isContinuedBy(&current)) {
		return nil
	}
	data, err := json.Marshal(current)
	if err == nil {
		// The difference between two records is the home's consumption, so a refresh purges the earlier ones.
		err = s.storage.Commit(meter.Entry{Key: s.key, Value: data, Purge: isRefresh})
	}
	if err != nil {
		return fmt.Errorf("%w: save the P1 registers: %w", meter.ErrStorage, err)
	}
	if s.saved = current; isRefresh {
		s.refreshDueAt = latest.readAt + refreshPeriod
	} else {
		s.saveDueAt = latest.readAt + minSavePeriod
	}
	return nil
}
