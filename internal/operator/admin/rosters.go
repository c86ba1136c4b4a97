package admin

import (
	"context"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// maxRequestedIDs keeps a request of the longest IDs within one message.
const maxRequestedIDs = 1 << 16

// ScanRosters calls visit once for each of the neighborhoods with ids, or for all if ids is empty, unless it has no
// roster. The schedule starts at the oldest unsettled interval, and has at least what selection asks for. A header
// comes as a roster without an ID or members.
func (c *Client) ScanRosters(
	ctx context.Context, ids []string, selection rpc.RosterSelection, visit func(roster.Schedule),
) error {
	if len(ids) > maxRequestedIDs {
		if err := c.ScanRosters(ctx, ids[:maxRequestedIDs], selection, visit); err != nil {
			return err
		}
		return c.ScanRosters(ctx, ids[maxRequestedIDs:], selection, visit)
	}
	isVisited := map[uint32]bool{} // Another node repeats what a failed one has sent.
	return c.callCenter(ctx, func(node rpcgrpc.AdminClient) error {
		stream, err := node.ListRosters(ctx, &rpc.ListRostersRequest{NeighborhoodIds: ids, Selection: selection})
		if err != nil {
			return err
		}
		var schedule roster.Schedule
		finishSchedule := func() {
			if len(schedule) > 0 && !isVisited[schedule[0].Neighborhood] {
				isVisited[schedule[0].Neighborhood] = true
				visit(schedule)
			}
			schedule = nil
		}
		if err = receiveAll(stream, func(response *rpc.ListRostersResponse) error {
			for _, encoded := range response.Rosters {
				r, err := parseSelected(encoded, selection)
				if err != nil {
					return err
				} else if len(schedule) > 0 && schedule[0].Neighborhood != r.Neighborhood {
					finishSchedule()
				}
				schedule = append(schedule, r)
			}
			return nil
		}); err == nil {
			finishSchedule()
		}
		return err
	})
}

func parseSelected(encoded []byte, selection rpc.RosterSelection) (*roster.Roster, error) {
	if selection != rpc.RosterSelection_ROSTER_SELECTION_LATEST_HEADER {
		return roster.Parse(encoded)
	}
	signed, _, err := roster.CutSignedHeader(encoded)
	if err != nil {
		return nil, err
	}
	return &roster.Roster{Header: signed.Header, Certificate: signed.Certificate, Signature: signed.Signature}, nil
}

// FetchSchedule returns the rosters of one neighborhood, from its oldest unsettled interval on.
func (c *Client) FetchSchedule(ctx context.Context, id string) (schedule roster.Schedule, err error) {
	err = c.ScanRosters(ctx, []string{id}, rpc.RosterSelection_ROSTER_SELECTION_ALL,
		func(found roster.Schedule) { schedule = found })
	return schedule, err
}
