package outcome

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"

	"fogsum.example/fogsum/internal/protocol/partition"
)

const subtotalSize = 4 + 4 + 8

// Subtotal is the part of a published total that has one label.
type Subtotal struct {
	IncludedCount, EnrolledCount uint32
	// TotalWh is zero unless Subtotals.IsReleased.
	TotalWh int64
}

// Subtotals is the split of a published total. It is the zero value in every other outcome, and in
// a neighborhood without labels.
type Subtotals struct {
	partition.Partition
	// Reason is ReasonNone, or says why the total alone was released.
	Reason Reason
	// Values is indexed like Labels.
	Values [partition.MaxLabelCount]Subtotal
	// Signature is separate from that of the outcome, which a client without subtotals verifies as ever.
	// It covers the outcome's signed fields too.
	Signature [ed25519.SignatureSize]byte
}

// IsPresent reports whether the neighborhood had labels, whether or not the subtotals were released.
func (s *Subtotals) IsPresent() bool { return s.Kind != partition.None }

// IsReleased reports whether each of the Values has its TotalWh.
func (s *Subtotals) IsReleased() bool { return s.IsPresent() && s.Reason == ReasonNone }

// validateSubtotals returns an error unless the subtotals, which are present, add up to o.
func (o *Outcome) validateSubtotals() error {
	s := &o.Subtotals
	switch {
	case o.Status != Published:
		return fmt.Errorf("status is %s, expected published for a total with subtotals", o.Status)
	case s.Reason != ReasonNone && (int(s.Reason) >= len(reasons) || s.Reason.Status() != Withheld):
		return fmt.Errorf("reason %q does not apply to subtotals", s.Reason)
	}
	var includedCount, enrolledCount, totalWh int64
	for index, value := range s.Values[:s.CountLabels()] {
		if !s.IsReleased() && value.TotalWh != 0 {
			return fmt.Errorf("label %q has total_wh %d, expected none for reason %s", s.Labels[index], value.TotalWh,
				s.Reason)
		}
		includedCount += int64(value.IncludedCount)
		enrolledCount += int64(value.EnrolledCount)
		totalWh += value.TotalWh
	}
	switch {
	case includedCount != int64(o.ReportedCount) || enrolledCount != int64(o.EnrolledCount):
		return fmt.Errorf("the subtotals include %d of %d meters, expected the total's %d of %d", includedCount,
			enrolledCount, o.ReportedCount, o.EnrolledCount)
	case s.IsReleased() && totalWh != o.TotalWh:
		return fmt.Errorf("the subtotals add up to %d Wh, expected the total's %d Wh", totalWh, o.TotalWh)
	}
	return s.Validate()
}

// appendResult appends the fields that are both stored and signed.
func (s *Subtotals) appendResult(dst []byte) []byte {
	dst = append(s.Append(dst), byte(s.Reason))
	for _, value := range s.Values[:s.CountLabels()] {
		dst = binary.BigEndian.AppendUint32(dst, value.IncludedCount)
		dst = binary.BigEndian.AppendUint32(dst, value.EnrolledCount)
		dst = binary.BigEndian.AppendUint64(dst, uint64(value.TotalWh))
	}
	return dst
}

// cut decodes the result of appendResult and the signature at the start of data, and returns the rest.
func (s *Subtotals) cut(data []byte) (rest []byte, err error) {
	if s.Partition, rest, err = partition.Cut(data); err != nil {
		return nil, err
	}
	if !s.IsPresent() || len(rest) < 1+subtotalSize*s.CountLabels()+len(s.Signature) {
		return nil, errors.New("the stored subtotals are empty or truncated")
	}
	s.Reason, rest = Reason(rest[0]), rest[1:]
	for index := range s.CountLabels() {
		s.Values[index] = Subtotal{
			IncludedCount: binary.BigEndian.Uint32(rest), EnrolledCount: binary.BigEndian.Uint32(rest[4:]),
			TotalWh: int64(binary.BigEndian.Uint64(rest[8:])),
		}
		rest = rest[subtotalSize:]
	}
	return rest[copy(s.Signature[:], rest):], nil
}
