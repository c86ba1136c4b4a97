package diagnosis

import (
	"errors"
	"maps"
	"math/big"
	"slices"

	"fogsum.example/fogsum/internal/crypto/rangeproof"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// splitCount is the number of groups into which a failing group is split. See journal/diagnosis.md.
const splitCount = 8

// pass tests some reports of one interval. It collects their diagnostics and range proofs, verifies
// the holders if necessary, and splits each group that fails until single meters remain.
//
// Invariant: no meter or holder gets the nonce before the last commitment has been accepted.
type pass struct {
	*Session
	challenge  scheme.Challenge
	diagnostic scheme.Diagnostic
	// untested holds the meters without a result, by slot.
	untested map[int]*sample
	// holders is the value of verifiedHolders at the start of the search.
	holders slotset.Set
	// rounds holds the sets still to be tested, each with its group size.
	rounds []wire.DiagnosisRequest
}

// sample is a subject with its meter's answers.
type sample struct {
	*subject
	diagnostic, commitment, offsets []byte
	// opened is nil until the meter has proven the range.
	opened *big.Int
}

// listDueSlots returns the subjects of the newest interval that has any due.
func (s *Session) listDueSlots() (slots slotset.Set, interval uint32) {
	for slot, subject := range s.subjects {
		if subject.dueAt > s.now || subject.Interval < interval {
			continue
		} else if subject.Interval > interval {
			slots, interval = nil, subject.Interval
		}
		slots.Add(slot)
	}
	return slots, interval
}

func (s *Session) startPass(slots slotset.Set, interval uint32) {
	p := &pass{Session: s, challenge: s.drawChallenge(interval), untested: map[int]*sample{}}
	p.diagnostic, s.isPassRunning = s.config.Scheme.NewDiagnostic(p.challenge), true
	for slot := range slots.All() {
		p.untested[slot] = &sample{subject: s.subjects[slot]}
	}
	sizes, excluded, input := s.config.Scheme.Sizes(), s.ListExcluded(), p.challenge.ComputeInput()
	e := &exchange{enoughCount: len(p.untested), accept: p.addCommitment, finish: p.requestOpenings}
	s.startQuery(slots, e, func(slot int) (wire.DiagnosisRequest, int) {
		request := wire.DiagnosisRequest{Query: wire.QueryDiagnostic, Interval: interval, NonceHash: input.NonceHash}
		if excluded.Contains(slot) {
			request.Query = wire.QueryDiagnosticAndOffsets
			return request, sizes.Report + rangeproof.CommitmentSize + sizes.Offsets
		}
		return request, sizes.Report + rangeproof.CommitmentSize
	})
}

func (p *pass) addCommitment(slot int, payload []byte) {
	size, m := p.config.Scheme.Sizes().Report, p.untested[slot]
	m.diagnostic, m.commitment = payload[:size], payload[size:][:rangeproof.CommitmentSize]
	if m.offsets = payload[size+rangeproof.CommitmentSize:]; len(m.offsets) == 0 {
		m.offsets = p.SelectOffsets(slot, m.Offsets)
	}
	aggregator := p.config.Scheme.NewAggregator()
	if errors.Join(aggregator.Add(m.diagnostic, m.offsets), aggregator.Add(m.Payload, m.offsets)) != nil {
		p.recordResult(slotset.New(slot), false)
	}
}

func (p *pass) requestOpenings(commitments replies) {
	maps.DeleteFunc(commitments, func(slot int, _ []byte) bool { return p.untested[slot] == nil })
	e := &exchange{enoughCount: len(commitments), accept: p.addOpening, finish: p.startSearch}
	p.startQuery(commitments.listSlots(), e, func(int) (wire.DiagnosisRequest, int) {
		return newRequest(wire.QueryOpening, p.challenge), rangeproof.OpeningSize
	})
}

func (p *pass) addOpening(slot int, opening []byte) {
	m := p.untested[slot]
	if m.opened = rangeproof.Verify(m.commitment, opening, p.challenge.ComputeFactor()); m.opened == nil {
		p.recordResult(slotset.New(slot), false)
	}
}

// startSearch counts the silence of a meter only if other meters or the holders have just answered.
func (p *pass) startSearch(answers replies) {
	search := func(hasThreshold bool) {
		var sampled slotset.Set
		for slot, m := range p.untested {
			if m.opened != nil {
				sampled.Add(slot)
			} else if hasThreshold {
				p.recordSilence(slot)
			}
		}
		if hasThreshold && len(sampled) > 0 {
			// A few meters probably all pass, and one group shows that.
			groupSize := sampled.Count()
			if groupSize > splitCount*splitCount {
				groupSize = divideGroup(groupSize)
			}
			p.holders = p.verifiedHolders
			p.addRounds(sampled, groupSize)
		}
		p.startRound()
	}
	if len(p.untested) > 0 && (len(answers) == 0 || p.verifiedHolders == nil) {
		p.verifyHolders(maxVerificationRounds, search)
	} else {
		search(true)
	}
}

func divideGroup(groupSize int) int { return (groupSize + splitCount - 1) / splitCount }

func (p *pass) addRounds(slots slotset.Set, groupSize int) {
	for chunk := range slices.Chunk(slices.Collect(slots.All()), wire.MaxGroupCount*groupSize) {
		p.rounds = append(p.rounds, newSharesRequest(p.challenge, slotset.New(chunk...), groupSize))
	}
}

func (p *pass) startRound() {
	if len(p.rounds) == 0 {
		p.finishPass()
		return
	}
	round := p.rounds[0]
	p.rounds = p.rounds[1:]
	p.requestShares(p.holders, round, func(received shares) {
		if len(received) < p.config.Threshold {
			p.verifiedHolders = nil
			p.finishPass()
			return
		}
		var tests []groupTest
		for index, group := range round.ListGroups() {
			tests = append(tests, groupTest{group, received.listSlots(), index})
		}
		p.testGroups(received, tests, func(failing slotset.Set) {
			if round.GroupSize == 1 {
				p.attributeFailures(round, received, failing)
				return
			}
			p.addRounds(failing, divideGroup(round.GroupSize))
			p.startRound()
		})
	})
}

// groupTest unmasks slots, which are the group at groupIndex of a round, with the responses of holders.
type groupTest struct {
	slots, holders slotset.Set
	groupIndex     int
}

// testGroups releases the groups that match their range proofs, and passes the union of the others to finish.
func (p *pass) testGroups(received shares, tests []groupTest, finish func(failing slotset.Set)) {
	var failing slotset.Set
	for _, test := range tests {
		var samples []scheme.Sample
		for slot := range test.slots.All() {
			m := p.untested[slot]
			samples = append(samples, scheme.Sample{
				Slot: slot, Report: m.Payload, Diagnostic: m.diagnostic, Offsets: m.offsets, Opened: m.opened,
			})
		}
		unmasked, err := p.diagnostic.Unmask(samples, p.listResponses(received, test.groupIndex, test.holders))
		if failing = slotset.Unite(failing, test.slots); err != nil {
			continue // A response is malformed.
		}
		request := &rpc.CheckDiagnostic{
			Epoch: p.record.Epoch, Interval: p.challenge.Interval, Nonce: p.challenge.Nonce,
			Slots: test.slots, Unmasked: unmasked,
		}
		p.checks = append(p.checks, &Check{ID: p.drawID(), CheckDiagnostic: request, finish: func(isZero bool) {
			if isZero {
				failing = failing.Subtract(test.slots)
				p.recordResult(p.omitUncheckedHolders(test), true)
			}
			if len(p.checks) == 0 {
				finish(failing)
			}
		}})
	}
	if len(p.checks) == 0 {
		finish(failing)
	}
}

// omitUncheckedHolders returns the meters that test clears if it passes. Among exactly a threshold of
// responses, a holder could shift its own so that its report passes. The next pass then looks for more.
func (p *pass) omitUncheckedHolders(test groupTest) slotset.Set {
	if test.holders.Count() > p.config.Threshold {
		return test.slots
	}
	p.verifiedHolders = nil
	return test.slots.Subtract(test.holders)
}

// attributeFailures decides between each failing meter and the holders, by comparing their pads. A
// meter is faulty if it differs from most holders, or fails with only those that match it.
func (p *pass) attributeFailures(round wire.DiagnosisRequest, received shares, failing slotset.Set) {
	// The meter selects the matches. Among exactly a threshold, one colluding holder could make it pass.
	requiredCount := p.config.Threshold
	if len(received) > requiredCount+1 {
		requiredCount++
	}
	p.requestDigests(failing, p.challenge, failing.Count(), func(digests replies) {
		var tests []groupTest
		slots := slices.Collect(round.Slots.All())
		for index, slot := range slots {
			if !failing.Contains(slot) {
				continue
			} else if digests[slot] == nil {
				p.recordSilence(slot)
				continue
			}
			if matches := p.listMatches(received, index, digests[slot]); matches.Count() >= requiredCount {
				tests = append(tests, groupTest{slotset.New(slot), matches, index})
			} else if 2*matches.Count() <= len(received) {
				p.recordResult(slotset.New(slot), false)
			} else {
				p.recordSilence(slot)
			}
		}
		p.testGroups(received, tests, func(faulty slotset.Set) {
			p.recordResult(faulty, false)
			for _, test := range tests {
				if slot := slots[test.groupIndex]; p.untested[slot] != nil {
					p.recordSilence(slot)
				} else if !faulty.Contains(slot) {
					p.ExcludeHolders(received.listSlots().Subtract(test.holders))
				}
			}
			p.startRound()
		})
	})
}

func (p *pass) recordResult(slots slotset.Set, hasPassed bool) {
	for slot := range slots.All() {
		m := p.untested[slot]
		delete(p.untested, slot)
		if m.passCount, m.dueAt = maxPassCount, never; hasPassed {
			p.releaseMeter(m.Report, m.offsets)
		} else {
			p.quarantineMeter(slot, &p.record.Failed)
			p.startProbation(slot)
		}
	}
}

// recordSilence tolerates single passes, which healthy meters miss on a congested link.
func (p *pass) recordSilence(slot int) {
	if p.untested[slot].ignoredCount++; p.untested[slot].ignoredCount >= maxPassCount {
		p.startProbation(slot)
	}
}

func (p *pass) finishPass() {
	p.isPassRunning = false
	for _, m := range p.untested {
		if m.passCount, m.dueAt = m.passCount+1, p.now+p.config.RetryDelay; m.passCount == maxPassCount {
			m.dueAt = never
		}
	}
}
