package rostersync

import (
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	// MaxForwardCount bounds the routes that a fog node can make a meter store without a roster.
	MaxForwardCount = 16

	manifestPrefixSize = 8
	manifestEntrySize  = 14
	// maxManifestEpochs keeps a manifest in one chunk, because replicas may
	// serve different ones.
	maxManifestEpochs = (ChunkSize - manifestPrefixSize) / manifestEntrySize
)

// Manifest tells one meter what a fog node holds. It is not signed.
type Manifest struct {
	// Generation is the value that the node's acks carry.
	Generation   uint8
	RouteVersion uint32
	// ForwardCount is the number of routes in SectionForwards.
	ForwardCount uint8
	// NextKeyEpoch is the epoch after the latest, or 0 if the center needs no key of
	// the meter for it.
	NextKeyEpoch uint16
	// Epochs is in ascending order.
	Epochs []ManifestEntry
}

// ManifestEntry describes the latest roster of one epoch.
type ManifestEntry struct {
	Epoch, Version uint16
	FirstInterval  uint32
	// CertificateRank orders rosters before Version does, so that a revoked key's cannot hide this one.
	CertificateRank uint32
	// IsMember is true if the roster lists the requesting meter.
	IsMember bool
	// LacksKey is true if the center has no epoch key for the meter's slot.
	LacksKey bool
}

// Append appends the encoding of SectionManifest.
func (m *Manifest) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, m.Generation), m.RouteVersion)
	dst = binary.BigEndian.AppendUint16(append(dst, m.ForwardCount), m.NextKeyEpoch)
	for _, entry := range m.Epochs {
		dst = binary.BigEndian.AppendUint16(dst, entry.Epoch)
		dst = binary.BigEndian.AppendUint16(dst, entry.Version)
		dst = binary.BigEndian.AppendUint32(dst, entry.FirstInterval)
		dst = appendBool(appendBool(dst, entry.IsMember), entry.LacksKey)
		dst = binary.BigEndian.AppendUint32(dst, entry.CertificateRank)
	}
	return dst
}

// ParseManifest decodes SectionManifest.
func ParseManifest(section []byte) (*Manifest, error) {
	if len(section) < manifestPrefixSize || len(section) > ChunkSize ||
		(len(section)-manifestPrefixSize)%manifestEntrySize != 0 {
		return nil, fmt.Errorf("manifest has %d bytes, expected %d plus a multiple of %d, in one chunk",
			len(section), manifestPrefixSize, manifestEntrySize)
	}
	manifest := &Manifest{
		Generation: section[0], RouteVersion: binary.BigEndian.Uint32(section[1:]), ForwardCount: section[5],
		NextKeyEpoch: binary.BigEndian.Uint16(section[6:]),
	}
	for entry := range slices.Chunk(section[manifestPrefixSize:], manifestEntrySize) {
		manifest.Epochs = append(manifest.Epochs, ManifestEntry{
			Epoch:           binary.BigEndian.Uint16(entry),
			Version:         binary.BigEndian.Uint16(entry[2:]),
			FirstInterval:   binary.BigEndian.Uint32(entry[4:]),
			IsMember:        entry[8] != 0,
			LacksKey:        entry[9] != 0,
			CertificateRank: binary.BigEndian.Uint32(entry[10:]),
		})
	}
	return manifest, nil
}

func appendBool(dst []byte, value bool) []byte {
	if value {
		return append(dst, 1)
	}
	return append(dst, 0)
}
