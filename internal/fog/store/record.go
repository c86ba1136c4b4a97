// Package store holds a fog node's replicated records in memory, and makes them
// durable in an append-only log. Records have one encoding, on disk and between
// replicas.
package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
)

// Kind is the type of a record. Tables are copied in ascending order of Kind,
// so a replica has a meter's share offsets before it has the meter's report.
//
// It is encoded in one byte. Two leave TableKey without padding, so maps hash it as one word.
type Kind uint16

// The kinds of record.
const (
	KindOffsets Kind = iota + 1
	KindAddress
	KindReport
	// kindMarkers occurs only in logs of formats 1 and 2, and is dropped when they are read.
	kindMarkers
	// KindFrozenSet has the included set of a total in slot 0.
	KindFrozenSet
	// KindCertificateKey has a public signing key of the center in slot 0.
	KindCertificateKey
	// KindPause marks a meter that may send nothing until its reading of the interval.
	KindPause
	// KindNoSupply marks a meter that has stated a loss of supply for the interval. It needs cluster version 5.
	KindNoSupply
	kindCount
)

// IsPerTotal reports whether records of this kind are obsolete once their interval is settled.
func (k Kind) IsPerTotal() bool {
	return k == KindReport || k == KindFrozenSet || k == KindPause || k == KindNoSupply
}

const (
	recordHeaderSize = 11
	// slotLowOffset is the index of the slot's low byte in a header.
	slotLowOffset = 8
	// maxSlotCount and maxValueSize bound the memory that one record can claim.
	maxSlotCount = 1 << 14
	maxValueSize = 1 << 11
)

// TableKey identifies a table within a neighborhood.
type TableKey struct {
	Kind  Kind
	Epoch uint16
	// Interval is that of the total if Kind.IsPerTotal. Otherwise it distinguishes epochs that have one number.
	Interval uint32
}

// CompareTableKeys orders tables by kind, epoch and interval.
func CompareTableKeys(a, b TableKey) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Interval, b.Interval))
}

// Record is the value of one meter in one table.
type Record struct {
	TableKey
	Slot  int
	Value []byte
}

// Append appends the record's encoding to dst: kind (1 byte), epoch (2),
// interval (4), slot (2), value length (2) and value. Integers are big-endian.
func (r Record) Append(dst []byte) []byte {
	dst = append(dst, byte(r.Kind))
	dst = binary.BigEndian.AppendUint16(dst, r.Epoch)
	dst = binary.BigEndian.AppendUint32(dst, r.Interval)
	dst = binary.BigEndian.AppendUint16(dst, uint16(r.Slot))
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(r.Value)))
	return append(dst, r.Value...)
}

// parseRecord decodes the first record of data. The record's Value aliases data.
func parseRecord(data []byte) (record Record, rest []byte, err error) {
	if len(data) < recordHeaderSize {
		return Record{}, nil, fmt.Errorf("record header has %d bytes, expected %d", len(data), recordHeaderSize)
	}
	record.Kind = Kind(data[0])
	record.Epoch = binary.BigEndian.Uint16(data[1:])
	record.Interval = binary.BigEndian.Uint32(data[3:])
	record.Slot = int(binary.BigEndian.Uint16(data[7:]))
	valueSize := getValueSize(data)
	data = data[recordHeaderSize:]
	switch {
	case record.Kind < KindOffsets || record.Kind >= kindCount:
		return Record{}, nil, fmt.Errorf("unknown record kind %d", record.Kind)
	case record.Slot >= maxSlotCount:
		return Record{}, nil, fmt.Errorf("record slot is %d, expected under %d", record.Slot, maxSlotCount)
	case valueSize == 0 || valueSize > min(len(data), maxValueSize):
		return Record{}, nil, fmt.Errorf("record value length is %d, expected 1 to %d",
			valueSize, min(len(data), maxValueSize))
	}
	record.Value = data[:valueSize]
	return record, data[valueSize:], nil
}

// ForEachRecord passes each record of a concatenation to put, until the first error.
func ForEachRecord(records []byte, put func(Record) (changed bool, err error)) error {
	for len(records) > 0 {
		record, rest, err := parseRecord(records)
		if err != nil {
			return err
		}
		if _, err := put(record); err != nil {
			return err
		}
		records = rest
	}
	return nil
}

// SplitRecords separates the bytes of a concatenation of records that repeat from those that are random. It appends
// the low byte of each record's slot and its value to values, and returns the headers, in which that byte is 0.
func SplitRecords(records, values []byte) (headers, _ []byte, err error) {
	for len(records) > 0 {
		record, rest, err := parseRecord(records)
		if err != nil {
			return nil, nil, err
		}
		headers = append(headers, records[:recordHeaderSize]...)
		headers[len(headers)-recordHeaderSize+slotLowOffset] = 0
		values = append(append(values, records[slotLowOffset]), record.Value...)
		records = rest
	}
	return headers, values, nil
}

// JoinRecords reverses SplitRecords, and returns the values that remain. It does not validate the records.
func JoinRecords(headers, values []byte) (records, rest []byte, err error) {
	for header := range slices.Chunk(headers, recordHeaderSize) {
		if len(header) < recordHeaderSize {
			return nil, nil, fmt.Errorf("record header has %d bytes, expected %d", len(header), recordHeaderSize)
		}
		valueSize := getValueSize(header)
		if valueSize >= len(values) {
			return nil, nil, fmt.Errorf("record value length is %d, expected under %d", valueSize, len(values))
		}
		records = append(records, header...)
		records[len(records)-recordHeaderSize+slotLowOffset] = values[0]
		records, values = append(records, values[1:1+valueSize]...), values[1+valueSize:]
	}
	return records, values, nil
}

func getValueSize(header []byte) int { return int(binary.BigEndian.Uint16(header[9:])) }
