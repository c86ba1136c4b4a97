// Package identity defines the two statements that a meter signs with its long-term
// key. That key only authenticates: every pad comes from an epoch key, which the
// meter uses in one epoch and then erases.
package identity

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/trust"
)

const (
	// RecordSize is the length in bytes of an encoded Record.
	RecordSize = 1 + 3*keys.Size + len(keys.Signature{})

	recordFormatVersion = 1
	recordLabel         = "fogsum/v2/enrollment-record\x00"
)

// ErrWrongRoot means that a meter trusts another root than the deployment's.
var ErrWrongRoot = errors.New("the meter has pinned another root")

// Record is what a meter hands out to be enrolled. Its text form is hexadecimal.
type Record struct {
	// Key is the meter's long-term key.
	Key keys.Public
	// Root is the root that the meter pinned when it generated Key.
	Root trust.RootID
	// EpochKey is for the first roster that the meter installs.
	EpochKey  keys.Public
	Signature keys.Signature
}

// NewRecord returns the signed record of the meter whose long-term key is key. It is
// deterministic, which is safe because only a caller that can read key can ask for it.
func NewRecord(key *keys.Private, root trust.RootID, epochKey keys.Public) Record {
	record := Record{Key: key.Public(), Root: root, EpochKey: epochKey}
	record.Signature = key.Sign(record.appendFields([]byte(recordLabel)), keys.SignatureRandomness{})
	return record
}

func (r Record) appendFields(dst []byte) []byte {
	return append(dst, slices.Concat([]byte{recordFormatVersion}, r.Key[:], r.Root[:], r.EpochKey[:])...)
}

// Append appends the RecordSize bytes that ParseRecord accepts.
func (r Record) Append(dst []byte) []byte { return append(r.appendFields(dst), r.Signature[:]...) }

// ParseRecord decodes a record. It does not check the signature.
func ParseRecord(data []byte) (Record, error) {
	if len(data) != RecordSize {
		return Record{}, fmt.Errorf("enrollment record has %d bytes, expected %d", len(data), RecordSize)
	}
	if data[0] != recordFormatVersion {
		return Record{}, fmt.Errorf("enrollment record has format version %d, expected %d",
			data[0], recordFormatVersion)
	}
	return Record{
		Key: keys.Public(data[1:]), Root: trust.RootID(data[33:]), EpochKey: keys.Public(data[65:]),
		Signature: keys.Signature(data[97:]),
	}, nil
}

// Verify checks the signature, the epoch key, and that the meter has pinned root.
func (r Record) Verify(root trust.RootID) error {
	if !r.Key.Verify(r.appendFields([]byte(recordLabel)), r.Signature) {
		return errors.New("the enrollment record's signature is not valid: it was altered or mistyped")
	}
	if r.Root != root {
		return fmt.Errorf("%w: %s, expected %s", ErrWrongRoot, r.Root, root)
	}
	return r.EpochKey.CheckSubgroup()
}

func (r Record) String() string { return hex.EncodeToString(r.Append(nil)) }

// MarshalText implements encoding.TextMarshaler.
func (r Record) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Record) UnmarshalText(text []byte) error {
	data, err := hex.AppendDecode(nil, text)
	if err != nil || len(data) != RecordSize {
		return fmt.Errorf("enrollment record %.24q has %d characters, expected %d hexadecimal digits",
			text, len(text), 2*RecordSize)
	}
	*r, err = ParseRecord(data)
	return err
}
