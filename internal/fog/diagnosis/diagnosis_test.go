package diagnosis_test

import (
	"bytes"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

func runScript(t *testing.T, meterCount int, script func(*harness)) {
	t.Parallel()
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) { script(newHarness(t, id, meterCount)) })
}

func TestFaultyMetersAreQuarantinedUntilTheyAreRepaired(t *testing.T) {
	runScript(t, 100, func(h *harness) {
		faulty := []int{0, 1, 2, 3, 4, 40, 41, 77, 98, 99}
		h.damageKey(faulty...)
		h.dark, h.lossPercent = slotset.New(9, 50, 77), 10
		h.failTotal()
		h.runUntilIdle()
		h.checkRecord(&rpc.Diagnosis{Suspects: h.dark, Failed: slotset.New(faulty...).Subtract(h.dark)})

		returning := h.dark
		h.dark = nil
		if h.addReports(); !h.session.IsTesting(returning, h.interval) {
			h.t.Error("returning suspects are not being tested")
		}
		h.runUntilIdle()
		h.checkRecord(&rpc.Diagnosis{Failed: slotset.New(faulty...)})

		h.damageKey(faulty...) // Flipping the bit again repairs it.
		h.addReports()
		h.runUntilIdle()
		h.checkRecord(&rpc.Diagnosis{})
	})
}

// The first witnesses are slots 1 to 4, and none of their pads matches a holder's.
func TestWitnessesWithWrongKeysImplicateNoHolder(t *testing.T) {
	runScript(t, 20, func(h *harness) {
		for slot := 1; slot <= 4; slot++ {
			m := &h.Meters[slot]
			m.Secrets.Key = schemetest.Must(keys.Generate(h.random))
			m.State, m.Offsets, _ = h.SetUpMeter(m.Secrets)
		}
		h.failTotal()
		h.runUntilIdle()
		h.checkRecord(&rpc.Diagnosis{Failed: slotset.New(1, 2, 3, 4)})
	})
}

func TestWrongHoldersImplicateNoMeter(t *testing.T) {
	runScript(t, 30, func(h *harness) {
		for _, holder := range []int{0, 7, 15} {
			h.damagePads(holder, slotset.NewFull(30))
		}
		h.damagePads(5, slotset.New(22))
		h.damageKey(23)
		h.failTotal()
		h.runUntilIdle()
		h.checkRecord(&rpc.Diagnosis{Failed: slotset.New(23), WrongHolders: slotset.New(0, 5, 7, 15)})
	})
}

func TestTooFewCorrectHoldersDecideNothing(t *testing.T) {
	runScript(t, 20, func(h *harness) {
		for holder := range 10 {
			h.damagePads(holder, slotset.NewFull(20))
		}
		h.failTotal()
		h.runUntilIdle()
		h.checkRecord(&rpc.Diagnosis{Suspects: slotset.NewFull(20)})
	})
}

func TestReportThatIsDamagedAfterEncryptionFails(t *testing.T) {
	runScript(t, 20, func(h *harness) {
		h.corruptingReports = slotset.New(17)
		h.failTotal()
		h.runUntilIdle()
		h.checkRecord(&rpc.Diagnosis{Failed: h.corruptingReports})
	})
}

func TestFullWindowDelaysOnlyItsOwnMeters(t *testing.T) {
	h := newHarness(t, scheme.ElGamal, 20)
	h.congested = slotset.New(0, 1, 2)
	h.failTotal()
	if h.runUntilIdle(); h.requestCount != 17 {
		t.Errorf("%d requests were sent, expected 17", h.requestCount)
	}
	h.congested = nil
	h.runUntilIdle()
	h.checkRecord(&rpc.Diagnosis{})
}

func TestMalformedReportQuarantinesUntilTheNextPasses(t *testing.T) {
	runScript(t, 20, func(h *harness) {
		h.session.AddMalformedReport(3, h.interval)
		h.checkRecord(&rpc.Diagnosis{Malformed: slotset.New(3)})
		h.addReports()
		h.runUntilIdle()
		h.checkRecord(&rpc.Diagnosis{})
	})
}

func TestSilenceCountsOnlyWhileOthersAnswer(t *testing.T) {
	runScript(t, 20, func(h *harness) {
		h.evading = slotset.NewFull(20) // The downlink is broken.
		for range 4 {
			h.failTotal()
			h.runUntilIdle()
		}
		h.checkRecord(&rpc.Diagnosis{Suspects: h.evading})

		h.evading = slotset.New(19)
		for range 2 {
			h.addReports()
			h.runUntilIdle()
			h.checkRecord(&rpc.Diagnosis{Suspects: h.evading})
		}
		h.addReports()
		h.checkRecord(&rpc.Diagnosis{Unresponsive: h.evading})
	})
}

func TestNewLeaderContinuesFromTheRecordAtAnyPoint(t *testing.T) {
	t.Parallel()
	h := newHarness(t, scheme.ElGamal, 24)
	h.damageKey(2, 21)
	crashCount := 0
	for limit := 0; h.requestCount >= limit; limit += 7 {
		h.startSession(&rpc.Diagnosis{})
		h.failTotal()
		h.requestCount = 0
		h.runUntil(func() bool { return h.requestCount == limit+7 })
		sentCount := h.requestCount
		h.startSession(h.session.GetRecord())
		h.addReports()
		h.runUntilIdle()
		h.checkRecord(&rpc.Diagnosis{Failed: slotset.New(2, 21)})
		h.requestCount, crashCount = sentCount, crashCount+1
	}
	if crashCount < 10 {
		t.Errorf("the leader changed at %d points, expected at least 10", crashCount)
	}
}

func TestHolderWithWrongResponsesIsExcludedUntilItPassesARetest(t *testing.T) {
	runScript(t, 20, func(h *harness) {
		included := slotset.NewFull(20)
		correct, received := h.CollectResponses(h.interval, included), h.CollectResponses(h.interval, included)
		received[3].Value[8] ^= 1
		received[12].Value = nil
		h.session.ConfirmResponses(h.interval, included, received, h.Sizes().Response, func(scheme.Response) {})
		h.runUntilIdle()
		h.checkRecord(&rpc.Diagnosis{WrongHolders: slotset.New(3, 12)})

		h.damagePads(12, slotset.New(6))
		buildRequest := func(int) []byte { return included }
		h.session.RetestHolders(h.interval, buildRequest, h.Sizes().Response, func(response scheme.Response) bool {
			return bytes.Equal(response.Value, correct[response.Holder].Value)
		})
		h.runUntilIdle()
		h.checkRecord(&rpc.Diagnosis{WrongHolders: slotset.New(12)})
	})
}

func TestConfirmationPrecedesThePass(t *testing.T) {
	h, included := newHarness(t, scheme.ElGamal, 40), slotset.NewFull(40)
	h.failTotal()
	received := h.CollectResponses(h.interval, included)
	received[15].Value[8] ^= 1
	h.session.ConfirmResponses(h.interval, included, received, h.Sizes().Response, func(scheme.Response) {})
	h.runUntil(func() bool { return len(h.session.GetRecord().WrongHolders) > 0 })
	if h.requestCount != len(received) {
		t.Errorf("the wrong holder is named after %d requests, expected %d", h.requestCount, len(received))
	}
}

func TestPublicationEndsThePass(t *testing.T) {
	for _, sentCount := range []int{5, 45} { // During the commitments, and during the openings.
		h := newHarness(t, scheme.ElGamal, 40)
		h.failTotal()
		h.runUntil(func() bool { return h.requestCount == sentCount })
		h.session.HandlePublication(h.interval)
		h.runUntilIdle()
		// The holders are still verified, with 4 witnesses.
		if h.checkRecord(&rpc.Diagnosis{}); h.requestCount != sentCount+4+16 {
			t.Errorf("%d requests follow the publication, expected 20", h.requestCount-sentCount)
		}
	}
}

func TestPublicationUnderANewLeaderReleasesTheSuspects(t *testing.T) {
	h, included := newHarness(t, scheme.ElGamal, 20), slotset.NewFull(20)
	h.failTotal()
	h.startSession(h.session.GetRecord())
	h.session.HandleFailure(h.interval, included, included)
	h.session.HandlePublication(h.interval)
	h.checkRecord(&rpc.Diagnosis{})
}
