package meterinput

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
)

const maxLineSize = 4096

var errLongLine = fmt.Errorf("longer than %d bytes", maxLineSize)

// feedLines records one reading per line of input, until its end. It continues after a bad line.
func (f *feeder) feedLines(ctx context.Context, input io.Reader) error {
	reader := bufio.NewReaderSize(input, maxLineSize)
	for lineNumber := 1; ; lineNumber++ {
		position := fmt.Sprint("line ", lineNumber)
		line, err := readLine(ctx, reader)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, errLongLine):
		case err != nil:
			return fmt.Errorf("%s: %w", position, err)
		case isHeader(line):
			if err := f.checkHeader(line); err != nil {
				return fmt.Errorf("%s: %w", position, err)
			}
		case line != "":
			var s sample
			if s, err = f.parseLine(line); err == nil {
				err = f.recordSample(s, nil)
			}
		}
		if err := f.reportError(position, err); err != nil {
			return err
		}
	}
}

// readLine returns the next line, trimmed. It observes ctx while it blocks.
func readLine(ctx context.Context, reader *bufio.Reader) (string, error) {
	var line string
	result := make(chan error, 1)
	go func() {
		content, isPrefix, err := reader.ReadLine()
		for line = string(content); isPrefix; err = errLongLine {
			_, isPrefix, _ = reader.ReadLine() // The next call gets any error again.
		}
		result <- err
	}()
	select {
	case err := <-result:
		return strings.TrimSpace(strings.TrimPrefix(line, "\ufeff")), err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}
