package roster

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/partition"
)

const (
	// ExtendedFormat is the first byte of a header or roster with labels or reactive energy. It needs cluster
	// version 5, and every meter needs the wire.Capabilities of the features that the header uses.
	ExtendedFormat = 4
	// CurrentFormat is that of every other new one.
	CurrentFormat = 3
	// unattestedFormat has the same layout, and may have late keys that attest no root.
	unattestedFormat = 2
	// LegacyFormat has no certificate and no center keys, and each member's epoch key
	// is its long-term key. Stored rosters of that format are read, but never amended.
	LegacyFormat = 1

	// MaxEpochLength bounds an epoch, amendments included.
	MaxEpochLength = 45 * 24 * time.Hour
)

// Hash is a SHA-256 digest.
type Hash = [sha256.Size]byte

// Header is the signed part of a roster. Its hashes commit to the rest,
// so a meter fetches and verifies only the parts that it needs.
type Header struct {
	Format       uint8
	Neighborhood uint32
	// Epoch and Version start at 1. Version counts across epochs.
	Epoch, Version uint16
	Scheme         scheme.ID
	// The roster is valid for FirstInterval <= interval < ExpiryInterval.
	FirstInterval, ExpiryInterval uint32
	Threshold, CommitteeSize      int
	// MemberCount is the number of slots, retired members included.
	MemberCount int
	// InitialMemberCount is the MemberCount of the epoch's first version.
	InitialMemberCount int
	Limits             Limits
	// LabelCount is the number of subtotals: 0, 2 or 3.
	LabelCount int
	// HasReactive adds reactive energy to every report of the epoch. It needs scheme.ElGamal.
	HasReactive bool
	// CommitteeHash commits to the holders' keys: see VerifyCommittee.
	CommitteeHash Hash
	// MembersRoot commits to each slot's keys and enrollment period: see VerifyMember.
	MembersRoot Hash
	// MetadataHash commits to the seed, the IDs and the labels' names, which meters do not need.
	MetadataHash Hash
	// PeersHash commits to what a holder needs of the members: see ParsePeers.
	PeersHash Hash
	// IssuedInterval had begun when the authority signed. It is the only time that a
	// meter can trust, and starts the timer by which it erases the epoch's secrets.
	IssuedInterval uint32
	// IntervalLength and Center are set when the epoch's first version is signed.
	// Center.Paillier is empty unless the scheme needs it.
	IntervalLength time.Duration
	Center         deployment.CenterKeys
}

// GetCenterKeys returns the center's keys for the epoch.
func (h *Header) GetCenterKeys(d *deployment.Deployment) deployment.CenterKeys {
	if h.Format == LegacyFormat {
		return d.ListCenterKeys()[0]
	}
	return h.Center
}

// HasAttestedKeys reports whether every epoch key of the roster attests its meter's root.
func (h *Header) HasAttestedKeys() bool { return h.Format >= CurrentFormat }

// Covers reports whether the roster has begun and has not expired at interval.
func (h *Header) Covers(interval uint32) bool {
	return h.FirstInterval <= interval && interval < h.ExpiryInterval
}

// GetChangeLimit returns the number of joins plus removals allowed in the epoch.
func (h *Header) GetChangeLimit() int { return h.InitialMemberCount * maxChangePercent / 100 }

// ComputeContext returns scheme.Params.Context, which is the same for every
// version of an epoch.
func (h *Header) ComputeContext(deploymentID []byte) Hash {
	message := binary.BigEndian.AppendUint32(labelMessage(contextLabel, deploymentID), h.Neighborhood)
	message = binary.BigEndian.AppendUint16(message, h.Epoch)
	message = append(message, byte(h.Scheme), byte(h.Threshold))
	if message = append(message, h.CommitteeHash[:]...); h.Format != LegacyFormat {
		message = h.appendEpochConstants(message)
	}
	return sha256.Sum256(message)
}

// BuildSchemeParams returns the epoch's public parameters. committee must have
// passed VerifyCommittee.
func (h *Header) BuildSchemeParams(d *deployment.Deployment, committee []keys.Public) scheme.Params {
	return scheme.Params{
		Scheme:      h.Scheme,
		Context:     h.ComputeContext(d.ID),
		Threshold:   h.Threshold,
		Committee:   committee,
		PaillierKey: []byte(h.GetCenterKeys(d).Paillier),
		HasReactive: h.HasReactive,
	}
}

// needsExtension reports whether h uses a feature of ExtendedFormat.
func (h *Header) needsExtension() bool { return h.LabelCount > 0 || h.HasReactive }

func (h *Header) computeThreshold() int {
	if h.LabelCount > 0 {
		return partition.Threshold
	}
	return ComputeThreshold(h.CommitteeSize)
}

func (h *Header) validateFields() error {
	if err := cmp.Or(
		checkRange("epoch", int(h.Epoch), 1, math.MaxUint16),
		checkRange("version", int(h.Version), 1, math.MaxUint16),
		checkRange("initial member count", h.InitialMemberCount, 0, MaxInitialMemberCount),
		checkRange("committee size", h.CommitteeSize, computeMinCommitteeSize(h.InitialMemberCount),
			min(h.InitialMemberCount, MaxCommitteeSize)),
		h.Limits.Validate(),
	); err != nil {
		return err
	}
	switch {
	case h.Scheme != scheme.Paillier && h.Scheme != scheme.ElGamal:
		return fmt.Errorf("scheme %d is unknown", h.Scheme)
	case h.ExpiryInterval <= h.FirstInterval:
		return fmt.Errorf("expiry interval %d is not after first interval %d", h.ExpiryInterval, h.FirstInterval)
	case h.ExpiryInterval <= h.IssuedInterval:
		return fmt.Errorf("expiry interval %d is not after issued interval %d", h.ExpiryInterval, h.IssuedInterval)
	case h.LabelCount == 1 || h.LabelCount > partition.MaxLabelCount:
		return fmt.Errorf("label count is %d, expected 0, or 2 to %d", h.LabelCount, partition.MaxLabelCount)
	case (h.Format == ExtendedFormat) != h.needsExtension():
		return fmt.Errorf("label count %d and reactive energy %t are not valid in format %d", h.LabelCount,
			h.HasReactive, h.Format)
	case h.HasReactive && h.Scheme != scheme.ElGamal:
		return fmt.Errorf("scheme is %s, expected %s for reactive energy", h.Scheme, scheme.ElGamal)
	case h.LabelCount > 0 && h.CommitteeSize != partition.CommitteeSize:
		return fmt.Errorf("committee size is %d, expected %d with labels", h.CommitteeSize, partition.CommitteeSize)
	case h.Threshold != h.computeThreshold():
		return fmt.Errorf("threshold is %d, expected %d", h.Threshold, h.computeThreshold())
	case h.MemberCount < h.InitialMemberCount:
		return fmt.Errorf("member count %d is below initial member count %d", h.MemberCount, h.InitialMemberCount)
	}
	return h.checkChangeCount(h.MemberCount - h.InitialMemberCount)
}
