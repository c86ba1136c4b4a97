package diagnosis

// A test clears one report. Without probation, a meter could end its quarantine with a correct
// report, or outwait a test, and spoil the next total: every second one.

import "fogsum.example/fogsum/internal/protocol/slotset"

// probationIntervals counts from the last test that any meter of the epoch has failed or ignored.
const probationIntervals = 96

func (s *Session) startProbation(slot int) {
	(*slotset.Set)(&s.record.Probation).Add(slot)
	s.record.ProbationIntervals = probationIntervals
}

// applyProbation makes a meter on probation a suspect, unless report has passed. It counts down by the
// intervals that have reports, so neither a clock nor the previous leader can prolong a probation.
func (s *Session) applyProbation(report Report) {
	r := s.record
	if report.Interval > s.newestInterval {
		if s.newestInterval = report.Interval; r.ProbationIntervals == 0 {
			r.Probation = nil
		} else {
			r.ProbationIntervals = min(r.ProbationIntervals, probationIntervals) - 1
			// All at once, so that the record does not change with each report.
			r.Suspects = slotset.Unite(r.Suspects, slotset.Set(r.Probation).Subtract(r.ListQuarantined()))
		}
	}
	if slotset.Set(r.Probation).Contains(report.Slot) && !r.IsQuarantined(report.Slot) &&
		s.provenIntervals[report.Slot] != report.Interval {
		(*slotset.Set)(&r.Suspects).Add(report.Slot)
	}
}
