package collection_test

// Each file in testdata is a script for one collection of 100 meters with the default timing.
// A line is a command, and times count from the close.
//
//	scheduled | nat | no-address SLOTS    how the fog reaches the meters
//	multicast                             requests are multicast unless a meter needs unicast
//	report SLOTS                          they send their reports by themselves
//	dark | live | no-reading | no-roster SLOTS    how they answer requests from now on
//	old-route SLOTS                       they answer only unicast requests
//	ignore SLOTS COUNT                    they miss that many requests
//	link down | up                        whether anything, controls included, is answered
//	failover                              a new leader starts, with the reports so far
//	handover                              the same, and with the absent meters too
//	cold-start                            a failover to a node that followed no leader
//	interrupt                             the leader was out of service until now
//	wait TIME                             there is no decision until TIME
//	expect DECISION REPORTS FROM TO       the next decision, which falls between FROM and TO
//	reset                                 the next case begins

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	meterCount, requiredCount = 100, 90
	closeAt                   = time.Hour
	timeout                   = time.Second
	roundTrip                 = 100 * time.Millisecond
	loss                      = 0.09
)

var decisionNames = map[collection.Decision]string{
	collection.Wait: "wait", collection.SealComplete: "complete", collection.Seal: "seal",
	collection.Withhold: "withhold",
}

// script plays the leader and the meters.
type script struct {
	*collection.Collection
	conditions   collection.Conditions
	reaches      [meterCount]collection.Reach
	behaviors    [meterCount]string
	ignoreCount  [meterCount]int
	isLinkDown   bool
	hasMulticast bool
}

func newScript() *script {
	s := &script{conditions: collection.Conditions{
		Timing: deployment.DefaultTiming(), Now: closeAt, CloseAt: closeAt,
		SealMargin: 10 * time.Second, MinSealMargin: 3 * time.Second, RetryCycle: 90 * time.Second,
	}}
	s.startCollection()
	return s
}

func (s *script) startCollection() {
	s.Collection = collection.New(slotset.NewFull(meterCount), requiredCount, func(slot int) collection.Reach {
		return s.reaches[slot]
	})
}

// runUntil returns the first decision before end, or Wait.
func (s *script) runUntil(end time.Duration) collection.Decision {
	for c := &s.conditions; c.Now < closeAt+end; c.Now += 100 * time.Millisecond {
		if s.Advance(c, loss); !s.isLinkDown && s.GetProbeTime(c) <= c.Now {
			c.AnsweredAt = c.Now
		}
		if decision := s.Decide(c); decision != collection.Wait {
			return decision
		}
		s.sendBatch()
	}
	return collection.Wait
}

func (s *script) sendBatch() {
	c := &s.conditions
	batch := &collection.Batch{Start: c.Now, End: c.Now, Timeout: timeout, IsMulticast: s.hasMulticast}
	var slots []int
	for request := range s.IterateDue(c) {
		batch.Add(request)
		batch.IsMulticast = batch.IsMulticast && !request.NeedsUnicast
		slots = append(slots, request.Slot)
	}
	if len(slots) == 0 {
		return
	}
	expectsReadings := s.ExpectsReadings(c)
	if expectsReadings {
		batch.Controls = []*bool{new(!s.isLinkDown), new(!s.isLinkDown)}
	}
	s.AddBatch(batch)
	c.Now += roundTrip
	for _, slot := range slots {
		switch s.ignoreCount[slot]--; {
		case s.isLinkDown || s.ignoreCount[slot] >= 0 || s.behaviors[slot] == "dark":
		case s.behaviors[slot] == "old-route":
			if !batch.IsMulticast {
				s.report(slot)
			}
		case s.behaviors[slot] == "no-reading" && expectsReadings:
			s.AddRefusal(c.Now, slot, collection.RefusalNoReading)
		case s.behaviors[slot] == "no-roster" && expectsReadings:
			s.AddRefusal(c.Now, slot, collection.RefusalNoRoster)
		case s.behaviors[slot] == "" || s.behaviors[slot] == "live":
			s.report(slot)
		}
	}
}

func (s *script) report(slot int) {
	if s.AddReport(&s.conditions, slot).IsReturn {
		s.conditions.AddReturn(s.conditions.Now, s.conditions.IsOverdue())
	}
}

func forEachSlot(slots string, visit func(slot int)) {
	first, last, isRange := strings.Cut(slots, "-")
	if !isRange {
		last = first
	}
	for slot := schemetest.Must(strconv.Atoi(first)); slot <= schemetest.Must(strconv.Atoi(last)); slot++ {
		visit(slot)
	}
}

func (s *script) execute(command string, arguments []string) error {
	c := &s.conditions
	parseTime := func(index int) time.Duration { return schemetest.Must(time.ParseDuration(arguments[index])) }
	switch command {
	case "scheduled":
		c.IsScheduled = true
	case "multicast":
		s.hasMulticast = true
	case "interrupt":
		c.InterruptedAt = c.Now
	case "nat":
		forEachSlot("0-99", func(slot int) { s.reaches[slot] = collection.ReachRetry })
	case "no-address":
		forEachSlot(arguments[0], func(slot int) { s.reaches[slot] = collection.ReachNone })
	case "report":
		forEachSlot(arguments[0], s.report)
	case "dark", "live", "no-reading", "no-roster", "old-route":
		forEachSlot(arguments[0], func(slot int) { s.behaviors[slot] = command })
	case "ignore":
		forEachSlot(arguments[0], func(slot int) { s.ignoreCount[slot] = schemetest.Must(strconv.Atoi(arguments[1])) })
	case "link":
		if s.isLinkDown = arguments[0] == "down"; !s.isLinkDown {
			c.UpSince = c.Now
		}
	case "failover", "handover", "cold-start":
		reported, absence := s.GetReported(), s.GetAbsence(c)
		c.LeaderSince = c.Now
		c.IsColdStart = command == "cold-start"
		s.startCollection()
		for slot := range reported.All() {
			s.AddStoredReport(slot)
		}
		if command == "handover" {
			s.InheritAbsence(absence)
		}
	case "wait":
		if decision := s.runUntil(parseTime(0)); decision != collection.Wait {
			return s.describe(decision)
		}
	case "expect":
		decision := s.runUntil(parseTime(3) + 1)
		if decisionNames[decision] != arguments[0] || strconv.Itoa(s.GetReported().Count()) != arguments[1] ||
			c.Now < closeAt+parseTime(2) {
			return s.describe(decision)
		}
	default:
		return fmt.Errorf("unknown command %q", command)
	}
	return nil
}

func (s *script) describe(decision collection.Decision) error {
	return fmt.Errorf("decision is %s with %d reports at %s",
		decisionNames[decision], s.GetReported().Count(), s.conditions.Now-closeAt)
}

func TestScripts(t *testing.T) {
	paths := schemetest.Must(filepath.Glob("testdata/*.txt"))
	if len(paths) == 0 {
		t.Fatal("testdata has no scripts")
	}
	for _, path := range paths {
		s := newScript()
		for index, line := range strings.Split(string(schemetest.Must(os.ReadFile(path))), "\n") {
			if fields := strings.Fields(line); line == "reset" {
				s = newScript()
			} else if len(fields) > 0 && fields[0] != "#" {
				if err := s.execute(fields[0], fields[1:]); err != nil {
					t.Errorf("%s:%d: %s: %v", path, index+1, line, err)
				}
			}
		}
	}
}
