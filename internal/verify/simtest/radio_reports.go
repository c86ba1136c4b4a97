package simtest

// This file finds the reports in the datagrams that cross the radio.

import (
	"fogsum.example/fogsum/internal/protocol/wire"
)

// listReports returns the reports in a datagram from a meter, each as a datagram of its own.
func listReports(datagram []byte) [][]byte {
	if header, _, err := wire.Split(datagram); err == nil && header.Type == wire.TypeReport {
		return [][]byte{datagram}
	}
	return nil
}

// findReporter returns the meter that report names, or nil.
func (s *simulation) findReporter(report []byte) (*meterNode, totalID) {
	header, body, err := wire.Split(report)
	if err != nil {
		return nil, totalID{}
	}
	parsed, err := wire.ParseReport(body)
	id := totalID{header.Neighborhood, parsed.Interval}
	for _, r := range s.history.committedRosters[id.neighborhood] {
		if err == nil && r.Epoch == header.Epoch && int(header.Slot) < len(r.Members) {
			return s.history.metersByID[r.Members[header.Slot].ID], id
		}
	}
	return nil, id
}

// observeOwnReports checks the reports of m itself in a datagram that it sends.
func (s *simulation) observeOwnReports(m *meterNode, datagram []byte) {
	for _, report := range listReports(datagram) {
		if reporter, id := s.findReporter(report); reporter == m {
			s.checkReport(m, id, wire.StripTag(report))
		}
	}
}

// recordArrivals notes the reports in a datagram that has reached a running fog node.
func (s *simulation) recordArrivals(datagram []byte) {
	for _, report := range listReports(datagram) {
		if m, id := s.findReporter(report); m != nil {
			if r := m.readings[id.interval]; r != nil && r.arrivedAt == 0 {
				r.arrivedAt = s.now
			}
		}
	}
}
