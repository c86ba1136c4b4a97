package collection_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// startBacklogOnFullLink selects the oldest of 600 totals that lack ten live meters, on a link with 4 s a request.
func startBacklogOnFullLink(t *testing.T) *script {
	s := &script{harness: newHarness(t), interval: firstInterval}
	s.runCommands("backlog 600", "total -600", "dark 89-99", "skip 5m", "live 89", "replay 89", "skip 5m5s",
		"link 4s", "live 90-99", "replay 90-99")
	return s
}

// The seal waits for ten live meters that the link has no room to ask. testdata/seal.txt requires their reports.
func TestLateTotalOnAFullLinkIsSealedOneIntervalAfterItsLastReport(t *testing.T) {
	s := startBacklogOnFullLink(t)
	knownbug.Expect(t, "full-link-delays-late-seal", "is not sealed", func() error {
		// startAt is the time of the last report. The link never fails, even if its queue makes it count as down.
		reportCount, startAt := 0, s.now
		isSealed := func() bool { return s.states[s.interval] == "seal" }
		s.runUntil(s.now+24*time.Hour, func() bool {
			if isSealed() {
				return true
			}
			count := s.epoch.FindTotal(s.interval).GetReported().Count()
			if count > reportCount {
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

// The queue delays only requests, so a meter reads its clock seconds after the middle of the round trip.
func TestQueueDelayCausesNoFurtherClockSamples(t *testing.T) {
	const maxRoundCount = 2 // The harness asks for one in an hour.
	s := startBacklogOnFullLink(t)
	clear(s.echoCounts)
	s.runCommands("skip 65m")
	roundCount := 0
	for _, count := range s.echoCounts {
		roundCount += count / link.ClockSampleCount
	}
	if roundCount > maxRoundCount {
		t.Errorf("the clocks are sampled %d times in an hour, expected at most %d", roundCount, maxRoundCount)
	}
}

// The second collector answers no request, but one of its meters still gets a datagram through every 10 s.
func TestLateTotalWaitsForTheMetersOfACollapsedCollector(t *testing.T) {
	s := &script{harness: newHarness(t), interval: firstInterval}
	s.now = closeAt + timing.Deadline
	s.runCommands("collector 89-99 1")
	prefix := schemetest.Must(netip.MustParsePrefix("10.1.0.0/16").MarshalBinary())
	s.startLeader(&rpc.LeaderStatus{Collectors: []*rpc.CollectorState{{Prefix: prefix, Rate: 5, IsRateLimit: true}}})
	s.runCommands("report 89", "dark 89-99", "replay 89 10s", "skip 5m", "live 89-99", "reach seal 100 5m 6m")
}
