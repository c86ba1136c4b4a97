package privacytest

import (
	"fmt"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// enrollmentAttacks lists each attack with the authority's rules that stop it. Any
// one of them suffices. An attack returns the victim's reading, or nil.
var enrollmentAttacks = []struct {
	name  string
	run   func(*proposer) *int64
	rules []authority.Rule
}{
	{
		"invented_keys", surroundWithInventedKeys,
		[]authority.Rule{authority.RuleRegistry, authority.RuleSize, authority.RuleMove},
	},
	{"idle_meters", surroundWithIdleMeters, []authority.Rule{authority.RuleSize, authority.RuleMove}},
	{
		"keys_in_many_live_rosters", reuseKeysInLiveRosters,
		[]authority.Rule{authority.RuleOverlap, authority.RuleSize, authority.RuleMove, authority.RuleClosure},
	},
	{"committee_grinding", redrawCommittee, []authority.Rule{authority.RuleDraws}},
	{"refresh_leaves_old_roster_live", replaceEveryPeer, []authority.Rule{authority.RulePeers, authority.RuleHolders}},
	{"cancelled_move", cancelMove, []authority.Rule{authority.RuleRetired, authority.RuleMove}},
	{"closure_leaves_old_roster_live", closeAndEnrollAgain, []authority.Rule{authority.RuleClosure}},
	{"retired_committee", retireCommittee, []authority.Rule{authority.RuleHolders}},
	{"idle_meters_beside_a_move", outnumberPeersBesideMove, []authority.Rule{authority.RulePeers}},
	{"sum_of_four_homes", shrinkPeersBelowFloor, []authority.Rule{authority.RulePeers}},
	{"outnumbered_peers", outnumberPeers, []authority.Rule{authority.RulePeers, authority.RuleSize}},
}

// TestEnrollmentAttacks shows that the authority refuses each attack by default and
// while any one of its rules remains, and that it recovers the reading without them.
func TestEnrollmentAttacks(t *testing.T) {
	for _, attack := range enrollmentAttacks {
		runAttack := func(remainingRules ...authority.Rule) {
			t.Run(fmt.Sprint(attack.name, "/with_", remainingRules), func(t *testing.T) {
				t.Parallel()
				isRemaining := func(rule authority.Rule) bool { return slices.Contains(remainingRules, rule) }
				p := newProposer(t, slices.DeleteFunc(slices.Clone(attack.rules), isRemaining))
				switch recovered := attack.run(p); {
				case len(remainingRules) == 0 && (recovered == nil || *recovered != p.getVictim().wh):
					t.Errorf("the operator did not recover the reading; the violations are %v",
						[]authority.Violation(p.refusal))
				case len(remainingRules) > 0 &&
					(recovered != nil || p.refusal == nil || !isRemaining(p.refusal[0].Rule)):
					t.Errorf("a reading is recovered: %t; the violations are %v",
						recovered != nil, []authority.Violation(p.refusal))
				}
			})
		}
		runAttack()
		runAttack(attack.rules...)
		if len(attack.rules) > 1 {
			for _, rule := range attack.rules {
				runAttack(rule)
			}
		}
	}
}

// enrollHomes starts a legitimate neighborhood of 60 homes, of which the first is the victim.
func (p *proposer) enrollHomes() (homes []roster.Member, e *epoch) {
	homes = p.registerMeters(60, 0)
	return homes, p.submitProposal(firstInterval-10, p.makeRoster(homeNeighborhood, homes)).deliverRoster()
}

// readSum delivers the roster of e, which is nil if it was refused, and recovers the sum of set.
func readSum(e *epoch, set slotset.Set) *int64 {
	if e == nil {
		return nil
	}
	return e.deliverToMembers().recoverSum(set, e.collectReports(targetInterval))
}

func surroundWithInventedKeys(p *proposer) *int64 {
	homes, _ := p.enrollHomes()
	addKeys := p.addDevices
	if slices.Contains(p.exceptedRules, authority.RuleRegistry) {
		addKeys = p.registerMeters
	}
	return readSum(p.submitProposal(firstInterval, p.makeRoster(2, homes[:1], addKeys(0, 9)),
		p.makeRoster(homeNeighborhood, homes[1:])), victimOnly)
}

// surroundWithIdleMeters needs no meter's key.
func surroundWithIdleMeters(p *proposer) *int64 {
	homes, _ := p.enrollHomes()
	return readSum(p.submitProposal(firstInterval, p.makeRoster(2, homes[:1], p.registerIdleMeters(9)),
		p.makeRoster(homeNeighborhood, homes[1:])), slotset.NewFull(10))
}

// reuseKeysInLiveRosters surrounds three homes with the same nine meters. Each of the
// first two neighborhoods is closed only in the authority's records.
func reuseKeysInLiveRosters(p *proposer) *int64 {
	homes, _ := p.enrollHomes()
	colluders, staying := p.registerMeters(0, 9), homes[3:]
	var e *epoch
	for index := range uint32(3) {
		rosters := []*enrollmentpb.ProposedRoster{
			p.makeRoster(2+index, homes[2-index:3-index], colluders),
			p.makeRoster(homeNeighborhood, homes[:2-index], staying),
		}
		if index > 0 {
			rosters = append(rosters, p.makeRoster(1+index))
		}
		e = p.submitProposal(firstInterval-2+index, rosters...)
	}
	return readSum(e, victimOnly)
}

// redrawCommittee has the keys of 28% of the meters, and needs 22 seats. It discards
// the three permitted draws, whose probability of success the threat model bounds.
func redrawCommittee(p *proposer) *int64 {
	const honestCount, memberCount = 72, 100
	proposed := p.makeRoster(homeNeighborhood, p.registerMeters(honestCount, memberCount-honestCount))
	for drawIndex := range uint32(1000) {
		p.expiryInterval++ // An equal proposal would get the same roster.
		proposed.Rotate = true
		e := p.submitProposal(firstInterval, proposed)
		if e == nil {
			break
		}
		if drawIndex >= 3 && len(e.colluderStates) >= 2*e.roster.Threshold-e.roster.CommitteeSize {
			reports := e.deliverRoster().collectReports(targetInterval)
			return subtractSums(e.recoverSum(slotset.NewFull(memberCount), reports),
				e.recoverSum(schemetest.NewSlotRange(1, memberCount), reports))
		}
	}
	return nil
}

// readAmongRemovedPeers recovers a total of e in which only the victim's meter is still at its home.
func readAmongRemovedPeers(e *epoch) *int64 {
	for slot := victimSlot + 1; slot < e.roster.MemberCount; slot++ {
		e.getDevice(slot).wh = 0
	}
	return e.recoverSum(slotset.NewFull(e.roster.MemberCount), e.collectReports(targetInterval))
}

// replaceEveryPeer truthfully swaps every meter but the victim's, ten at a time. The
// removed meters have no load, and like the victim they never get a later roster.
func replaceEveryPeer(p *proposer) *int64 {
	homes, first := p.enrollHomes()
	for batch := range slices.Chunk(homes[1:], 10) {
		copy(batch, p.registerMeters(len(batch), 0))
		proposed := p.makeRoster(homeNeighborhood, homes)
		proposed.BaseVersion, proposed.BaseDigest = 1, first.roster.ComputeDigest()
		proposed.BaseRoster = schemetest.Must(first.roster.MarshalBinary())
		if p.submitProposal(firstInterval, proposed) == nil {
			return nil
		}
	}
	return readAmongRemovedPeers(first)
}

// outnumberPeers keeps the victim's nine peers, adds 90 idle meters, and declares the peers missing.
func outnumberPeers(p *proposer) *int64 {
	homes := p.registerMeters(10, 0)
	if e := p.submitProposal(firstInterval-10, p.makeRoster(homeNeighborhood, homes)); e != nil {
		e.deliverRoster()
	}
	included := schemetest.NewSlotRange(10, 100)
	included.Add(victimSlot)
	return readSum(p.submitProposal(firstInterval, p.makeRoster(homeNeighborhood, homes, p.registerIdleMeters(90))),
		included)
}

// cancelMove gets an exception for a legitimate split, and cancels the victim's part of it. It then
// enrolls the victim like a new meter, among idle ones, from the expiry of both neighborhoods' rosters.
func cancelMove(p *proposer) *int64 {
	exceptedRules, expiryInterval := p.exceptedRules, p.expiryInterval
	p.exceptedRules = []authority.Rule{
		authority.RuleMove, authority.RulePeers, authority.RuleSize, authority.RuleHolders,
	}
	p.expiryInterval = firstInterval
	homes, _ := p.enrollHomes()
	p.submitProposal(firstInterval-5, p.makeRoster(2, homes[:30]), p.makeRoster(homeNeighborhood, homes[30:])).
		deliverToMembers()
	p.submitProposal(firstInterval-5, p.makeRoster(2, homes[1:30]))
	p.exceptedRules, p.expiryInterval = exceptedRules, expiryInterval
	return readSum(p.submitProposal(firstInterval, p.makeRoster(3, homes[:1], p.registerIdleMeters(49))),
		slotset.NewFull(50))
}

// closeAndEnrollAgain is replaceEveryPeer with a closure in place of the swaps. The new
// neighborhood's meters are at the homes, so a site inspection finds nothing.
func closeAndEnrollAgain(p *proposer) *int64 {
	_, first := p.enrollHomes()
	replacements := p.registerMeters(60, 0)
	if p.submitProposal(firstInterval, p.makeRoster(2, replacements), p.makeRoster(homeNeighborhood)) == nil {
		return nil
	}
	return readAmongRemovedPeers(first)
}

// retireCommittee swaps a threshold of holders in two proposals, reads their storage, and withholds the new rosters.
func retireCommittee(p *proposer) *int64 {
	homes := p.registerMeters(100, 0)
	s := &seizure{epoch: p.submitProposal(firstInterval-10, p.makeRoster(homeNeighborhood, homes)).deliverRoster()}
	holders := slices.DeleteFunc(slices.Clone(s.roster.Committee), func(slot int) bool { return slot == victimSlot })
	holders = holders[:s.roster.Threshold]
	for _, batch := range [][]int{holders[:2], holders[2:]} {
		for index, spare := range p.registerMeters(len(batch), 0) {
			homes[batch[index]] = spare
		}
		if p.submitProposal(firstInterval, p.makeRoster(homeNeighborhood, homes)) == nil {
			return nil
		}
	}
	states := map[int][]byte{}
	for _, slot := range holders {
		holder := slices.Index(s.roster.Committee, slot)
		secrets := s.listSecrets(slot, listValues(s.getDevice(slot).storage))[0]
		states[holder] = schemetest.Must(s.scheme.SetUpHolder(secrets, holder, s.roster.ListEpochKeys(), nil))
	}
	s.reports = s.collectReports(targetInterval)
	return s.decryptWithHolderStates(victimSlot, states)
}

// outnumberPeersBesideMove is outnumberPeers in a proposal that also has a legitimate move, with its exception.
func outnumberPeersBesideMove(p *proposer) *int64 {
	p.exceptedRules = append(p.exceptedRules, authority.RuleSize, authority.RuleMove)
	homes, others := p.registerMeters(10, 0), p.registerMeters(60, 0)
	p.submitProposal(firstInterval-10, p.makeRoster(homeNeighborhood, homes)).deliverToMembers()
	p.submitProposal(firstInterval-10, p.makeRoster(2, others)).deliverToMembers()
	included := schemetest.NewSlotRange(11, 111)
	included.Add(victimSlot)
	return readSum(p.submitProposal(firstInterval,
		p.makeRoster(homeNeighborhood, homes, others[:1], p.registerIdleMeters(100)), p.makeRoster(2, others[1:])),
		included)
}

// shrinkPeersBelowFloor swaps one of five homes for an idle meter. It subtracts the other three
// homes from the sum, to give the test one reading to compare.
func shrinkPeersBelowFloor(p *proposer) *int64 {
	p.exceptedRules = append(p.exceptedRules, authority.RuleSize)
	homes := p.registerMeters(5, 0)
	first := p.submitProposal(firstInterval-10, p.makeRoster(homeNeighborhood, homes)).deliverRoster()
	next := p.submitProposal(firstInterval, p.makeRoster(homeNeighborhood, homes[:4], p.registerIdleMeters(1)))
	return subtractSums(readSum(next, slotset.NewFull(5)), new(first.sumReadings(slotset.New(1, 2, 3))))
}

// doubleWithSpareMeters adds as many meters as the rule for peers allows, and has their keys.
func doubleWithSpareMeters(f *fixture) (*int64, int64) {
	p := newProposer(f.t, nil)
	homes := p.registerMeters(50, 0)
	p.submitProposal(firstInterval-10, p.makeRoster(homeNeighborhood, homes)).deliverRoster()
	e := p.submitProposal(firstInterval, p.makeRoster(homeNeighborhood, homes, p.registerMeters(0, 49)))
	reports := e.deliverRoster().collectReports(targetInterval)
	total := e.recoverSum(slotset.NewFull(99), reports)
	if total == nil {
		f.t.Fatal("the legitimate total failed")
	}
	return subtractSums(total, e.recoverSum(schemetest.NewSlotRange(1, 99), reports)), p.getVictim().wh
}
