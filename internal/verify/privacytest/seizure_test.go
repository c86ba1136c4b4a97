package privacytest

// Attacks by an operator that collects meters and reads their storage.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/meter"
)

// rotationInterval is the end of the epoch whose readings the operator targets.
const rotationInterval = targetInterval + 9

// seizure is the recorded traffic of one interval, and the meters that took part in it.
type seizure struct {
	*epoch
	reports     reportSet
	responses   []scheme.Response
	directories map[*device]string
	// formerValues is each meter's storage during the epoch. The test uses it only to
	// recognize deleted values that are still in a file.
	formerValues map[*device][][]byte
}

func listValues(storage meter.Storage) (values [][]byte) {
	for _, key := range storage.List(0, math.MaxUint64) {
		values = append(values, storage.Get(key))
	}
	return values
}

// newSeizure gives each later device a state file.
func (f *fixture) newSeizure() *seizure {
	s := &seizure{directories: map[*device]string{}, formerValues: map[*device][][]byte{}}
	f.equipDevice = func(d *device) {
		s.directories[d] = f.t.TempDir()
		file := schemetest.Must(meter.OpenFileStorage(s.directories[d]))
		f.t.Cleanup(func() { f.requireNoError(file.Close()) })
		d.storage.file = file
	}
	return s
}

// recordEpoch runs an interval of memberCount meters on files, and delivers the next epoch.
func (f *fixture) recordEpoch(memberCount int) *seizure {
	s := f.newSeizure()
	s.epoch = f.startEpoch(f.makeSpec(f.addDevices(memberCount, 0)))
	s.reports = s.collectReports(targetInterval)
	s.responses = s.requestShares(targetInterval, slotset.NewFull(memberCount))
	for _, d := range f.devices {
		s.formerValues[d] = listValues(d.storage)
	}
	next := f.makeSpec(f.listMembers())
	next.Epoch, next.Version, next.IssuedInterval, next.FirstInterval = 2, 2, targetInterval+1, rotationInterval
	f.startEpoch(next)
	return s
}

// runTimersUntil lets time pass until interval begins, while every wall clock stands still.
func (f *fixture) runTimersUntil(interval uint32) {
	f.now.Monotonic = time.Duration(interval-targetInterval-1) * f.deployment.Timing.Interval
	for _, d := range f.devices {
		f.callMeter(d, func(out *meter.Output) error { return d.meter.Tick(f.now, out) })
	}
}

// extractValues returns every present or former value that is in a file of the meter in slot.
func (s *seizure) extractValues(slot int) [][]byte {
	d := s.getDevice(slot)
	var content []byte
	for _, path := range schemetest.Must(filepath.Glob(filepath.Join(s.directories[d], "*"))) {
		content = append(content, schemetest.Must(os.ReadFile(path))...)
	}
	deletedValues := slices.DeleteFunc(slices.Clone(s.formerValues[d]), func(value []byte) bool {
		return !bytes.Contains(content, value)
	})
	return append(listValues(d.storage), deletedValues...)
}

// listSecrets returns the secrets of slot for each of values that ends with its epoch key.
func (s *seizure) listSecrets(slot int, values [][]byte) (list []scheme.MeterSecrets) {
	for _, value := range values {
		key, err := keys.NewPrivate(value[max(len(value)-keys.Size, 0):])
		if err == nil && key.Public() == s.roster.GetEpochKey(slot) {
			list = append(list, scheme.MeterSecrets{
				Slot: slot, Key: key, Center: s.center.Meters[slot], Scale: s.center.Scale,
			})
		}
	}
	return list
}

// decryptWithOwnState tries each value of the meter in slot as its key, its mask and its history.
func (s *seizure) decryptWithOwnState(slot int) *int64 {
	values, all := s.extractValues(slot), slotset.NewFull(len(s.reports))
	for _, secrets := range s.listSecrets(slot, values) {
		state, _, err := s.scheme.SetUpMeter(secrets)
		values = append(values, schemetest.Must(state, err))
	}
	wh, total := s.getDevice(slot).wh, s.decryptSum(targetInterval, all, s.reports, s.responses)
	for _, value := range values {
		if bytes.Contains(value, binary.BigEndian.AppendUint32(nil, uint32(wh))) {
			return &wh
		}
		if zero, err := s.scheme.Encrypt(s.random, value, targetInterval, 0); err == nil {
			reports := maps.Clone(s.reports)
			reports[slot] = contribution{zero, reports[slot].Offsets}
			if reading := subtractSums(total, s.decryptSum(targetInterval, all, reports, s.responses)); reading != nil {
				return reading
			}
		}
	}
	return nil
}

// extractHolderStates returns the pads that the first holderCount holders still have or can derive.
func (s *seizure) extractHolderStates(holderCount int) map[int][]byte {
	states, all := map[int][]byte{}, slotset.NewFull(len(s.reports))
	for _, recorded := range s.responses[:holderCount] {
		slot := s.roster.Committee[recorded.Holder]
		values := s.extractValues(slot)
		for _, secrets := range s.listSecrets(slot, values) {
			values = append(values,
				schemetest.Must(s.scheme.SetUpHolder(secrets, recorded.Holder, s.roster.ListEpochKeys(), nil)))
		}
		for _, value := range values {
			if response, _ := s.scheme.Respond(value, targetInterval, all); bytes.Equal(response, recorded.Value) {
				states[recorded.Holder] = value
			}
		}
	}
	return states
}

func (s *seizure) decryptWithHolderStates(slot int, states map[int][]byte) *int64 {
	set := schemetest.NewSlotRange(slot, slot+1)
	var responses []scheme.Response
	for _, holder := range slices.Sorted(maps.Keys(states)) {
		responses = append(responses, scheme.Response{
			Holder: holder, Value: schemetest.Must(s.scheme.Respond(states[holder], targetInterval, set)),
		})
	}
	return s.decryptSum(targetInterval, set, s.reports, responses)
}

// seizeAllState takes every meter's files 7 days after the end of an epoch. With all server
// keys and recorded traffic, it returns the first reading that it can recover.
func seizeAllState(f *fixture) (*int64, int64) {
	s := f.recordEpoch(6)
	f.runTimersUntil(rotationInterval + deployment.DefaultRetainedIntervals)
	states := s.extractHolderStates(s.roster.Threshold)
	for slot := range s.roster.Members {
		if reading := cmp.Or(s.decryptWithHolderStates(slot, states), s.decryptWithOwnState(slot)); reading != nil {
			return reading, s.getDevice(slot).wh
		}
	}
	return nil, 0
}

// This is the exposure that the threat model states.
func TestThresholdOfHoldersExposesAnEpochUntilItsErasure(t *testing.T) {
	f := newFixture(t, scheme.ElGamal)
	s := f.recordEpoch(70)
	countExposed := func(holderCount int) (count int) {
		states := s.extractHolderStates(holderCount)
		for slot := range s.roster.Members {
			if reading := s.decryptWithHolderStates(slot, states); reading != nil && *reading == s.getDevice(slot).wh {
				count++
			}
		}
		return count
	}
	f.runTimersUntil(rotationInterval + deployment.DefaultRetainedIntervals - 1)
	counts := []int{countExposed(42), countExposed(43)}
	f.runTimersUntil(rotationInterval + deployment.DefaultRetainedIntervals)
	if counts = append(counts, countExposed(43)); !slices.Equal(counts, []int{0, 70, 0}) {
		t.Errorf("42 holders, 43, and 43 after the erasure expose %v readings, expected 0, 70 and 0", counts)
	}
}
