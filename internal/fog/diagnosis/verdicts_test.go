package diagnosis_test

import (
	"bytes"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

func (h *harness) checkProbation(expected ...int) {
	h.t.Helper()
	if actual := slotset.Set(h.session.GetRecord().Probation); !bytes.Equal(actual, slotset.New(expected...)) {
		h.t.Errorf("slots on probation are %v, expected %v", slices.Collect(actual.All()), expected)
	}
}

func TestUnsentRequestsAreNoSilence(t *testing.T) {
	h := newHarness(t, scheme.ElGamal, 20)
	h.failTotal()
	for range 3 {
		// The binding expires just after the pass has started.
		h.unreachable, h.requestCount = nil, 0
		h.congested = slotset.New(18)
		h.evading = slotset.New(19)
		h.runUntil(func() bool { return h.requestCount == 1 })
		h.unreachable, h.congested = slotset.New(18, 19), nil
		h.runUntilIdle()
		h.addReports()
	}
	h.checkRecord(&rpc.Diagnosis{Suspects: h.unreachable})
	h.checkProbation()
}

func TestPassWaitsForAThresholdOfReachableHolders(t *testing.T) {
	h := newHarness(t, scheme.ElGamal, 20)
	h.unreachable = schemetest.NewSlotRange(0, 6)
	h.failTotal()
	if h.runUntilIdle(); h.requestCount > 0 || !h.session.IsTesting(slotset.New(19), h.interval) {
		t.Errorf("%d requests were sent, expected none, and a test that is still due", h.requestCount)
	}
	if !h.session.NeedsPolls(0) || !h.session.NeedsPolls(19) {
		t.Error("a holder or a suspect is not told to poll")
	}
	h.now += pollTimeout
	if h.runUntilIdle(); h.session.NeedsPolls(0) || h.session.NeedsPolls(19) {
		t.Error("meters are told to poll after PollTimeout")
	}
	h.unreachable = nil
	h.runUntilIdle()
	h.checkRecord(&rpc.Diagnosis{})
}

// A meter forgets its acked report at a reboot. One with an intermittent fault could claim the same.
func TestRefusalAfterTheAckStartsProbationOnlyIfTheFailureIsUnexplained(t *testing.T) {
	const refusingSlot = 19
	for _, faultySlot := range []int{17, refusingSlot} {
		h := newHarness(t, scheme.ElGamal, 20)
		h.corruptingReports, h.refusing = slotset.New(faultySlot), slotset.New(refusingSlot)
		h.failTotal()
		h.settledBefore = h.interval + 1
		h.runUntilIdle()
		h.corruptingReports, h.refusing = nil, nil
		h.addReports()
		h.runUntilIdle()
		h.checkRecord(&rpc.Diagnosis{})
		h.checkProbation(faultySlot)
	}
}

func TestNewerReportDoesNotReplaceThatOfTheFailedTotal(t *testing.T) {
	h := newHarness(t, scheme.ElGamal, 20)
	h.corruptingReports = slotset.New(19)
	h.failTotal()
	h.corruptingReports = nil
	h.addReports()
	h.runUntilIdle()
	if !h.session.HasFailedReport(h.interval - 1) {
		t.Error("the wrong report has not failed a test")
	}
	h.checkRecord(&rpc.Diagnosis{})
	h.checkProbation(19)
}

func TestPublicationClearsTheSuspectsOfItsFailure(t *testing.T) {
	h := newHarness(t, scheme.ElGamal, 20)
	h.dark = slotset.New(18, 19)
	h.startSession(&rpc.Diagnosis{Suspects: slotset.New(19)})
	h.failTotal()
	h.session.HandlePublication(h.interval)
	h.checkRecord(&rpc.Diagnosis{Suspects: slotset.New(19)})
}

func TestRetryOfAnOldMalformedReportDoesNotQuarantineAgain(t *testing.T) {
	h := newHarness(t, scheme.ElGamal, 20)
	h.session.AddMalformedReport(3, h.interval)
	h.addReports()
	h.runUntilIdle()
	h.session.AddMalformedReport(3, h.interval-1)
	h.checkRecord(&rpc.Diagnosis{})
}

func TestUnrepairedMeterProlongsNoOtherProbation(t *testing.T) {
	h := newHarness(t, scheme.ElGamal, 20)
	h.startSession(&rpc.Diagnosis{Probation: slotset.New(18, 19), ProbationIntervals: 2})
	h.corruptingReports = slotset.New(19)
	for range 3 {
		h.addReports()
		h.runUntilIdle()
	}
	h.checkProbation(19)
}
