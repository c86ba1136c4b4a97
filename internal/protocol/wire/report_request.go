package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	// ReportRequestSize is the length in bytes of a unicast ReportRequest.
	ReportRequestSize = intervalSize + 2
	spacingSize       = 4
)

// ReportRequest asks meters to send their Report for Interval to the sender.
type ReportRequest struct {
	Interval uint32
	// Generation is that of an Ack.
	Generation uint8
	// ExpectsReading asks a meter without a report to send NoReport. In any case it sends
	// the report once it has one.
	ExpectsReading bool
	// Slots and Spacing are present only in a multicast request. The meter with the
	// nth slot, from 0, answers n times Spacing after the request.
	Slots   slotset.Set
	Spacing time.Duration
}

// Append appends the encoded body to dst.
func (r ReportRequest) Append(dst []byte) []byte {
	dst = appendFlag(append(binary.BigEndian.AppendUint32(dst, r.Interval), r.Generation), r.ExpectsReading)
	if len(r.Slots) > 0 {
		dst = appendSlots(binary.BigEndian.AppendUint32(dst, uint32(min(r.Spacing.Microseconds(), math.MaxUint32))),
			r.Slots)
	}
	return dst
}

// FindDelay returns the time from a multicast request until slot answers it.
func (r ReportRequest) FindDelay(slot int) (delay time.Duration, found bool) {
	for listed := range r.Slots.All() {
		if listed >= slot {
			return delay, listed == slot
		}
		delay += r.Spacing
	}
	return 0, false
}

// ParseReportRequest decodes a body of TypeReportRequest.
func ParseReportRequest(body []byte) (request ReportRequest, err error) {
	if err := checkMinimumSize(TypeReportRequest, body, ReportRequestSize); err != nil {
		return ReportRequest{}, err
	}
	request = ReportRequest{Interval: binary.BigEndian.Uint32(body), Generation: body[4], ExpectsReading: body[5] != 0}
	if len(body) == ReportRequestSize {
		return request, nil
	}
	if err := checkMinimumSize(TypeReportRequest, body, ReportRequestSize+spacingSize); err != nil {
		return ReportRequest{}, err
	}
	request.Spacing = time.Duration(binary.BigEndian.Uint32(body[ReportRequestSize:])) * time.Microsecond
	if request.Slots, err = parseSlots(body[ReportRequestSize+spacingSize:]); err == nil && len(request.Slots) == 0 {
		err = errors.New("report_request lists no slot")
	}
	return request, err
}

// NoReport answers a ReportRequest for which the meter has no report.
type NoReport struct {
	Interval uint32
	// AwaitsRoster means that the meter has the reading, and encrypts it after its sync.
	AwaitsRoster bool
}

// Append appends the encoded body to dst.
func (n NoReport) Append(dst []byte) []byte {
	return appendFlag(binary.BigEndian.AppendUint32(dst, n.Interval), n.AwaitsRoster)
}

// ParseNoReport decodes a body of TypeNoReport.
func ParseNoReport(body []byte) (NoReport, error) {
	if err := checkExactSize(TypeNoReport, body, intervalSize+1); err != nil {
		return NoReport{}, err
	}
	return NoReport{Interval: binary.BigEndian.Uint32(body), AwaitsRoster: body[4] != 0}, nil
}
