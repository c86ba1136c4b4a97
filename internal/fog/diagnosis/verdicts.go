package diagnosis

// Invariant: a verdict is about one report. Only a meter's newest verdict starts or ends its quarantine.

import (
	"bytes"
	"maps"
	"slices"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

// verdicts holds the results of the tests for one interval.
type verdicts struct{ passed, failed slotset.Set }

// failure is a total that did not decrypt.
type failure struct {
	// included has meterCount meters, less those that passed their test under an earlier leader.
	included   slotset.Set
	meterCount int
	// suspected holds the meters that it has made suspects, and unresolved those of included that have
	// not been released since.
	suspected, unresolved slotset.Set
	// isExplained means that one of its reports has failed a test.
	isExplained bool
	// hasWrongResponses means that the holders' responses for it contradict each other.
	hasWrongResponses bool
	// intervalCount is that of the session at the time of the failure.
	intervalCount int
}

// isUnexplained is false if f is nil.
func (f *failure) isUnexplained() bool { return f != nil && !f.isExplained }

// HandleFailure records that the total of included did not decrypt. Call AddReport next.
//
// The meters that were missing may have the same fault, so they are suspects too, unless a
// suspect or a quarantined meter in included already explains the failure.
func (s *Session) HandleFailure(interval uint32, included, enrolled slotset.Set) {
	r, failed := s.record, s.verdicts[interval].failed
	doubted, suspected := slotset.Unite(r.Suspects, r.ListQuarantined()), included
	if !included.Intersects(doubted) {
		suspected = enrolled
	}
	suspected = suspected.Subtract(doubted)
	if restored := s.failures[interval]; restored != nil {
		suspected = slotset.Unite(suspected, restored.suspected)
	}
	s.failures[interval] = &failure{
		included: included, suspected: suspected, unresolved: included, isExplained: included.Intersects(failed),
		intervalCount: s.intervalCount, meterCount: included.Count(),
	}
	s.verdicts[interval] = verdicts{failed: failed}
	r.Suspects, s.verifiedHolders = slotset.Unite(r.Suspects, suspected), nil
	s.recordFailure()
}

// HandlePublication ends the suspicion that the total of interval has caused, because only holders were wrong.
func (s *Session) HandlePublication(interval uint32) {
	published := s.failures[interval]
	if published == nil {
		return
	}
	delete(s.failures, interval)
	cleared := published.suspected
	for _, f := range s.failures {
		f.suspected = slotset.Unite(f.suspected, published.suspected.Intersect(f.unresolved))
		cleared = cleared.Subtract(f.suspected)
	}
	s.record.Suspects = slotset.Set(s.record.Suspects).Subtract(cleared)
	s.recordFailure()
	for slot := range cleared.All() {
		s.removeSubjects(slot, func(*subject) bool { return !s.NeedsTest(slot) })
	}
}

// HasFailedReport reports whether a report in the failed total of interval has failed its test.
func (s *Session) HasFailedReport(interval uint32) bool {
	f := s.failures[interval]
	return f != nil && f.isExplained
}

// ListSuspects returns the meters whose report for interval needs a test before it is sealed into a total.
func (s *Session) ListSuspects(interval uint32) slotset.Set {
	return slotset.Unite(s.record.Suspects, s.ListProbation(interval)).Subtract(s.verdicts[interval].passed)
}

// ListUnproven returns the meters of which one may have caused a failure that no test has explained yet.
func (s *Session) ListUnproven() (unproven slotset.Set) {
	for _, f := range s.failures {
		if f.isUnexplained() {
			unproven = slotset.Unite(unproven, f.unresolved)
		}
	}
	return unproven.Intersect(s.record.Suspects)
}

// IsSearching reports whether a report of a failure that no test has explained yet awaits a pass.
func (s *Session) IsSearching() bool {
	for interval, f := range s.failures {
		if f.isUnexplained() && s.IsTesting(s.ListReachable(f.unresolved), interval) {
			return true
		}
	}
	return false
}

// hasSharedFault reports whether several meters are faulty, so that untested ones may have the same fault.
func (s *Session) hasSharedFault() bool {
	return slotset.Unite(s.ListExcluded(), s.record.Probation, s.record.StaleOffsets).Count() > 1
}

// ListImplicated returns those of ListSuspects against which there is evidence. One faulty meter is none
// against those that were missing from its total.
func (s *Session) ListImplicated(interval uint32) slotset.Set {
	suspects := s.ListSuspects(interval)
	if s.hasSharedFault() {
		return suspects
	}
	implicated := slotset.Unite(s.ListProbation(interval))
	for _, f := range s.failures {
		implicated = slotset.Unite(implicated, f.unresolved)
	}
	for slot := range suspects.All() {
		if m := s.meters[slot]; m != nil && m.ignoredCount > 0 {
			implicated.Add(slot)
		}
	}
	return suspects.Intersect(implicated)
}

// IsReportExcluded reports whether the report of slot for interval counts as missing.
func (s *Session) IsReportExcluded(slot int, interval uint32) bool {
	v := s.verdicts[interval]
	return v.failed.Contains(slot) || s.IsExcluded(slot) && !v.passed.Contains(slot)
}

// ListExcludedReports returns the slots for which IsReportExcluded is true.
func (s *Session) ListExcludedReports(interval uint32) slotset.Set {
	v := s.verdicts[interval]
	return slotset.Unite(v.failed, s.ListExcluded().Subtract(v.passed))
}

// GetRevision returns a number that changes when a verdict changes the result of IsReportExcluded, or clears the
// report of a meter on probation.
func (s *Session) GetRevision() int { return s.revision }

// DiscardSettled frees what only settled totals needed. A meter's newest report can still release it, and the
// reports of an unexplained failure can still show its cause.
func (s *Session) DiscardSettled() {
	isSettled := s.config.IsSettled
	maps.DeleteFunc(s.failures, func(interval uint32, f *failure) bool {
		return isSettled(interval) && s.intervalCount-f.intervalCount > probationIntervals
	})
	s.recordFailure()
	maps.DeleteFunc(s.verdicts, func(interval uint32, _ verdicts) bool {
		return isSettled(interval) && s.failures[interval] == nil
	})
	for slot := range s.subjectSlots.All() {
		s.removeSubjects(slot, func(old *subject) bool {
			if isSettled(old.Interval) && !s.failures[old.Interval].isUnexplained() {
				old.isRequired = false
			}
			return !old.isRequired && old.Interval < s.meters[slot].newestInterval
		})
	}
}

func (s *Session) recordFailedTest(report Report) {
	m, v := s.meters[report.Slot], s.verdicts[report.Interval]
	v.failed.Add(report.Slot)
	s.verdicts[report.Interval] = v
	s.revision++
	if f := s.failures[report.Interval]; f != nil && f.included.Contains(report.Slot) {
		f.isExplained = true
	}
	if report.Interval >= m.judgedInterval {
		m.judgedInterval = report.Interval
		s.quarantineMeter(report.Slot, &s.record.Failed)
	}
	s.startProbation(report.Slot)
}

// recordPassedTest records that report has passed with offsets.
func (s *Session) recordPassedTest(report Report, offsets []byte) {
	r, slot, m := s.record, report.Slot, s.meters[report.Slot]
	if s.IsExcluded(slot) || s.ListProbation(report.Interval).Contains(slot) {
		s.revision++
	}
	if !bytes.Equal(offsets, s.SelectOffsets(slot, report.Offsets)) {
		// Its other reports may have failed only because of the previous offsets, or passed only with them.
		for interval, v := range s.verdicts {
			s.verdicts[interval] = verdicts{v.passed.Subtract(slotset.New(slot)), v.failed.Subtract(slotset.New(slot))}
		}
	}
	s.recordOffsets(report, offsets)
	v := s.verdicts[report.Interval]
	v.passed.Add(slot)
	s.verdicts[report.Interval], m.ignoredCount = v, 0
	if report.Interval >= m.judgedInterval {
		m.judgedInterval = report.Interval
		removeSlot(slot, &r.Failed, &r.Malformed, &r.Unresponsive)
	}
	s.releaseSuspect(report)
}

// releaseSuspect follows a test that report has passed. A report outside the failed totals says nothing of the
// meter's reports in them, so it must not let a meter with an intermittent fault avoid probation.
func (s *Session) releaseSuspect(report Report) {
	slot, own := report.Slot, s.failures[report.Interval]
	isProven := own != nil && own.included.Contains(slot)
	if !isProven && slices.ContainsFunc(s.listSubjects(slot), func(other *subject) bool {
		return other.isScheduled() && s.failures[other.Interval].isUnexplained()
	}) {
		return
	}
	for interval, f := range s.failures {
		// If over a third of the reports are untested, the cause of that is the link or the holders.
		if !isProven && f.isUnexplained() && f.unresolved.Contains(slot) &&
			3*f.included.Subtract(s.verdicts[interval].passed).Count() <= f.meterCount {
			s.startProbation(slot)
		}
		f.unresolved = f.unresolved.Subtract(slotset.New(slot))
	}
	removeSlot(slot, &s.record.Suspects)
	s.removeSubjects(slot, func(*subject) bool { return !s.NeedsTest(slot) })
}
