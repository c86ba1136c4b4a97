package export

// After a failed fsync, ext4 marks the pages clean: they stay readable, and a later fsync
// succeeds without writing them. So a row is durable only once it has been written and
// synced by the same process.

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/go-json-experiment/json"

	"fogsum.example/fogsum/internal/platform/atomicfile"
)

// errLostPages reports NUL bytes in a day file, which pages that never reached the disk leave.
var errLostPages = errors.New("the file has NUL bytes in place of rows")

// dayFile is the part of os.File that recoverRows uses.
type dayFile interface {
	io.ReaderAt
	io.WriterAt
	Truncate(size int64) error
	Sync() error
}

// recoverRows returns the rows of file and its new size, and makes them durable. The first
// syncedSize bytes already are. It removes a last line that a crash left incomplete.
func recoverRows(file dayFile, syncedSize int64) (rows rowSet, size int64, err error) {
	rows, reader := rowSet{}, bufio.NewReader(io.NewSectionReader(file, 0, math.MaxInt64))
	for lineNumber := 1; ; lineNumber++ {
		line, err := reader.ReadBytes('\n')
		if bytes.IndexByte(line, 0) >= 0 {
			return nil, 0, errLostPages
		} else if errors.Is(err, io.EOF) {
			break
		}
		var key struct {
			Neighborhood string `json:"neighborhood"`
			Interval     uint32 `json:"interval"`
		}
		if err == nil {
			err = json.Unmarshal(line, &key)
		}
		if err != nil {
			return nil, 0, fmt.Errorf("line %d: %w; delete that line and %s to fetch the row again",
				lineNumber, err, checkpointName)
		}
		rows.add(key.Neighborhood, key.Interval)
		size += int64(len(line))
	}
	if syncedSize > size {
		syncedSize = 0 // It is the size of a file that the user has replaced.
	}
	_, err = io.Copy(io.NewOffsetWriter(file, syncedSize), io.NewSectionReader(file, syncedSize, size-syncedSize))
	return rows, size, errors.Join(err, file.Truncate(size), file.Sync())
}

// removeLostLines replaces the file at path by one without the lines that have a NUL byte.
func removeLostLines(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return atomicfile.Stream(path, dayFileMode, func(output io.Writer) error {
		reader, writer := bufio.NewReader(file), bufio.NewWriter(output)
		for {
			line, err := reader.ReadBytes('\n')
			if errors.Is(err, io.EOF) {
				return writer.Flush()
			} else if err != nil {
				return err
			}
			if bytes.IndexByte(line, 0) < 0 {
				_, _ = writer.Write(line) // Flush reports the error.
			}
		}
	})
}
