package scheduler_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/scheduler"
)

const reportSize = 57

func newScheduler(bitsPerSecond int) *scheduler.Scheduler {
	return scheduler.New(scheduler.Config{
		BitsPerSecond: bitsPerSecond, FrameOverhead: 160, MulticastCost: 10, RadioTimeout: 3 * time.Second,
	}, 0)
}

// channel is a mesh with a queue of one second.
type channel struct {
	bitsPerSecond int
	// darkFraction of the booked reports are not sent.
	darkFraction float64
	now, freeAt  time.Duration
}

// run keeps s busy for duration. It returns the fractions of the time that the channel
// carried reports, and of the reports that its queue dropped.
func (c *channel) run(s *scheduler.Scheduler, duration time.Duration) (utilization, dropFraction float64) {
	type arrival struct{ sentAt, at time.Duration }
	var arrivals []arrival
	random, cost := rand.New(rand.NewPCG(1, 1)), s.GetCost(reportSize)
	airtime := time.Duration(8*cost) * time.Second / time.Duration(c.bitsPerSecond)
	sentCount, droppedCount := 0, 0
	for end := c.now + duration; c.now < end; c.now += time.Millisecond {
		for s.HasAirtime(c.now) {
			s.Book(c.now, scheduler.ClassReports, cost)
			switch {
			case random.Float64() < c.darkFraction:
			case c.freeAt+airtime > c.now+time.Second:
				droppedCount++
			default:
				sentCount++
				c.freeAt = max(c.freeAt, c.now) + airtime
				arrivals = append(arrivals, arrival{
					c.now, c.freeAt + time.Duration(600+random.IntN(600))*time.Millisecond,
				})
			}
		}
		arrivals = slices.DeleteFunc(arrivals, func(a arrival) bool {
			if a.at <= c.now {
				s.CountTraffic(cost)
				s.AddDelay(c.now, c.now-a.sentAt)
			}
			return a.at <= c.now
		})
	}
	return float64(sentCount) * airtime.Seconds() / duration.Seconds(),
		float64(droppedCount) / float64(sentCount+droppedCount)
}

func TestRateFollowsTheChannel(t *testing.T) {
	s, c := newScheduler(150_000), &channel{}
	for _, c.bitsPerSecond = range []int{150_000, 75_000, 150_000} {
		c.run(s, 25*time.Second)
		if utilization, dropFraction := c.run(s, time.Minute); utilization < 0.9 || dropFraction > 0.05 {
			t.Errorf("at %d bit/s the utilization is %.2f and %.2f is dropped, expected at least 0.9 and at most 0.05",
				c.bitsPerSecond, utilization, dropFraction)
		}
	}
}

func TestDarkMetersDoNotLowerTheRate(t *testing.T) {
	s, c := newScheduler(60_000), &channel{bitsPerSecond: 60_000, darkFraction: 0.5}
	if c.run(s, time.Minute); s.GetRate() != 60_000 {
		t.Errorf("the rate is %d bit/s, expected 60000", s.GetRate())
	}
}

func TestReplayedDatagramsLeaveHalfOfTheAirtime(t *testing.T) {
	s := newScheduler(60_000)
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		if s.BookUnrequested(now, scheduler.ClassSetup, s.GetCost(reportSize)); s.HasAirtime(now) {
			s.Book(now, scheduler.ClassReports, s.GetCost(reportSize))
		}
	}
	if airtime := s.GetBookedAirtime()[scheduler.ClassReports]; airtime < 28*time.Second || airtime > 32*time.Second {
		t.Errorf("reports got %s of a minute, expected about 30s", airtime)
	}
}

func TestOnlyAMulticastThatExceedsTheQueueWaitsForSilence(t *testing.T) {
	const size, start = 135, time.Minute
	for bitsPerSecond, expected := range map[int]bool{60_000: false, 20_000: true} {
		s := newScheduler(bitsPerSecond)
		s.Book(start, scheduler.ClassReports, s.GetCost(reportSize))
		if mustWait := s.BookGuard(start, size); mustWait != expected {
			t.Errorf("at %d bit/s BookGuard is %t, expected %t", bitsPerSecond, mustWait, expected)
		}
		if expected && s.BookGuard(s.GetSendTime(), size) {
			t.Errorf("at %d bit/s the datagram waits a second time", bitsPerSecond)
		}
	}
}

func TestRepeatedRequestKeepsItsPositionAndGetsOneReply(t *testing.T) {
	var queue scheduler.Queue[byte]
	var sent []string
	for _, reply := range []string{"a1", "b1", "a2"} {
		queue.Add(reply[0], func() { sent = append(sent, reply) })
	}
	for !queue.IsEmpty() {
		queue.SendNext()
	}
	if expected := []string{"a2", "b1"}; !slices.Equal(sent, expected) {
		t.Errorf("sent %v, expected %v", sent, expected)
	}
}
