package schemes_test

// A transcription of docs/cryptography.md that uses only the standard library. It
// pins the wire formats, and generates docs/vectors/schemes.json.

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"flag"
	"math/big"
	"os"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

const vectorsPath = "../../../../docs/vectors/schemes.json"

var shouldUpdateVectors = flag.Bool("update", false, "rewrite "+vectorsPath)

var (
	one           = big.NewInt(1)
	maskOrder     = new(big.Int).Sub(new(big.Int).Lsh(one, 127), one)
	curvePrime    = new(big.Int).Sub(new(big.Int).Lsh(one, 255), big.NewInt(19))
	groupOrder, _ = new(big.Int).SetString(
		"7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
	curveD          = divideModulo(big.NewInt(-121665), big.NewInt(121666), curvePrime)
	encodedInterval = binary.BigEndian.AppendUint32(nil, testInterval)
)

func addIntegers(a, b *big.Int) *big.Int      { return new(big.Int).Add(a, b) }
func subtractIntegers(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }
func multiplyIntegers(a, b *big.Int) *big.Int { return new(big.Int).Mul(a, b) }
func reduceInteger(a, m *big.Int) *big.Int    { return new(big.Int).Mod(a, m) }
func decodeBigEndian(data []byte) *big.Int    { return new(big.Int).SetBytes(data) }

func divideModulo(a, b, m *big.Int) *big.Int {
	return reduceInteger(multiplyIntegers(a, new(big.Int).ModInverse(b, m)), m)
}

func encodeBigEndian(a *big.Int, size int) []byte { return a.FillBytes(make([]byte, size)) }

func reverseBytes(data []byte) []byte {
	data = slices.Clone(data)
	slices.Reverse(data)
	return data
}

func hashWithLabel(label string, parts ...[]byte) []byte {
	return new(sha256.Sum256(append([]byte("fogsum/v1/"+label+"\x00"), slices.Concat(parts...)...)))[:]
}

func deriveMaterial(secret []byte, label string, size int, parts ...[]byte) []byte {
	return schemetest.Must(hkdf.Key(sha256.New, secret, nil, "fogsum/v1/"+label+"\x00"+string(slices.Concat(parts...)),
		size))
}

type affinePoint struct{ x, y *big.Int }

func decodeAffinePoint(encoded []byte) (point affinePoint, ok bool) {
	y, sign := decodeBigEndian(reverseBytes(encoded)), uint(encoded[31]>>7)
	square := multiplyIntegers(y.SetBit(y, 255, 0), y)
	x := new(big.Int).ModSqrt(divideModulo(subtractIntegers(square, one),
		addIntegers(multiplyIntegers(curveD, square), one), curvePrime), curvePrime)
	if x == nil || y.Cmp(curvePrime) >= 0 || x.Sign() == 0 && sign == 1 {
		return point, false
	}
	if x.Bit(0) != sign {
		x.Sub(curvePrime, x)
	}
	return affinePoint{x, y}, true
}

func (p affinePoint) encodePoint() []byte {
	return reverseBytes(encodeBigEndian(new(big.Int).SetBit(p.y, 255, p.x.Bit(0)), 32))
}

func (p affinePoint) addPoint(q affinePoint) affinePoint {
	xProduct, yProduct := multiplyIntegers(p.x, q.x), multiplyIntegers(p.y, q.y)
	term := multiplyIntegers(curveD, multiplyIntegers(xProduct, yProduct))
	return affinePoint{
		divideModulo(addIntegers(multiplyIntegers(p.x, q.y), multiplyIntegers(q.x, p.y)), addIntegers(one, term),
			curvePrime),
		divideModulo(addIntegers(xProduct, yProduct), subtractIntegers(one, term), curvePrime),
	}
}

func (p affinePoint) multiplyPoint(factor *big.Int) affinePoint {
	product := affinePoint{new(big.Int), one}
	for _, bit := range reduceInteger(factor, groupOrder).Text(2) {
		if product = product.addPoint(product); bit == '1' {
			product = product.addPoint(p)
		}
	}
	return product
}

// specification computes the values of one meter, which is also holder number slot.
type specification struct {
	*round
	slot   int
	wh     *big.Int
	values map[string]any
}

func (s *specification) recordValue(name string, value []byte) []byte {
	s.values[name] = deployment.Hex(value)
	return value
}

func (s *specification) computeBinding() []byte {
	return s.recordValue("binding", hashWithLabel("pad-binding", s.Params.Context[:], s.Center.Scale[:]))
}

func (s *specification) derivePadMaterial(slot, holder int) []byte {
	key := schemetest.Must(ecdh.X25519().NewPrivateKey(s.Meters[slot].Secrets.Key.Bytes()))
	secret := schemetest.Must(key.ECDH(schemetest.Must(ecdh.X25519().NewPublicKey(s.Params.Committee[holder][:]))))
	return deriveMaterial(secret, "pad", 64, s.computeBinding(), []byte{0, byte(slot)}, s.Members[slot][:],
		[]byte{0, byte(holder)}, s.Params.Committee[holder][:])
}

// computeTerms returns s*x, the center pad plus the mask, the offsets and the share.
func (s *specification) computeTerms(
	order *big.Int, convertPad, convertScale func([]byte) *big.Int,
) (scaled, key *big.Int, offsets []*big.Int, share *big.Int) {
	evaluatePolynomial := func(x int) *big.Int {
		sum := new(big.Int)
		for holder := range s.Params.Threshold {
			term := convertPad(s.derivePadMaterial(s.slot, holder))
			for other := range s.Params.Threshold {
				if other != holder {
					term = divideModulo(multiplyIntegers(term, big.NewInt(int64(x-other-1))),
						big.NewInt(int64(holder-other)), order)
				}
			}
			sum.Add(sum, term)
		}
		return sum
	}
	for holder := s.Params.Threshold; holder < len(s.Params.Committee); holder++ {
		offsets = append(offsets,
			reduceInteger(subtractIntegers(evaluatePolynomial(holder+1),
				convertPad(s.derivePadMaterial(s.slot, holder))), order))
	}
	share = new(big.Int)
	for slot := range s.included.All() {
		share.Sub(share, convertPad(s.derivePadMaterial(slot, s.slot)))
	}
	s.recordValue("pad_material_with_holder_0", s.derivePadMaterial(s.slot, 0))
	centerSecret := s.recordValue("center_secret", s.Center.Meters[s.slot][:])
	centerPad := convertPad(s.recordValue("center_material",
		deriveMaterial(centerSecret, "center-pad", 64, s.Params.Context[:], []byte{0, byte(s.slot)})))
	scale := convertScale(s.recordValue("scale_material", deriveMaterial(s.computeBinding(), "scale", 64)))
	mask := reduceInteger(evaluatePolynomial(0), order)
	s.values["mask_decimal"] = mask.String()
	return multiplyIntegers(scale, s.wh), addIntegers(centerPad, mask), offsets, reduceInteger(share, order)
}

func (s *specification) computeElGamalPayloads() (offsetsPayload, report, response []byte) {
	convert := func(material []byte) *big.Int { return decodeBigEndian(reverseBytes(material)) }
	scaled, key, offsets, share := s.computeTerms(groupOrder, convert, convert)
	for _, offset := range offsets {
		offsetsPayload = append(offsetsPayload, reverseBytes(encodeBigEndian(offset, 32))...)
	}
	var base affinePoint
	for counter, ok := byte(0), false; !ok; counter++ {
		base, ok = decodeAffinePoint(hashWithLabel("interval-point", s.Params.Context[:], encodedInterval,
			[]byte{0, 0, 0, counter}))
	}
	base = base.multiplyPoint(big.NewInt(8))
	s.recordValue("interval_point", base.encodePoint())
	generatorY := divideModulo(big.NewInt(4), big.NewInt(5), curvePrime)
	generator, _ := decodeAffinePoint(reverseBytes(encodeBigEndian(generatorY, 32)))
	return offsetsPayload, generator.multiplyPoint(scaled).addPoint(base.multiplyPoint(key)).encodePoint(),
		base.multiplyPoint(share).encodePoint()
}

// computePaillierPayloads uses r = 2^1024-1, which has no byte order.
func (s *specification) computePaillierPayloads() (offsetsPayload, report, response []byte) {
	truncate := func(material []byte) *big.Int { return decodeBigEndian(material[:16]) }
	scaled, key, offsets, share := s.computeTerms(maskOrder, func(material []byte) *big.Int {
		mac := hmac.New(sha256.New, material[:32])
		mac.Write(encodedInterval)
		return truncate(mac.Sum(nil))
	}, truncate)
	n, r := decodeBigEndian(s.recordValue("center_paillier_key", s.Params.PaillierKey)),
		s.recordValue("r", bytes.Repeat([]byte{0xff}, 128))
	square := multiplyIntegers(n, n)
	y := decodeBigEndian(deriveMaterial(new(sha256.Sum256(s.Params.PaillierKey))[:], "paillier-base", 288))
	base := new(big.Int).Exp(reduceInteger(y.Neg(y.Mul(y, y)), n), n, square)
	plaintext := reduceInteger(addIntegers(scaled, key), maskOrder)
	s.values["m_decimal"] = plaintext.String()
	ciphertext := multiplyIntegers(addIntegers(one, multiplyIntegers(plaintext, n)),
		base.Exp(base, decodeBigEndian(r), square))
	quotient, unit := new(big.Int).QuoRem(reduceInteger(ciphertext, square), n, new(big.Int))
	report = slices.Concat(encodeBigEndian(unit, 256), encodeBigEndian(divideModulo(quotient, unit, n), 256))
	for _, offset := range offsets {
		report = append(report, encodeBigEndian(offset, 16)...)
	}
	return nil, report, encodeBigEndian(share, 16)
}

// recordDiagnosis returns the payloads of the production code, which conformance/test_schemes.py recomputes.
func recordDiagnosis(r *round, slot int, wh int64) map[string]deployment.Hex {
	meter, input, diagnostic := r.Meters[slot], testChallenge.ComputeInput(), r.NewDiagnostic(testChallenge)
	prover, random := r.NewProver(meter.Secrets.Key, input, wh), bytes.NewReader(bytes.Repeat([]byte{0xff}, 128))
	return map[string]deployment.Hex{
		"nonce": binary.BigEndian.AppendUint64(nil, testChallenge.Nonce), "nonce_hash": input.NonceHash[:],
		"diagnostic": schemetest.Must(r.EncryptDiagnostic(random, meter.State, input, prover)),
		"commitment": prover.Commit(), "opening": prover.Open(testChallenge.ComputeFactor()),
		"pad_digests": schemetest.Must(diagnostic.DigestPads(meter.Secrets)),
		"response":    schemetest.Must(diagnostic.Respond(meter.HolderState, r.included)),
	}
}

func checkSpecification(t *testing.T, id scheme.ID) map[string]any {
	const slot, wh = 5, -4321
	s := &specification{round: newRound(t, id, 7, 6), slot: slot, wh: big.NewInt(wh)}
	meter := s.Meters[slot]
	s.values = map[string]any{
		"committee": s.Params.Committee, "members": s.Members, "threshold": s.Params.Threshold, "slot": slot,
		"committee_index": slot,
		"interval":        testInterval, "reading_wh": wh, "included_slots": slices.Collect(s.included.All()),
	}
	s.recordValue("context", s.Params.Context[:])
	s.recordValue("scale_seed", s.Center.Scale[:])
	s.recordValue("private_key", meter.Secrets.Key.Bytes())
	computePayloads := s.computeElGamalPayloads
	if id == scheme.Paillier {
		computePayloads = s.computePaillierPayloads
	}
	offsets, report, response := computePayloads()
	for name, pair := range map[string][2][]byte{
		"offsets_payload": {offsets, meter.Offsets},
		"report_payload": {
			report, schemetest.Must(s.Encrypt(bytes.NewReader(bytes.Repeat([]byte{0xff}, 128)), meter.State,
				testInterval, wh)),
		},
		"response_payload": {response, s.responses[slot].Value},
	} {
		if !bytes.Equal(s.recordValue(name, pair[0]), pair[1]) {
			t.Errorf("%s: %s is %x, but the specification gives %x", id, name, pair[1], pair[0])
		}
	}
	s.values["diagnosis"] = recordDiagnosis(s.round, slot, wh)
	return s.values
}

func TestSpecificationMatchesCodeAndVectors(t *testing.T) {
	vectors := map[string]any{}
	for _, id := range schemetest.IDs {
		vectors[id.String()] = checkSpecification(t, id)
	}
	encoded := append(schemetest.Must(json.MarshalIndent(vectors, "", "  ")), '\n')
	if *shouldUpdateVectors {
		if err := os.WriteFile(vectorsPath, encoded, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(schemetest.Must(os.ReadFile(vectorsPath)), encoded) {
		t.Errorf("%s differs: if the change of format is intended, run this test with -update", vectorsPath)
	}
}
