// Package compression shrinks the envelopes of one stream between two fog nodes. A heartbeat repeats nearly all of
// its predecessor, so the envelopes share one DEFLATE stream. The values of records are ciphertexts, which would
// only cost time there, and the low bytes of their slots would interrupt its matches. Both travel beside it.
// See journal/backhaul.md.
//
// The stream has each envelope's size as a varint, and then the envelope, in which an Append has only the headers of
// its records. Envelope.Deflated ends at a sync flush, without the bytes of syncMarker, as in RFC 7692.
package compression

import (
	"bufio"
	"bytes"
	"compress/flate"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"

	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	// Each level up to this one shortens a leader's envelopes. Higher ones save under 0.2%, for more time.
	level = 6
	// syncMarker ends every sync flush.
	syncMarker = "\x00\x00\xff\xff"
	// maxUnreadSize is the input that a reader may leave for the next envelope: the end of a block, and the flush.
	maxUnreadSize = 16
)

// Encoder belongs to the sending end of one stream. The zero Encoder is ready for use.
type Encoder struct {
	output bytes.Buffer
	writer *flate.Writer
}

// Encode returns the envelope to send in place of envelope, which it modifies. After an error the stream must end.
func (e *Encoder) Encode(envelope *rpc.Envelope) (_ *rpc.Envelope, err error) {
	encoded := &rpc.Envelope{}
	for _, message := range envelope.Messages {
		if batch := message.GetAppend(); batch != nil {
			batch.Records, encoded.RecordValues, err = store.SplitRecords(batch.Records, encoded.RecordValues)
			if err != nil {
				return nil, err
			}
		}
	}
	if e.writer == nil {
		e.writer, _ = flate.NewWriter(&e.output, level) // Only an invalid level fails.
	}
	if _, err := protodelim.MarshalTo(e.writer, envelope); err != nil {
		return nil, err
	}
	_ = e.writer.Flush() // A bytes.Buffer takes every write.
	encoded.Deflated, e.output = bytes.TrimSuffix(e.output.Bytes(), []byte(syncMarker)), bytes.Buffer{}
	return encoded, nil
}

// Decoder belongs to the receiving end of one stream.
type Decoder struct {
	// MaxSize bounds the bytes that one envelope inflates to.
	MaxSize int64

	input  bytes.Buffer
	reader *bufio.Reader
}

// Decode returns the original of received, which is received itself if it is not compressed. After an error the
// stream must end.
func (d *Decoder) Decode(received *rpc.Envelope) (*rpc.Envelope, error) {
	if len(received.Deflated) == 0 {
		return received, nil
	}
	envelope, err := d.inflate(received.Deflated)
	if err != nil {
		return nil, fmt.Errorf("inflate envelope: %w", err)
	}
	values := received.RecordValues
	for _, message := range envelope.Messages {
		if batch := message.GetAppend(); batch != nil {
			if batch.Records, values, err = store.JoinRecords(batch.Records, values); err != nil {
				return nil, err
			}
		}
	}
	if len(values) > 0 {
		return nil, fmt.Errorf("record_values has %d bytes that belong to no record", len(values))
	}
	return envelope, nil
}

func (d *Decoder) inflate(deflated []byte) (*rpc.Envelope, error) {
	if d.input.Len() > maxUnreadSize {
		return nil, fmt.Errorf("%d bytes follow the previous envelope", d.input.Len())
	}
	d.input = *bytes.NewBuffer(slices.Concat(d.input.Bytes(), deflated, []byte(syncMarker)))
	if d.reader == nil {
		d.reader = bufio.NewReader(flate.NewReader(&d.input))
	}
	envelope := &rpc.Envelope{}
	return envelope, protodelim.UnmarshalOptions{MaxSize: d.MaxSize}.UnmarshalFrom(d.reader, envelope)
}
