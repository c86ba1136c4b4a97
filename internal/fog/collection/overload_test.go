package collection_test

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// The seal waits for ten live meters that the link has no room to ask. testdata/seal.txt requires their reports.
func TestLateTotalOnAFullLinkIsSealedOneIntervalAfterItsLastReport(t *testing.T) {
	s := &script{harness: newHarness(t), interval: firstInterval}
	s.runCommands("backlog 600", "total -600", "dark 89-99", "skip 5m", "live 89", "replay 89", "skip 5m5s",
		"link 4s", "live 90-99", "replay 90-99")
	knownbug.Expect(t, "full-link-delays-late-seal", "is not sealed", func() error {
		// startAt is the time of the last report, or of the link's return.
		reportCount, startAt := 0, s.now
		isSealed := func() bool { return s.states[s.interval] == collection.Sealed }
		s.runUntil(s.now+24*time.Hour, func() bool {
			if isSealed() {
				return true
			}
			count := s.epoch.FindTotal(s.interval).GetReported().Count()
			if count > reportCount || s.mesh.IsLinkDown() {
				reportCount, startAt = count, s.now
			}
			return s.now > startAt+timing.Interval+timing.Cutoff
		})
		if !isSealed() {
			return fmt.Errorf("the total is not sealed %s after the last of %d reports", s.now-startAt, reportCount)
		}
		return nil
	})
}
