package api

import (
	"encoding/hex"
	"encoding/json"
	"io"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func (s *server) serveInfo(c *call) error {
	head := s.Store.GetFeedHead()
	const millisecond = float64(time.Millisecond)
	info := client.Info{
		DeploymentID:        hex.EncodeToString(s.Signer.Deployment.ID),
		Now:                 s.Now().UTC(),
		IntervalMs:          float64(s.timing.Interval) / millisecond,
		CutoffMs:            float64(s.timing.Cutoff) / millisecond,
		DeadlineMs:          float64(s.timing.Deadline) / millisecond,
		LatestIntervalStart: s.timing.StartTime(s.getOpenInterval() - 1),
		FeedCursor:          formatCursor(feedCursorPrefix, feedCursor{head.History, head.Sequence}),
		Scopes:              c.token.Scopes,
		Reasons:             map[string]string{},
	}
	for _, reason := range outcome.ListReasons() {
		info.Reasons[reason.String()] = reason.Description()
	}
	return c.sendBody(jsonContentType, func(output io.Writer) error { return json.NewEncoder(output).Encode(info) })
}

func (s *server) serveNeighborhoods(c *call) error {
	return sendList(c, s.Store.ListNeighborhoods(), func(neighborhood Neighborhood) *client.Neighborhood {
		row := &client.Neighborhood{ID: neighborhood.ID, Feeder: neighborhood.Feeder}
		if neighborhood.FirstInterval != 0 {
			row.FirstIntervalStart = s.timing.StartTime(neighborhood.FirstInterval)
		}
		return row
	})
}

func (s *server) serveFogNodes(c *call) error {
	neighborhoodsByNode := map[uint32][]string{}
	for _, neighborhood := range s.Store.ListNeighborhoods() {
		for _, node := range neighborhood.Replicas {
			neighborhoodsByNode[node] = append(neighborhoodsByNode[node], neighborhood.ID)
		}
	}
	return sendList(c, s.Store.ListFogNodes(), func(status *rpc.FogNodeStatus) *client.FogNode {
		node := status.GetNode()
		return &client.FogNode{
			Node: node.GetNode(), Name: node.GetName(), FailureDomain: node.GetFailureDomain(),
			State:         classifyFogNode(status),
			Neighborhoods: append([]string{}, neighborhoodsByNode[node.GetNode()]...),
			MemberCount:   int(status.MemberCount), LeaderCount: int(status.LeaderCount),
		}
	})
}

// classifyFogNode infers a node's state from the views that contain it.
func classifyFogNode(status *rpc.FogNodeStatus) string {
	switch {
	case status.Lost:
		return "lost"
	case status.Incarnation == 0:
		return "unregistered"
	case status.ReplicaCount == 0:
		return "idle"
	case status.MemberCount == 0:
		return "down"
	case status.MemberCount < status.ReplicaCount:
		return "degraded"
	}
	return "serving"
}

// sendList sends all of items as one page.
func sendList[Item, Row any](c *call, items []Item, convert func(Item) *Row) error {
	return sendPage(c, func(emit func(*Row) error) (string, error) {
		for _, item := range items {
			if err := emit(convert(item)); err != nil {
				return "", err
			}
		}
		return "", nil
	})
}
