package meterinput

// A run of bad samples may span several files, so the checkpoint of a file's last row also has the rows before it.
// See journal/bug-bad-run-at-file-boundary.md.

import (
	"encoding/binary"
	"io"
	"math"
	"slices"
)

const (
	// storedIntervalCount covers the longest run on each side of a decrease, and the samples that bound them.
	storedIntervalCount = 2*maxFaultyRunLength + 3
	// maxStoredRowsSize keeps the checkpoint of a file with many registers within the size of a record.
	maxStoredRowsSize = 16 << 10
)

// storedRows is the latest rows of the files so far. It is encoded as the numbers of rows and of registers in 2 bytes
// each, and then each row's interval in 4 bytes and its registers as float64 values.
type storedRows []storedRow

type storedRow struct {
	interval   uint32
	registerWh []float64
}

func getStoredRowSize(registerCount int) int { return 4 + 8*registerCount }

// prependStoredRows returns checkpoint with the latest of samples, if there are any.
func prependStoredRows(checkpoint []byte, samples []fileSample) []byte {
	if len(samples) == 0 {
		return checkpoint
	}
	last := samples[len(samples)-1]
	maxRowCount := min(storedIntervalCount, maxStoredRowsSize/getStoredRowSize(len(last.channels)))
	samples = samples[max(0, len(samples)-maxRowCount):]
	for len(samples) > 0 && last.Interval-samples[0].Interval >= storedIntervalCount {
		samples = samples[1:] // An older row could outlive the erasure of its reading.
	}
	data := binary.BigEndian.AppendUint16([]byte{rowsCheckpointVersion}, uint16(len(samples)))
	data = binary.BigEndian.AppendUint16(data, uint16(len(last.channels)))
	for _, s := range samples {
		data = binary.BigEndian.AppendUint32(data, s.Interval)
		for _, channel := range s.channels {
			data = binary.BigEndian.AppendUint64(data, math.Float64bits(channel.Wh))
		}
	}
	return append(data, checkpoint...)
}

// decodeStoredRows also returns the rest of data.
func decodeStoredRows(data []byte) (rows storedRows, rest []byte, err error) {
	if len(data) < 4 {
		return nil, nil, io.ErrUnexpectedEOF
	}
	rowSize := getStoredRowSize(int(binary.BigEndian.Uint16(data[2:])))
	size := int64(binary.BigEndian.Uint16(data)) * int64(rowSize)
	if data = data[4:]; int64(len(data)) < size {
		return nil, nil, io.ErrUnexpectedEOF
	}
	for encoded := range slices.Chunk(data[:size], rowSize) {
		row := storedRow{interval: binary.BigEndian.Uint32(encoded)}
		for value := range slices.Chunk(encoded[4:], 8) {
			row.registerWh = append(row.registerWh, math.Float64frombits(binary.BigEndian.Uint64(value)))
		}
		rows = append(rows, row)
	}
	return rows, data[size:], nil
}

// listSamplesBefore returns the rows that precede samples and have the same number of registers.
func (rows storedRows) listSamplesBefore(samples []fileSample) (preceding []fileSample) {
	for _, row := range rows {
		if len(samples) == 0 || row.interval >= samples[0].Interval || len(row.registerWh) != len(samples[0].channels) {
			break
		}
		var s fileSample
		s.Interval, s.channels = row.interval, slices.Clone(samples[0].channels)
		for index, wh := range row.registerWh {
			s.channels[index].Wh = wh
		}
		preceding = append(preceding, s)
	}
	return preceding
}
