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
	"bytes"
	"cmp"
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

// subject is the newest report of a meter that needs a test.
type subject struct {
	Report
	// dueAt is the time of its next pass, or of the one that is running.
	dueAt     time.Duration
	passCount int
	// ignoredCount includes the passes for the meter's earlier reports.
	ignoredCount int
}

// Session is the diagnosis of one epoch. Only its record survives a change of leader.
type Session struct {
	config   Config
	record   *rpc.Diagnosis
	now      time.Duration
	lastID   uint64
	subjects map[int]*subject
	// verifiedHolders holds the holders whose pads have matched a meter's, or is nil if that is unknown.
	verifiedHolders slotset.Set
	// witnessIndex is the committee index of the last witness.
	witnessIndex int
	// newestInterval is that of any report so far. provenIntervals holds, by slot, that of the last to pass.
	newestInterval  uint32
	provenIntervals map[int]uint32
	// testedOffsets holds, by slot, those that replace stale ones.
	testedOffsets map[int][]byte

	isPassRunning, isConfirming bool
	exchanges                   []*exchange
	checks                      []*Check
}

// NewSession continues from record, and does not modify it.
func NewSession(config Config, record *rpc.Diagnosis) *Session {
	return &Session{
		config: config, record: migrateRecord(record, config.SlotCount), lastID: config.FirstID,
		subjects: map[int]*subject{}, provenIntervals: map[int]uint32{}, testedOffsets: map[int][]byte{},
	}
}

// GetRecord returns the findings so far. The caller must not modify or retain it.
func (s *Session) GetRecord() *rpc.Diagnosis { return s.record }

// HandleFailure records that the total of included did not decrypt. Call AddReport next.
//
// The meters that were missing may have the same fault, so they are suspects too, unless a
// suspect or a quarantined meter in included already explains the failure.
func (s *Session) HandleFailure(included, enrolled slotset.Set) {
	quarantined := s.record.ListQuarantined()
	if !included.Intersects(slotset.Unite(s.record.Suspects, quarantined)) {
		included = enrolled
	}
	s.record.Suspects, s.verifiedHolders = slotset.Unite(s.record.Suspects, included).Subtract(quarantined), nil
}

// NeedsTest reports whether the meter in slot is excluded or a suspect.
func (s *Session) NeedsTest(slot int) bool {
	return s.IsExcluded(slot) || slotset.Set(s.record.Suspects).Contains(slot)
}

// AddReport schedules a test if the meter needs one, and report is its newest.
func (s *Session) AddReport(report Report) {
	s.applyProbation(report)
	previous := cmp.Or(s.subjects[report.Slot], &subject{})
	if !s.NeedsTest(report.Slot) || report.Interval <= previous.Interval {
		return
	}
	if previous.ignoredCount >= maxIgnoredCount {
		s.quarantineMeter(report.Slot, &s.record.Unresponsive)
	}
	report.Payload, report.Offsets = bytes.Clone(report.Payload), bytes.Clone(report.Offsets)
	s.subjects[report.Slot] = &subject{Report: report, ignoredCount: previous.ignoredCount}
}

// AddMalformedReport quarantines the meter whose authentic report cannot be aggregated.
func (s *Session) AddMalformedReport(slot int) { s.quarantineMeter(slot, &s.record.Malformed) }

// IsTesting reports whether the first pass for the newest report of one of slots is unfinished.
func (s *Session) IsTesting(slots slotset.Set) bool {
	for slot := range slots.All() {
		if subject := s.subjects[slot]; subject != nil && subject.passCount == 0 {
			return true
		}
	}
	return false
}

// Advance handles the timeouts up to now. Call it before SendNext.
func (s *Session) Advance(now time.Duration) {
	s.now = now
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
	for _, subject := range s.subjects {
		if subject.dueAt > s.now {
			wakeAt = min(wakeAt, subject.dueAt)
		}
	}
	return wakeAt
}

// IsActive reports whether the session waits for a meter or for the center.
func (s *Session) IsActive() bool { return len(s.exchanges) > 0 || len(s.checks) > 0 }

// quarantineMeter adds slot to reason, which is a set of the record, unless it is quarantined.
func (s *Session) quarantineMeter(slot int, reason *[]byte) {
	if !s.record.IsQuarantined(slot) {
		removeSlot(slot, &s.record.Suspects)
		(*slotset.Set)(reason).Add(slot)
	}
}

// releaseMeter records that a meter has passed with offsets.
func (s *Session) releaseMeter(report Report, offsets []byte) {
	r := s.record
	s.recordOffsets(report, offsets)
	removeSlot(report.Slot, &r.Suspects, &r.Failed, &r.Malformed, &r.Unresponsive)
	newest := s.subjects[report.Slot]
	delete(s.subjects, report.Slot)
	if s.provenIntervals[report.Slot] = report.Interval; newest != nil {
		s.AddReport(newest.Report) // It may have arrived during the pass.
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
