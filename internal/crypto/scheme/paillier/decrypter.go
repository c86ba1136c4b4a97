package paillier

import (
	"fmt"
	"math/big"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

type decrypter struct {
	publicKey    *publicKey
	key          *privateKey
	pads         masking.SlotPads
	inverseScale element
}

func (e *epoch) NewDecrypter(secrets scheme.CenterSecrets) (scheme.Decrypter, error) {
	key, err := loadPrivateKey(secrets.PaillierKey, e.key.encoded)
	if err != nil {
		return nil, err
	}
	scale := e.DeriveScale(secrets.Scale)
	return &decrypter{
		publicKey: e.key, key: key, pads: e.DeriveCenterPads(secrets.Meters),
		inverseScale: reduceBytes(scale[:]).invert(),
	}, nil
}

// Decrypt returns the same error for every well-formed ciphertext that is out of
// range, so that a fog node cannot use the center as a decryption oracle.
func (d *decrypter) Decrypt(interval uint32, included slotset.Set, unmasked []byte, _ int64) (int64, error) {
	padSum, err := sumPads(d.pads, encodeInterval(interval), included)
	if err != nil {
		return 0, err
	}
	var decoded ciphertext
	if err := d.publicKey.decodeCiphertext(&decoded, unmasked); err != nil {
		return 0, fmt.Errorf("%w: %w", scheme.ErrUndecodable, err)
	}
	plaintext, ok := d.key.decrypt(d.publicKey.joinCiphertext(&decoded), plaintextSize)
	bound := int64(included.Count()) * scheme.MaxReadingWh
	shifted := plaintext.subtract(padSum).multiply(d.inverseScale).add(convertInt64(bound)).toInteger()
	if !ok || shifted.Cmp(big.NewInt(2*bound)) > 0 {
		return 0, scheme.ErrUndecodable
	}
	return shifted.Int64() - bound, nil
}
