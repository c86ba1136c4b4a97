package simtest

// This file has the loss of supply, which unlike a dark radio leaves a meter without readings, and the rules for
// its statements.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// loseSupplyUntil follows the crash of the meter, whose next start knows its cause.
func (m *meterNode) loseSupplyUntil(end time.Duration) {
	m.outages.Add(m.sim.now, end)
	m.hasLostSupply = true
}

// recordOutage follows a start.
func (m *meterNode) recordOutage() {
	if m.hasLostSupply {
		m.hasLostSupply = false
		m.callMachine(func(now meter.Time, output *meter.Output) error {
			return m.machine.RecordOutage(now, m.sim.Timing.IntervalAt(now.Wall), output)
		})
	}
}

// lacksSupply reports whether a loss of supply has cost m the reading of interval.
func (m *meterNode) lacksSupply(interval uint32) bool {
	return m.outages.PreventsReading(m.sim.getCloseTime(interval)-m.clockSkew, m.sim.Timing.Interval)
}

func (m *meterNode) hasSentReport(interval uint32) bool {
	return m.readings[interval] != nil && m.readings[interval].report != nil
}

// checkStatement requires that m has lost supply, and that statement ends at a reading and covers no report.
func (pc *promiseChecker) checkStatement(m *meterNode, statement wire.NoSupply) {
	s := pc.sim
	if s.counts["supply/statements"]++; len(m.outages) == 0 || m.readings[statement.GetEnd()] == nil {
		s.failf(SupplyHints, "%s states %+v without an outage, or without the reading after it", m.name, statement)
	}
	for interval := statement.First; interval < statement.GetEnd(); interval++ {
		if m.hasSentReport(interval) {
			s.failf(SupplyHints, "%s states %+v, and has reported interval %d", m.name, statement, interval)
		}
	}
}

// checkSupplyHint checks the advisory fields of the provisional total of id.
func (pc *promiseChecker) checkSupplyHint(id totalID, record *ledger.Record) {
	s := pc.sim
	stated, enrolledCount := s.history.listMeters(id, record.NoSupply), len(s.history.listEnrolledMeters(id))
	for _, m := range stated {
		if !s.HasForgedStatements && (len(m.outages) == 0 || m.hasSentReport(id.interval)) {
			s.failf(SupplyHints, "%s: the count has %s without supply, but it had no outage or has reported",
				id, m.name)
		}
	}
	expected := meetsPrivacyFloor(enrolledCount, enrolledCount) &&
		!meetsPrivacyFloor(enrolledCount-len(stated), enrolledCount)
	if record.IsSupplyOutage != expected || int(record.NoSupplyCount) != len(stated) {
		s.failf(SupplyHints, "%s: supply_outage is %t and no_supply_count %d, expected %t and %d",
			id, record.IsSupplyOutage, record.NoSupplyCount, expected, len(stated))
	}
}

// findUnstatedOutage returns a provisional total whose count lacks a running meter that has lost its reading with its
// supply.
func (s *simulation) findUnstatedOutage() (totalID, *meterNode) {
	for _, id := range s.listTotalIDs(s.getOpenInterval()) {
		if w := s.history.withholdings[id]; w != nil && s.isWithheldProvisionally(id) {
			stated := s.history.listMeters(id, w.record.NoSupply)
			for _, m := range s.history.listEnrolledMeters(id) {
				if m.lacksSupply(id.interval) && m.isRunning && !slices.Contains(stated, m) {
					return id, m
				}
			}
		}
	}
	return totalID{}, nil
}

// checkStatementsArrive requires that every outage is in the counts within a few intervals. A meter may miss its next
// readings by chance, and a lost disk may take an acknowledged statement with it, so only a plan with
// RequiresStatements is checked.
func (pc *promiseChecker) checkStatementsArrive() {
	s := pc.sim
	for end := s.now + 4*s.Timing.Interval; s.RequiresStatements; s.runUntil(s.now + s.Timing.Cutoff) {
		if id, m := s.findUnstatedOutage(); m == nil {
			return
		} else if s.now >= end {
			s.failf(SupplyHints, "%s: the count lacks the statement of %s, which had no supply", id, m.name)
		}
	}
}
