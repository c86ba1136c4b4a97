package simtest

import (
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// With 22 of 64 holders silent, a total is frozen and lacks its threshold of 43.
func TestStalledTotalsBlockNoOlderOne(t *testing.T) {
	const stalledCount = 36
	runFaultScript(t, 70, func(f *faultScript) {
		f.discardResponses(f.holders[:22], func(offset uint32) bool {
			return offset > 0 || f.now < f.getCloseTime(firstInterval+stalledCount)
		})
		f.runUntilClose(stalledCount + 2)
		f.expectPublished(0, 0)
	})
}

// dropResponses erases the share responses of slots while isDropped is true for their offset. Unlike a discarded
// response, a dropped one shrinks the window.
func (f *faultScript) dropResponses(slots []int, isDropped func(offset uint32) bool) {
	f.rewriters = append(f.rewriters, func(header wire.Header, body []byte) {
		if header.Type == wire.TypeShareResponse && slices.Contains(slots, int(header.Slot)) &&
			isDropped(requireValue(wire.ParseShareResponse(body)).Interval-firstInterval) {
			clear(body)
		}
	})
}

func TestRetriesOfStalledTotalsBlockNoOlderOne(t *testing.T) {
	const stalledCount = 24
	runFaultScript(t, 70, func(f *faultScript) {
		f.dropResponses(f.holders[:22], func(offset uint32) bool {
			return offset > 0 || f.now < f.getCloseTime(firstInterval+stalledCount)
		})
		f.runUntilClose(stalledCount + 2)
		f.expectPublished(0, 0)
	})
}

func TestStalledTotalsAskTheirReturnedHoldersBeforeTheSilentOnes(t *testing.T) {
	const stalledCount = 16
	runFaultScript(t, 70, func(f *faultScript) {
		returnAt := f.getCloseTime(firstInterval + stalledCount)
		f.dropResponses(f.holders[:20], func(uint32) bool { return true })
		f.dropResponses(f.holders[20:32], func(uint32) bool { return f.now < returnAt })
		f.runUntil(returnAt + 2*f.Timing.Deadline)
		for offset := range uint32(stalledCount) {
			f.expectPublished(0, offset)
		}
	})
}

func TestTotalIsPublishedOnceItsWrongHoldersAreCorrect(t *testing.T) {
	for name, modify := range map[string]func(*Plan){"direct": func(*Plan) {}, "nat": useNAT} {
		t.Run(name, func(t *testing.T) {
			runFaultScript(t, 70, func(f *faultScript) {
				f.corruptResponses(f.holders[:22], 0)
				f.runUntilClose(2)
				f.rewriters = nil
				f.runUntilClose(5)
				f.expectPublished(0, 0, 3, 4)
				f.expectProbation()
			}, modify)
		})
	}
}

// The wrong holders spare the witnesses, so a meter that is tested alone looks like one that forges its digests.
func TestSelectivelyWrongHoldersPutNoMeterOnProbation(t *testing.T) {
	runFaultScript(t, 70, func(f *faultScript) {
		wrong := f.holders[:22]
		f.corruptResponses(wrong, 0)
		f.rewriters = append(f.rewriters, func(header wire.Header, body []byte) {
			if header.Type == wire.TypeDiagnosisResponse && slices.Contains(wrong, int(header.Slot)) {
				if payload := requireValue(wire.ParseDiagnosisResponse(body)).Payload; len(payload) == 32 {
					corruptValue(f.Scheme, payload, true)
				}
			}
		})
		f.runUntilClose(2)
		probation := slotset.Set(f.getDiagnosis().GetProbation())
		if count := probation.Subtract(slotset.New(wrong...)).Count(); count > 0 {
			f.t.Errorf("%d healthy meters are on probation, expected 0", count)
		}
		f.rewriters = nil
		f.runUntilClose(5)
		f.expectPublished(0, 0, 3, 4)
		f.expectProbation()
	}, useNAT)
}
