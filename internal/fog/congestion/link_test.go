package congestion

import (
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"
)

// fifoLink is one queue with a rate, followed by a delay.
type fifoLink struct {
	perSecond int
	// delay is the round trip outside the queue. A request that would wait longer than maxQueue is dropped.
	delay, maxQueue time.Duration
	// loss is the fraction of live meters' answers that is lost, and dark the fraction of meters that never answer.
	loss, dark float64
	// jitter is the upper bound of a uniform addition to the delay of each direction.
	jitter time.Duration
}

type answer struct {
	at       time.Duration
	sequence uint32
}

// sender always has a request to send. The owner of a request is 1 if its meter is known to be alive.
type sender struct {
	*Window[int]
	random         *rand.Rand
	now, busyUntil time.Duration
	answers        []answer
	ignoresLoss    bool
	sentCount      int
}

func newSender() *sender {
	return &sender{Window: NewWindow[int](timing, State{}, 0), random: rand.New(rand.NewPCG(1, 2))}
}

// run returns the fraction of the possible answers that arrive within duration, and the longest wait in the queue.
func (s *sender) run(t *testing.T, link fifoLink, duration time.Duration) (goodput float64, maxWait time.Duration) {
	answerCount, serviceTime := 0, time.Second/time.Duration(link.perSecond)
	for end := s.now + duration; s.now < end; {
		for ; len(s.answers) > 0 && s.answers[0].at <= s.now; s.answers = s.answers[1:] {
			if request := s.FindRequest(s.answers[0].sequence); request != nil {
				s.HandleAnswer(s.now, request)
				s.CountTraffic(s.now, 1)
				answerCount++
			}
		}
		s.Expire(s.now, func(owner int) {
			if owner == 1 && !s.ignoresLoss {
				s.HandleLoss()
			}
		})
		for s.IsOpen(s.now) {
			owner, wait := 1, max(s.busyUntil-s.now, 0)
			if s.random.Float64() < link.dark {
				owner = 0
			}
			sequence := s.SendRequest(s.now, owner, 1, 0)
			if s.sentCount++; wait > link.maxQueue {
				continue
			}
			s.busyUntil, maxWait = s.now+wait+serviceTime, max(maxWait, wait)
			if owner == 1 && s.random.Float64() >= link.loss {
				s.addAnswer(answer{s.busyUntil + link.delay, sequence}, link.jitter)
			}
		}
		wakeAt := s.GetWakeTime(s.now)
		if wakeAt <= s.now {
			t.Fatalf("the wake time is %s at %s, expected a later one", wakeAt, s.now)
		}
		if s.now = min(wakeAt, end); len(s.answers) > 0 {
			s.now = min(s.now, s.answers[0].at)
		}
	}
	possibleCount := duration.Seconds() * float64(link.perSecond) * (1 - link.loss) * (1 - link.dark)
	return float64(answerCount) / possibleCount, maxWait
}

func (s *sender) addAnswer(added answer, jitter time.Duration) {
	index := len(s.answers)
	if jitter > 0 {
		added.at += time.Duration(s.random.Int64N(int64(jitter)) + s.random.Int64N(int64(jitter)))
		index = sort.Search(index, func(index int) bool { return s.answers[index].at > added.at })
	}
	s.answers = slices.Insert(s.answers, index, added)
}

// requireConvergence gives the sender settleTime, and then expects a full link with a short queue.
func (s *sender) requireConvergence(t *testing.T, link fifoLink, settleTime time.Duration) {
	t.Helper()
	s.run(t, link, settleTime)
	goodput, maxWait := s.run(t, link, time.Minute)
	waitLimit := 4*(link.delay+time.Second/time.Duration(link.perSecond)) + 500*time.Millisecond
	if goodput < 0.85 || maxWait > waitLimit {
		t.Errorf("%+v: the goodput is %.2f with a queue of %s, expected at least 0.85 with at most %s",
			link, goodput, maxWait, waitLimit)
	}
}

var (
	slowLink = fifoLink{perSecond: 20, delay: 200 * time.Millisecond, maxQueue: time.Minute}
	fastLink = fifoLink{perSecond: 1000, delay: 10 * time.Millisecond, maxQueue: time.Minute}
	farLink  = fifoLink{perSecond: 50, delay: 2 * time.Second, maxQueue: time.Minute}
)

func TestWindowFillsALinkWithoutALongQueue(t *testing.T) {
	shortQueue, lossy, partlyDark := farLink, farLink, slowLink
	shortQueue.maxQueue, lossy.loss, partlyDark.dark = 200*time.Millisecond, 0.12, 0.3
	for name, link := range map[string]fifoLink{
		"slow": slowLink, "fast": fastLink, "far": farLink,
		"short queue": shortQueue, "lossy": lossy, "partly dark": partlyDark,
	} {
		t.Run(name, func(t *testing.T) { newSender().requireConvergence(t, link, 40*time.Second) })
	}
}

func TestWindowFollowsAChangeOfThePath(t *testing.T) {
	halved := slowLink
	halved.perSecond /= 2
	for name, links := range map[string][2]fifoLink{
		"the rate halves": {slowLink, halved}, "the rate doubles": {halved, slowLink},
		"the delay falls": {farLink, slowLink}, "the delay rises": {slowLink, farLink},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSender()
			s.requireConvergence(t, links[0], 40*time.Second)
			if links[1].delay < links[0].delay {
				s.now, s.answers = s.now+time.Minute, nil // A queue hides a shorter path until it has drained.
			}
			s.requireConvergence(t, links[1], 2*time.Minute)
		})
	}
}

func TestWindowMeasuresTheRateOfAFullLink(t *testing.T) {
	s := newSender()
	s.run(t, slowLink, time.Minute)
	requireRate(t, &s.Rate, float64(slowLink.perSecond), true)
}

func TestSuccessorStartsAtTheFullRate(t *testing.T) {
	s, successor := newSender(), newSender()
	s.run(t, farLink, time.Minute)
	state := s.State
	state.Size = s.GetProvenSize()
	successor.Window = NewWindow[int](timing, state, 0)
	inherited, _ := successor.run(t, farLink, 10*time.Second)
	if initial, _ := newSender().run(t, farLink, 10*time.Second); inherited < 0.7 || initial > 0.3 {
		t.Errorf("the goodput over 10s is %.2f, and %.2f without the state, expected at least 0.7 and at most 0.3",
			inherited, initial)
	}
}

// No meter is known to be alive, as in the requests for a backlog, so no timeout shrinks the window.
func TestWindowFindsAQueueThatIsShorterThanTheRoundTrip(t *testing.T) {
	link := fifoLink{perSecond: 60, delay: 1800 * time.Millisecond, maxQueue: time.Second, loss: 0.19}
	s := newSender()
	s.ignoresLoss, s.Rate.Previous = true, 600
	s.run(t, link, 30*time.Second)
	s.sentCount = 0
	goodput, _ := s.run(t, link, time.Minute)
	if load := float64(s.sentCount) / float64(60*link.perSecond); goodput < 0.95 || load > 1.1 {
		t.Errorf("the goodput is %.2f at a load of %.2f, expected at least 0.95 at no more than 1.1", goodput, load)
	}
	if rate := s.Rate.Get(); !s.Rate.IsLimit() || rate > float64(link.perSecond) {
		t.Errorf("the rate is %+v, expected a limit of at most %d", s.Rate, link.perSecond)
	}
}

func TestJitterIsNoStandingQueue(t *testing.T) {
	for _, jitter := range []time.Duration{200 * time.Millisecond, time.Second, 2250 * time.Millisecond} {
		random, w := rand.New(rand.NewPCG(1, uint64(jitter))), newWindow(64, time.Second)
		for index := range 100_000 {
			sample := time.Second + time.Duration(random.Int64N(int64(jitter))+random.Int64N(int64(jitter)))
			w.addSample(sample, timing)
			w.detectStandingQueue(time.Duration(index)*time.Second/2, sample)
		}
		if w.Rate.IsLimit() {
			t.Errorf("a jitter of %s counts as congestion", jitter)
		}
	}
}
