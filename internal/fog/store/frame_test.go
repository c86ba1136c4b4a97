package store

import (
	"bytes"
	"fmt"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

// A meter chooses the bytes of its record, so they can be a valid frame.
func readAllFrames(file []byte) (payloads [][]byte, damaged bool) {
	_, damaged, err := readFrames(bytes.NewReader(file), int64(len(file)), func(payload []byte) {
		payloads = append(payloads, bytes.Clone(payload))
	})
	return payloads, schemetest.Must(damaged, err)
}

func TestFrameWithinAPayloadIsNeverReplayed(t *testing.T) {
	payload := append(appendFrame(nil, []byte("inner")), "rest of the batch"...)
	file := appendFrame(appendFrame(nil, []byte("first")), payload)
	if payloads, damaged := readAllFrames(file[:len(file)-1]); len(payloads) != 1 || damaged {
		t.Errorf("interrupted write: payloads %q and damaged %t, expected the first only and false", payloads, damaged)
	}
	file[len(file)-1] ^= 1
	if payloads, damaged := readAllFrames(appendFrame(file, []byte("last"))); len(payloads) != 2 || !damaged {
		t.Errorf("flipped bit: payloads %q and damaged %t, expected the first, the last and true", payloads, damaged)
	}
}

// visitAlignments calls visit with a file whose last frame starts at each offset
// of a sector. Its payload ends in a byte that one flipped bit makes zero, or in zeros.
func visitAlignments(visit func(file []byte, frameOffset int)) {
	for paddingSize := range sectorSize {
		for _, payload := range []string{"acked report\x01", "acked report\x00\x00\x00"} {
			file := appendFrame(nil, bytes.Repeat([]byte{1}, paddingSize))
			visit(appendFrame(file, []byte(payload)), len(file))
		}
	}
}

func TestFlippedBitInTheLastFrameIsDamageAtEveryAlignment(t *testing.T) {
	visitAlignments(func(file []byte, frameOffset int) {
		for bit := 8 * frameOffset; bit < 8*len(file); bit++ {
			file[bit/8] ^= 1 << (bit % 8)
			if _, damaged := readAllFrames(file); !damaged {
				t.Errorf("frame at offset %d: a flipped bit at offset %d counts as an interrupted write",
					frameOffset, bit/8)
				return
			}
			file[bit/8] ^= 1 << (bit % 8)
		}
	})
}

func TestInterruptedWriteIsNotDamageAtAnyAlignment(t *testing.T) {
	visitAlignments(func(file []byte, frameOffset int) {
		for offset := frameOffset; offset < len(file); offset++ {
			unwritten, sectorStart := bytes.Clone(file), offset/sectorSize*sectorSize
			clear(unwritten[max(frameOffset, sectorStart):min(len(file), sectorStart+sectorSize)])
			for _, interrupted := range [][]byte{file[:offset], unwritten} {
				if payloads, damaged := readAllFrames(interrupted); len(payloads) != 1 || damaged {
					t.Fatalf("frame at offset %d, interrupted at %d: %d payloads and damaged %t, expected 1 and false",
						frameOffset, offset, len(payloads), damaged)
				}
			}
		}
	})
}

// checkDamagedHeader applies damage to the header of a frame whose payload contains a frame.
func checkDamagedHeader(damage func(header []byte)) error {
	first := appendFrame(nil, []byte("first"))
	file := appendFrame(appendFrame(bytes.Clone(first), appendFrame(nil, []byte("inner"))), []byte("last"))
	damage(file[len(first):][:frameHeaderSize])
	if payloads, damaged := readAllFrames(file); len(payloads) != 2 || !damaged {
		return fmt.Errorf("payloads %q and damaged %t, expected the first, the last and true", payloads, damaged)
	}
	return nil
}

func TestFlippedBitInAHeaderReplaysNoFrameWithinItsPayload(t *testing.T) {
	for bit := range 8 * frameHeaderSize {
		if err := checkDamagedHeader(func(header []byte) { header[bit/8] ^= 1 << (bit % 8) }); err != nil {
			t.Fatalf("bit %d: %v", bit, err)
		}
	}
}
