package audit

import (
	"net/http"
	"slices"
	"time"
)

// HistoryFile is the name of the client history in a run's output directory.
const HistoryFile = "history.json"

// History is what API clients received during a run.
type History struct {
	// DeploymentID and SigningKey are hexadecimal, as in deployment.yaml.
	DeploymentID string `json:"deployment_id"`
	SigningKey   string `json:"signing_key"`
	// Rows holds each distinct row once.
	Rows []row `json:"rows"`
	// Responses is in order of completion.
	Responses []response `json:"responses"`
}

// row is a row of the API. Its Interval counts from the Unix epoch.
type row struct {
	outcome
	subtotalFields
	reactiveFields
	Start         time.Time `json:"interval_start"`
	End           time.Time `json:"interval_end"`
	IncludedCount int       `json:"included_count"`
	ReportedCount int       `json:"reported_count"`
	EnrolledCount int       `json:"enrolled_count"`
	IsFinal       bool      `json:"final"`
	SettledAt     string    `json:"settled_at"`
	IncludedHash  string    `json:"included_hash"`
	IncludedSalt  string    `json:"included_salt"`
	Signature     string    `json:"signature"`
}

type response struct {
	// Feed names the client that follows the feed. It is empty for a query of all totals.
	Feed string `json:"feed,omitempty"`
	// IsProvisional marks a query with provisional=true.
	IsProvisional bool  `json:"provisional,omitempty"`
	Center        int   `json:"center"`
	StartMs       int64 `json:"start_ms"`
	EndMs         int64 `json:"end_ms"`
	// StatusCode is 0 if no complete response arrived.
	StatusCode int   `json:"status_code"`
	RowIndexes []int `json:"row_indexes,omitempty"`
}

func (c *checker) getRowKey(rowIndex int) totalKey {
	r := &c.history.Rows[rowIndex]
	return totalKey{r.Neighborhood, r.Interval - c.topology.FirstInterval}
}

func (c *checker) checkHistory() {
	c.checkRows()
	// finalMs is the first time at which any client had read each outcome.
	finalMs := map[totalKey]int64{}
	for _, t := range c.totals {
		finalMs[t.totalKey] = t.observedMs
	}
	for _, r := range c.history.Responses {
		for _, rowIndex := range r.RowIndexes {
			if key := c.getRowKey(rowIndex); c.totalsByKey[key] != nil && c.history.Rows[rowIndex].IsFinal {
				finalMs[key] = min(finalMs[key], r.EndMs)
			}
		}
	}
	feeds := feedState{received: map[string][]totalKey{}}
	for _, r := range c.history.Responses {
		switch {
		case slices.Contains([]int{0, http.StatusTooManyRequests, http.StatusServiceUnavailable}, r.StatusCode):
			c.Coverage["failed_requests"]++
		case r.StatusCode != http.StatusOK:
			c.addViolation("unexpected_status", r.StatusCode, "center %d at %d (feed %q)", r.Center, r.EndMs, r.Feed)
		case r.Feed == "":
			c.checkQuery(r, finalMs)
		default:
			c.checkFeedPage(r, finalMs, &feeds)
		}
	}
	if c.Coverage["reads_after_final"] == 0 || c.Coverage["feed_rows"] == 0 {
		c.addViolation("invalid_record", HistoryFile, "no outcome was read from both /v1/totals and /v1/feed")
	}
}

// checkRows requires every final row to be authentic, and equal to the outcome
// in totals.jsonl, which checkSafety compares with the readings.
func (c *checker) checkRows() {
	firstRows := map[totalKey]row{}
	for rowIndex, r := range c.history.Rows {
		key := c.getRowKey(rowIndex)
		c.checkDisclosure(r.outcome)
		if !r.IsFinal || r.Status == statusPending {
			c.checkNonFinalRow(key, r)
			continue
		}
		c.Coverage["signatures"]++
		if err := c.history.verifyRow(r); err != nil {
			c.addViolation("invalid_signature", key, "%v", err)
		}
		if first, exists := firstRows[key]; !exists {
			firstRows[key] = r
		} else if first.Signature != r.Signature || first.SettledAt != r.SettledAt {
			c.addViolation("changed_outcome", key, "two rows differ in signature or settled_at")
		}
		t := c.totalsByKey[key]
		if t == nil || len(t.outcomes) == 0 {
			// checkOutcomeTimes covers the intervals outside the topology.
			if t != nil && r.Status == statusPublished {
				c.addViolation("unrecorded_total", key, "a client read a total that totals.jsonl lacks")
			}
			continue
		}
		recorded := t.outcomes[0]
		if !hasSameResult(recorded, r.getResult()) || r.IncludedCount != len(recorded.Included) ||
			r.EnrolledCount != t.neighborhood.MeterCount || r.Included != nil && !hasSameMeters(recorded, r.outcome) {
			c.addViolation("changed_outcome", key, "row %d of the history differs from the record", rowIndex)
		}
	}
}

// checkNonFinalRow requires that r claims nothing final. If it is withheld, it must count
// too few reports, and no more than meters have sent.
func (c *checker) checkNonFinalRow(key totalKey, r row) {
	c.Coverage[r.Status+"_"+r.Reason]++
	if r.IsFinal || r.Status == statusPublished || r.Signature != "" || r.SettledAt != "" {
		c.addViolation("wrong_finality", key, "status is %s, final is %t, settled_at is %q and signature is %q",
			r.Status, r.IsFinal, r.SettledAt, r.Signature)
	}
	t := c.totalsByKey[key]
	if t == nil || r.Status != statusWithheld {
		return
	}
	sentCount := 0
	for _, taken := range t.readings {
		if taken.FirstSentMs != nil {
			sentCount++
		}
	}
	if r.ReportedCount > sentCount || r.ReportedCount >= t.countRequired() {
		c.addViolation("wrong_count", key, "withheld with reported_count %d; %d meters sent, and %d are required",
			r.ReportedCount, sentCount, t.countRequired())
	}
}

// checkQuery requires linearizability: a query returns every outcome that any
// client had read, from any node, before the query began.
func (c *checker) checkQuery(r response, finalMs map[totalKey]int64) {
	c.Coverage["queries"]++
	isFinal := map[totalKey]bool{}
	for _, rowIndex := range r.RowIndexes {
		key, received := c.getRowKey(rowIndex), &c.history.Rows[rowIndex]
		if isFinal[key] = received.IsFinal; !r.IsProvisional && !received.IsFinal && received.Status != statusPending {
			c.addViolation("unrequested_provisional", key, "center %d answered %s", r.Center, received.Status)
		}
	}
	for key, timeMs := range finalMs {
		if timeMs >= r.StartMs {
			continue
		}
		c.Coverage["reads_after_final"]++
		if !isFinal[key] {
			c.addViolation("pending_after_final", key,
				"not final, or absent, on center %d, %d ms after it was read as final", r.Center, r.StartMs-timeMs)
		}
	}
}

type feedState struct {
	// order is the longest sequence that any client has received.
	order    []totalKey
	received map[string][]totalKey
}

// checkFeedPage requires all clients to receive prefixes of one sequence without
// duplicates, and an empty page only after every outcome that was already final.
func (c *checker) checkFeedPage(r response, finalMs map[totalKey]int64, feeds *feedState) {
	received := feeds.received[r.Feed]
	for _, rowIndex := range r.RowIndexes {
		c.Coverage["feed_rows"]++
		key := c.getRowKey(rowIndex)
		switch {
		case !c.history.Rows[rowIndex].IsFinal:
			c.addViolation("unrequested_provisional", key, "the feed of center %d has a non-final row", r.Center)
			continue
		case slices.Contains(received, key):
			c.addViolation("feed_duplicate", key, "center %d repeated it to client %s", r.Center, r.Feed)
			continue
		case len(received) == len(feeds.order):
			feeds.order = append(feeds.order, key)
		case feeds.order[len(received)] != key:
			c.addViolation("feed_order", key, "client %s received it at index %d, expected %s",
				r.Feed, len(received), feeds.order[len(received)])
		}
		received = append(received, key)
	}
	feeds.received[r.Feed] = received
	if len(r.RowIndexes) > 0 {
		return
	}
	for key, timeMs := range finalMs {
		if timeMs < r.StartMs && !slices.Contains(received, key) {
			c.addViolation("feed_gap", key, "client %s reached the end of the feed on center %d without it",
				r.Feed, r.Center)
		}
	}
}
