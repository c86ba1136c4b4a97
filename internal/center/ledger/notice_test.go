package ledger_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// pollCenter returns the number of log entries that a read of fog node 0 adds.
func pollCenter(c *centertest.Center) int {
	logLength := len(c.Log)
	c.RunOperation(0, 0, &rpc.GetState{})
	return len(c.Log) - logLength
}

func findEarliestChange(c *centertest.Center, now time.Time) uint32 {
	return c.Ledger().GetState().FindEarliestChange(c.GetGroup(0), c.Deployment.Timing, now)
}

func TestOnlyTheFirstPollOfAnIntervalHasALogEntry(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 10))
	for index, step := range []struct {
		closedInterval uint32
		offset         time.Duration
		expected       int
	}{
		{200, 0, 1}, {200, time.Second, 0},
		{200, -time.Second, 0}, // A center node whose time is slightly behind.
		{201, -time.Second, 0}, {201, 0, 1},
	} {
		c.SetClock(step.closedInterval, step.offset)
		if count := pollCenter(c); count != step.expected {
			t.Errorf("poll %d added %d log entries, expected %d", index, count, step.expected)
		}
	}
}

func TestDelayedEntriesDoNotShortenTheNotice(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 10))
	c.SetClock(200, 0)
	stampedAt := c.Now
	delayed := schemetest.Must(c.Prepare(c.Store, 0, c.NewRequest(0, 0, &rpc.GetState{}), c.ReadClock))
	c.SetClock(209, 0)
	pollCenter(c)
	c.CommitEntry(delayed)
	if earliest := findEarliestChange(c, stampedAt); earliest != 210+roster.MinLead {
		t.Errorf("the earliest change is %d, expected %d", earliest, 210+roster.MinLead)
	}
}

func TestCorrectedClockRestoresTheNotice(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 10))
	for _, closedInterval := range []uint32{9000, 200} {
		c.SetClock(closedInterval, 0)
		pollCenter(c)
	}
	if earliest := findEarliestChange(c, c.Now); earliest != 201+roster.MinLead {
		t.Errorf("the earliest change is %d, expected %d", earliest, 201+roster.MinLead)
	}
}
