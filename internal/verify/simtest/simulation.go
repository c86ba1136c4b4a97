// Package simtest runs the production meter, fog and center state machines in one
// goroutine, on a simulated network, clocks and disks, and checks the promises
// after every step. A run is a function of its seed. README.md is the manual.
//
// Invariant: all randomness comes from the seed, and no map is iterated where
// the order could affect the run.
package simtest

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// firstInterval begins at simulated time 0.
const firstInterval = 1_000_000

// Property names a requirement that a run can violate.
type Property string

// The properties that every run checks.
const (
	Exactness       Property = "exactness"
	Finality        Property = "finality"
	DurableAcks     Property = "durable_acks"
	PrivacyFloor    Property = "privacy_floor"
	DurableReceipts Property = "durable_receipts"
	// NoEarlyDecision: no server's clock makes a seal, a withholding or an expiry come early.
	NoEarlyDecision Property = "no_early_decision"
	// StableLeader: a mesh without faults keeps its leader.
	StableLeader Property = "stable_leader"
	// JustifiedMove: the center replaces only a fog node that has been silent for the whole failure delay.
	JustifiedMove Property = "justified_move"
	// JustifiedWithholding: a withheld total has a true count below the floor, or a faulty participant.
	JustifiedWithholding Property = "justified_withholding"
	// NoLostTotal: a total is published if enough meters keep readings that the fog can get.
	NoLostTotal Property = "no_lost_total"
	// Inclusion: a total that is due by its deadline leaves out no healthy meter.
	Inclusion Property = "inclusion"
	Freshness Property = "freshness"
	Liveness  Property = "liveness"
	// SupplyHints: a statement, and what a provisional total says of it, is true and arrives.
	SupplyHints Property = "supply_hints"
	// NoFailure: no state machine panics, spins or returns an unexpected error.
	NoFailure Property = "no_failure"
)

// Violation is the first broken property of a run.
type Violation struct {
	Property Property
	Time     time.Duration
	Detail   string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s at %s: %s", v.Property, v.Time, v.Detail) }

// Result summarizes a run.
type Result struct {
	// Violation is nil if every property held.
	Violation *Violation
	// Digest covers the time of every event, and the bytes of every datagram, fog
	// message and center log entry.
	Digest uint64
	// Counts holds the number of faults, outcomes and rare events, by name.
	Counts map[string]int
}

type simulation struct {
	Plan
	scheduler
	tracer
	// entropy is the source of random, and of key material.
	entropy *rand.ChaCha8
	random  *rand.Rand

	deployment    *deployment.Deployment
	centerSecrets config.CenterSecrets
	network       network
	centers       []*centerNode
	fogs          []*fogNode
	meters        []*meterNode
	operator      operator
	recovery      recovery
	history       history
	upgrade       upgrade
	episodes      episodes
	repairs       repairs
	promises      promiseChecker
}

// observeResult gets the result of every run, from any goroutine. The -digests flag replaces it.
var observeResult = func(*Plan, Result) {}

// Run executes plan. It writes a trace to traceOutput, unless that is nil.
func Run(plan Plan, traceOutput io.Writer) Result {
	return newSimulation(plan, traceOutput).runToEnd()
}

func newSimulation(plan Plan, traceOutput io.Writer) *simulation {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], plan.Seed)
	s := &simulation{Plan: plan, entropy: rand.NewChaCha8(seed), history: newHistory()}
	s.recovery.sim, s.upgrade.sim, s.episodes.sim, s.promises.sim = s, s, s, s
	s.repairs = newRepairs(s)
	s.network.traffic = map[trafficClass]*traffic{}
	s.random = rand.New(s.entropy)
	s.tracer = tracer{output: traceOutput, clock: &s.now, counts: map[string]int{}}
	return s
}

func (s *simulation) runToEnd() Result {
	return s.catchViolation(func() {
		s.provisionCluster()
		s.scheduleChanges(s.Changes)
		s.episodes.scheduleEpisodes()
		s.upgrade.scheduleUpgrade()
		s.recovery.scheduleRestores()
		s.repairs.scheduleLoss()
		s.promises.scheduleChecks()
		s.runUntil(s.getHealTime())
		s.tracef("all faults have healed")
		s.promises.checkLiveness()
		s.promises.checkStatementsArrive()
		s.promises.checkSegments()
		s.promises.checkCenterCopies()
	})
}

func (s *simulation) catchViolation(run func()) (result Result) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case *Violation:
			result.Violation = failure
		default:
			result.Violation = &Violation{NoFailure, s.now, fmt.Sprintf("panic: %v\n%s", failure, debug.Stack())}
		}
		s.counts["simulated_seconds"] = int(s.now.Seconds())
		result.Digest, result.Counts = s.digest, s.counts
		observeResult(&s.Plan, result)
	}()
	s.tracef("plan %+v", s.Plan)
	run()
	return result
}

func (s *simulation) runUntil(end time.Duration) {
	const maxEventsPerInstant = 100_000
	eventCount, instantStart := 0, 0
	for previous := s.now; s.runNextEvent(end); previous = s.now {
		s.mixInteger(uint64(s.now))
		if eventCount++; s.now != previous {
			instantStart = eventCount
		} else if eventCount-instantStart > maxEventsPerInstant {
			s.failf(NoFailure, "over %d events ran without time advancing", maxEventsPerInstant)
		}
	}
	s.counts["events"] += eventCount
}

// failf ends the run.
func (s *simulation) failf(property Property, format string, arguments ...any) {
	panic(&Violation{Property: property, Time: s.now, Detail: fmt.Sprintf(format, arguments...)})
}

// requireNoError ends the run with a NoFailure violation unless err is nil.
func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

// requireValue is requireNoError for a call that also returns a value.
func requireValue[T any](value T, err error) T {
	requireNoError(err)
	return value
}

// getCloseTime returns the simulated time at which interval closes.
func (s *simulation) getCloseTime(interval uint32) time.Duration {
	return time.Duration(int64(interval)-firstInterval+1) * s.Timing.Interval
}

func (s *simulation) getOpenInterval() uint32 { return firstInterval + uint32(s.now/s.Timing.Interval) }
