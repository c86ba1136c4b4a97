// Package diagnosis finds the meters and holders that make a total undecodable. It does no
// I/O, and its times are monotonic. docs/diagnosis.md specifies the protocol.
//
// A failed decryption makes meters suspects. Each report of a suspect or of a quarantined
// meter causes a test, and the meters that are due together share one pass (pass.go). A test
// shows that this report encrypts a reading in range, under the meter's real mask.
//
// Invariant: silence never fails a test. A meter without a result stays a suspect.
package diagnosis

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	never = time.Duration(math.MaxInt64)

	// maxPassCount bounds the passes that one report causes.
	maxPassCount = 3
	// maxIgnoredCount is the number of passes that a meter may ignore while others answer.
	// Its next report then quarantines it.
	maxIgnoredCount = 2 * maxPassCount
)

// Config describes one epoch of one neighborhood.
type Config struct {
	Scheme    scheme.Epoch
	Threshold int
	SlotCount int
	// Committee lists the holders' slots by committee index.
	Committee []int
	GetGrant  func(slot int) []byte
	// IsReachable reports whether a request to the meter in slot would be sent now.
	IsReachable func(slot int) bool
	// HasNAT means that an unreachable meter may soon send a datagram, and be reachable again.
	HasNAT bool
	// IsSettled reports whether the total of interval has a final outcome.
	IsSettled func(interval uint32) bool
	// PollTimeout is the time without a new subject, reply or verdict after which NeedsPolls is false.
	PollTimeout time.Duration
	// RetryDelay separates the passes for one report.
	RetryDelay time.Duration
	// FirstID starts the request IDs. No other session may use the IDs that follow it,
	// or it would repeat a nonce, and a replayed response could fail a healthy meter.
	FirstID uint64
	// NonceKey derives the nonces from the IDs. A meter that can predict one can pass any test.
	NonceKey keys.Symmetric
}

// Report is a meter's report, with the share offsets that the fog has stored for it.
type Report struct {
	Slot             int
	Interval         uint32
	Payload, Offsets []byte
}

// Session is the diagnosis of one epoch. Only its record survives a change of leader.
type Session struct {
	config Config
	record *rpc.Diagnosis
	now    time.Duration
	lastID uint64
	meters map[int]*meterState
	// subjectSlots holds the meters that have a subject.
	subjectSlots slotset.Set
	// verdicts and failures are by interval.
	verdicts map[uint32]verdicts
	failures map[uint32]*failure
	revision int
	// progressedAt is the time of the last new subject, reply or verdict, unless hasProgressed shows a later one.
	progressedAt  time.Duration
	hasProgressed bool
	// partialPassAt is the earliest time of a pass that leaves out unreachable meters.
	partialPassAt time.Duration
	// verifiedHolders holds the holders whose pads have matched a meter's, or is nil if that is unknown.
	verifiedHolders slotset.Set
	// witnessIndex is the committee index of the last witness.
	witnessIndex int
	// newestInterval is that of any report so far, and intervalCount the number of its changes.
	newestInterval uint32
	intervalCount  int
	// newProbation holds the meters whose probation has started since TakeNewProbation.
	newProbation slotset.Set
	// testedOffsets holds, by slot, those that replace stale ones.
	testedOffsets map[int][]byte

	// pass is nil between two passes.
	pass         *pass
	isConfirming bool
	exchanges    []*exchange
	checks       []*Check
}

// NewSession continues from record, and does not modify it.
func NewSession(config Config, record *rpc.Diagnosis) *Session {
	s := &Session{
		config: config, record: migrateRecord(record, config.SlotCount), lastID: config.FirstID,
		meters: map[int]*meterState{}, verdicts: map[uint32]verdicts{}, failures: map[uint32]*failure{},
		testedOffsets: map[int][]byte{},
	}
	for slot := range slotset.Set(record.Probation).All() {
		s.ensureMeter(slot).probationCount = min(record.ProbationIntervals, probationIntervals)
	}
	s.restoreFailure()
	return s
}

// GetRecord returns the findings so far. The caller must not modify or retain it.
func (s *Session) GetRecord() *rpc.Diagnosis { return s.record }

// NeedsTest reports whether the meter in slot is excluded, a suspect or on probation.
func (s *Session) NeedsTest(slot int) bool {
	return s.IsExcluded(slot) || slotset.Set(s.record.Suspects).Contains(slot) ||
		slotset.Set(s.record.Probation).Contains(slot)
}

// AddMalformedReport quarantines the meter whose authentic report cannot be aggregated, unless a newer
// one has a verdict.
func (s *Session) AddMalformedReport(slot int, interval uint32) {
	if m := s.ensureMeter(slot); interval >= m.judgedInterval {
		m.judgedInterval = interval
		s.quarantineMeter(slot, &s.record.Malformed)
	}
}

// Advance handles the timeouts up to now. Call it before SendNext.
func (s *Session) Advance(now time.Duration) {
	if s.now = now; s.hasProgressed {
		s.progressedAt, s.hasProgressed = now, false
	}
	for _, e := range slices.Clone(s.exchanges) {
		if e.expireRequests(now); e.isFinished() {
			s.exchanges = slices.DeleteFunc(s.exchanges, func(other *exchange) bool { return other == e })
			e.finish(e.replies)
		}
	}
}

// GetWakeTime returns the next time at which Advance or SendNext has new work without any input.
func (s *Session) GetWakeTime() time.Duration {
	wakeAt := never
	for _, e := range s.exchanges {
		for _, request := range e.inFlight {
			wakeAt = min(wakeAt, request.expiresAt)
		}
	}
	if s.partialPassAt > s.now {
		wakeAt = min(wakeAt, s.partialPassAt)
	}
	for subject := range s.iterateScheduled {
		if subject.dueAt > s.now {
			wakeAt = min(wakeAt, subject.dueAt)
		}
	}
	return wakeAt
}

// IsActive reports whether the session waits for a meter or for the center.
func (s *Session) IsActive() bool { return len(s.exchanges) > 0 || len(s.checks) > 0 }

// GetPassSize returns the number of meters with which the running pass has started, or 0.
func (s *Session) GetPassSize() int {
	if s.pass == nil {
		return 0
	}
	return s.pass.meterCount
}

// NeedsHolders reports whether a question for the committee is open, or is the next step.
func (s *Session) NeedsHolders() bool {
	p := s.pass
	if s.isConfirming || p == nil || p.meterCount <= len(s.config.Committee) {
		return true
	}
	return p.openings != nil && len(p.openings.due) <= p.meterCount/4
}

// HasOpened reports whether the running pass has the range proof of the meter in slot, and has cleared few meters yet.
func (s *Session) HasOpened(slot int) bool {
	p := s.pass
	return p != nil && p.untested[slot] != nil && p.untested[slot].opened != nil && len(p.untested) > p.meterCount/2
}

// quarantineMeter adds slot to reason, which is a set of the record, unless it is quarantined.
func (s *Session) quarantineMeter(slot int, reason *[]byte) {
	if !s.record.IsQuarantined(slot) {
		removeSlot(slot, &s.record.Suspects)
		(*slotset.Set)(reason).Add(slot)
	}
}

func removeSlot(slot int, sets ...*[]byte) {
	for _, set := range sets {
		if slots := slotset.Set(*set); slots.Contains(slot) {
			*set = slots.Subtract(slotset.New(slot))
		}
	}
}

func (s *Session) drawID() uint64 {
	s.lastID++
	return s.lastID
}

func (s *Session) drawChallenge(interval uint32) scheme.Challenge {
	nonce := s.config.NonceKey.ComputePRF(binary.BigEndian.AppendUint64(nil, s.drawID()))
	return scheme.Challenge{Interval: interval, Nonce: binary.BigEndian.Uint64(nonce[:])}
}
