package clock

import (
	"math"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

const day = 24 * time.Hour

// cluster is a set of center nodes whose wall clocks differ from the true time by offsets.
type cluster struct {
	elapsed time.Duration
	offsets []time.Duration
	clocks  []*Clock
}

func newCluster(size int) *cluster {
	c := &cluster{offsets: make([]time.Duration, size)}
	for node := range size {
		c.clocks = append(c.clocks, New(
			func() time.Time { return c.getTrueTime().Add(c.offsets[node]) },
			// Each monotonic clock has its own origin.
			func() time.Duration { return c.elapsed + time.Duration(node)*time.Hour },
		))
	}
	return c
}

func (c *cluster) getTrueTime() time.Time { return time.Unix(1_800_000_000, 0).Add(c.elapsed) }

// exchangeReadings runs one round among the first runningCount nodes.
func (c *cluster) exchangeReadings(runningCount int) {
	for node, clock := range c.clocks[:runningCount] {
		var peers []uint32
		for peer, other := range c.clocks {
			if peer == node {
				continue
			}
			if peers = append(peers, uint32(peer)); peer < runningCount {
				clock.RecordPeerResponse(uint32(peer), other.ReadClocks(),
					0)
			}
		}
		clock.SetPeers(peers)
	}
}

// recordFogRequests sends center node 0 a request from a fog node with each of offsets.
func (c *cluster) recordFogRequests(offsets ...time.Duration) {
	for node, offset := range offsets {
		request := &rpc.ExchangeRequest{NowUnixMs: c.getTrueTime().Add(offset).UnixMilli()}
		c.clocks[0].RecordFogRequest(uint32(node), request)
	}
}

func (c *cluster) isTimeCorrect(runningCount int) bool {
	return !slices.ContainsFunc(c.clocks[:runningCount], func(clock *Clock) bool {
		return !clock.Now().Equal(c.getTrueTime())
	})
}

func TestMinorityOfWrongClocksHasNoEffect(t *testing.T) {
	for size := 3; size <= 7; size++ {
		for runningCount := size/2 + 1; runningCount <= size; runningCount++ {
			for _, step := range []time.Duration{-20 * 365 * day, -16 * time.Second, day, 50 * 365 * day} {
				c := newCluster(size)
				c.recordFogRequests(step, 0, 0)
				c.exchangeReadings(runningCount)
				for node := range (size - 1) / 2 {
					c.offsets[node] = step
				}
				c.elapsed += time.Second
				isCorrectAtOnce := c.isTimeCorrect(runningCount)
				c.elapsed += time.Minute
				c.exchangeReadings(runningCount)
				if !isCorrectAtOnce || !c.isTimeCorrect(runningCount) {
					t.Errorf("%d of %d nodes follow a step of %s", runningCount, size, step)
				}
			}
		}
	}
}

func TestTimeFollowsAMajorityAndReturnsWithIt(t *testing.T) {
	c := newCluster(3)
	for _, offset := range []time.Duration{30 * day, 0} {
		c.offsets[0], c.offsets[1] = offset, offset
		c.exchangeReadings(3)
		if actual := c.clocks[2].Now().Sub(c.getTrueTime()); actual != offset {
			t.Errorf("the center's time is off by %s, expected %s", actual, offset)
		}
	}
}

func TestClockIsSynchronizedOnlyAfterAMajorityHasAnsweredPromptly(t *testing.T) {
	c := newCluster(5)
	c.clocks[0].RecordPeerResponse(4, c.clocks[4].ReadClocks(), time.Minute)
	if c.exchangeReadings(2); c.clocks[0].IsSynchronized() {
		t.Error("2 of 5 clocks and a delayed response count as a majority")
	}
	if c.exchangeReadings(3); !c.clocks[0].IsSynchronized() {
		t.Error("3 of 5 clocks do not count as a majority")
	}
}

func TestEveryNodeKnowsTheOffsetsAndTheLastContact(t *testing.T) {
	c := newCluster(3)
	c.offsets[1] = -time.Minute
	c.recordFogRequests(0, day)
	c.clocks[0].RecordFogRequest(2, &rpc.ExchangeRequest{NowUnixMs: math.MinInt64})
	c.elapsed += 5 * time.Second
	c.exchangeReadings(3)
	offsets := c.clocks[2].MeasureOffsets()
	if offsets.Local != 0 || offsets.Peers[0] != 0 || offsets.Peers[1] != -60_000 || offsets.FogNodes[0] != 0 ||
		offsets.FogNodes[1] != day.Milliseconds() || offsets.FogNodes[2] >= 0 {
		t.Errorf("offsets are %+v", offsets)
	}
	if age, found := c.clocks[2].GetContactAge(1); !found || age != 5*time.Second {
		t.Errorf("the last contact of fog node 1 is %s old, expected 5s", age)
	}
}

func TestLearnersHaveNoVote(t *testing.T) {
	c := newCluster(4)
	c.offsets[2], c.offsets[3] = -day, -day
	c.recordFogRequests(-day, -day, -day)
	for _, peer := range []uint32{1, 2, 3} {
		c.clocks[0].RecordPeerResponse(peer, c.clocks[peer].ReadClocks(), 0)
	}
	// Voter 4 is down, and learner 5 has not started.
	c.clocks[0].SetPeers([]uint32{1, 4}, 2, 3, 5)
	if !c.isTimeCorrect(1) {
		t.Errorf("the center's time is %s, expected %s", c.clocks[0].Now(), c.getTrueTime())
	}
	if offset := c.clocks[0].MeasureOffsets().Peers[2]; offset != -day.Milliseconds() {
		t.Errorf("the offset of learner 2 is %d ms, expected %d", offset, -day.Milliseconds())
	}
}

func TestEveryNodeHasTheMedianOfTheMetersTimes(t *testing.T) {
	c := newCluster(3)
	stateTime := func(fogNode uint32, offset time.Duration) {
		request := &rpc.ExchangeRequest{MetersUnixMs: c.getTrueTime().Add(offset).UnixMilli()}
		c.clocks[0].RecordFogRequest(fogNode, request)
	}
	checkTime := func(expectedOffset time.Duration) {
		t.Helper()
		c.exchangeReadings(3)
		for node, clock := range c.clocks {
			if actual, found := clock.GetMetersTime(nil); !found || actual.Sub(c.getTrueTime()) != expectedOffset {
				t.Errorf("node %d has the meters' time %s, expected an offset of %s", node, actual, expectedOffset)
			}
		}
	}
	for fogNode, offset := range []time.Duration{day, 0, day} {
		stateTime(uint32(fogNode), offset)
	}
	checkTime(day)
	c.elapsed += time.Hour
	c.clocks[0].RecordFogRequest(0, &rpc.ExchangeRequest{})
	checkTime(day)
	stateTime(1, 0)
	checkTime(0)
}

func TestMetersTimeIsThatOfMostMeters(t *testing.T) {
	c := newCluster(1)
	for fogNode, offset := range []time.Duration{0, -time.Hour, -time.Hour} {
		c.clocks[0].RecordFogRequest(uint32(fogNode),
			&rpc.ExchangeRequest{MetersUnixMs: c.getTrueTime().Add(offset).UnixMilli()})
	}
	for meterCount, expectedOffset := range map[int]time.Duration{13: 0, 11: -time.Hour} {
		actual, _ := c.clocks[0].GetMetersTime(map[uint32]int{0: meterCount, 1: 6, 2: 6})
		if offset := actual.Sub(c.getTrueTime()); offset != expectedOffset {
			t.Errorf("with %d right and 12 slow meters, the offset is %s, expected %s",
				meterCount, offset, expectedOffset)
		}
	}
}
