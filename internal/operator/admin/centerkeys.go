package admin

import (
	"context"
	"fmt"
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// CheckPreviousKeysUnused fails while the center still signs any neighborhood's
// outcomes with another key than that of currentSerial. Otherwise it returns the center's time.
func (c *Client) CheckPreviousKeysUnused(ctx context.Context, currentSerial uint16) (time.Time, error) {
	status, err := c.FetchStatus(ctx, 0)
	if err != nil {
		return time.Time{}, err
	}
	var ids []string
	now := time.UnixMilli(status.NowUnixMs)
	err = c.ScanRosters(ctx, nil, rpc.RosterSelection_ROSTER_SELECTION_LATEST, func(schedule roster.Schedule) {
		if r := schedule.GetLatest(); r.Center.Serial != currentSerial &&
			!hasEnded(r, c.Deployment.Timing.IntervalAt(now)) {
			ids = append(ids, r.NeighborhoodID)
		}
	})
	if err == nil && len(ids) > 0 {
		err = fmt.Errorf("%d neighborhoods, such as %q, still use previous keys; rotate them first", len(ids), ids[0])
	}
	return now, err
}

// hasEnded reports whether the neighborhood whose latest roster is r has no outcome from interval on.
func hasEnded(r *roster.Roster, interval uint32) bool {
	return r.IsClosing() && r.FirstInterval <= interval ||
		len(r.ListRemainingMembers()) == 0 && r.ExpiryInterval <= interval
}

// CheckCenterKeys fails if a center node that answers lacks the keys of one of rosters,
// and so would stop, or if the center would sign outcomes with a revoked key.
func (c *Client) CheckCenterKeys(ctx context.Context, rosters []*roster.Roster) error {
	var serial uint32
	latestSerials := map[string]uint16{}
	for _, r := range rosters {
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
