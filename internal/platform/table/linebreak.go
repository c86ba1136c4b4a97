package table

import "io"

// lineBreakReader turns CR LF and a lone CR into LF. Spreadsheets and other readers end a
// row at a lone CR, as Excel's "CSV (Macintosh)" writes it, but encoding/csv keeps it as data.
type lineBreakReader struct {
	reader   io.Reader
	lastByte byte
}

func (l *lineBreakReader) Read(buffer []byte) (count int, err error) {
	readCount, err := l.reader.Read(buffer)
	for _, current := range buffer[:readCount] {
		if current != '\n' || l.lastByte != '\r' {
			if buffer[count] = current; current == '\r' {
				buffer[count] = '\n'
			}
			count++
		}
		l.lastByte = current
	}
	return count, err
}
