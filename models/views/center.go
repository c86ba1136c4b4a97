package views

import (
	"fmt"
	"math/bits"
)

// beginViewActions holds the step label of each member bitmap.
var beginViewActions = func() (actions [1 << maxReplicaCount]string) {
	for members := range actions {
		actions[members] = fmt.Sprintf("BeginView with member bitmap %05b", members)
	}
	return actions
}()

func (e *expansion) addCenterSteps() {
	c := &e.from.center
	current := int(c.currentView)
	if !c.activated.contains(current) {
		e.addActivation(current)
	} else if c.horizon != e.getAllIntervals() {
		next := e.addStep("apply ExtendHorizon", centerActor, current)
		next.center.horizon = c.horizon<<1 | 1
		next.views[current].leased = next.center.horizon
	}
	for number := range current + 1 {
		if number == current || e.Weakening == FreezeInOlderView {
			e.addDecisions(number)
		}
		if c.doubts.contains(number) {
			e.addOptionalStep("the operator declares the view lost", centerActor, number).withholdAsDataLost(number)
		}
	}
	if current < e.ViewChangeCount {
		e.addViewChanges(current + 1)
	}
}

func (e *expansion) addDecisions(number int) {
	v := &e.from.views[number]
	undecided := ^(e.from.center.decided | e.from.getIntervalsInDoubt())
	for index := range e.IntervalCount {
		interval := undecided & (1 << index)
		if interval&v.freezesWithoutReport != 0 {
			next := &e.addStep("apply a Freeze without the report", centerActor, number).center
			next.decided |= interval
			next.frozenWithoutReport |= interval
		}
		if interval&v.harmlessDecisions != 0 {
			e.addStep("apply a Withhold, or a Freeze with the report", centerActor, number).center.decided |= interval
		}
	}
}

func (e *expansion) addViewChanges(number int) {
	for members := range uint(1) << e.ReplicaCount {
		if !e.AllowMinorityViews && !e.isMajority(bits.OnesCount(members)) {
			continue
		}
		for leader := range e.ReplicaCount {
			if members&(1<<leader) != 0 {
				e.addViewChange(number, members, leader)
			}
		}
	}
}

func (e *expansion) addViewChange(number int, members uint, leader int) {
	next := e.addOptionalStep(beginViewActions[members], leader, number)
	next.center.currentView++
	if e.Weakening != OmitFrozenIntervals {
		next.views[number].decidedAtBegin = next.center.decided
	}
	next.replicas[leader].leaderOf |= 1 << number
	for index := range e.ReplicaCount {
		if r := &next.replicas[index]; members&(1<<index) != 0 {
			r.views[number].sameIncarnation = r.liveIn
			r.memberOf |= 1 << number
			r.liveIn |= 1 << number
		}
	}
}

// addActivation does not check incarnations: a member may have crashed without
// having registered again.
func (e *expansion) addActivation(current int) {
	if !e.from.holdsForAllMembers(current, func(r *replica) bool { return r.merged.contains(current) }) {
		return
	}
	next := e.addStep("apply ActivateView", centerActor, current)
	c := &next.center
	c.doubts |= 1 << c.lastActiveView
	for earlier := range current {
		if c.doubts.contains(earlier) && (earlier == int(c.lastActiveView) || e.Weakening != NeverResolveDoubts) {
			e.resolveDoubt(next, earlier, current)
		}
	}
	c.activated |= 1 << current
	c.lastActiveView = uint8(current)
	next.views[current].leased = c.horizon
}

// resolveDoubt removes the doubt about the view earlier, if the members of the
// view current hold all that it acked, or if no disk does.
func (m *Model) resolveDoubt(s *state, earlier, current int) {
	survivorCount, _ := s.countMembers(current, func(r *replica) bool {
		return r.views[current].sameIncarnation.contains(earlier)
	})
	presentCount, memberCount := s.countMembers(earlier, func(r *replica) bool { return r.memberOf.contains(current) })
	areDisksTrusted := presentCount == memberCount || m.Weakening == TrustOneRestartedDisk ||
		m.Weakening == TrustRestartedMajority && m.isMajority(presentCount)
	switch {
	case survivorCount > 0, areDisksTrusted && s.views[current].replies.markers.contains(earlier):
		s.center.doubts &^= 1 << earlier
	case presentCount == memberCount:
		s.withholdAsDataLost(earlier)
		if !s.holdsForAllMembers(earlier, func(r *replica) bool { return r.isDamaged }) {
			s.center.isLossUnjustified = true
		}
	}
}

func (s *state) withholdAsDataLost(view int) {
	s.center.doubts &^= 1 << view
	s.center.decided |= s.views[view].leased
}
