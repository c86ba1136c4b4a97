package diagnosis_test

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const attackerSlot = 7

func TestMetersWithReadingsOutOfRangeAreQuarantinedInOnePass(t *testing.T) {
	runScript(t, 100, func(h *harness) {
		h.inflating, h.dark = slotset.New(attackerSlot, 33, 34, 99), schemetest.NewSlotRange(50, 58)
		h.failTotal()
		h.runUntilIdle()
		if h.checkRecord(&rpc.Diagnosis{Suspects: h.dark, Failed: h.inflating}); h.now != 0 {
			h.t.Errorf("the diagnosis waited for %s, expected no timeout or retry", h.now)
		}
	})
}

// A meter that knows the challenge c cancels its excess by subtracting c times as much from its diagnostic.
// It derives candidates for the nonce from the request ID, with the key that it has.
func TestMeterPassesOutOfRangeOnlyIfItPredictsTheNonce(t *testing.T) {
	runScript(t, 20, func(h *harness) {
		for key, expected := range map[keys.Symmetric]slotset.Set{h.nonceKey: nil, {}: slotset.New(attackerSlot)} {
			h.rewriteAnswer = func(slot int, request wire.DiagnosisRequest, payload []byte) {
				previousID := uint64(request.ID - 1)
				derived := key.ComputePRF(binary.BigEndian.AppendUint64(nil, previousID))
				for _, nonce := range []uint64{request.Nonce, previousID, binary.BigEndian.Uint64(derived[:])} {
					challenge := scheme.Challenge{Interval: request.Interval, Nonce: nonce}
					if slot == attackerSlot && challenge.ComputeInput().NonceHash == request.NonceHash {
						shift := new(big.Int).Mul(big.NewInt(-excessWh), big.NewInt(int64(challenge.ComputeFactor())))
						copy(payload, schemetest.AddReading(&h.Params, h.Center.Scale, payload, shift))
					}
				}
			}
			h.inflating = slotset.New(attackerSlot)
			h.startSession(&rpc.Diagnosis{})
			h.failTotal()
			h.runUntilIdle()
			h.checkRecord(&rpc.Diagnosis{Failed: expected})
		}
	})
}

// The attacker is a holder, so it would learn the nonce from any request but those for commitments.
func TestNonceIsSecretUntilTheLastCommitment(t *testing.T) {
	h, revealed := newHarness(t, scheme.ElGamal, 20), map[[32]byte]bool{}
	h.lossPercent, h.inflating = 40, slotset.New(attackerSlot)
	h.rewriteAnswer = func(slot int, request wire.DiagnosisRequest, _ []byte) {
		if revealed[request.GetChallenge().ComputeInput().NonceHash] = true; revealed[request.NonceHash] {
			t.Errorf("slot %d commits after its nonce has been revealed", slot)
		}
	}
	h.failTotal()
	if h.runUntilIdle(); !h.session.GetRecord().IsQuarantined(attackerSlot) {
		t.Error("the attacker is not quarantined")
	}
}

// countSpoiledTotals lets the attacker inflate every second report. A total includes each meter
// that is neither quarantined nor a suspect when its tests have ended.
func (h *harness) countSpoiledTotals(ignoresTests, hasProbation bool) (spoiledCount int) {
	for index := range 8 {
		h.inflating, h.evading = nil, nil
		if index%2 == 0 {
			if h.inflating = slotset.New(attackerSlot); ignoresTests {
				h.evading = h.inflating
			}
		}
		if !hasProbation {
			h.session.GetRecord().Probation = nil
		}
		h.addReports()
		h.runUntilIdle()
		if len(h.inflating.Subtract(slotset.Unite(h.session.ListExcluded(), h.session.GetRecord().Suspects))) > 0 {
			spoiledCount++
			h.interval--
			h.failTotal()
			h.runUntilIdle()
		}
		h.startSession(h.session.GetRecord())
	}
	return spoiledCount
}

func TestIntermittentAttackerSpoilsOneTotal(t *testing.T) {
	for _, ignoresTests := range []bool{false, true} {
		for hasProbation, expected := range map[bool]int{true: 1, false: 4} {
			h := newHarness(t, scheme.ElGamal, 20)
			if count := h.countSpoiledTotals(ignoresTests, hasProbation); count != expected {
				t.Errorf("ignoresTests = %t, hasProbation = %t: %d totals are spoiled, expected %d",
					ignoresTests, hasProbation, count, expected)
			}
		}
	}
}

func TestReportThatArrivesDuringAPassIsTestedOnProbation(t *testing.T) {
	h := newHarness(t, scheme.ElGamal, 20)
	h.startSession(&rpc.Diagnosis{Probation: slotset.New(attackerSlot), ProbationIntervals: 9})
	h.addReports()
	h.runUntil(func() bool { return h.requestCount == 1 })
	h.inflating = slotset.New(attackerSlot)
	h.addReports()
	h.runUntilIdle()
	h.checkRecord(&rpc.Diagnosis{Failed: h.inflating})
}

func TestProbationEndsAfter96IntervalsWhateverTheRecordStates(t *testing.T) {
	h := newHarness(t, scheme.ElGamal, 16)
	h.startSession(&rpc.Diagnosis{Probation: slotset.New(attackerSlot), ProbationIntervals: 1 << 31})
	for index := range 98 {
		h.requestCount = 0
		h.addReports()
		if h.runUntilIdle(); (h.requestCount > 0) != (index < 96) {
			t.Fatalf("interval %d has %d requests", index, h.requestCount)
		}
	}
	endInterval := h.interval - 1
	h.session.DiscardEndedProbation(endInterval - 1)
	if len(h.session.ListSuspects(endInterval-100)) == 0 || len(h.session.ListSuspects(endInterval)) > 0 {
		t.Errorf("the record is %v, expected a suspect only below interval %d", h.session.GetRecord(), endInterval)
	}
	h.session.DiscardEndedProbation(endInterval)
	if slots := h.session.GetRecord().ListSlots(); len(slots) > 0 {
		t.Errorf("the record still has the slots %08b", slots)
	}
}

// forgeDigests makes the attacker's pad digests match only the first matchCount holders, of which it is one. As
// a holder, it shifts its response for itself so that an interpolation of the first 11 cancels its excess.
func (h *harness) forgeDigests(matchCount int) {
	const coefficient = -165 // of coordinate 8 among 1 to 11: -(11 choose 8)
	var shifted []byte
	h.inflating = slotset.New(attackerSlot)
	h.rewriteAnswer = func(slot int, request wire.DiagnosisRequest, payload []byte) {
		challenge, size := request.GetChallenge(), h.Sizes().Response
		switch {
		case slot != attackerSlot:
		case request.Query == wire.QueryShares && request.GroupSize == 1 && request.Slots.Contains(slot):
			shift := big.NewInt(-excessWh)
			shift.Mul(shift, big.NewInt(int64(challenge.ComputeFactor())))
			factor := curve.ConvertInteger(shift.Mul(shift, big.NewInt(int64(challenge.ComputeWeight(slot)))))
			encoded := factor.Multiply(factor, curve.InvertInteger(big.NewInt(coefficient))).Bytes()
			slices.Reverse(encoded)
			shifted = payload[slices.Index(slices.Collect(request.Slots.All()), slot)*size:][:size]
			copy(shifted, schemetest.AddReading(&h.Params, h.Center.Scale, shifted, shift.SetBytes(encoded)))
		case request.Query == wire.QueryPadDigests && shifted != nil:
			clear(payload[matchCount*scheme.DigestSize:])
			copy(payload[slot*scheme.DigestSize:], scheme.DigestResponse(shifted))
		}
	}
}

// With 8 matches or fewer the attacker differs from half of the holders, and with 12 or more its shift is
// inconsistent. In between, the test has no result.
func TestAttackerThatForgesItsDigestsIsQuarantined(t *testing.T) {
	attacker := slotset.New(attackerSlot)
	for matchCount, expected := range map[int]*rpc.Diagnosis{
		8: {Failed: attacker}, 10: {Unresponsive: attacker}, 11: {Unresponsive: attacker}, 12: {Failed: attacker},
	} {
		t.Run(fmt.Sprint(matchCount), func(t *testing.T) {
			h := newHarness(t, scheme.ElGamal, 20)
			h.forgeDigests(matchCount)
			h.failTotal()
			for range 2 {
				h.runUntilIdle()
				h.addReports()
			}
			h.checkRecord(expected)
		})
	}
}

// forgeMatches makes the attacker's pad digests match colluders and the first 10 other holders. The colluders, of which
// it is one, shift their responses by a polynomial that is 0 for those 10, and cancels its excess.
func (h *harness) forgeMatches(colluders slotset.Set) {
	others, size := slices.Collect(slotset.NewFull(16).Subtract(colluders).All()), h.Sizes().Response
	shifted := map[int][]byte{}
	h.inflating = slotset.New(attackerSlot)
	h.rewriteAnswer = func(slot int, request wire.DiagnosisRequest, payload []byte) {
		index, challenge := slices.Index(slices.Collect(request.Slots.All()), attackerSlot), request.GetChallenge()
		if colluders.Contains(slot) && request.Query == wire.QueryShares && request.GroupSize == 1 && index >= 0 {
			shift := big.NewInt(-excessWh)
			shift.Mul(shift, big.NewInt(int64(challenge.ComputeFactor())))
			factor := curve.ConvertInteger(shift.Mul(shift, big.NewInt(int64(challenge.ComputeWeight(attackerSlot)))))
			for _, root := range others[:10] {
				factor.Multiply(factor, curve.ConvertInteger(big.NewInt(int64(root-slot))))
				factor.Multiply(factor, curve.InvertInteger(big.NewInt(int64(root+1))))
			}
			encoded := factor.Bytes()
			slices.Reverse(encoded)
			shifted[slot], shift = payload[index*size:][:size], shift.SetBytes(encoded)
			copy(shifted[slot], schemetest.AddReading(&h.Params, h.Center.Scale, shifted[slot], shift))
		} else if slot == attackerSlot && request.Query == wire.QueryPadDigests {
			clear(payload[others[10]*scheme.DigestSize:])
			for colluder, response := range shifted {
				copy(payload[colluder*scheme.DigestSize:], scheme.DigestResponse(response))
			}
		}
	}
}

// The committee has 5 spare holders. 4 colluders exceed the bound, and show that the forgery is consistent.
func TestCollusiveHoldersPassNoReadingOutOfRange(t *testing.T) {
	for colluderCount, expected := range map[int]*rpc.Diagnosis{
		2: {Unresponsive: slotset.New(attackerSlot)},
		3: {Unresponsive: slotset.New(attackerSlot)},
		4: {WrongHolders: slotset.New(14, 15)},
	} {
		t.Run(fmt.Sprint(colluderCount), func(t *testing.T) {
			h := newHarness(t, scheme.ElGamal, 20)
			h.forgeMatches(schemetest.NewSlotRange(attackerSlot, attackerSlot+colluderCount))
			h.failTotal()
			for range 2 {
				h.runUntilIdle()
				h.addReports()
			}
			h.checkRecord(expected)
		})
	}
}

// The pending total shows that holders are wrong. It needs their names, and its publication releases the meter.
func TestDisputedTestNamesTheHoldersOfAPendingTotal(t *testing.T) {
	h, wrong, included := newHarness(t, scheme.ElGamal, 20), schemetest.NewSlotRange(12, 16), slotset.NewFull(20)
	for holder := range wrong.All() {
		h.damagePads(holder, slotset.New(18))
	}
	h.failTotal()
	h.session.ConfirmResponses(h.interval, included, h.CollectResponses(h.interval, included), h.Sizes().Response,
		func(scheme.Response) {})
	h.runUntilIdle()
	h.checkRecord(&rpc.Diagnosis{Suspects: slotset.New(18), WrongHolders: wrong})
	h.session.HandlePublication(h.interval)
	h.checkRecord(&rpc.Diagnosis{WrongHolders: wrong})
}

// With 12 holders the attacker leaves one out by its digests. The other 11 include its shifted response.
func TestHolderCannotPassItsOwnTestWithOneSpareHolder(t *testing.T) {
	h, attacker := newHarness(t, scheme.ElGamal, 20), slotset.New(attackerSlot)
	h.dark = schemetest.NewSlotRange(12, 16)
	h.forgeDigests(11)
	h.failTotal()
	h.runUntilIdle()
	h.checkRecord(&rpc.Diagnosis{Suspects: slotset.Unite(attacker, h.dark)})
	h.addReports()
	h.runUntilIdle()
	h.addReports()
	h.checkRecord(&rpc.Diagnosis{Suspects: h.dark, Unresponsive: attacker})
}

// With 11 holders no response can be checked, so only the meters without a seat get a result.
func TestHolderCannotEndItsQuarantineWithoutASpareHolder(t *testing.T) {
	h, attacker := newHarness(t, scheme.ElGamal, 20), slotset.New(attackerSlot)
	h.dark = schemetest.NewSlotRange(11, 16)
	h.forgeDigests(11)
	h.startSession(&rpc.Diagnosis{Failed: attacker})
	h.addReports()
	h.runUntilIdle()
	h.checkRecord(&rpc.Diagnosis{Failed: attacker})

	h.failTotal()
	h.rewriteAnswer, h.inflating = nil, nil
	h.addReports()
	h.runUntilIdle()
	h.checkRecord(&rpc.Diagnosis{Suspects: slotset.NewFull(11).Subtract(attacker), Failed: attacker})
	h.dark = nil
	h.addReports()
	h.runUntilIdle()
	h.checkRecord(&rpc.Diagnosis{})
}
