package api_test

import (
	"errors"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
)

func TestDeletedLateTotalExpiresOnlyTheCursorsThatWouldMissIt(t *testing.T) {
	const totalCount = 5100 // The late total is on the second page.
	state := apitest.NewState(1, 1, firstInterval)
	state.Now, state.Retention.ExpiresCursors = apitest.Timing.StartTime(firstInterval+totalCount+2), true
	for offset := range uint32(totalCount) {
		state.Publish(0, firstInterval+2+offset, 1)
	}
	cluster := apitest.StartCluster(t, 1, state)
	info, err := cluster.Client.GetInfo(t.Context())
	apitest.RequireNoError(t, err)
	readBatch := func(cursor string) (client.Batch, error) {
		for batch, err := range cluster.Client.FollowFeed(t.Context(), client.FeedOptions{Cursor: cursor}) {
			return batch, err
		}
		return client.Batch{}, nil
	}
	requireExpiry := func(description string, err error) {
		if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.Code != "cursor_expired" {
			t.Errorf("%s returned %v, expected cursor_expired", description, err)
		}
	}
	cluster.Stores[0].Update(func(s *apitest.State) {
		s.Publish(0, firstInterval, 2)
		s.Publish(0, firstInterval+1, 2)
	})
	late, err := readBatch(info.FeedCursor)
	apitest.RequireNoError(t, err)
	cluster.Stores[0].Update(func(s *apitest.State) { s.Retention.OutcomesFrom = firstInterval + 1 })
	_, err = readBatch(info.FeedCursor)
	requireExpiry("a cursor before the late total", err)
	_, err = cluster.Client.GetIncluded(t.Context(), late)
	requireExpiry("the lists of a batch with the late total", err)

	first, err := readBatch("")
	apitest.RequireNoError(t, err)
	second, err := readBatch(first.Cursor)
	apitest.RequireNoError(t, err)
	checkEqual(t, "the totals of a new reader", totalCount+1, len(first.Totals)+len(second.Totals))
	checkEqual(t, "its cursor at the head", late.Cursor, second.Cursor)

	cluster.Stores[0].Update(func(s *apitest.State) { s.Retention.OutcomesFrom = firstInterval + 2 })
	_, err = readBatch(first.Cursor)
	requireExpiry("a new reader's cursor after a further deletion", err)
}
