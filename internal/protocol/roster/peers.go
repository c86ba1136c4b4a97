package roster

// The peers are what a holder needs of a roster:
//
//	keys       for each slot its epoch key or, without one, its long-term key with bit 255 set
//	committee  uint16 slot for each holder
//	labels     the label index of each slot, if the header has labels
//	periods    slot, From and Until of each member that is not enrolled for the whole epoch
//
// The keys come first because they are append-only, so after an amendment a holder
// downloads only the rest.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	// PeriodSize is the length in bytes of an encoded Period.
	PeriodSize = 10

	longTermKeyFlag = 0x80
)

// Period is the enrollment period of one slot, as in Member.
type Period struct {
	Slot        int
	From, Until uint32
}

// GetPeriod returns the enrollment period of slot.
func (r *Roster) GetPeriod(slot int) Period {
	return Period{Slot: slot, From: r.Members[slot].From, Until: r.Members[slot].Until}
}

// Append appends the encoding that ParsePeriod accepts.
func (p Period) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(p.Slot))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(dst, p.From), p.Until)
}

// ParsePeriod decodes a Period.
func ParsePeriod(data [PeriodSize]byte) Period {
	return Period{
		Slot: int(binary.BigEndian.Uint16(data[:])), From: binary.BigEndian.Uint32(data[2:]),
		Until: binary.BigEndian.Uint32(data[6:]),
	}
}

// Peers is a holder's view of the members.
type Peers struct {
	// Keys holds the epoch keys by slot, and zero for the slots in Signers.
	Keys []keys.Public
	// Signers holds the long-term key of each slot without an epoch key.
	Signers map[int]keys.Public
	// Committee is indexed by committee index.
	Committee []keys.Public

	labelIndexes   partition.Indexes
	partialPeriods []Period
}

// EncodePeers returns the encoding that Header.ParsePeers accepts.
func (r *Roster) EncodePeers() []byte {
	data := make([]byte, 0, keys.Size*len(r.Members)+2*len(r.Committee))
	for slot := range r.Members {
		key := r.Members[slot].EpochKey
		if !r.Members[slot].HasEpochKey() {
			key = r.Members[slot].Key
			key[keys.Size-1] |= longTermKeyFlag
		}
		data = append(data, key[:]...)
	}
	data = append(r.appendCommittee(data), r.LabelIndexes...)
	for slot := range r.Members {
		if period := r.GetPeriod(slot); period.From != r.FirstInterval || period.Until != 0 {
			data = period.Append(data)
		}
	}
	return data
}

func hashPeers(encoded []byte) Hash { return sha256.Sum256(labelMessage(peersHashLabel, encoded)) }

// ParsePeers verifies and decodes the result of Roster.EncodePeers. LegacyFormat has
// no hash of it, so there encoded must come from storage that was verified before.
func (h *Header) ParsePeers(encoded []byte) (*Peers, error) {
	committeeOffset := keys.Size * h.MemberCount
	labelsOffset := committeeOffset + 2*h.CommitteeSize
	periodsOffset := labelsOffset + h.getLabelIndexesSize()
	if len(encoded) < periodsOffset || (len(encoded)-periodsOffset)%PeriodSize != 0 ||
		h.Format != LegacyFormat && hashPeers(encoded) != h.PeersHash {
		return nil, fmt.Errorf("the members do not match the peers hash of roster version %d", h.Version)
	}
	peers := &Peers{Keys: ParseKeys(encoded[:committeeOffset]), Signers: map[int]keys.Public{}}
	for slot, key := range peers.Keys {
		if key[keys.Size-1]&longTermKeyFlag != 0 {
			peers.Keys[slot], peers.Signers[slot] = keys.Public{}, NormalizeKey(key)
		}
	}
	committee, err := h.parseCommittee(encoded[committeeOffset:])
	if err == nil {
		peers.labelIndexes, err = h.parseLabelIndexes(encoded[labelsOffset:])
	}
	if err != nil {
		return nil, err
	}
	for _, slot := range committee {
		peers.Committee = append(peers.Committee, peers.Keys[slot])
	}
	for period := range slices.Chunk(encoded[periodsOffset:], PeriodSize) {
		peers.partialPeriods = append(peers.partialPeriods, ParsePeriod([PeriodSize]byte(period)))
	}
	return peers, h.VerifyCommittee(peers.Committee)
}

// CheckSuccessor returns an error if next, which is a later version of the same epoch, changes the label of a slot.
// Two holders could otherwise give shares for labels that differ by one meter.
func (p *Peers) CheckSuccessor(next *Peers) error {
	if !bytes.HasPrefix(next.labelIndexes, p.labelIndexes) {
		return errLabelChanged
	}
	return nil
}

// ParseKeys splits data into public keys.
func ParseKeys(data []byte) []keys.Public {
	list := make([]keys.Public, len(data)/keys.Size)
	for index := range list {
		list[index] = keys.Public(data[keys.Size*index:])
	}
	return list
}

// Enrolled returns the slots that are enrolled for interval, which must be in the epoch.
func (p *Peers) Enrolled(interval uint32) slotset.Set {
	enrolled := slotset.NewFull(len(p.Keys))
	for _, period := range p.partialPeriods {
		if !(Member{From: period.From, Until: period.Until}).IsEnrolled(interval) {
			enrolled.Remove(period.Slot)
		}
	}
	return enrolled
}

// CheckIncluded returns an error unless included consists of slots that are
// enrolled for interval and meets limits. The interval must be in the epoch.
func (p *Peers) CheckIncluded(limits Limits, interval uint32, included slotset.Set) error {
	for slot := len(p.Keys); slot < 8*len(included); slot++ {
		if included.Contains(slot) {
			return fmt.Errorf("included slot %d is not in the roster of %d slots", slot, len(p.Keys))
		}
	}
	enrolledCount := len(p.Keys)
	for _, period := range p.partialPeriods {
		if (Member{From: period.From, Until: period.Until}).IsEnrolled(interval) {
			continue
		}
		if included.Contains(period.Slot) {
			return fmt.Errorf("included slot %d is not enrolled for interval %d", period.Slot, interval)
		}
		enrolledCount--
	}
	if includedCount := included.Count(); !limits.Permit(includedCount, enrolledCount) {
		return fmt.Errorf("set includes %d of %d enrolled meters, expected at least %d",
			includedCount, enrolledCount, limits.CountRequired(enrolledCount))
	}
	return nil
}
