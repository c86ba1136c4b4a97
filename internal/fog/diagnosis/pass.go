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
	// meterCount and reachableCount are the numbers of its meters, and of reachable holders, at the start of the pass.
	meterCount, reachableCount int
	// openings is nil until the commitments have been collected.
	openings *exchange
	// rounds holds the sets still to be tested, each with its group size.
	rounds []wire.DiagnosisRequest
}

// sample is a subject with its meter's answers.
type sample struct {
	*subject
	diagnostic, commitment, offsets []byte
	// opened is nil until the meter has proven the range.
	opened *big.Int
	// isSilent means that the meter has not answered for its proof, and hasIgnored that the pass counts against it.
	isSilent, hasIgnored bool
	// isUnprovable means that the meter has refused a report that its final ack may have made it forget.
	isUnprovable bool
}

func (s *Session) startDuePass(canSend func(slot int) bool) {
	slots, interval, isPartial := s.listDueSlots()
	if isPartial && s.now < s.partialPassAt || !slices.ContainsFunc(slices.Collect(slots.All()), canSend) ||
		s.AwaitsHolders() {
		return
	}
	if isPartial { // Behind a NAT the meters come one by one, and each pass costs a request to every holder.
		s.partialPassAt = s.now + s.config.RetryDelay/8
	}
	s.startPass(slots, interval)
}

func (s *Session) startPass(slots slotset.Set, interval uint32) {
	p := &pass{Session: s, challenge: s.drawChallenge(interval), untested: map[int]*sample{}}
	p.diagnostic, s.pass = s.config.Scheme.NewDiagnostic(p.challenge), p
	p.meterCount, p.reachableCount = slots.Count(), s.countReachableHolders()
	for slot := range slots.All() {
		p.untested[slot] = &sample{subject: s.findSubject(slot, interval)}
	}
	sizes, excluded, input := s.config.Scheme.Sizes(), s.ListExcluded(), p.challenge.ComputeInput()
	size := sizes.Report + s.countProofs()*rangeproof.CommitmentSize
	e := p.newProofExchange(len(p.untested), p.addCommitment, p.requestOpenings)
	s.startQuery(slots, e, func(slot int) (wire.DiagnosisRequest, int) {
		request := wire.DiagnosisRequest{Query: wire.QueryDiagnostic, Interval: interval, NonceHash: input.NonceHash}
		if excluded.Contains(slot) {
			request.Query = wire.QueryDiagnosticAndOffsets
			return request, size + sizes.Offsets
		}
		return request, size
	})
}

// countProofs returns the number of range proofs of one report, which is that of its quantities.
func (s *Session) countProofs() int {
	if s.config.Scheme.GetReactiveEpoch() != nil {
		return 2
	}
	return 1
}

// newProofExchange returns an exchange that records why a meter has not answered.
func (p *pass) newProofExchange(meterCount int, accept func(int, []byte), finish func(replies)) *exchange {
	e := &exchange{enoughCount: meterCount, accept: accept, isObsolete: p.isReleased}
	e.finish = func(answers replies) {
		for slot, m := range p.untested {
			if e.refused.Contains(slot) && p.config.IsSettled(m.Interval) {
				m.isUnprovable = true
			} else if e.isIgnoredBy(slot) {
				m.isSilent = true
			}
		}
		finish(answers)
	}
	return e
}

// isReleased reports whether the meter in slot has ceased to need its test, as after the publication of a failed total.
func (p *pass) isReleased(slot int) bool {
	return p.findSubject(slot, p.challenge.Interval) == nil && !p.NeedsTest(slot)
}

func (p *pass) addCommitment(slot int, payload []byte) {
	size, m := p.config.Scheme.Sizes().Report, p.untested[slot]
	m.diagnostic, m.commitment = payload[:size], payload[size:][:p.countProofs()*rangeproof.CommitmentSize]
	if m.offsets = payload[size+len(m.commitment):]; len(m.offsets) == 0 {
		m.offsets = p.SelectOffsets(slot, m.Offsets)
	}
	aggregator := p.config.Scheme.NewAggregator()
	if errors.Join(aggregator.Add(m.diagnostic, m.offsets), aggregator.Add(m.Payload, m.offsets)) != nil {
		p.recordResult(slotset.New(slot), false)
	}
}

func (p *pass) requestOpenings(commitments replies) {
	maps.DeleteFunc(commitments, func(slot int, _ []byte) bool { return p.untested[slot] == nil })
	p.openings = p.newProofExchange(len(commitments), p.addOpening, p.startSearch)
	p.startQuery(commitments.listSlots(), p.openings, func(int) (wire.DiagnosisRequest, int) {
		return newRequest(wire.QueryOpening, p.challenge), p.countProofs() * rangeproof.OpeningSize
	})
}

func (p *pass) addOpening(slot int, opening []byte) {
	m := p.untested[slot]
	if m.opened = p.challenge.VerifyProofs(m.commitment, opening); m.opened == nil {
		p.recordResult(slotset.New(slot), false)
	}
}

// startSearch counts the silence of a meter only if other meters or the holders have just answered.
func (p *pass) startSearch(answers replies) {
	search := func(hasThreshold bool) {
		var sampled slotset.Set
		for slot, m := range p.untested {
			if m.opened != nil && !p.isReleased(slot) {
				sampled.Add(slot)
			}
			m.hasIgnored = m.isSilent && hasThreshold
		}
		if hasThreshold && len(sampled) > 0 {
			p.holders = p.verifiedHolders
			p.addRounds(sampled, p.selectGroupSize(sampled))
		}
		p.startRound()
	}
	if count := p.countReachable(p.verifiedHolders); count < p.countEnoughHolders(p.verifiedHolders) ||
		count <= p.config.Threshold {
		p.verifiedHolders = nil // Other holders may have become reachable.
	}
	if len(p.untested) > 0 && (len(answers) == 0 || p.verifiedHolders == nil) {
		p.verifyHolders(maxVerificationRounds, search)
	} else {
		search(true)
	}
}

// selectGroupSize returns that of the first round. Each round waits for the timeouts of the dark holders.
func (p *pass) selectGroupSize(sampled slotset.Set) int {
	switch count := sampled.Count(); {
	case count > splitCount*splitCount:
		return divideGroup(count)
	case count <= wire.MaxGroupCount && (p.hasSharedFault() || sampled.Intersects(p.record.Failed)):
		return 1 // Some probably fail, and a seal may wait for the others.
	default:
		return count // They probably all pass, and one group shows that.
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
			tests = append(tests, groupTest{slots: group, holders: received.listSlots(), groupIndex: index})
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
	// isDisputed means that so many other responses contradict those of holders that the test can only fail.
	isDisputed bool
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
	if test.isDisputed {
		return nil
	} else if test.holders.Count() > p.config.Threshold {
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
	e := &exchange{enoughCount: failing.Count()}
	e.finish = func(digests replies) {
		var tests []groupTest
		slots := slices.Collect(round.Slots.All())
		for index, slot := range slots {
			if !failing.Contains(slot) {
				continue
			} else if digests[slot] == nil {
				p.untested[slot].hasIgnored = e.isIgnoredBy(slot)
				continue
			}
			if matches := p.listMatches(received, index, digests[slot]); matches.Count() >= requiredCount {
				// Forging the matches takes one colluder for each beyond the threshold, and one more. The meter is
				// believed only if that is more than the number of holders that contradict it.
				isDisputed := matches.Count()-p.config.Threshold < len(received)-matches.Count()
				tests = append(tests, groupTest{slotset.New(slot), matches, index, isDisputed})
			} else if 2*matches.Count() <= len(received) {
				p.recordResult(slotset.New(slot), false)
			} else { // Either the meter has forged its digests, or a minority of the holders their responses.
				p.untested[slot].hasIgnored = !p.hasWrongResponses()
			}
		}
		p.testGroups(received, tests, func(faulty slotset.Set) {
			p.recordResult(faulty, false)
			for _, test := range tests {
				if slot := slots[test.groupIndex]; p.untested[slot] != nil && !p.hasWrongResponses() {
					p.untested[slot].hasIgnored = true
				} else if !faulty.Contains(slot) {
					p.ExcludeHolders(received.listSlots().Subtract(test.holders))
				}
			}
			p.startRound()
		})
	}
	p.requestDigests(failing, p.challenge, e)
}

func (p *pass) recordResult(slots slotset.Set, hasPassed bool) {
	for slot := range slots.All() {
		m := p.untested[slot]
		delete(p.untested, slot)
		p.removeSubjects(slot, func(tested *subject) bool { return tested.Interval == m.Interval })
		if p.hasProgressed = true; hasPassed {
			p.recordPassedTest(m.Report, m.offsets)
		} else {
			p.recordFailedTest(m.Report)
		}
	}
	p.recordFailure()
}

// recordSilence tolerates single passes, which healthy meters miss on a congested link, and any number for a
// total that another report has spoiled.
func (p *pass) recordSilence(ignored *subject) {
	m := p.meters[ignored.Slot]
	// However many of its reports are tested, a meter that has gone dark counts as for one.
	if ignored.isIgnored = true; m.ignoredCount < m.ignoredLimit {
		m.ignoredCount++
	}
	if m.ignoredCount >= maxPassCount && !p.HasFailedReport(ignored.Interval) {
		p.startProbation(ignored.Slot)
	}
}

func (p *pass) finishPass() {
	p.pass = nil
	hasMoreHolders := p.countReachableHolders() > p.reachableCount
	for slot, m := range p.untested {
		switch {
		case p.isReleased(slot):
			continue
		case m.hasIgnored:
			p.recordSilence(m.subject)
		case !m.isUnprovable && (hasMoreHolders || !p.config.IsReachable(slot)):
			continue // The pass does not count, and the subject stays due.
		}
		m.passCount, m.dueAt = m.passCount+1, p.now+p.config.RetryDelay
		if m.passCount == maxPassCount || m.isUnprovable {
			m.dueAt = never
		}
	}
}
