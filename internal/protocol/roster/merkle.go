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

// EntrySize is the length in bytes of a member's entry: Key || From || Until.
const EntrySize = keys.Size + 8

// AppendEntry appends the part of the member that meters need, which omits ID.
func (m Member) AppendEntry(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, m.Key[:]...), m.From)
	return binary.BigEndian.AppendUint32(dst, m.Until)
}

// ParseEntry is the inverse of AppendEntry.
func ParseEntry(entry [EntrySize]byte) Member {
	return Member{
		Key:   keys.Public(entry[:]),
		From:  binary.BigEndian.Uint32(entry[keys.Size:]),
		Until: binary.BigEndian.Uint32(entry[keys.Size+4:]),
	}
}

// Tree is the Merkle tree of a roster's members. It takes 64 bytes per member.
type Tree struct {
	levels [][]Hash
}

// NewTree returns the tree of members, which must not be empty.
func NewTree(members []Member) *Tree {
	level := make([]Hash, len(members))
	for slot, member := range members {
		level[slot] = hashLeaf(member)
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

func (t *Tree) getRoot() Hash { return t.levels[len(t.levels)-1][0] }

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

// VerifyMember checks that slot holds member's key and enrollment period. It
// ignores member.ID.
func (h *Header) VerifyMember(slot int, member Member, proof []byte) error {
	if err := checkRange("slot", slot, 0, h.MemberCount-1); err != nil {
		return err
	}
	node, remaining := hashLeaf(member), proof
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

// VerifyMembers checks every slot's key and enrollment period. It ignores IDs.
func (h *Header) VerifyMembers(members []Member) error {
	if len(members) == 0 || len(members) != h.MemberCount || NewTree(members).getRoot() != h.MembersRoot {
		return fmt.Errorf("the %d members do not match the members root of roster version %d", len(members), h.Version)
	}
	return nil
}

func hashLeaf(member Member) Hash {
	return sha256.Sum256(member.AppendEntry(make([]byte, 1, 1+EntrySize)))
}

func hashChildren(left, right Hash) Hash {
	message := [1 + 2*sha256.Size]byte{0x01}
	copy(message[1:], left[:])
	copy(message[1+sha256.Size:], right[:])
	return sha256.Sum256(message[:])
}
