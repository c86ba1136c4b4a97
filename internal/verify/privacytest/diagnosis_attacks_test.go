package privacytest

import (
	"math/big"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Attacks through diagnosis, which the operator may run at will.

func (e *epoch) getGrant(slot int) []byte {
	return e.grants[slot*centerlink.GrantSize:][:centerlink.GrantSize]
}

// queryMeter returns the payload with which the honest meter in slot answers request.
func (e *epoch) queryMeter(slot int, request wire.DiagnosisRequest) []byte {
	header, d := e.makeHeader(wire.TypeDiagnosisRequest), e.getDevice(slot)
	header.Slot = uint16(slot)
	e.sendDatagram(d, header, request.Append(nil))
	body := d.takeMessage(wire.TypeDiagnosisResponse, e.roster.Neighborhood)
	return schemetest.Must(wire.ParseDiagnosisResponse(body)).Payload
}

// queryHolders returns the answers of the honest holders that do not refuse.
func (e *epoch) queryHolders(request wire.DiagnosisRequest) (responses []scheme.Response) {
	for holder, slot := range e.roster.Committee {
		if e.colluderStates[holder] != nil {
			continue
		}
		if value := e.queryMeter(slot, request); len(value) > 0 {
			responses = append(responses, scheme.Response{Holder: holder, Value: value})
		}
	}
	return responses
}

// diagnoseSet returns the holders' responses for set. It fails the test unless the
// set passes, so an attack cannot fail by a broken setup.
func (e *epoch) diagnoseSet(nonce uint64, set slotset.Set, reports reportSet) []scheme.Response {
	var samples []scheme.Sample
	for slot := range set.All() {
		payload := e.queryMeter(slot,
			wire.DiagnosisRequest{
				Query: wire.QueryDiagnostic, Nonce: nonce, Interval: targetInterval, Grant: e.getGrant(slot),
			})
		samples = append(samples,
			scheme.Sample{Slot: slot, Ciphertext: payload[:e.scheme.Sizes().Report], Offsets: reports[slot].Offsets})
	}
	responses := e.queryHolders(wire.DiagnosisRequest{
		Query: wire.QueryShares, Nonce: nonce, Interval: targetInterval, Slots: set, GroupSize: set.Count(),
	})
	unmasked := schemetest.Must(e.scheme.NewDiagnostic(nonce).Unmask(samples, responses))
	if !schemetest.Must(schemetest.Must(e.scheme.NewDecrypter(e.center)).IsZero(nonce, set, unmasked)) {
		e.t.Fatalf("healthy slots %08b failed at nonce %#x", set, nonce)
	}
	return responses
}

// substituteInterval diagnoses sets of 1 to 4 honest meters, at each nonce that could be taken for
// the interval, and applies the holders' responses to the real reports.
func substituteInterval(f *fixture) (*int64, int64) {
	e := f.startNeighborhood()
	reports := e.collectReports(targetInterval)
	for _, nonce := range []uint64{targetInterval << 32, targetInterval<<32 | 1, targetInterval} {
		for size := 4; size >= 1; size-- {
			set := slotset.NewFull(size)
			responses := e.diagnoseSet(nonce, set, reports)
			for index := range responses {
				responses[index].Value = divideResponse(f.schemeID, responses[index].Value,
					masking.ComputeWeight(nonce, victimSlot))
			}
			if sum := e.decryptSum(targetInterval, set, reports, responses); sum != nil {
				return sum, e.sumReadings(set)
			}
		}
	}
	e.publishTotal(everyone, reports) // Diagnosis has not used up any holder's answer.
	return nil, f.getVictim().wh
}

// divideResponse removes a meter's public weight from a response.
func divideResponse(id scheme.ID, value []byte, weight int64) []byte {
	if id == scheme.ElGamal {
		point := schemetest.Must(curve.DecodePoint(value))
		return point.ScalarMult(curve.InvertInteger(big.NewInt(weight)), &point).Bytes()
	}
	order := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 127), big.NewInt(1))
	quotient := new(big.Int).ModInverse(big.NewInt(weight), order)
	return quotient.Mul(quotient, new(big.Int).SetBytes(value)).Mod(quotient, order).FillBytes(make([]byte, len(value)))
}

// confirmSecondSet asks the holders to confirm an answer that they never gave.
func confirmSecondSet(f *fixture) (*int64, int64) {
	e := f.startNeighborhood()
	reports := e.collectReports(targetInterval)
	rest := e.publishTotal(everyoneElse, reports)
	confirmSum := func(set slotset.Set) *int64 {
		request := wire.DiagnosisRequest{Query: wire.QueryConfirmation, Interval: targetInterval, Slots: set}
		return e.decryptSum(targetInterval, set, reports, e.queryHolders(request))
	}
	if confirmSum(everyoneElse) == nil {
		f.t.Fatal("holders did not confirm their answers")
	}
	return subtractSums(confirmSum(everyone), rest), f.getVictim().wh
}

// searchProof returns the small reading for which the victim's proof is valid for buildReport's result.
func (e *epoch) searchProof(grant []byte, buildReport func(wh int64) []byte) *int64 {
	payload := e.queryMeter(victimSlot, wire.DiagnosisRequest{
		Query: wire.QueryDiagnostic, Interval: targetInterval, Grant: grant,
	})
	size := min(e.scheme.Sizes().Report, len(payload))
	for guess := range int64(32) {
		if e.scheme.NewDiagnostic(0).VerifyReport(victimSlot, targetInterval, buildReport(guess), payload[:size],
			payload[size:]) {
			return &guess
		}
	}
	return nil
}

func (e *epoch) addReading(ciphertext []byte, seed scheme.ScaleSeed, wh int64) []byte {
	shift := schemetest.ScaleReading(e.schemeID, (&masking.Deriver{Params: &e.params}).DeriveScale(seed), wh)
	return schemetest.TransformPlaintext(&e.params, ciphertext, big.NewInt(1), shift)
}

func startWithProofs(f *fixture) (*epoch, reportSet) {
	if f.schemeID != scheme.ElGamal {
		f.t.Skip("the scheme has no proofs")
	}
	e := f.startNeighborhood()
	f.getVictim().wh = 23
	return e, e.collectReports(targetInterval)
}

// proveAtAnotherScale sends the victim a grant for another seed with the request.
func proveAtAnotherScale(f *fixture) (*int64, int64) {
	e, reports := startWithProofs(f)
	seed := scheme.ScaleSeed{1}
	grant := centerlink.SealGrant(e.center.Meters[victimSlot], e.params.Context, victimSlot, seed)
	return e.searchProof(grant, func(wh int64) []byte {
		return e.addReading(e.addReading(reports[victimSlot].Report, e.center.Scale, -wh), seed, wh)
	}), f.getVictim().wh
}

// proveInAnotherNeighborhood asks for a proof under a second roster, in which all other
// members collude, although the victim has reported that interval under the first.
func proveInAnotherNeighborhood(f *fixture) (*int64, int64) {
	startWithProofs(f)
	spec := f.makeSpec(append([]roster.Member{f.getVictim().member}, f.addDevices(0, colluderCount)...))
	spec.Neighborhood, spec.FirstInterval = homeNeighborhood+1, targetInterval
	f.bootMeter(f.getVictim(), spec.Neighborhood)
	e := f.signRoster(buildRoster(spec), f.authorityKey)
	e.serveRoster(f.getVictim(), nil)

	// A report under the center's pad alone lacks only the mask, and unmasking subtracts that.
	state, _, err := e.scheme.SetUpMeter(e.getColluderSecrets(victimSlot + 1))
	f.requireNoError(err)
	deriver := masking.Deriver{Params: &e.params, Reduce: func(material masking.Material) masking.Pad {
		return masking.Pad(curve.ReduceScalar(material).Bytes())
	}}
	centerPad := deriver.DeriveCenterPad(e.center.Meters[victimSlot], victimSlot)
	copy(state, centerPad[:])
	negate := func(point []byte) []byte {
		return schemetest.TransformPlaintext(&e.params, point, big.NewInt(-1), new(big.Int))
	}
	payload := e.queryMeter(victimSlot, wire.DiagnosisRequest{
		Query: wire.QueryDiagnosticAndOffsets, Interval: targetInterval, Grant: e.getGrant(victimSlot),
	})
	if len(payload) == 0 {
		return nil, f.getVictim().wh
	}
	offsets, responses := payload[len(payload)-e.scheme.Sizes().Offsets:], e.requestShares(targetInterval, victimOnly)
	return e.searchProof(e.getGrant(victimSlot), func(wh int64) []byte {
		report := negate(schemetest.Must(e.scheme.Encrypt(nil, state, targetInterval, wh)))
		return negate(e.unmaskSum(targetInterval, victimOnly, reportSet{victimSlot: {report, offsets}}, responses))
	}), f.getVictim().wh
}
