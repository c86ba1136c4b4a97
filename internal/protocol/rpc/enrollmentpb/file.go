// Package enrollmentpb defines the files that cross the air gap between the operator
// and the enrollment authority. Unlike package rpc, it does not import gRPC.
package enrollmentpb

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"os"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/platform/atomicfile"
)

// maxFileSize is the limit of a protobuf message: three times the archive of 2.4 million meters. A test lowers it.
var maxFileSize = math.MaxInt32

// Digest is the SHA-256 checksum of a file's content. Two people can compare it
// to confirm that they hold the same proposal.
type Digest [sha256.Size]byte

// Content is the content of a file. The file holds a line that names its type
// and version, the encoded message, and the Digest.
type Content interface {
	*RosterProposal | *SignedRosters | *AuthorityArchive | *WaitingChanges
	proto.Message
}

// getFormat returns the name and the current version of the format of content. Every earlier version decodes as the
// same message.
func getFormat(content any) (name string, version int) {
	switch content.(type) {
	case *RosterProposal:
		return "roster proposal", 5
	case *SignedRosters:
		return "signed rosters", 4
	case *WaitingChanges:
		return "waiting changes", 1
	}
	return "authority archive", 5
}

func formatFirstLine(name string, version int) []byte {
	return fmt.Appendf(nil, "fogsum %s v%d\n", name, version)
}

func checkFileSize(path string, size int64) error {
	if size > int64(maxFileSize) {
		return fmt.Errorf("%s: the content has %d bytes, expected at most %d", path, size, maxFileSize)
	}
	return nil
}

// Encode returns the canonical encoding of content, and its digest. Equal contents
// have equal digests, which proto.Marshal does not give: it emits a map in random order.
func Encode[C Content](content C) ([]byte, Digest, error) {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(content)
	return encoded, sha256.Sum256(encoded), err
}

// WriteFile atomically and durably writes content to path. It fails, and leaves path unchanged, if ReadFile would
// refuse the result.
func WriteFile[C Content](path string, content C) (Digest, error) {
	encoded, digest, err := Encode(content)
	if err != nil {
		return Digest{}, err
	}
	firstLine := formatFirstLine(getFormat(content))
	if err := checkFileSize(path, int64(len(firstLine)+len(encoded)+len(digest))); err != nil {
		return Digest{}, err
	}
	return digest, atomicfile.Write(path, slices.Concat(firstLine, encoded, digest[:]), 0o644)
}

// ReadFile reads the file at path into content.
func ReadFile[C Content](path string, content C) (Digest, error) {
	info, err := os.Stat(path)
	if err == nil {
		err = checkFileSize(path, info.Size())
	}
	if err != nil {
		return Digest{}, err
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return Digest{}, err
	}
	name, currentVersion := getFormat(content)
	body, ok := data, false
	for version := 1; !ok && version <= currentVersion; version++ {
		body, ok = bytes.CutPrefix(data, formatFirstLine(name, version))
	}
	if !ok {
		firstLine, _, _ := bytes.Cut(data, []byte("\n"))
		return Digest{}, fmt.Errorf("%s starts with %.40q, expected %q",
			path, firstLine, bytes.TrimSpace(formatFirstLine(name, currentVersion)))
	}
	encoded := body[:max(len(body)-sha256.Size, 0)]
	digest := sha256.Sum256(encoded)
	if !bytes.Equal(digest[:], body[len(encoded):]) {
		return Digest{}, fmt.Errorf("%s is truncated or corrupt: its checksum does not match", path)
	}
	if err := proto.Unmarshal(encoded, content); err != nil {
		return Digest{}, fmt.Errorf("%s: %w", path, err)
	}
	return digest, nil
}
