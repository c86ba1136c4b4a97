package api_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/site"
)

// readFeedPage returns the rows that follow cursor, and the next cursor.
func readFeedPage(t *testing.T, cluster *apitest.Cluster, cursor string) (rows []string, nextCursor string) {
	for batch, err := range cluster.Client.FollowFeed(t.Context(), client.FeedOptions{Cursor: cursor}) {
		apitest.RequireNoError(t, err)
		for _, total := range batch.Totals {
			rows = append(rows, fmt.Sprint(total.Name, " ", total.Interval-firstInterval, " ", *total.TotalWh))
		}
		return rows, batch.Cursor
	}
	return nil, ""
}

func TestFollowersOfTheFeedShareOneReadOfEachRow(t *testing.T) {
	var readCount atomic.Int64
	state := apitest.NewState(100, 1, firstInterval)
	state.OnReadFeed = func(count int) { readCount.Add(int64(count)) }
	cluster, cursor := apitest.StartCluster(t, 1, state), ""
	var expected []string
	for offset := range uint32(7) { // The cache wraps around twice.
		cluster.Stores[0].Update(func(state *apitest.State) {
			for number := range uint32(100) {
				state.Publish(number, firstInterval+offset, int64(number))
				expected = append(expected, fmt.Sprintf("n%d %d %d", number, offset, number))
			}
		})
		previousCursor := cursor
		for range 3 {
			var rows []string
			rows, cursor = readFeedPage(t, cluster, previousCursor)
			checkEqual(t, "the latest rows", expected[100*offset:], rows)
		}
	}
	checkEqual(t, "rows read from the store", int64(700), readCount.Load())
	rows, _ := readFeedPage(t, cluster, "")
	checkEqual(t, "the whole feed", expected, rows)
}

func TestCachedFeedFollowsTheDirectoryTheRetentionAndARestore(t *testing.T) {
	state := apitest.NewState(1, 1, firstInterval)
	state.Publish(0, firstInterval+1, 11)
	state.Publish(0, firstInterval, 10)
	cluster := apitest.StartCluster(t, 1, state)
	for _, step := range []struct {
		change   func(*apitest.State)
		expected string
	}{
		{func(*apitest.State) {}, "[n0 1 11 n0 0 10]"},
		{func(s *apitest.State) {
			s.Neighborhoods = slices.Clone(s.Neighborhoods)
			s.Neighborhoods[0].Sites = site.History{{Name: "Elm"}}
		}, "[Elm 1 11 Elm 0 10]"},
		{func(s *apitest.State) { s.Retention.OutcomesFrom = firstInterval + 1 }, "[Elm 1 11]"},
		{func(s *apitest.State) {
			s.History, s.Outcomes = s.History+1, nil
			s.Publish(0, firstInterval+2, 12)
		}, "[Elm 2 12]"},
	} {
		cluster.Stores[0].Update(step.change)
		rows, _ := readFeedPage(t, cluster, "")
		checkEqual(t, "rows", step.expected, fmt.Sprint(rows))
	}
}
