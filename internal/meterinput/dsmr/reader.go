// Package dsmr reads the telegrams of a smart meter's P1 port, as the P1 Companion Standard of DSMR 4 and 5
// defines them, and as other countries have adapted it. Its errors contain no value of a telegram.
package dsmr

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"time"
)

// MaxTelegramSize exceeds a telegram with the longest text message and four M-Bus devices.
const MaxTelegramSize = 16 << 10

const parityBit = 0x80

// ErrInvalid is wrapped by each error after which a Reader can continue.
var ErrInvalid = errors.New("invalid P1 telegram")

// headerPattern matches the identification line. Without the empty line after it, that must start as in IEC 62056-21.
var headerPattern = regexp.MustCompile(`/[^/\r\n]*\r\n\r\n|/[A-Za-z]{3}\d[^/()\r\n]*\r\n`)

// Reader splits a stream into telegrams.
type Reader struct {
	input    *bufio.Reader
	location *time.Location
	// hasSeenEnd is false during the first telegram, whose start the stream may lack.
	hasSeenEnd bool
}

// NewReader returns a reader of input, which may start within a telegram. The meter's clock shows
// the time of location.
func NewReader(input io.Reader, location *time.Location) *Reader {
	return &Reader{input: bufio.NewReaderSize(input, MaxTelegramSize), location: location}
}

// ReadTelegram returns the next telegram as soon as its last line has arrived. It skips
// what precedes the header, and accepts lines that have lost their carriage return.
func (r *Reader) ReadTelegram() (Telegram, error) {
	var text []byte
	for len(text) <= MaxTelegramSize {
		line, err := r.input.ReadSlice('\n')
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) && (len(line) == 0 || !errors.Is(err, io.EOF)) {
			return Telegram{}, err
		}
		line = bytes.TrimRight(stripParity(line), "\r\n")
		checksum, isEnd := bytes.CutPrefix(line, []byte("!"))
		if !isEnd {
			text = append(append(text, line...), "\r\n"...)
			continue
		}
		headers, isFirst := headerPattern.FindAllIndex(text, -1), !r.hasSeenEnd
		if r.hasSeenEnd = true; headers != nil {
			return r.decodeTelegram(append(text, '!'), headers[len(headers)-1][0], string(checksum))
		} else if !isFirst {
			return Telegram{}, fmt.Errorf("%w: it has no header", ErrInvalid)
		}
		text = nil
	}
	return Telegram{}, fmt.Errorf("%w: no end within %d bytes; expected 115,200 baud, 8N1, an inverting cable "+
		"and no encryption",
		ErrInvalid, MaxTelegramSize)
}

// stripParity decodes a line of a meter that sends 7E1, as some of DSMR 4 do. Such a frame is as
// long as one of 8N1, and its parity arrives as bit 7, which a carriage return has set.
func stripParity(line []byte) []byte {
	if !bytes.HasSuffix(line, []byte{'\r' | parityBit, '\n'}) {
		return line
	}
	stripped := make([]byte, len(line))
	for index, character := range line {
		stripped[index] = character &^ parityBit
	}
	return stripped
}

// decodeTelegram decodes the telegram that starts at the slash text[start] or, if the checksum says so, at the one
// before it in that line. A header can contain a slash, and can follow the start of a truncated one.
func (r *Reader) decodeTelegram(text []byte, start int, checksum string) (Telegram, error) {
	if checksum == "" {
		return Telegram{}, fmt.Errorf("%w: it has no checksum, expected DSMR 4 or later", ErrInvalid)
	}
	stated, err := strconv.ParseUint(checksum, 16, 16)
	if err == nil && uint16(stated) != ComputeChecksum(text[start:]) {
		if earlier := bytes.LastIndexAny(text[:start], "/\n"); earlier >= 0 && text[earlier] == '/' {
			start = earlier
		}
	}
	if err != nil || uint16(stated) != ComputeChecksum(text[start:]) {
		return Telegram{}, fmt.Errorf("%w: checksum mismatch, expected CRC-16/ARC", ErrInvalid)
	}
	telegram, err := parseTelegram(string(text[start:]), r.location)
	if err != nil {
		return Telegram{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return telegram, nil
}

// ComputeChecksum returns the CRC-16/ARC of a telegram from its "/" to its "!".
func ComputeChecksum(text []byte) (checksum uint16) {
	const reflectedPolynomial = 0xa001 // x^16 + x^15 + x^2 + 1
	for _, character := range text {
		checksum ^= uint16(character)
		for range 8 {
			checksum = checksum>>1 ^ checksum&1*reflectedPolynomial
		}
	}
	return checksum
}
