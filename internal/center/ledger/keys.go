package ledger

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/segment/summary"
)

// The first byte of each key. Numbers in keys are big-endian. The measurements
// behind the layout are in journal/ledger-layout.md.
const (
	// Uploads come first, so that no seek for an absent key ends in a block of 1 MiB.
	prefixUpload    = 0x10 // upload ID, index: a staged part of a change
	prefixMetadata  = 0x11 // ledgerpb.Metadata
	prefixTokens    = 0x12 // rpc.ListTokensResponse
	prefixFogNode   = 0x13 // node: ledgerpb.FogNode
	prefixFrozen    = 0x14 // neighborhood, interval: rpc.Frozen
	prefixGroup     = 0x15 // neighborhood: ledgerpb.Group
	prefixMesh      = 0x16 // mesh: ledgerpb.Mesh
	prefixCount     = 0x18 // neighborhood, interval: ledgerpb.Count
	prefixFeeders   = 0x1d // rpc.ListFeedersResponse
	prefixRoster    = 0x20 // neighborhood, epoch: the epoch's latest signed roster
	prefixSignature = 0x21 // neighborhood, version: the signature of that roster
	prefixNextKey   = 0x22 // neighborhood, slot: the signed epoch key last uploaded for a next epoch
	// neighborhood, epoch, first interval: a roster that has outcomes, and that a later certificate has replaced
	prefixRevokedRoster = 0x23
	prefixSealedRoster  = 0x24 // neighborhood, epoch: ledgerpb.SealedRoster
	prefixAddresses     = 0x28 // neighborhood, first slot: rpc.AddressBackup
	prefixCapabilities  = 0x2c // neighborhood, meterKeyPrefix: wire.Capabilities
	prefixOutcome       = 0x30 // block, neighborhood, interval within the block: outcome record
	prefixFeed          = 0x31 // sequence of the last entry: neighborhood and interval of each
	prefixSegment       = 0x32 // end interval, sequence: ledgerpb.Segment
	// sequence of a segment's last feed entry: its digest, or nothing if those entries are deleted
	prefixSealedFeed      = 0x33
	prefixProposedSegment = 0x34 // ledgerpb.Segment
	prefixSegmentSites    = 0x35 // neighborhood: a ledgerpb.Group with its site_changes, only in a segment
	prefixAudit           = 0x38 // history, sequence: rpc.AuditRecord
	prefixAuditRead       = 0x39 // hour, read key: nothing
)

// outcomeBlockLength is the number of consecutive intervals whose outcomes are
// adjacent for one neighborhood.
const outcomeBlockLength = summary.WindowLength

var (
	metadataKey = []byte{prefixMetadata}
	tokensKey   = []byte{prefixTokens}
)

func makeKey(prefix byte, numbers ...uint32) []byte {
	key := append(make([]byte, 0, 16), prefix)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint32(key, number)
	}
	return key
}

const outcomeKeySize = 10

func makeOutcomeKey(neighborhood, interval uint32) []byte {
	return append(makeKey(prefixOutcome, interval/outcomeBlockLength, neighborhood), byte(interval%outcomeBlockLength))
}

func parseOutcomeKey(key []byte) (neighborhood, interval uint32, err error) {
	if len(key) != outcomeKeySize {
		return 0, 0, fmt.Errorf("outcome key %x has %d bytes, expected %d", key, len(key), outcomeKeySize)
	}
	return binary.BigEndian.Uint32(key[5:]), binary.BigEndian.Uint32(key[1:])*outcomeBlockLength + uint32(key[9]), nil
}

func makeFeedKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(makeKey(prefixFeed), sequence)
}

func makeUploadKey(id uint64, index uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(makeKey(prefixUpload), id), index)
}

func appendMessage(dst []byte, message proto.Message) []byte {
	dst, err := proto.MarshalOptions{}.MarshalAppend(dst, message)
	if err != nil {
		// Only invalid UTF-8 fails, and every input has been decoded, which rejects it.
		panic(fmt.Sprintf("ledger: encode %T: %v", message, err))
	}
	return dst
}
