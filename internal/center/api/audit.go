package api

import (
	"context"
	"maps"
	"net"
	"net/http"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/audit"
)

// disclosure says when the response of an endpoint shows which homes are dark.
type disclosure int

const (
	// disclosesWithScope is for a token with ScopeMeters. It also applies to a path that disclosures lacks.
	disclosesWithScope disclosure = iota
	disclosesWithLists
	disclosesNever
)

// disclosures has the path of every endpoint.
var disclosures = map[string]disclosure{
	"/v1/meter":         disclosesWithScope,
	"/v1/findings":      disclosesWithScope,
	"/v1/totals":        disclosesWithLists,
	feedPath:            disclosesWithLists,
	"/v1/info":          disclosesNever,
	"/v1/neighborhoods": disclosesNever,
	"/v1/fog-nodes":     disclosesNever,
	"/v1/collectors":    disclosesNever,
	"/v1/overdue":       disclosesNever,
	"/v1/thresholds":    disclosesNever,
	"/v1/provisional":   disclosesNever,
	"/v1/feeders":       disclosesNever,
	"/v1/rollups":       disclosesNever,
}

// pagingParameters do not make a read another one, so a follower of the feed has one record an hour.
var pagingParameters = []string{"cursor", "limit", "wait"}

// recordDisclosure returns nil once the audit log has the read of c, if that shows which homes are dark.
func (s *server) recordDisclosure(c *call, path string) error {
	if kind := disclosures[path]; kind == disclosesNever || kind == disclosesWithLists && !c.withIncluded ||
		!slices.Contains(c.token.Scopes, ScopeMeters) {
		return nil
	}
	event := audit.Event{Actor: audit.FormatTokenActor(c.token.Name), Action: path}
	event.Address, _, _ = net.SplitHostPort(c.request.RemoteAddr)
	var subject []string
	for _, name := range slices.Sorted(maps.Keys(c.parameters)) {
		for _, text := range c.parameters[name] {
			if text != "" {
				event.Values = append(event.Values, audit.FormatValue(name, text))
			}
			// A client that polls the last day moves these with each request.
			if instant, err := time.Parse(time.RFC3339, text); err == nil && (name == "from" || name == "to") {
				text = instant.UTC().Truncate(time.Hour).String()
			}
			if !slices.Contains(pagingParameters, name) {
				subject = append(subject, name, text)
			}
		}
	}
	if from, to, isOutside := s.findCursorRange(c); isOutside {
		for _, value := range []string{
			audit.FormatValue("cursor_from", from.Format(time.RFC3339)),
			audit.FormatValue("cursor_to", to.Format(time.RFC3339)),
		} {
			event.Values, subject = append(event.Values, value), append(subject, value)
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, barrierTimeout)
	defer cancel()
	if err := s.Store.RecordRead(ctx, event.BuildReadRecord(subject)); err != nil {
		return newError(http.StatusServiceUnavailable, "unavailable",
			"this center node cannot record the read in the audit log: %v", err)
	}
	return nil
}

// findCursorRange returns the range of a page cursor, which replaces the parameters from and to, if it exceeds theirs.
func (s *server) findCursorRange(c *call) (from, to time.Time, isOutside bool) {
	var cursor pageCursor
	if hasCursor, err := c.parseCursor(pageCursorPrefix, &cursor); !hasCursor || err != nil {
		return from, to, false
	}
	first, end, err := s.parseRange(c, s.getOpenInterval())
	return s.timing.StartTime(cursor.Interval).UTC(), s.timing.StartTime(cursor.To).UTC(),
		err == nil && (cursor.Interval < first || cursor.To > end)
}
