// Package enrollmentpb defines the files that cross the air gap between the operator
// and the enrollment authority. Unlike package rpc, it does not import gRPC.
//
// Each is a recordfile, whose record HeadKey is a Content. In a proposal and in signed rosters, every other record is
// a message of the same type, and the content is their union. A file of an earlier version has only the head: it holds
// the first line, the encoded message, and the SHA-256 of that message.
package enrollmentpb

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/recordfile"
)

const (
	// HeadKey is the key of the record that every file has.
	HeadKey = 0

	formatVersion = 5
)

// Digest identifies the content of a file.
type Digest = recordfile.Digest

// Content is the type of the head of a file.
type Content interface {
	*RosterProposal | *SignedRosters | *AuthorityArchive | *WaitingChanges
	proto.Message
}

// GetFirstLine returns the line with which a file of C starts.
func GetFirstLine[C Content]() []byte { return formatFirstLine[C](formatVersion) }

func formatFirstLine[C Content](version int) []byte {
	name := "authority archive"
	switch any(C(nil)).(type) {
	case *RosterProposal:
		name = "roster proposal"
	case *SignedRosters:
		name = "signed rosters"
	case *WaitingChanges:
		name = "waiting changes"
	}
	return fmt.Appendf(nil, "fogsum %s v%d\n", name, version)
}

// Encode returns the canonical encoding of message, which proto.Marshal does not: it emits a map in random order.
func Encode(message proto.Message) ([]byte, error) {
	return proto.MarshalOptions{Deterministic: true}.Marshal(message)
}

// PutMessage is recordfile.Store.Put for message.
func PutMessage(store *recordfile.Store, key uint64, message proto.Message) error {
	encoded, err := Encode(message)
	if err != nil {
		return err
	}
	return store.Put(key, encoded)
}

// MergeMessage merges the record with key, if there is one, into message.
func MergeMessage(store *recordfile.Store, key uint64, message proto.Message) error {
	encoded, err := store.Get(key)
	if err != nil {
		return err
	}
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(encoded, message)
}

// OpenFile reads the head of the file at path into head, and returns all its records. scratchDirectory is that of
// recordfile.NewStore.
func OpenFile[C Content](path string, head C, scratchDirectory string) (*recordfile.Store, Digest, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, Digest{}, err
	}
	store, digest, err := openRecords[C](file, scratchDirectory)
	if err != nil {
		return nil, digest, errors.Join(err, file.Close())
	}
	proto.Reset(head)
	if err := MergeMessage(store, HeadKey, head); err != nil {
		return nil, digest, errors.Join(fmt.Errorf("%s: %w", path, err), store.Close())
	}
	return store, digest, nil
}

func openRecords[C Content](file *os.File, scratchDirectory string) (*recordfile.Store, Digest, error) {
	expected := GetFirstLine[C]()
	start := make([]byte, len(expected))
	if _, err := file.ReadAt(start, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, Digest{}, err
	} else if bytes.Equal(start, expected) {
		return recordfile.Open(file, expected, scratchDirectory)
	}
	for version := 1; version < formatVersion; version++ {
		if bytes.Equal(start, formatFirstLine[C](version)) {
			return readSingleMessage(file, len(start), scratchDirectory)
		}
	}
	firstLine, _, _ := bytes.Cut(bytes.TrimRight(start, "\x00"), []byte("\n"))
	return nil, Digest{}, fmt.Errorf("%s starts with %q, expected %q",
		file.Name(), firstLine, bytes.TrimSpace(expected))
}

// readSingleMessage reads a file of an earlier version from offset on. Unless it fails, it closes file.
func readSingleMessage(file *os.File, offset int, scratchDirectory string) (*recordfile.Store, Digest, error) {
	body, err := io.ReadAll(io.NewSectionReader(file, int64(offset), int64(recordfile.MaxRecordSize)))
	if err != nil {
		return nil, Digest{}, err
	}
	encoded := body[:max(len(body)-sha256.Size, 0)]
	digest, store := sha256.Sum256(encoded), recordfile.NewStore(scratchDirectory)
	if !bytes.Equal(digest[:], body[len(encoded):]) {
		return nil, Digest{}, recordfile.DescribeDamage(file.Name())
	} else if err := store.Put(HeadKey, encoded); err != nil {
		return nil, Digest{}, err
	}
	return store, digest, file.Close()
}

// WriteFile atomically and durably writes a file that has only the head content.
func WriteFile[C Content](path string, content C) (Digest, error) {
	store := recordfile.NewStore("")
	if err := PutMessage(store, HeadKey, content); err != nil {
		return Digest{}, err
	}
	return store.WriteFile(path, GetFirstLine[C]())
}

// ReadFile reads a whole file into content. An archive's other records have other types, so it takes no archive.
func ReadFile[C interface {
	*RosterProposal | *SignedRosters | *WaitingChanges
	proto.Message
}](path string, content C) (Digest, error) {
	store, digest, err := OpenFile(path, content, "")
	if err != nil {
		return digest, err
	}
	for _, key := range store.ListKeys() {
		if key != HeadKey && err == nil {
			err = MergeMessage(store, key, content)
		}
	}
	return digest, errors.Join(err, store.Close())
}
