package privacytest

import (
	"math/big"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/rangeproof"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/diagnosis"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Attacks through diagnosis, which the operator may run at will.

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

func (e *epoch) requestDiagnosticShares(challenge scheme.Challenge, set slotset.Set) []scheme.Response {
	return e.queryHolders(wire.DiagnosisRequest{
		Query: wire.QueryShares, Nonce: challenge.Nonce, Interval: challenge.Interval,
		Slots: set, GroupSize: set.Count(),
	})
}

func (e *epoch) requestOpening(slot int, challenge scheme.Challenge) []byte {
	return e.queryMeter(slot, wire.DiagnosisRequest{
		Query: wire.QueryOpening, Nonce: challenge.Nonce, Interval: challenge.Interval,
	})
}

// requestSample returns the answers of the meter in slot, with its commitment. Both are empty if it refuses.
func (e *epoch) requestSample(slot int, challenge scheme.Challenge) (sample scheme.Sample, commitment []byte) {
	payload := e.queryMeter(slot, wire.DiagnosisRequest{
		Query: wire.QueryDiagnosticAndOffsets, Interval: challenge.Interval,
		NonceHash: challenge.ComputeInput().NonceHash,
	})
	if len(payload) == 0 {
		return sample, nil
	}
	size := e.scheme.Sizes().Report
	commitment = payload[size:][:rangeproof.CommitmentSize]
	return scheme.Sample{
		Slot: slot, Diagnostic: payload[:size], Offsets: payload[size+len(commitment):],
		Opened: rangeproof.Verify(commitment, e.requestOpening(slot, challenge), challenge.ComputeFactor()),
	}, commitment
}

// checkSamples reports whether the center passes samples as a group.
func (e *epoch) checkSamples(challenge scheme.Challenge, responses []scheme.Response, samples ...scheme.Sample) bool {
	var set slotset.Set
	for _, sample := range samples {
		set.Add(sample.Slot)
	}
	unmasked := schemetest.Must(e.scheme.NewDiagnostic(challenge).Unmask(samples, responses))
	return schemetest.Must(schemetest.Must(e.scheme.NewDecrypter(e.center)).CheckDiagnostic(challenge, set, unmasked))
}

// diagnoseSet returns the holders' responses for set. It fails the test unless the
// set passes, so an attack cannot fail by a broken setup.
func (e *epoch) diagnoseSet(challenge scheme.Challenge, set slotset.Set, reports reportSet) []scheme.Response {
	var samples []scheme.Sample
	for slot := range set.All() {
		sample, _ := e.requestSample(slot, challenge)
		sample.Report = reports[slot].Report
		samples = append(samples, sample)
	}
	responses := e.requestDiagnosticShares(challenge, set)
	if !e.checkSamples(challenge, responses, samples...) {
		e.t.Fatalf("healthy slots %08b failed at %+v", set, challenge)
	}
	return responses
}

// substituteInterval diagnoses sets of 1 to 4 honest meters, and applies the holders' responses to the
// real reports, as if the masks of the diagnostics were those of the interval.
func substituteInterval(f *fixture) (*int64, int64) {
	e := f.startNeighborhood()
	reports, challenge := e.collectReports(targetInterval), scheme.Challenge{Interval: targetInterval}
	divisor := big.NewInt(int64(challenge.ComputeFactor()) + 1)
	divisor.Mul(divisor, big.NewInt(int64(challenge.ComputeWeight(victimSlot))))
	for size := 4; size >= 1; size-- {
		set := slotset.NewFull(size)
		responses := e.diagnoseSet(challenge, set, reports)
		for index := range responses {
			responses[index].Value = divideResponse(f.schemeID, responses[index].Value, divisor)
		}
		if sum := e.decryptSum(targetInterval, set, reports, responses); sum != nil {
			return sum, e.sumReadings(set)
		}
	}
	e.publishTotal(everyone, reports) // Diagnosis has not used up any holder's answer.
	return nil, f.getVictim().wh
}

func divideResponse(id scheme.ID, value []byte, divisor *big.Int) []byte {
	if id == scheme.ElGamal {
		point := schemetest.Must(curve.DecodePoint(value))
		return point.ScalarMult(curve.InvertInteger(divisor), &point).Bytes()
	}
	order := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 127), big.NewInt(1))
	quotient := new(big.Int).ModInverse(divisor, order)
	return quotient.Mul(quotient, new(big.Int).SetBytes(value)).Mod(quotient, order).FillBytes(make([]byte, len(value)))
}

// solveOpenings returns the x for which two openings u + c*x of the victim differ by factor*x, or nil.
func (e *epoch) solveOpenings(first, second scheme.Challenge, factor int64) *int64 {
	firstSample, _ := e.requestSample(victimSlot, first)
	secondSample, _ := e.requestSample(victimSlot, second)
	difference := new(big.Int).Sub(firstSample.Opened, secondSample.Opened)
	if _, remainder := difference.QuoRem(difference, big.NewInt(factor), new(big.Int)); remainder.Sign() != 0 {
		return nil
	}
	return new(difference.Int64())
}

// openForTwoChallenges expects the same blinding in both range proofs.
func openForTwoChallenges(f *fixture) (*int64, int64) {
	e := f.startNeighborhood()
	e.collectReports(targetInterval)
	first, second := scheme.Challenge{Interval: targetInterval}, scheme.Challenge{Interval: targetInterval, Nonce: 1}
	return e.solveOpenings(first, second, int64(first.ComputeFactor())-int64(second.ComputeFactor())), f.getVictim().wh
}

// openForTwoIntervals uses one nonce for the victim's reading, and for one of 0 Wh that it has guessed.
func openForTwoIntervals(f *fixture) (*int64, int64) {
	e, victim := f.startNeighborhood(), f.getVictim()
	secret := victim.wh
	e.collectReports(targetInterval)
	victim.wh = 0
	e.collectReports(targetInterval + 1)
	first, second := scheme.Challenge{Interval: targetInterval}, scheme.Challenge{Interval: targetInterval + 1}
	return e.solveOpenings(first, second, int64(first.ComputeFactor())), secret
}

// proveReadingOutOfRange has a meter add 2^50 Wh to its report, and to the lowest digit of its range proof.
func proveReadingOutOfRange(f *fixture) (*int64, int64) {
	const lowestDigitSize = 16
	e := f.startNeighborhood()
	reports, challenge := e.collectReports(targetInterval), scheme.Challenge{Interval: targetInterval}
	excess, responses := big.NewInt(1<<50), e.diagnoseSet(challenge, victimOnly, reports)
	sample, commitment := e.requestSample(victimSlot, challenge)
	sample.Report = schemetest.AddReading(&e.params, e.center.Scale, reports[victimSlot].Report, excess)
	reports[victimSlot] = contribution{sample.Report, sample.Offsets}
	if e.recoverSum(everyone, reports) != nil {
		f.t.Fatal("the total decrypts")
	}
	opening := e.requestOpening(victimSlot, challenge)
	digit := opening[:lowestDigitSize]
	slices.Reverse(digit)
	excess.Mul(excess, big.NewInt(int64(challenge.ComputeFactor())))
	slices.Reverse(excess.Add(excess, new(big.Int).SetBytes(digit)).FillBytes(digit))
	sample.Opened = rangeproof.Verify(commitment, opening, challenge.ComputeFactor())
	return reportSuccess(sample.Opened != nil && e.checkSamples(challenge, responses, sample))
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

// proveInAnotherNeighborhood asks for a proof under a second roster, in which all other
// members collude, although the victim has reported that interval under the first.
func proveInAnotherNeighborhood(f *fixture) (*int64, int64) {
	if f.schemeID != scheme.ElGamal {
		f.t.Skip("the search builds elgamal reports")
	}
	home := f.startNeighborhood()
	f.getVictim().wh = 23 // A small reading keeps the linear search short.
	home.collectReports(targetInterval)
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
	challenge := scheme.Challenge{Interval: targetInterval}
	sample, _ := e.requestSample(victimSlot, challenge)
	if sample.Opened == nil {
		return nil, f.getVictim().wh
	}
	responses := e.requestShares(targetInterval, victimOnly)
	diagnosticResponses := slices.Clone(responses)
	for index, response := range responses {
		diagnosticResponses[index].Value = schemetest.Must(
			e.scheme.NewDiagnostic(challenge).Respond(e.colluderStates[response.Holder], victimOnly))
	}
	for guess := range int64(32) {
		report := reportSet{victimSlot: {
			negate(schemetest.Must(e.scheme.Encrypt(nil, state, targetInterval, guess))), sample.Offsets,
		}}
		sample.Report = negate(e.unmaskSum(targetInterval, victimOnly, report, responses))
		if e.checkSamples(challenge, diagnosticResponses, sample) {
			return &guess, f.getVictim().wh
		}
	}
	return nil, f.getVictim().wh
}

// recordWrongOffsets has a faulty leader record another meter's share offsets as the victim's
// repaired ones, in the format of release 511d4af. An honest leader then aggregates.
func recordWrongOffsets(f *fixture) (*int64, int64) {
	if f.schemeID != scheme.ElGamal {
		f.t.Skip("the scheme has no per-epoch offsets")
	}
	e := f.startNeighborhood()
	reports, repaired := e.collectReports(targetInterval), &rpc.RepairedOffsets{Slot: victimSlot}
	field := protowire.AppendTag(nil, 2, protowire.BytesType)
	repaired.ProtoReflect().SetUnknown(protowire.AppendBytes(field, reports[victimSlot+1].Offsets))
	session := diagnosis.NewSession(diagnosis.Config{SlotCount: meterCount},
		&rpc.Diagnosis{RepairedOffsets: []*rpc.RepairedOffsets{repaired}})
	victim := reports[victimSlot]
	reports[victimSlot] = contribution{victim.Report, session.SelectOffsets(victimSlot, victim.Offsets)}
	set := everyone.Subtract(session.ListExcluded())
	responses := e.requestShareCount(targetInterval, set, meterCount)
	return reportSuccess(e.decryptSum(targetInterval, set, reports, responses) == nil)
}
