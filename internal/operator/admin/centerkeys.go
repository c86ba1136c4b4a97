package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
)

// CheckPreviousKeysUnused fails while the center still signs any neighborhood's
// outcomes with a previous key. Otherwise it returns the center's time.
func (c *Client) CheckPreviousKeysUnused(ctx context.Context) (time.Time, error) {
	rosters, err := c.FetchRosters(ctx, nil)
	if err != nil {
		return time.Time{}, err
	}
	rosters = slices.DeleteFunc(rosters, func(r *roster.Roster) bool {
		return r.Center.Serial == c.Deployment.GetCenterKeys().Serial
	})
	status, err := c.FetchStatus(ctx, 0)
	if err != nil {
		return time.Time{}, err
	}
	now := time.UnixMilli(status.NowUnixMs)
	// A closed neighborhood has no further outcomes.
	rosters = slices.DeleteFunc(rosters, func(r *roster.Roster) bool {
		return len(r.ListRemainingMembers()) == 0 && r.ExpiryInterval <= c.Deployment.Timing.IntervalAt(now)
	})
	if len(rosters) > 0 {
		return now, fmt.Errorf("%d neighborhoods, such as %q, still use previous keys; rotate them first",
			len(rosters), rosters[0].NeighborhoodID)
	}
	return now, nil
}
