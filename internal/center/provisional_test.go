package center

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// checkReleasedClientRule fails unless totals, from a request without provisional=true, are
// what a client of protocol version 2 requires: pending without values, or else signed.
func (c *cluster) checkReleasedClientRule(totals []client.Total) {
	c.tb.Helper()
	for _, total := range totals {
		isValid := total.TotalWh == nil && total.ReportedCount == nil && total.Signature == ""
		if total.Status != client.StatusPending {
			total.Final = false // That client does not know the field.
			isValid = total.Signature != "" && client.VerifyTotal(c.Deployment, &total) == nil
		}
		if !isValid {
			c.tb.Errorf("a released client refuses the row %+v", total)
		}
	}
}

func TestProvisionalTotalIsWithheldOnRequestAndLaterPublished(t *testing.T) {
	c := newPublishingCluster(t)
	c.setClock(101, 2*time.Minute)
	centertest.RequireOK(c.RunOperation(0, 0, &rpc.Count{
		Fence: 1, Interval: 101, Epoch: 1, Reported: schemetest.NewSlotRange(2, 10),
	}))
	query := c.newQuery(102)
	query.Provisional = true
	for node := range clusterSize {
		totals := c.listTotals(node, 102)
		if c.checkReleasedClientRule(totals); totals[1].Reason != "below_floor" || totals[1].Final {
			t.Errorf("node %d: the default row is %+v, expected pending with below_floor", node, totals[1])
		}
		var last client.Total
		for total, err := range c.newAPIClient(node).ListTotals(t.Context(), query) {
			last = schemetest.Must(total, err)
		}
		if !last.IsProvisional() || last.Reason != "dropout" || *last.ReportedCount != 8 || !last.SettledAt.IsZero() ||
			!slices.Equal(last.MissingMeters, []string{"n0-m0", "n0-m1"}) {
			t.Errorf("node %d: the requested row is %+v, expected a provisional dropout of 2 meters", node, last)
		}
	}
	if overdue := schemetest.Must(c.newAPIClient(0).ListOverdue(t.Context())); len(overdue) > 0 {
		t.Errorf("overdue totals are %+v, expected none", overdue)
	}
	page := c.fetchMetrics(0)
	for _, line := range []string{
		"provisional_intervals 1", "overdue_intervals 0", `outcomes_total{status="withheld"} 0`,
		`findings{kind="below_floor"} 1`, `findings{kind="withheld"} 0`,
	} {
		if !strings.Contains(page, metricPrefix+line) {
			t.Errorf("metrics lack %s", line)
		}
	}

	c.setClock(103, time.Minute)
	c.PublishInterval(0, 0, 101, schemetest.NewSlotRange(0, 10))
	totals := c.listTotals(1, 102)
	c.checkReleasedClientRule(totals)
	if late := totals[1]; !late.Final || *late.TotalWh != 55 || late.SettledAt.Sub(late.End) < 30*time.Minute {
		t.Errorf("the late row is %+v, expected 55 Wh that became final 31 minutes after the close", late)
	}
	for batch, err := range c.newAPIClient(1).FollowFeed(t.Context(), client.FeedOptions{}) {
		if c.checkReleasedClientRule(schemetest.Must(batch, err).Totals); len(batch.Totals) != 2 {
			t.Errorf("the feed is %+v, expected each interval once", batch.Totals)
		}
		break
	}
}
