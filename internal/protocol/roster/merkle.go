package roster

// The members form the Merkle tree of RFC 6962: a leaf is SHA-256(0x00 || entry),
// an interior node is SHA-256(0x01 || left || right), and the last node of a
// level with an odd node count moves up unchanged.

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"fogsum.example/fogsum/internal/crypto/keys"
)

const (
	// EntrySize is the length in bytes of a member's entry: Key || From || Until || EpochKey.
	EntrySize = legacyEntrySize + keys.Size

	legacyEntrySize = keys.Size + 8
)

func (h *Header) getEntrySize() int {
	if h.Format == LegacyFormat {
		return legacyEntrySize
	}
	return EntrySize
}

// appendEntry appends the part of member that meters need, which omits ID.
func (h *Header) appendEntry(dst []byte, member *Member) []byte {
	end := len(dst) + h.getEntrySize()
	dst = binary.BigEndian.AppendUint32(append(dst, member.Key[:]...), member.From)
	return append(binary.BigEndian.AppendUint32(dst, member.Until), member.EpochKey[:]...)[:end]
}

func parseEntry(entry []byte) Member {
	member := Member{
		Key: keys.Public(entry), EpochKey: keys.Public(entry),
		From: binary.BigEndian.Uint32(entry[keys.Size:]), Until: binary.BigEndian.Uint32(entry[keys.Size+4:]),
	}
	copy(member.EpochKey[:], entry[legacyEntrySize:])
	return member
}

// Tree is the Merkle tree of a roster's members. It takes 64 bytes per member.
type Tree struct {
	levels [][]Hash
}

// BuildTree returns the tree of the members.
func (r *Roster) BuildTree() *Tree {
	level := make([]Hash, len(r.Members))
	for slot := range r.Members {
		level[slot] = r.hashLeaf(&r.Members[slot])
	}
	tree := &Tree{levels: [][]Hash{level}}
	for len(level) > 1 {
		parents := make([]Hash, (len(level)+1)/2)
		for index := range parents {
			parents[index] = level[2*index]
			if 2*index+1 < len(level) {
				parents[index] = hashChildren(level[2*index], level[2*index+1])
			}
		}
		level = parents
		tree.levels = append(tree.levels, level)
	}
	return tree
}

func (t *Tree) getRoot() Hash {
	if len(t.levels[0]) == 0 {
		return sha256.Sum256(nil)
	}
	return t.levels[len(t.levels)-1][0]
}

// AppendProof appends the proof for VerifyMember: the sibling hashes on the path
// from slot to the root.
func (t *Tree) AppendProof(dst []byte, slot int) []byte {
	for height, level := range t.levels {
		if sibling := (slot >> height) ^ 1; sibling < len(level) {
			dst = append(dst, level[sibling][:]...)
		}
	}
	return dst
}

// VerifyMember checks that slot holds member's keys and enrollment period. It
// ignores member.ID.
func (h *Header) VerifyMember(slot int, member Member, proof []byte) error {
	if err := checkRange("slot", slot, 0, h.MemberCount-1); err != nil {
		return err
	}
	node, remaining := h.hashLeaf(&member), proof
	for index, nodeCount := slot, h.MemberCount; nodeCount > 1; index, nodeCount = index/2, (nodeCount+1)/2 {
		switch {
		case index^1 >= nodeCount:
			continue
		case len(remaining) < sha256.Size:
			return fmt.Errorf("membership proof of %d bytes is too short for slot %d of %d",
				len(proof), slot, h.MemberCount)
		case index%2 == 0:
			node = hashChildren(node, Hash(remaining))
		default:
			node = hashChildren(Hash(remaining), node)
		}
		remaining = remaining[sha256.Size:]
	}
	if len(remaining) != 0 || node != h.MembersRoot {
		return fmt.Errorf("membership proof for slot %d does not match the members root of roster version %d",
			slot, h.Version)
	}
	return nil
}

func (h *Header) hashLeaf(member *Member) Hash {
	return sha256.Sum256(h.appendEntry(make([]byte, 1, 1+EntrySize), member))
}

func hashChildren(left, right Hash) Hash {
	message := [1 + 2*sha256.Size]byte{0x01}
	copy(message[1:], left[:])
	copy(message[1+sha256.Size:], right[:])
	return sha256.Sum256(message[:])
}
