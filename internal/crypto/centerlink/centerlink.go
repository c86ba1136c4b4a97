// Package centerlink defines what the center authenticates to a meter through
// untrusted fog nodes: the epoch's scale seed, and the included set of each
// interval. Both protect exactness and availability against a faulty fog node.
// Privacy depends on neither.
package centerlink

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const seedSize = 16

// GrantSize is the length in bytes of a grant: an encrypted scale seed and a tag.
const GrantSize = seedSize + keys.TagSize

const (
	scaleSeedLabel     = "fogsum/v1/scale-seed"
	grantLabel         = "fogsum/v1/grant"
	includedSetLabel   = "fogsum/v1/included-set"
	authorizationLabel = "fogsum/v1/authorization"
)

// DeriveScaleSeed returns the scale seed of the epoch identified by context.
// Every center node derives the same seed, so it is never stored.
func DeriveScaleSeed(center *keys.Private, context [32]byte) (seed scheme.ScaleSeed) {
	keys.Secret(center.Bytes()).DeriveInto(seed[:], scaleSeedLabel, context[:])
	return seed
}

// SealGrant encrypts seed for the meter in slot, which shares secret with the
// center. The construction is SIV: deterministic, with the tag as the nonce.
func SealGrant(secret keys.Secret, context [32]byte, slot int, seed scheme.ScaleSeed) []byte {
	tagKey, streamKey := deriveGrantKeys(secret, context, slot)
	tag := tagKey.ComputeTag(seed[:])
	keystream := streamKey.ComputePRF(tag[:])
	grant := make([]byte, seedSize, GrantSize)
	subtle.XORBytes(grant, seed[:], keystream[:])
	return append(grant, tag[:]...)
}

// OpenGrant authenticates and decrypts the result of SealGrant.
func OpenGrant(secret keys.Secret, context [32]byte, slot int, grant []byte) (scheme.ScaleSeed, error) {
	var seed scheme.ScaleSeed
	if err := scheme.CheckSize("grant", grant, GrantSize); err != nil {
		return seed, err
	}
	tagKey, streamKey := deriveGrantKeys(secret, context, slot)
	tag := keys.Tag(grant[seedSize:])
	keystream := streamKey.ComputePRF(tag[:])
	subtle.XORBytes(seed[:], grant[:seedSize], keystream[:])
	if !tagKey.VerifyTag(seed[:], tag) {
		return scheme.ScaleSeed{}, fmt.Errorf("grant for slot %d failed authentication", slot)
	}
	return seed, nil
}

func deriveGrantKeys(secret keys.Secret, context [32]byte, slot int) (tagKey, streamKey keys.Symmetric) {
	var derived [2 * keys.Size]byte
	secret.DeriveInto(derived[:], grantLabel, binary.BigEndian.AppendUint16(context[:], uint16(slot)))
	return keys.Symmetric(derived[:keys.Size]), keys.Symmetric(derived[keys.Size:])
}

// HashIncludedSet identifies a set by its epoch and its (slot, key) pairs, so
// the hash depends on neither the bitmap's length nor later roster amendments.
// A slot beyond members is hashed with the all-zero key, which no member has.
func HashIncludedSet(context [32]byte, members []keys.Public, included slotset.Set) (sum [32]byte) {
	const entrySize = 2 + keys.Size
	digest := sha256.New()
	buffer := make([]byte, 0, 32*entrySize)
	buffer = append(append(buffer, includedSetLabel+"\x00"...), context[:]...)
	for slot := range included.All() {
		if len(buffer)+entrySize > cap(buffer) {
			digest.Write(buffer)
			buffer = buffer[:0]
		}
		var key keys.Public
		if slot < len(members) {
			key = members[slot]
		}
		buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(slot)), key[:]...)
	}
	digest.Write(buffer)
	digest.Sum(sum[:0])
	return sum
}

// DeriveAuthorizationKey returns the key with which the center authorizes
// included sets to the holder that shares secret with it.
func DeriveAuthorizationKey(secret keys.Secret, context [32]byte) keys.Symmetric {
	return secret.DeriveKey(authorizationLabel, context[:])
}

// AuthorizeSet returns the center's proof that it froze the set with setHash
// for interval. Without it a fog node could use up a holder's only answer.
func AuthorizeSet(key *keys.Symmetric, interval uint32, setHash [32]byte) keys.Tag {
	message := encodeAuthorization(interval, setHash)
	return key.ComputeTag(message[:])
}

// VerifySet reports in constant time whether tag is the result of AuthorizeSet.
func VerifySet(key *keys.Symmetric, interval uint32, setHash [32]byte, tag keys.Tag) bool {
	message := encodeAuthorization(interval, setHash)
	return key.VerifyTag(message[:], tag)
}

func encodeAuthorization(interval uint32, setHash [32]byte) (message [4 + 32]byte) {
	binary.BigEndian.PutUint32(message[:], interval)
	copy(message[4:], setHash[:])
	return message
}
