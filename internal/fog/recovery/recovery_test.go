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
	timeout   = time.Second
)

type result struct {
	status        string
	faultyHolders []int
	roundCount    int
	requestCount  int
}

// frozenTotal is a neighborhood whose meters are all holders, and have all reported.
type frozenTotal struct {
	*schemetest.Neighborhood
	aggregate                 []byte
	responses, wrongResponses []scheme.Response
}

func newFrozenTotal(t *testing.T, id scheme.ID, committeeSize int) *frozenTotal {
	neighborhood := schemetest.NewNeighborhood(t, id, committeeSize, committeeSize)
	included := schemetest.NewSlotRange(0, committeeSize)
	reports := neighborhood.EncryptReadings(interval, slices.Repeat([]int64{readingWh}, committeeSize))
	return &frozenTotal{
		Neighborhood: neighborhood, aggregate: neighborhood.CombineReports(reports, included),
		responses:      neighborhood.CollectResponses(interval, included),
		wrongResponses: neighborhood.CollectResponses(interval+1, included),
	}
}

// runRecovery plays the holders and the center for one deadline. A round takes one timeout.
// The session knows of the excluded holders, and the late ones answer only after a minute.
func runRecovery(t *testing.T, neighborhood *frozenTotal, silent, wrong, excluded, late []int) result {
	responses, committeeSize := slices.Clone(neighborhood.responses), len(neighborhood.responses)
	included := schemetest.NewSlotRange(0, committeeSize)
	for _, holder := range wrong {
		responses[holder] = neighborhood.wrongResponses[holder]
	}
	config := recovery.Config{
		Epoch: neighborhood.Epoch, Timing: deployment.DefaultTiming(), Threshold: neighborhood.Params.Threshold,
		Interval: interval, Aggregate: neighborhood.aggregate,
	}
	for index := range committeeSize {
		config.Holders = append(config.Holders, recovery.Holder{Index: index, HasReported: true})
	}
	session, outcome := recovery.NewSession(config), result{status: "pending"}
	session.SetWrongHolders(func(holder int) bool { return slices.Contains(excluded, holder) })
	for now := time.Duration(0); now < config.Timing.Deadline; now += timeout {
		outcome.roundCount++
		session.ExpireRequests(now)
		asked := slices.Collect(session.IterateDue(now))
		for _, holder := range asked {
			session.AddRequest(holder, now+timeout)
			if outcome.requestCount++; !slices.Contains(silent, holder) &&
				(now > time.Minute || !slices.Contains(late, holder)) {
				session.AddResponse(holder, responses[holder].Value)
			}
		}
		for attempt := session.SelectAttempt(); attempt != nil; attempt = session.SelectAttempt() {
			total, err := neighborhood.Decrypt(interval, included, attempt.Unmasked, 0)
			if err == nil && total != int64(readingWh*committeeSize) {
				t.Fatalf("total is %d, expected %d", total, readingWh*committeeSize)
			} else if err == nil {
				outcome.status, outcome.faultyHolders = "published", attempt.FaultyHolders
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

func listHolders(end int) []int { return slices.Collect(schemetest.NewSlotRange(0, end).All()) }

func TestRecovery(t *testing.T) {
	cases := []struct {
		name           string
		committeeSize  int
		silent, wrong  []int
		excluded, late []int
		status         string
		// Zero counts are not checked.
		roundCount, requestCount int
	}{
		{name: "all answer", committeeSize: 64, status: "published", roundCount: 1, requestCount: 64},
		{name: "spares cover the loss", committeeSize: 64, silent: listHolders(6), status: "published", roundCount: 1},
		{
			name: "one over the threshold answers", committeeSize: 64, silent: listHolders(20), status: "published",
			roundCount: 1,
		},
		{name: "only the threshold answers", committeeSize: 64, silent: listHolders(21), status: "pending"},
		{name: "no spare holder exists", committeeSize: 3, status: "published", roundCount: 1},
		{name: "two wrong", committeeSize: 64, wrong: []int{3, 40}, status: "published"},
		{
			name: "two wrong and some dark", committeeSize: 64, silent: listHolders(3), wrong: []int{3, 40},
			status: "published",
		},
		{
			name: "excluded holders are not asked", committeeSize: 64, wrong: listHolders(20),
			excluded: listHolders(20),
			status:   "published", roundCount: 1, requestCount: 44,
		},
		{
			name: "an excluded holder fills in", committeeSize: 9, silent: []int{0}, excluded: []int{8},
			status: "published",
		},
		{
			name: "the last correct holder is late", committeeSize: 9, wrong: []int{0, 1}, excluded: []int{0, 1},
			late: []int{5}, status: "published",
		},
		{name: "one wrong with two spare", committeeSize: 9, wrong: []int{1}, status: "published"},
		{name: "one wrong with one spare", committeeSize: 5, wrong: []int{2}, status: "pending"},
		{
			name: "one excluded with one spare", committeeSize: 5, wrong: []int{2}, excluded: []int{2},
			status: "published",
		},
		{
			name: "one wrong while the spares are dark", committeeSize: 9, silent: []int{7, 8}, wrong: []int{2},
			status: "pending",
		},
		{name: "two wrong with one spare", committeeSize: 5, wrong: []int{0, 2}, status: "pending"},
	}
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		totals := map[int]*frozenTotal{}
		for _, c := range cases {
			if totals[c.committeeSize] == nil {
				totals[c.committeeSize] = newFrozenTotal(t, id, c.committeeSize)
			}
			t.Run(c.name, func(t *testing.T) {
				actual := runRecovery(t, totals[c.committeeSize], c.silent, c.wrong, c.excluded, c.late)
				if actual.status != c.status ||
					c.status == "published" && c.excluded == nil && !slices.Equal(actual.faultyHolders, c.wrong) ||
					c.roundCount != 0 && actual.roundCount != c.roundCount ||
					c.requestCount != 0 && actual.requestCount != c.requestCount {
					t.Errorf("result is %+v, expected %+v", actual, c)
				}
			})
		}
	})
}

// newIdleSession returns a session with a threshold of 43, whose first reportedCount of 64 holders have reported.
func newIdleSession(reportedCount int) *recovery.Session {
	config := recovery.Config{Timing: deployment.DefaultTiming(), Threshold: 43}
	for index := range 64 {
		config.Holders = append(config.Holders, recovery.Holder{Index: index, HasReported: index < reportedCount})
	}
	return recovery.NewSession(config)
}

func TestHoldersWithoutAReportAreAskedLastAndOnlyIfSparesAreFew(t *testing.T) {
	for reportedCount, expectedCount := range map[int]int{64: 64, 52: 52, 51: 64} {
		due := slices.Collect(newIdleSession(reportedCount).IterateDue(0))
		if !slices.Equal(due, listHolders(expectedCount)) {
			t.Errorf("reportedCount=%d: due holders are %v, expected 0 to %d", reportedCount, due, expectedCount-1)
		}
	}
}

func TestSilentHolderBacksOffUntilItIsExpedited(t *testing.T) {
	session, now := newIdleSession(64), time.Duration(0)
	var gaps []time.Duration
	for askedAt := now; now < time.Hour; now = session.GetWakeTime(now) {
		session.ExpireRequests(now)
		for holder := range session.IterateDue(now) {
			if session.AddRequest(holder, now+timeout); holder == 0 && now > 0 {
				gaps, askedAt = append(gaps, now-askedAt), now
			}
		}
	}
	maxGap := timeout + deployment.DefaultTiming().Deadline
	if gaps[2] != timeout || gaps[3] == timeout || !slices.IsSorted(gaps) || gaps[len(gaps)-1] != maxGap {
		t.Errorf("gaps between requests are %v, expected three of %s, and then growth up to %s", gaps, timeout, maxGap)
	}
	session.Expedite(7)
	if due := slices.Collect(session.IterateDue(now - 1)); !slices.Equal(due, []int{7}) {
		t.Errorf("due holders are %v, expected only the expedited holder 7", due)
	}
}
