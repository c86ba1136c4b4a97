package diagnosis

// Invariant: offsets replace the stored ones only if this session has tested them. The record,
// which any leader may have written, can only ask for that test.

import (
	"bytes"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

// SelectOffsets returns the share offsets to aggregate for slot, given those that the fog has stored.
func (s *Session) SelectOffsets(slot int, stored []byte) []byte {
	if offsets, found := s.testedOffsets[slot]; found {
		return offsets
	}
	return stored
}

// IsExcluded reports whether the meter in slot counts as missing until it passes a test: it is
// quarantined, or the session has yet to replace its stale offsets.
func (s *Session) IsExcluded(slot int) bool {
	_, isReplaced := s.testedOffsets[slot]
	return s.record.IsQuarantined(slot) || slotset.Set(s.record.StaleOffsets).Contains(slot) && !isReplaced
}

// ListExcluded returns the slots for which IsExcluded is true.
func (s *Session) ListExcluded() (excluded slotset.Set) {
	for slot := range slotset.Unite(s.record.ListQuarantined(), s.record.StaleOffsets).All() {
		if s.IsExcluded(slot) {
			excluded.Add(slot)
		}
	}
	return excluded
}

// recordOffsets follows a test that report has passed with offsets.
func (s *Session) recordOffsets(report Report, offsets []byte) {
	if bytes.Equal(offsets, report.Offsets) {
		delete(s.testedOffsets, report.Slot)
		removeSlot(report.Slot, &s.record.StaleOffsets)
	} else {
		s.testedOffsets[report.Slot] = offsets
		(*slotset.Set)(&s.record.StaleOffsets).Add(report.Slot)
	}
}
