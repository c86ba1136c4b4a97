package recovery_test

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/recovery"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

const (
	interval  = 9
	readingWh = 70
)

type result struct {
	status        string
	faultyHolders []int
	roundCount    int
	requestCount  int
}

// runRecovery plays the holders and the center for one deadline.
func runRecovery(t *testing.T, id scheme.ID, committeeSize int, silent, wrong []int) result {
	neighborhood := schemetest.NewNeighborhood(t, id, committeeSize, committeeSize)
	included := schemetest.NewSlotRange(0, committeeSize)
	reports := neighborhood.EncryptReadings(interval, slices.Repeat([]int64{readingWh}, committeeSize))
	responses, wrongResponses := neighborhood.CollectResponses(interval, included),
		neighborhood.CollectResponses(interval+1, included)
	for _, holder := range wrong {
		responses[holder] = wrongResponses[holder]
	}
	timing := deployment.DefaultTiming()
	session := recovery.NewSession(recovery.Config{
		Epoch: neighborhood.Epoch, Timing: timing, Threshold: neighborhood.Params.Threshold, Interval: interval,
		Aggregate: neighborhood.CombineReports(reports, included), Holders: slices.Collect(included.All()),
	})
	outcome := result{status: "pending"}
	for now := timing.Cutoff; now < timing.Deadline; now += 100 * time.Millisecond {
		holders, round := session.StartRound(now)
		for _, holder := range holders {
			outcome.roundCount = round + 1
			if outcome.requestCount++; !slices.Contains(silent, holder) {
				session.AddResponse(now, holder, responses[holder].Value)
			}
		}
		overdue := now >= timing.WithholdDelay()
		for attempt := session.NextAttempt(overdue); attempt != nil; attempt = session.NextAttempt(overdue) {
			total, err := neighborhood.Decrypt(interval, included, attempt.Unmasked, 0)
			if err == nil && total != int64(readingWh*committeeSize) {
				t.Fatalf("total is %d, expected %d", total, readingWh*committeeSize)
			} else if err == nil {
				outcome.status, outcome.faultyHolders = "published", slices.Sorted(slices.Values(attempt.FaultyHolders))
				return outcome
			} else if attempt.Conclusive {
				outcome.status = "withheld"
				return outcome
			}
			session.Reject()
		}
	}
	return outcome
}

func listHolders(first, end int) []int {
	return slices.Collect(schemetest.NewSlotRange(first, end).All())
}

func TestRecovery(t *testing.T) {
	cases := []struct {
		name          string
		committeeSize int
		silent, wrong []int
		status        string
		// Zero counts are not checked.
		roundCount, requestCount int
	}{
		{
			name: "all answer", committeeSize: 64, status: "published", roundCount: 1,
			requestCount: 43 + recovery.SpareHolderCount,
		},
		{
			name: "spares cover the loss", committeeSize: 64, silent: listHolders(0, recovery.SpareHolderCount),
			status: "published", roundCount: 1,
		},
		{
			name: "exactly the threshold answers", committeeSize: 64, silent: listHolders(0, 21), status: "published",
			roundCount: 2,
		},
		{name: "below the threshold", committeeSize: 64, silent: listHolders(0, 22), status: "pending"},
		{name: "two wrong", committeeSize: 64, wrong: []int{3, 40}, status: "published"},
		{name: "two wrong with two spare", committeeSize: 9, wrong: []int{1, 7}, status: "published"},
		{name: "one wrong with one spare", committeeSize: 5, wrong: []int{2}, status: "published"},
		{name: "two wrong with one spare", committeeSize: 5, wrong: []int{0, 2}, status: "withheld"},
		{
			name: "one wrong while the spares are dark", committeeSize: 9, silent: []int{7, 8}, wrong: []int{2},
			status: "pending",
		},
	}
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		for _, c := range cases {
			t.Run(c.name, func(t *testing.T) {
				actual := runRecovery(t, id, c.committeeSize, c.silent, c.wrong)
				if actual.status != c.status ||
					c.status == "published" && !slices.Equal(actual.faultyHolders, c.wrong) ||
					c.roundCount != 0 && actual.roundCount != c.roundCount ||
					c.requestCount != 0 && actual.requestCount != c.requestCount {
					t.Errorf("result is %+v, expected %+v", actual, c)
				}
			})
		}
	})
}
