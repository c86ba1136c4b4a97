// Package outcome defines the final result of one neighborhood and interval,
// its stored form and its signature.
//
// An outcome is signed once, before it is committed, and never changes. Reading
// one therefore costs no cryptography.
package outcome

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
)

// The first byte of the stored form.
const (
	plainVersion = 1
	// sectionsVersion appends a byte of section flags, and then each section in the order of its flag.
	// It needs cluster version 5.
	sectionsVersion = 2
)

// The section flags.
const (
	subtotalsSection = 1 << iota
	reactiveSection
	knownSections = subtotalsSection | reactiveSection
)

// EncodedSize is the length in bytes of the stored form of an outcome without sections.
const EncodedSize = 3 + 4 + 4 + 8 + 8 + sha256.Size + ed25519.SignatureSize

// Outcome is a published or withheld total. It is comparable. The API
// also describes a pending or provisional total with an Outcome, which is never stored.
type Outcome struct {
	Neighborhood, Interval uint32
	Status                 Status
	Reason                 Reason
	// IsProvisional marks a withheld total that may still be published. It has no
	// signature, and its Reason may also be ReasonNoRoster or ReasonUntested.
	IsProvisional bool
	// NoSupplyCount is the number of missing meters of a provisional total that have stated a loss of supply.
	// IsSupplyOutage means that they alone put it below its floor. Both are advisory, and never signed or stored.
	IsSupplyOutage bool
	NoSupplyCount  uint32
	// ReportedCount is the size of the frozen set, or else of the leader's last count.
	ReportedCount, EnrolledCount uint32
	// TotalWh and IncludedHash are zero unless the total is published.
	TotalWh      int64
	IncludedHash [sha256.Size]byte
	// SettledUnixMs is the center's clock at the proposal. It is not signed, so
	// that every proposal of the same result has the same signature.
	SettledUnixMs int64
	Signature     [ed25519.SignatureSize]byte
	Subtotals     Subtotals
	Reactive      Reactive
}

// IncludedCount returns the number of readings in TotalWh.
func (o *Outcome) IncludedCount() uint32 {
	if o.Status != Published {
		return 0
	}
	return o.ReportedCount
}

// IsFinal reports whether o is signed, and will never change.
func (o *Outcome) IsFinal() bool { return o.Status != Pending && !o.IsProvisional }

// Validate returns an error unless o is final and consistent.
func (o *Outcome) Validate() error {
	switch {
	case o.Status != Published && o.Status != Withheld:
		return fmt.Errorf("status is %s, expected published or withheld", o.Status)
	case o.IsProvisional:
		return errors.New("the total is provisional, expected a final one")
	case int(o.Reason) >= len(reasons) || o.Reason.Status() != o.Status:
		return fmt.Errorf("reason %q does not apply to status %s", o.Reason, o.Status)
	case o.Status == Withheld && o.TotalWh != 0:
		return fmt.Errorf("total_wh is %d, expected none for status withheld", o.TotalWh)
	case o.Status == Withheld && o.Reactive.IsPresent:
		return fmt.Errorf("total_varh is %d, expected none for status withheld", o.Reactive.TotalVarh)
	case o.Subtotals.IsPresent():
		return o.validateSubtotals()
	}
	return nil
}

// Append appends the stored form of o to dst. It omits Neighborhood and
// Interval, which belong in the record's key.
func (o *Outcome) Append(dst []byte) []byte {
	if !o.Subtotals.IsPresent() && !o.Reactive.IsPresent {
		return o.appendPlainFields(append(dst, plainVersion))
	}
	dst = append(o.appendPlainFields(append(dst, sectionsVersion)), 0)
	flagsIndex := len(dst) - 1
	if o.Subtotals.IsPresent() {
		dst[flagsIndex] |= subtotalsSection
		dst = append(o.Subtotals.appendResult(dst), o.Subtotals.Signature[:]...)
	}
	if o.Reactive.IsPresent {
		dst[flagsIndex] |= reactiveSection
		dst = append(o.Reactive.appendResult(dst), o.Reactive.Signature[:]...)
	}
	return dst
}

func (o *Outcome) appendPlainFields(dst []byte) []byte {
	dst = o.appendResult(dst)
	dst = binary.BigEndian.AppendUint64(dst, uint64(o.SettledUnixMs))
	return append(dst, o.Signature[:]...)
}

// appendResult appends the fields that are both stored and signed.
func (o *Outcome) appendResult(dst []byte) []byte {
	dst = append(dst, byte(o.Status), byte(o.Reason))
	dst = binary.BigEndian.AppendUint32(dst, o.ReportedCount)
	dst = binary.BigEndian.AppendUint32(dst, o.EnrolledCount)
	dst = binary.BigEndian.AppendUint64(dst, uint64(o.TotalWh))
	return append(dst, o.IncludedHash[:]...)
}

// Parse decodes the outcome at the start of data. It allocates only for the labels of subtotals.
func Parse(neighborhood, interval uint32, data []byte) (parsed Outcome, err error) {
	_, err = parsed.Cut(neighborhood, interval, data)
	return parsed, err
}

// Cut sets o as Parse does, and returns the rest of data.
func (o *Outcome) Cut(neighborhood, interval uint32, data []byte) (rest []byte, err error) {
	if len(data) < EncodedSize {
		return nil, fmt.Errorf("stored outcome has %d bytes, expected at least %d", len(data), EncodedSize)
	}
	*o = Outcome{
		Neighborhood:  neighborhood,
		Interval:      interval,
		Status:        Status(data[1]),
		Reason:        Reason(data[2]),
		ReportedCount: binary.BigEndian.Uint32(data[3:]),
		EnrolledCount: binary.BigEndian.Uint32(data[7:]),
		TotalWh:       int64(binary.BigEndian.Uint64(data[11:])),
		IncludedHash:  [sha256.Size]byte(data[19:]),
		SettledUnixMs: int64(binary.BigEndian.Uint64(data[51:])),
		Signature:     [ed25519.SignatureSize]byte(data[59:]),
	}
	switch rest = data[EncodedSize:]; {
	case data[0] == plainVersion:
	case data[0] != sectionsVersion:
		return nil, fmt.Errorf("stored outcome has version %d, expected at most %d", data[0], sectionsVersion)
	default:
		if rest, err = o.cutSections(rest); err != nil {
			return nil, err
		}
	}
	return rest, o.Validate()
}

// cutSections decodes the section flags and the sections at the start of data, and returns the rest.
func (o *Outcome) cutSections(data []byte) (rest []byte, err error) {
	if len(data) == 0 || data[0] == 0 || data[0]&^knownSections != 0 {
		return nil, fmt.Errorf("stored outcome has the section flags %.1x, expected 01 to %02x", data, knownSections)
	}
	if rest = data[1:]; data[0]&subtotalsSection != 0 {
		rest, err = o.Subtotals.cut(rest)
	}
	if err == nil && data[0]&reactiveSection != 0 {
		rest, err = o.Reactive.cut(rest)
	}
	return rest, err
}
