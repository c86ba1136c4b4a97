package diagnosis

// A test clears one report. Without probation, a meter could end its quarantine with a correct
// report, or outwait a test, and spoil the next total: every second one.

import "fogsum.example/fogsum/internal/protocol/slotset"

// probationIntervals counts from the last test that a meter has failed or ignored. The record has only the
// longest remainder, which a new leader applies to every meter on probation.
const probationIntervals = 96

func (s *Session) startProbation(slot int) {
	s.newProbation.Add(slot)
	s.AdoptProbation(slot)
}

// TakeNewProbation returns the meters whose probation has started since the last call, except by AdoptProbation.
func (s *Session) TakeNewProbation() (slots slotset.Set) {
	slots, s.newProbation = s.newProbation, nil
	return slots
}

// AdoptProbation starts the probation of the meter in slot.
func (s *Session) AdoptProbation(slot int) {
	(*slotset.Set)(&s.record.Probation).Add(slot)
	s.record.ProbationIntervals, s.ensureMeter(slot).probationCount = probationIntervals, probationIntervals
}

// advanceProbation makes the meters on probation suspects if interval is new. It counts down by the
// intervals that have reports, so neither a clock nor the previous leader can prolong a probation.
func (s *Session) advanceProbation(interval uint32) {
	if interval <= s.newestInterval {
		return
	}
	r := s.record
	s.newestInterval, s.intervalCount, r.ProbationIntervals = interval, s.intervalCount+1, 0
	for slot := range slotset.Set(r.Probation).All() {
		if m := s.meters[slot]; m.probationCount == 0 {
			removeSlot(slot, &r.Probation)
			(*slotset.Set)(&r.EndedProbation).Add(slot)
			r.EndedProbationBefore = max(r.EndedProbationBefore, interval)
		} else {
			m.probationCount--
			r.ProbationIntervals = max(r.ProbationIntervals, m.probationCount)
		}
	}
	// All at once, so that the record does not change with each report.
	r.Suspects = slotset.Unite(r.Suspects, slotset.Set(r.Probation).Subtract(r.ListQuarantined()))
}

// ListProbation returns the meters that were on probation at interval, or have been since.
func (s *Session) ListProbation(interval uint32) slotset.Set {
	if interval < s.record.EndedProbationBefore {
		return slotset.Unite(s.record.Probation, s.record.EndedProbation)
	}
	return s.record.Probation
}

// DiscardEndedProbation forgets the ended probations if all of their intervals are below settledBefore.
func (s *Session) DiscardEndedProbation(settledBefore uint32) {
	if s.record.EndedProbationBefore <= settledBefore {
		s.record.EndedProbation, s.record.EndedProbationBefore = nil, 0
	}
}
