package simtest

// This file converts the history to the record of `fogsum sim run`, so that one checker judges the totals of both
// simulators. The record omits the acks, because checkFinalAck compares each one with the committed outcome.

import (
	"fmt"
	"time"

	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/sim/checker"
	"fogsum.example/fogsum/internal/sim/record"
)

// permanent is the duration of a fault that does not heal.
const permanent = never / 4

// convertTime returns the time of a record, or nil for an instant that no run reaches.
func convertTime(instant time.Duration) *int64 {
	if instant >= permanent {
		return nil
	}
	return new(instant.Milliseconds())
}

func formatNeighborhoodID(number uint32) string { return fmt.Sprint("n", number) }

// listReadingRecords returns the readings of the meters of id, whose interval has the number offset in the record.
func (h *history) listReadingRecords(id totalID, offset int) (lines []record.Reading) {
	labels, hasReactive := h.indexLabels(id), h.findRoster(id).HasReactive
	for _, m := range h.listEnrolledMeters(id) {
		r := m.readings[id.interval]
		if r == nil {
			continue
		}
		line := record.Reading{
			Neighborhood: formatNeighborhoodID(id.neighborhood), Meter: m.name, Interval: offset, Wh: r.wh,
			AvailableMs: convertTime(r.availableAt), Label: labels[m.name],
		}
		if hasReactive {
			line.Varh = r.varh
		}
		if r.report != nil && r.neighborhood == id.neighborhood {
			line.FirstSentMs = line.AvailableMs
		}
		if r.receiptedAt != 0 {
			line.ReceiptedMs = convertTime(r.receiptedAt)
		}
		lines = append(lines, line)
	}
	return lines
}

// indexLabels returns the label of each meter that is enrolled for id, by name, or nil if it has no subtotals.
func (h *history) indexLabels(id totalID) map[string]string {
	r := h.findRoster(id)
	if r.LabelCount == 0 {
		return nil
	}
	labels := map[string]string{}
	for slot := range r.Enrolled(id.interval).All() {
		labels[r.Members[slot].ID] = r.GetLabel(slot)
	}
	return labels
}

// buildRecord requires that t is settled.
func (t *total) buildRecord(offset int) record.Total {
	line := record.Total{
		Neighborhood: formatNeighborhoodID(t.neighborhood), Interval: offset, ObservedMs: t.settledAt.Milliseconds(),
		Status: t.record.Status.String(), TotalWh: &t.record.TotalWh,
	}
	if t.record.Status != outcome.Published {
		line.Reason = t.record.Reason.String()
		return line
	}
	for _, m := range t.meters {
		line.Included = append(line.Included, m.name)
	}
	if t.record.Reactive.IsPresent {
		line.TotalVarh = &t.record.Reactive.TotalVarh
	}
	if subtotals := &t.record.Subtotals; subtotals.IsReleased() {
		for index, label := range subtotals.ListLabels() {
			line.AddSubtotal(label, subtotals.Values[index].TotalWh)
		}
	}
	return line
}

// judgeTotal returns the checker's result for id, which must be settled.
func (s *simulation) judgeTotal(id totalID) record.Result {
	h, offset := &s.history, int(id.interval)-firstInterval
	enrolled := record.Neighborhood{MeterCount: len(h.listEnrolledMeters(id)), LabelSizes: map[string]int{}}
	for _, label := range h.indexLabels(id) {
		enrolled.LabelSizes[label]++
	}
	return requireValue(checker.CheckTotal(h.listReadingRecords(id, offset), h.totals[id].buildRecord(offset),
		enrolled, (s.getCloseTime(id.interval) + s.Timing.Cutoff).Milliseconds()))
}

// findReadyTime returns the time from which the added latency of id counts, or never. id must be settled.
func (s *simulation) findReadyTime(id totalID) time.Duration {
	if readyMs := s.judgeTotal(id).ReadyMs; readyMs != nil {
		return time.Duration(*readyMs) * time.Millisecond
	}
	return never
}
