package wire

// Neighbors share no key, so a Handoff and its ack have no tag. A relayed report is a whole
// datagram of TypeReport whose tag any replica of the mesh can verify.

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
)

const (
	// RelayedReportSize is the length in bytes of each report in a Bundle. Any other needs a packed bundle.
	RelayedReportSize = Overhead + intervalSize + 32
	// MaxBundleCount is the largest number of reports in a Handoff or an Answer.
	MaxBundleCount = 10
	// MaxFetchCount is the largest number of reports that a head sends for one ReportRequest, in consecutive Answers.
	MaxFetchCount = 4 * MaxBundleCount
	// MaxHeldCount is the largest number of reports that the fog fetches from one head in Bundles.
	MaxHeldCount = 16_000 / RelayedReportSize

	handoffPrefixSize = intervalSize + 2
	relayKeyLabel     = "fogsum/v3/relay"
)

// DeriveRelayKey returns the key that authenticates a meter's relayed reports, from the secret
// that its X25519 key shares with the mesh key.
func DeriveRelayKey(secret keys.Secret, deploymentID []byte, meter, mesh keys.Public) keys.Symmetric {
	return secret.DeriveKey(relayKeyLabel, slices.Concat(deploymentID, meter[:], mesh[:]))
}

// Bundle is a concatenation of relayed reports.
type Bundle []byte

// Count returns the number of reports.
func (b Bundle) Count() int { return len(b) / RelayedReportSize }

// All iterates over the reports.
func (b Bundle) All() iter.Seq[Bundle] { return slices.Chunk(b, RelayedReportSize) }

// ListEntries returns the reports, which alias b. No Forward can follow their path.
func (b Bundle) ListEntries() (entries []Entry) {
	for report := range b.All() {
		entries = append(entries, Entry{Datagram: report, HasNoRoute: true})
	}
	return entries
}

// Slice returns up to count reports, from index start on.
func (b Bundle) Slice(start, count int) Bundle {
	return b[min(start, b.Count())*RelayedReportSize : min(start+count, b.Count())*RelayedReportSize]
}

// Handoff passes reports to a meter's parent. Without Reports it is the body of the parent's
// ack, which repeats Interval and End.
type Handoff struct {
	Interval uint32
	// End is the sender's index after the last of Reports.
	End     uint16
	Reports Bundle
}

// Append appends the encoded body to dst.
func (h Handoff) Append(dst []byte) []byte {
	return append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(dst, h.Interval), h.End), h.Reports...)
}

// IsLinkLocal reports whether datagram has a type that travels between neighbors.
func IsLinkLocal(datagram []byte) bool {
	return IsTreeDatagram(datagram) || len(datagram) > 0 &&
		(datagram[0] == Version<<4|byte(TypeHandoff) || datagram[0] == Version<<4|byte(TypeHandoffAck))
}

// ParseHandoff decodes a body of TypeHandoff or TypeHandoffAck.
func ParseHandoff(body []byte) (Handoff, error) {
	if err := checkMinimumSize(TypeHandoff, body, handoffPrefixSize); err != nil {
		return Handoff{}, err
	}
	reports := Bundle(body[handoffPrefixSize:])
	if len(reports)%RelayedReportSize != 0 || reports.Count() > MaxBundleCount {
		return Handoff{}, fmt.Errorf("handoff has %d bytes of reports, expected up to %d times %d",
			len(reports), MaxBundleCount, RelayedReportSize)
	}
	return Handoff{
		Interval: binary.BigEndian.Uint32(body), End: binary.BigEndian.Uint16(body[intervalSize:]), Reports: reports,
	}, nil
}
