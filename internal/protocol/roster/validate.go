package roster

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"fogsum.example/fogsum/internal/crypto/keys"
)

// ErrChangeLimit means that a change needs a new epoch instead of an amendment.
var ErrChangeLimit = errors.New("joins plus removals exceed 5% of the epoch's initial size")

// ValidateID checks a meter or neighborhood ID: 1 to MaxIDLength bytes of
// printable UTF-8, without leading or trailing space.
func ValidateID(id string) error {
	switch {
	case id == "" || len(id) > MaxIDLength:
		return fmt.Errorf("ID %.40q has %d bytes, expected 1 to %d", id, len(id), MaxIDLength)
	case !utf8.ValidString(id) || strings.ContainsFunc(id, func(r rune) bool { return !unicode.IsGraphic(r) }):
		return fmt.Errorf("ID %q is not printable UTF-8", id)
	case strings.TrimSpace(id) != id:
		return fmt.Errorf("ID %q has leading or trailing space", id)
	}
	return nil
}

// ValidateKey is keys.Public.Validate without regard to bit 255. One member with a
// key of low order would stop every holder.
func ValidateKey(key keys.Public) error { return NormalizeKey(key).Validate() }

// NormalizeKey clears bit 255, which X25519 ignores.
func NormalizeKey(key keys.Public) keys.Public {
	key[keys.Size-1] &= 0x7f
	return key
}

// Validate checks everything but the signature: the header's fields, the
// members, the committee selection and the header's hashes.
func (r *Roster) Validate() error {
	recomputed := *r
	if err := recomputed.finalize(); err != nil {
		return err
	}
	if recomputed.Header != r.Header {
		return r.wrapError(errors.New("the members, committee or IDs do not match the header's hashes"))
	}
	return nil
}

// finalize validates the content and sets the header's hashes.
func (r *Roster) finalize() error {
	if err := r.validateContent(); err != nil {
		return r.wrapError(err)
	}
	r.CommitteeHash = hashCommittee(r.ListCommitteeKeys())
	r.MembersRoot = r.BuildTree().getRoot()
	r.MetadataHash = r.hashMetadata()
	if r.Format != LegacyFormat {
		r.PeersHash = hashPeers(r.EncodePeers())
	}
	return nil
}

func (r *Roster) wrapError(err error) error {
	return fmt.Errorf("roster version %d of neighborhood %.128q: %w", r.Version, r.NeighborhoodID, err)
}

func (r *Roster) validateContent() error {
	initialMembers := r.Members[:min(r.InitialMemberCount, len(r.Members))]
	if err := cmp.Or(checkKeyCount(initialMembers), r.validateFields()); err != nil {
		return err
	}
	if err := ValidateID(r.NeighborhoodID); err != nil {
		return fmt.Errorf("neighborhood %w", err)
	}
	if len(r.Members) != r.MemberCount {
		return fmt.Errorf("member count is %d, but %d members are listed", r.MemberCount, len(r.Members))
	}
	if err := r.validateMembers(); err != nil {
		return err
	}
	if !r.isCommitteeRanked(initialMembers) {
		return errors.New("the committee is not the one that the seed selects")
	}
	return cmp.Or(r.checkChangeCount(r.CountChanges()), r.validateLabels())
}

func (r *Roster) validateMembers() error {
	slotByID := make(map[string]int, len(r.Members))
	slotByKey := make(map[keys.Public]int, len(r.Members))
	slotByEpochKey := make(map[keys.Public]int, len(r.Members))
	for slot, member := range r.Members {
		if err := ValidateID(member.ID); err != nil {
			return fmt.Errorf("slot %d: meter %w", slot, err)
		}
		if err := r.validateMember(slot, member); err != nil {
			return fmt.Errorf("meter %q: %w", member.ID, err)
		}
		if otherSlot, isDuplicate := slotByID[member.ID]; isDuplicate {
			return fmt.Errorf("duplicate meter ID %q in slots %d and %d", member.ID, otherSlot, slot)
		}
		key := NormalizeKey(member.Key)
		if otherSlot, isDuplicate := slotByKey[key]; isDuplicate {
			return fmt.Errorf("duplicate public key %s for meters %q and %q",
				member.Key, r.Members[otherSlot].ID, member.ID)
		}
		if otherSlot, isDuplicate := slotByEpochKey[member.EpochKey]; isDuplicate && member.HasEpochKey() {
			return fmt.Errorf("duplicate epoch key %s for meters %q and %q",
				member.EpochKey, r.Members[otherSlot].ID, member.ID)
		}
		slotByID[member.ID], slotByKey[key], slotByEpochKey[member.EpochKey] = slot, slot, slot
	}
	return nil
}

func (r *Roster) validateMember(slot int, member Member) error {
	switch {
	case member.From < r.FirstInterval:
		return fmt.Errorf("enrollment starts at interval %d, before the epoch's first interval %d",
			member.From, r.FirstInterval)
	case slot < r.InitialMemberCount && member.From != r.FirstInterval:
		return fmt.Errorf("enrollment of an initial member starts at interval %d, expected %d",
			member.From, r.FirstInterval)
	case member.Until != 0 && member.Until < member.From:
		return fmt.Errorf("enrollment ends at interval %d, before it starts at interval %d", member.Until, member.From)
	}
	if member.HasEpochKey() && r.Format != LegacyFormat {
		if err := member.EpochKey.Validate(); err != nil {
			return fmt.Errorf("epoch key: %w", err)
		}
	}
	return ValidateKey(member.Key)
}

// CountChanges returns the number of joins plus removals in the epoch so far.
func (r *Roster) CountChanges() int {
	changeCount := len(r.Members) - r.InitialMemberCount
	for _, member := range r.Members {
		if member.Until != 0 {
			changeCount++
		}
	}
	return changeCount
}

func (h *Header) checkChangeCount(changeCount int) error {
	if changeCount > h.GetChangeLimit() {
		return fmt.Errorf("%w: %d changes, at most %d for %d meters",
			ErrChangeLimit, changeCount, h.GetChangeLimit(), h.InitialMemberCount)
	}
	return nil
}
