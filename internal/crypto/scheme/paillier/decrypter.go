package paillier

import (
	"encoding/binary"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/crypto/scheme/paillier/ciphertext"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

type decrypter struct {
	epoch        *epoch
	key          *privateKey
	pads         masking.SlotPads
	inverseScale element
}

func (e *epoch) NewDecrypter(secrets scheme.CenterSecrets) (scheme.Decrypter, error) {
	key, err := loadPrivateKey(secrets.PaillierKey, e.key)
	if err != nil {
		return nil, err
	}
	scale := e.DeriveScale(secrets.Scale)
	return &decrypter{
		epoch: e, key: key, pads: e.DeriveCenterPads(secrets.Meters), inverseScale: reduceBytes(scale[:]).invert(),
	}, nil
}

func (*decrypter) GetReactiveDecrypter() scheme.Decrypter { return nil }

func (*decrypter) GetUnmaskedSize() int { return ciphertext.Size }

// Decrypt returns the same error, in the same time, for every well-formed ciphertext that is
// out of range, so that a fog node cannot use the center as a decryption oracle.
func (d *decrypter) Decrypt(interval uint32, included slotset.Set, unmasked []byte, _ int64) (int64, error) {
	padSum, err := sumPads(d.pads, encodeInterval(interval), included)
	if err != nil {
		return 0, err
	}
	plaintext, isValid := d.key.decrypt(unmasked, totalPlaintexts)
	bound := int64(included.Count()) * scheme.MaxReadingWh
	shifted := plaintext.subtract(padSum).multiply(d.inverseScale).add(convertInt64(bound))
	if isValid&shifted.compareAtMost(uint64(2*bound)) == 0 {
		return 0, scheme.ErrUndecodable
	}
	return int64(binary.BigEndian.Uint64(appendElements(nil, shifted)[8:])) - bound, nil
}
