package simtest

import (
	"bytes"
	"errors"
	"reflect"
	"slices"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/checker"
	"fogsum.example/fogsum/internal/sim/reports"
)

// promiseChecker compares the history with the promises, and fails the simulation at a violation.
type promiseChecker struct{ sim *simulation }

func meetsPrivacyFloor(includedCount, enrolledCount int) bool {
	return includedCount >= checker.CountRequired(enrolledCount)
}

func (s *simulation) checkReport(m *meterNode, carried reports.Carried) {
	id, r := totalID{carried.Neighborhood, carried.Interval}, m.readings[carried.Interval]
	carried.Type = wire.TypeReport
	report := carried.Append(wire.AppendHeader(nil, carried.Header))
	if r.report != nil && !bytes.Equal(r.report, report) {
		s.failf(PrivacyFloor, "%s: %s sent two different reports", id, m.name)
	}
	r.report, r.neighborhood = report, id.neighborhood
}

func (s *simulation) checkShareResponse(m *meterNode, id totalID, value []byte) {
	if decided := s.history.totals[id]; decided == nil || !decided.isFrozen {
		s.failf(PrivacyFloor, "%s: %s sent a share without a committed frozen set", id, m.name)
	}
	if previous := m.responses[id.interval]; previous != nil && !bytes.Equal(previous, value) {
		s.failf(PrivacyFloor, "%s: %s sent two different shares", id, m.name)
	}
	m.responses[id.interval] = value
}

func (pc *promiseChecker) checkFrozenSet(t *total) {
	s := pc.sim
	enrolled := s.history.listEnrolledMeters(t.totalID)
	if !meetsPrivacyFloor(len(t.meters), len(enrolled)) {
		s.failf(PrivacyFloor, "%s: frozen with %d of %d meters", t, len(t.meters), len(enrolled))
	}
	for _, m := range t.meters {
		if !slices.Contains(enrolled, m) {
			s.failf(Exactness, "%s: the frozen set includes %s, which is not enrolled", t, m.name)
		}
	}
}

func (pc *promiseChecker) checkOutcome(t *total) {
	s := pc.sim
	for _, violation := range s.judgeTotal(t.totalID).Violations {
		property := Exactness
		if violation.Kind == checker.BelowPrivacyFloor {
			property = PrivacyFloor
		}
		s.failf(property, "%s: %s", t, violation.Detail)
	}
	pc.checkAddedLatency(t)
	if t.record.Status != outcome.Published {
		pc.checkFinalWithholding(t)
		return
	}
	enrolledCount := len(s.history.listEnrolledMeters(t.totalID))
	if r := t.record; int(r.ReportedCount) != len(t.meters) || int(r.EnrolledCount) != enrolledCount {
		s.failf(Exactness, "%s: published with %d of %d meters, expected %d of %d",
			t, r.ReportedCount, r.EnrolledCount, len(t.meters), enrolledCount)
	}
	if subtotals := &t.record.Subtotals; subtotals.IsReleased() {
		s.counts["subtotals/released"]++
	} else if subtotals.IsPresent() {
		s.counts["subtotals/withheld"]++
	}
	if t.record.Reactive.IsPresent {
		s.counts["reactive_totals"]++
	}
	if len(t.record.FaultyHolders) > 0 && !s.hasFaultyParticipant() {
		s.failf(Exactness, "%s: the correct holders %v are named as faulty", t, t.record.FaultyHolders)
	}
}

func (s *simulation) hasFaultyParticipant() bool {
	return s.network.interceptDatagram != nil || s.network.interceptExchange != nil
}

// scheduleChecks starts the checks that are due at a time, and not after an event.
func (pc *promiseChecker) scheduleChecks() {
	pc.scheduleReads()
	pc.scheduleDeadlineChecks(pc.sim.getFirstRosterInterval())
}

// scheduleReads acts as an API client: a read that passes the read barrier must
// return every outcome that was committed before the read began.
func (pc *promiseChecker) scheduleReads() {
	s := pc.sim
	s.scheduleAfter(drawDuration(s.random, s.Timing.Cutoff), func() {
		pc.scheduleReads()
		if c := drawElement(s.random, s.centers...); c.isReady() {
			pc.readOutcomes(c, func() { s.counts["center_reads"]++ })
		}
	})
}

// readOutcomes checks the outcomes that c serves, and then calls done. It does
// neither if the read barrier fails, or c lacks a segment.
func (pc *promiseChecker) readOutcomes(c *centerNode, done func()) {
	s := pc.sim
	var expected []*ledger.Record
	for _, id := range s.listTotalIDs(s.getOpenInterval()) {
		if s.history.isSettled(id) && !s.history.totals[id].isLost {
			expected = append(expected, s.history.totals[id].record)
		}
	}
	c.raft.ReadBarrier(func(err error) {
		if err != nil {
			return
		}
		for _, record := range expected {
			actual, err := ledger.ReadRecord(c.getReader(), record.Neighborhood, record.Interval)
			if s.SealsHistory && errors.Is(err, ledger.ErrSegmentUnavailable) {
				s.counts["segments/refused_reads"]++
				return
			} else if !reflect.DeepEqual(requireValue(actual, err), record) {
				s.failf(Finality, "%s serves the outcome %+v, expected %+v", c.name, actual, record)
			} else if s.SealsHistory && !c.checkMeterList(record) {
				return
			}
		}
		done()
	})
	c.flushOutput()
}
