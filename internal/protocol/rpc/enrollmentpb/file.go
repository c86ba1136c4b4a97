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

const (
	// maxFileSize is the limit of a protobuf message: four times the archive of 2.4 million meters.
	maxFileSize = math.MaxInt32
	// Each formatVersion only adds fields to the one before.
	formatVersion = 4
)

// Digest is the SHA-256 checksum of a file's content. Two people can compare it
// to confirm that they hold the same proposal.
type Digest [sha256.Size]byte

// Content is the content of a file. The file holds a line that names its type
// and version, the encoded message, and the Digest.
type Content interface {
	*RosterProposal | *SignedRosters | *AuthorityArchive
	proto.Message
}

func formatFirstLine(content any, version int) []byte {
	name := "authority archive"
	switch content.(type) {
	case *RosterProposal:
		name = "roster proposal"
	case *SignedRosters:
		name = "signed rosters"
	}
	return fmt.Appendf(nil, "fogsum %s v%d\n", name, version)
}

// Encode returns the canonical encoding of content, and its digest. Equal contents
// have equal digests, which proto.Marshal does not give: it emits a map in random order.
func Encode[C Content](content C) ([]byte, Digest, error) {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(content)
	return encoded, sha256.Sum256(encoded), err
}

// WriteFile atomically and durably writes content to path.
func WriteFile[C Content](path string, content C) (Digest, error) {
	encoded, digest, err := Encode(content)
	if err != nil {
		return Digest{}, err
	}
	return digest, atomicfile.Write(path, slices.Concat(formatFirstLine(content, formatVersion), encoded, digest[:]),
		0o644)
}

// ReadFile reads the file at path into content.
func ReadFile[C Content](path string, content C) (Digest, error) {
	if info, err := os.Stat(path); err == nil && info.Size() > maxFileSize {
		return Digest{}, fmt.Errorf("%s has %d bytes, expected at most %d", path, info.Size(), maxFileSize)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return Digest{}, err
	}
	body, ok := bytes.CutPrefix(data, formatFirstLine(content, formatVersion))
	for version := 1; !ok && version < formatVersion; version++ {
		body, ok = bytes.CutPrefix(data, formatFirstLine(content, version))
	}
	if !ok {
		firstLine, _, _ := bytes.Cut(data, []byte("\n"))
		return Digest{}, fmt.Errorf("%s starts with %.40q, expected %q",
			path, firstLine, bytes.TrimSpace(formatFirstLine(content, formatVersion)))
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
