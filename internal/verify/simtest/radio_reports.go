package simtest

// This file finds the reports in the datagrams that cross the radio.

import (
	"slices"

	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// carriedReport is a report, with the header that names its meter.
type carriedReport struct {
	wire.Header
	wire.Report
}

// findHeaderRoster returns the latest roster of the epoch that header names, or nil.
func (s *simulation) findHeaderRoster(header wire.Header) *roster.Roster {
	for _, r := range slices.Backward(s.history.committedRosters[header.Neighborhood]) {
		if r.Epoch == header.Epoch && int(header.Slot) < len(r.Members) {
			return r
		}
	}
	return nil
}

// parseAnswer returns an empty answer if body is malformed.
func (s *simulation) parseAnswer(header wire.Header, body []byte) wire.Answer {
	payloadSize, sizes := 0, s.history.payloadSizes
	if r := s.findHeaderRoster(header); r != nil {
		if sizes[r] == 0 {
			sizes[r] = requireValue(schemes.NewEpoch(r.SchemeParams(s.deployment))).Sizes().Report
		}
		payloadSize = sizes[r]
	}
	answer, _ := wire.ParseAnswer(body, payloadSize)
	return answer
}

// listReports returns the reports in a datagram from a meter: its own, and those that it relays.
func (s *simulation) listReports(datagram []byte) (reports []carriedReport) {
	header, body, _ := wire.ParseHeader(datagram)
	if !wire.IsLinkLocal(datagram) {
		header, body, _ = wire.Split(datagram)
	}
	var relayed wire.Bundle
	switch header.Type {
	case wire.TypeReport:
		if report, err := wire.ParseReport(body); err == nil {
			reports = append(reports, carriedReport{header, report})
		}
	case wire.TypeAnswer:
		answer := s.parseAnswer(header, body)
		for _, report := range answer.Reports {
			reports = append(reports, carriedReport{header, report})
		}
		relayed = answer.Relayed
	case wire.TypeHandoff:
		handoff, _ := wire.ParseHandoff(body)
		relayed = handoff.Reports
	default:
	}
	for report := range relayed.All() {
		reports = append(reports, s.listReports(report)...)
	}
	return reports
}

// findReporter returns the meter that report names, or nil.
func (s *simulation) findReporter(report carriedReport) *meterNode {
	if r := s.findHeaderRoster(report.Header); r != nil {
		return s.history.metersByID[r.Members[report.Slot].ID]
	}
	return nil
}

// observeOwnReports checks the reports of m itself in a datagram that it sends.
func (s *simulation) observeOwnReports(m *meterNode, datagram []byte) {
	for _, report := range s.listReports(datagram) {
		if s.findReporter(report) == m {
			s.checkReport(m, report)
		}
	}
}

// recordArrivals notes the reports in a datagram that has reached a running fog node.
func (s *simulation) recordArrivals(datagram []byte) {
	for _, report := range s.listReports(datagram) {
		if m := s.findReporter(report); m != nil {
			if r := m.readings[report.Interval]; r != nil && r.arrivedAt == 0 {
				r.arrivedAt = s.now
			}
		}
	}
}
