// Package reports finds the reports in the datagrams that cross a simulated link.
package reports

import "fogsum.example/fogsum/internal/protocol/wire"

// Carried is a report in a datagram, which its fields alias unless it is in a packed bundle.
type Carried struct {
	// Header names the meter that made the report.
	wire.Header
	wire.Report
	// Relayed is the report with its header and tag if it is in a bundle, and otherwise nil.
	Relayed []byte
}

// List returns the reports in a datagram from a meter: its own, and those that it relays. It
// skips what is malformed. getPayloadSize returns the size of a ciphertext of the meter that a header names.
func List(datagram []byte, getPayloadSize func(wire.Header) int) (reports []Carried) {
	switch header, body, _ := wire.Split(datagram); header.Type {
	case wire.TypeReport:
		if report, err := wire.ParseReport(body); err == nil {
			reports = append(reports, Carried{Header: header, Report: report})
		}
	case wire.TypeAnswer:
		answer, _ := wire.ParseAnswer(body, getPayloadSize(header))
		for _, report := range answer.Reports {
			reports = append(reports, Carried{Header: header, Report: report})
		}
	default:
	}
	for _, e := range ListEntries(datagram, getPayloadSize) {
		header, body, _ := wire.Split(e.Datagram)
		if report, err := wire.ParseReport(body); err == nil && header.Type == wire.TypeReport {
			reports = append(reports, Carried{header, report, e.Datagram})
		}
	}
	return reports
}
