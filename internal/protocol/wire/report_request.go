package wire

import "encoding/binary"

// ReportRequestSize is the length in bytes of a ReportRequest.
const ReportRequestSize = sequenceSize + intervalSize + 5

// ReportRequest asks a meter for an Answer at once. One that asks for no report is an echo.
type ReportRequest struct {
	// Sequence is repeated in the Answer. It is never 0.
	Sequence, Interval uint32
	// Generation is that of an Ack.
	Generation uint8
	// OwnCount asks for the meter's reports of that many intervals, from Interval backward.
	OwnCount uint8
	// RelayedCount asks a head for up to that many of the reports that it holds for
	// Interval, from index Cursor on.
	RelayedCount uint8
	Cursor       uint16
}

// IsEcho reports whether r only measures the link and reads the meter's clock.
func (r ReportRequest) IsEcho() bool { return r.OwnCount == 0 && r.RelayedCount == 0 }

// Append appends the encoded body to dst.
func (r ReportRequest) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(dst, r.Sequence), r.Interval)
	return binary.BigEndian.AppendUint16(append(dst, r.Generation, r.OwnCount, r.RelayedCount), r.Cursor)
}

// ParseReportRequest decodes a body of TypeReportRequest.
func ParseReportRequest(body []byte) (ReportRequest, error) {
	if err := checkExactSize(TypeReportRequest, body, ReportRequestSize); err != nil {
		return ReportRequest{}, err
	}
	return ReportRequest{
		Sequence: binary.BigEndian.Uint32(body), Interval: binary.BigEndian.Uint32(body[4:]),
		Generation: body[8], OwnCount: body[9], RelayedCount: body[10], Cursor: binary.BigEndian.Uint16(body[11:]),
	}, nil
}
