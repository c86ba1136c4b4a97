package simtest

// These tests check that totals are not lost together, and that none is lost to its holders.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/reports"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// checkOneUndecodable returns an error unless one of the totals before end is lost, and all others are published.
func (f *faultScript) checkOneUndecodable(end uint32) error {
	var lost []uint32
	for offset := range end {
		if id := (totalID{0, firstInterval + offset}); !f.history.isSettled(id) {
			return fmt.Errorf("total %d has no final outcome", offset)
		} else if f.history.totals[id].record.Status != outcome.Published {
			lost = append(lost, offset)
		}
	}
	if len(lost) != 1 {
		return fmt.Errorf("the totals %v are lost, expected one", lost)
	}
	return nil
}

func TestFaultyMeterCostsOneTotalWhileTheHoldersAreSilent(t *testing.T) {
	runFaultScript(t, 80, func(f *faultScript) {
		f.corruptReports(f.nonHolders[0], true, 1, 2)
		f.discardResponses(f.holders, func(offset uint32) bool {
			return offset > 0 && f.now < f.getCloseTime(firstInterval+2)+f.Timing.Deadline
		})
		f.runUntilClose(5)
		knownbug.Expect(f.t, "current-total-joins-undecrypted-one", `totals \[1 2\] are lost`, func() error {
			return f.checkOneUndecodable(4)
		})
	})
}

func TestMeterThatBecomesFaultyDuringAnOutageCostsOneTotal(t *testing.T) {
	const endOffset = 7
	outages := map[string]func(*faultScript, time.Duration){
		"center": func(f *faultScript, duration time.Duration) {
			for _, c := range f.centers {
				c.crashFor(duration)
			}
		},
		"fog": func(f *faultScript, duration time.Duration) {
			for _, node := range f.fogs {
				node.crashFor(duration)
			}
		},
		"storm": func(f *faultScript, duration time.Duration) {
			for _, slot := range f.nonHolders[1:13] {
				f.applyFault(MeterDark, &f.meters[slot].process, duration)
			}
		},
	}
	for name, startOutage := range outages {
		for _, afterClose := range []time.Duration{40 * time.Second, 200 * time.Second} {
			t.Run(fmt.Sprint(name, "/", afterClose), func(t *testing.T) {
				runFaultScript(t, 80, func(f *faultScript) {
					f.runUntilClose(1)
					f.damageReports(f.meters[f.nonHolders[0]])
					startOutage(f, f.getCloseTime(firstInterval+endOffset-3)+afterClose-f.now)
					f.runUntilClose(endOffset + 1)
					if err := f.checkOneUndecodable(endOffset); err != nil {
						f.t.Error(err)
					}
				})
			})
		}
	}
}

func TestFaultyMeterBehindANATCostsOneTotalOfACenterOutage(t *testing.T) {
	runFaultScript(t, 80, func(f *faultScript) {
		f.runUntilClose(1)
		f.damageReports(f.meters[f.nonHolders[0]])
		for _, c := range f.centers {
			c.crashFor(f.getCloseTime(firstInterval+4) + f.Timing.Interval/2 - f.now)
		}
		f.runUntilClose(8)
		if err := f.checkOneUndecodable(7); err != nil {
			f.t.Error(err)
		}
	}, useNAT)
}

// With 6 holders the errors at these pairs of indexes cancel in the only check. With 13, they cancel if all have them.
func TestHoldersWithEqualErrorsCostNoTotal(t *testing.T) {
	for _, test := range []struct {
		meterCount int
		holders    []int
	}{{6, []int{0, 5}}, {6, []int{1, 4}}, {6, []int{2, 3}}, {13, []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}}} {
		t.Run(fmt.Sprint(test.holders), func(t *testing.T) {
			t.Parallel()
			s := newFaultyRun(scheme.Paillier, test.meterCount)
			rewriteBodies(s, func(header wire.Header, body []byte) {
				holder := slices.Index(s.operator.neighborhoods[0].roster.Committee, int(header.Slot))
				if header.Type == wire.TypeShareResponse && slices.Contains(test.holders, holder) {
					if response := requireValue(wire.ParseShareResponse(body)); response.Interval == firstInterval {
						reports.DamageValue(response.Value)
					}
				}
			})
			requireNoViolation(t, s)
			if record := s.history.totals[totalID{0, firstInterval}].record; record.Status != outcome.Published {
				t.Errorf("the outcome is %s (%s), expected published", record.Status, record.Reason)
			}
		})
	}
}
