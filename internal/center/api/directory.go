package api

import (
	"encoding/hex"
	"encoding/json"
	"io"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/protocol/outcome"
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
		TotalsFrom:          s.getOptionalStart(head.Retention.OutcomesFrom),
		MeterListsFrom:      s.getOptionalStart(head.Retention.MeterListsFrom),
		Scopes:              c.token.Scopes,
		Features:            s.Store.ListFeatures(),
		Reasons:             map[string]string{},
		Remedies:            map[string]string{},
	}
	for _, reason := range outcome.ListReasons() {
		info.Reasons[reason.String()] = reason.Description()
		info.Remedies[reason.String()] = s.Store.GetRemedy(reason)
	}
	return c.sendBody(jsonContentType, func(output io.Writer) error { return json.NewEncoder(output).Encode(info) })
}

func (s *server) serveNeighborhoods(c *call) error {
	openInterval := s.getOpenInterval()
	return sendList(c, s.Store.ListNeighborhoods(), func(neighborhood Neighborhood) *client.Neighborhood {
		current := neighborhood.Sites.FindSite(openInterval)
		row := &client.Neighborhood{
			ID: neighborhood.ID, Name: current.Name, Feeder: current.Feeder, Substation: current.Substation,
			FirstIntervalStart: s.getOptionalStart(neighborhood.FirstInterval),
			LastIntervalEnd:    s.getOptionalStart(neighborhood.ClosingInterval),
		}
		for _, closure := range neighborhood.Closures {
			row.Closures = append(row.Closures,
				client.Closure{Start: s.timing.StartTime(closure.From), End: s.timing.StartTime(closure.Until)})
		}
		for _, entry := range neighborhood.Sites {
			row.Sites = append(row.Sites, client.Site{
				Start: s.getOptionalStart(entry.FirstInterval),
				Name:  entry.Name, Feeder: entry.Feeder, Substation: entry.Substation,
			})
		}
		return row
	})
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
