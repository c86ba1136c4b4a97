package store

import (
	"bytes"
	"testing"
)

// A meter chooses the bytes of its record, so they can be a valid frame.
func TestFrameWithinAPayloadIsNeverReplayed(t *testing.T) {
	payload := append(appendFrame(nil, []byte("inner")), "rest of the batch"...)
	file := appendFrame(appendFrame(nil, []byte("first")), payload)
	if payloads, damaged := splitFrames(file[:len(file)-1]); len(payloads) != 1 || damaged {
		t.Errorf("interrupted write: payloads %q and damaged %t, expected the first only and false", payloads, damaged)
	}
	file[len(file)-1] ^= 1
	if payloads, damaged := splitFrames(appendFrame(file, []byte("last"))); len(payloads) != 2 || !damaged {
		t.Errorf("flipped bit: payloads %q and damaged %t, expected the first, the last and true", payloads, damaged)
	}
}

// The high bytes of a payload length are zero, like those of an unwritten sector.
func TestFlippedBitInTheLastFrameIsDamageAtEveryAlignment(t *testing.T) {
	for paddingSize := range sectorSize {
		file := appendFrame(appendFrame(nil, bytes.Repeat([]byte{1}, paddingSize)), []byte("acked report"))
		file[len(file)-1] ^= 1
		if _, damaged := splitFrames(file); !damaged {
			t.Errorf("frame at offset %d: the flipped bit counts as an interrupted write", frameHeaderSize+paddingSize)
		}
	}
}
