package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
)

// CheckPreviousKeysUnused fails while the center still signs any neighborhood's
// outcomes with another key than that of currentSerial. Otherwise it returns the center's time.
func (c *Client) CheckPreviousKeysUnused(ctx context.Context, currentSerial uint16) (time.Time, error) {
	rosters, err := c.FetchRosters(ctx, nil)
	if err != nil {
		return time.Time{}, err
	}
	rosters = slices.DeleteFunc(rosters, func(r *roster.Roster) bool {
		return r.Center.Serial == currentSerial
	})
	status, err := c.FetchStatus(ctx, 0)
	if err != nil {
		return time.Time{}, err
	}
	now := time.UnixMilli(status.NowUnixMs)
	rosters = slices.DeleteFunc(rosters, func(r *roster.Roster) bool {
		return hasEnded(r, c.Deployment.Timing.IntervalAt(now))
	})
	if len(rosters) > 0 {
		return now, fmt.Errorf("%d neighborhoods, such as %q, still use previous keys; rotate them first",
			len(rosters), rosters[0].NeighborhoodID)
	}
	return now, nil
}

// hasEnded reports whether the neighborhood whose latest roster is r has no outcome from interval on.
func hasEnded(r *roster.Roster, interval uint32) bool {
	return r.IsClosing() && r.FirstInterval <= interval ||
		len(r.ListRemainingMembers()) == 0 && r.ExpiryInterval <= interval
}

// CheckCenterKeys fails if a center node that answers lacks the keys of one of rosters,
// and so would stop, or if the center would sign outcomes with a revoked key.
func (c *Client) CheckCenterKeys(ctx context.Context, rosters [][]byte) error {
	var serial uint32
	latestSerials := map[string]uint16{}
	for _, encoded := range rosters {
		r, err := roster.Parse(encoded)
		if err != nil {
			return err
		}
		serial, latestSerials[r.NeighborhoodID] = max(serial, uint32(r.Center.Serial)), r.Center.Serial
	}
	for id, latest := range latestSerials {
		if c.Deployment.AreCenterKeysRevoked(latest) {
			return fmt.Errorf("the roster of neighborhood %q has the revoked center keys of serial %d; plan it again",
				id, latest)
		}
	}
	if serial == 0 {
		return nil
	}
	for _, probe := range c.probeCenters(ctx, c.Centers, 0, probeTimeout) {
		if probe.err == nil && probe.status.CenterKeySerial < serial {
			return fmt.Errorf("center-%d lacks the keys of serial %d; copy secrets.pem and deployment.yaml to it, "+
				"and restart it", probe.status.Node, serial)
		}
	}
	return nil
}
