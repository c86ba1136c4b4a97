package privacytest

// Attacks on reactive energy, which always use elgamal.

import (
	"bytes"
	"math/big"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/rangeproof"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/parts"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const reactiveMeterCount, victimWh, victimVarh = 20, 41, -17

// startReactiveEpoch has only honest meters. The victim and those in measuring have reactive energy.
func (f *fixture) startReactiveEpoch(measuring slotset.Set) *epoch {
	f.schemeID = scheme.ElGamal
	spec := f.makeSpec(f.addDevices(reactiveMeterCount, 0))
	spec.HasReactive = true
	for slot := range measuring.All() {
		f.devices[slot].varh = new(int64(100 * slot))
	}
	f.getVictim().wh, f.getVictim().varh = victimWh, new(int64(victimVarh))
	return f.startEpoch(spec)
}

// recoverReactiveSum runs the recovery protocol for set, and returns its reactive energy or nil.
func (e *epoch) recoverReactiveSum(set slotset.Set, reports reportSet) *int64 {
	aggregator := e.scheme.NewAggregator()
	for slot := range set.All() {
		if aggregator.Add(reports[slot].Report, reports[slot].Offsets) != nil {
			return nil
		}
	}
	unmasked, _ := parts.Epoch{Epoch: e.scheme, PartCount: 1}.Unmask(targetInterval, aggregator.Bytes(),
		e.requestShares(targetInterval, set))
	sums, err := parts.Decrypt(schemetest.Must(e.scheme.NewDecrypter(e.center)), targetInterval, set, nil, unmasked, 0)
	if err != nil {
		return nil
	}
	return &sums.Varh
}

// subtractPoints searches for the difference of the two values of one report, which share their key.
func subtractPoints(f *fixture) (*int64, int64) {
	e := f.startReactiveEpoch(nil)
	report := e.collectReports(targetInterval)[victimSlot].Report
	for difference := range int64(100) {
		if bytes.Equal(report[:curve.PointSize],
			schemetest.AddReading(&e.params, e.center.Scale, report[curve.PointSize:], big.NewInt(difference))) {
			return &difference, victimWh - victimVarh
		}
	}
	return nil, victimWh - victimVarh
}

// subtractOpenings divides the difference of a report's two range proofs by their common challenge.
func subtractOpenings(f *fixture) (*int64, int64) {
	e, challenge := f.startReactiveEpoch(nil), scheme.Challenge{Interval: targetInterval, Nonce: 1}
	e.collectReports(targetInterval)
	commitments := e.queryMeter(victimSlot, wire.DiagnosisRequest{
		Query: wire.QueryDiagnostic, Interval: targetInterval, NonceHash: challenge.ComputeInput().NonceHash,
	})[e.scheme.Sizes().Report:]
	openings := e.requestOpening(victimSlot, challenge)
	verifyProof := func(quantity int) *big.Int {
		return rangeproof.Verify(commitments[quantity*rangeproof.CommitmentSize:][:rangeproof.CommitmentSize],
			openings[quantity*rangeproof.OpeningSize:][:rangeproof.OpeningSize], challenge.ComputeFactor())
	}
	difference := new(big.Int).Sub(verifyProof(0), verifyProof(1))
	if difference.Quo(difference, big.NewInt(int64(challenge.ComputeFactor()))); !difference.IsInt64() {
		return nil, victimWh - victimVarh
	}
	return new(difference.Int64()), victimWh - victimVarh
}

// surroundWithActiveOnlyMeters (A2) asks for reactive energy where only the victim's meter measures it.
func surroundWithActiveOnlyMeters(f *fixture) (*int64, int64) {
	e := f.startReactiveEpoch(nil)
	return e.recoverReactiveSum(slotset.NewFull(reactiveMeterCount), e.collectReports(targetInterval)), victimVarh
}

// requestSecondReactiveSet subtracts the reactive energy of a set without the victim from that of the total.
func requestSecondReactiveSet(f *fixture) (*int64, int64) {
	const expectedVarh = 100*(reactiveMeterCount*(reactiveMeterCount-1)/2-victimSlot) + victimVarh
	all := slotset.NewFull(reactiveMeterCount)
	e := f.startReactiveEpoch(all)
	reports := e.collectReports(targetInterval)
	total := e.recoverReactiveSum(all, reports)
	if total == nil || *total != expectedVarh {
		f.t.Fatalf("the legitimate recovery gave no total or another than %d varh", expectedVarh)
	}
	if rest := e.recoverReactiveSum(all.Subtract(victimOnly), reports); rest != nil {
		return new(*total - *rest), victimVarh
	}
	return nil, victimVarh
}
