package views

// The reductions in this file merge or prune states only where no property can
// tell the difference. Each weakening is checked with them in force.

import "bytes"

// isConcluded reports whether no successor of s can violate a property: every
// interval is decided, and no leader can still ack a report that was left out.
func (m *Model) isConcluded(s *state) bool {
	excluded := s.center.frozenWithoutReport
	if s.center.decided != m.getAllIntervals() {
		return false
	}
	if m.Weakening == OmitFrozenIntervals || m.Weakening == UnsealAfterTimeout {
		return excluded == 0
	}
	for _, r := range s.replicas {
		for number, v := range s.views {
			if r.leaderOf.contains(number) && excluded&^(v.sealed|v.decidedAtBegin) != 0 {
				return false
			}
		}
	}
	return true
}

// clearDeadFields clears the fields that no later step or property reads.
func (m *Model) clearDeadFields(s *state) {
	c := &s.center
	var ledViews, followedViews, ackedViews viewSet
	for index := range m.ReplicaCount {
		r := &s.replicas[index]
		reachable := r.liveIn &^ (1<<r.adoptedView - 1)
		r.leaderOf &= reachable
		ledViews |= r.leaderOf
		followedViews |= reachable
	}
	activating := viewSet(1<<c.currentView) &^ c.activated
	// recorded holds the views that the center's GroupState lists.
	recorded := c.doubts | 1<<c.lastActiveView | activating
	var collecting viewSet
	for number := range int(c.currentView) + 1 {
		v := &s.views[number]
		if number < int(c.currentView) && m.Weakening != FreezeInOlderView {
			v.freezesWithoutReport, v.harmlessDecisions = 0, 0
		}
		v.freezesWithoutReport &^= c.decided
		v.harmlessDecisions &^= c.decided
		if ledViews.contains(number) && !v.isUnionComplete {
			collecting |= 1 << number
		}
		if v.acked != 0 {
			ackedViews |= 1 << number
		}
		clearUnless(&v.replies.markers, activating.contains(number))
		v.replies.markers &= recorded
		clearUnless(&v.replies.reports, collecting.contains(number))
		clearUnless(&v.sealed, ledViews.contains(number))
		clearUnless(&v.decidedAtBegin, ledViews.contains(number))
		clearUnless(&v.leased, (ledViews | recorded).contains(number))
		clearUnless(&v.appended, followedViews.contains(number))
		clearUnless(&v.union, (followedViews &^ c.activated).contains(number))
		clearUnless(&v.isUnionComplete, followedViews.contains(number))
	}
	c.activated &= followedViews | recorded
	for index := range m.ReplicaCount {
		r := &s.replicas[index]
		reachable := r.liveIn &^ (1<<r.adoptedView - 1)
		r.memberOf &= recorded | ledViews | ackedViews
		r.liveIn &= recorded | followedViews
		r.rolledBackIn &= ledViews | ackedViews
		r.replied &= collecting
		r.merged &= activating | reachable
		r.disk.markers &= recorded
		for number := range int(c.currentView) + 1 {
			member := &r.views[number]
			member.sameIncarnation &= recorded
			member.image.markers &= recorded
			clearUnless(&member.sameIncarnation, activating.contains(number))
			clearUnless(&member.confirmed, ledViews.contains(number))
			clearUnless(&member.image, member.image.markers != 0)
			member.confirmed &^= s.views[number].acked
		}
	}
}

func clearUnless[T any](field *T, isLive bool) {
	if !isLive {
		*field = *new(T)
	}
}

// sortReplicas selects one representative of the permutations of s.
func (m *Model) sortReplicas(s *state) {
	for end := 1; end < m.ReplicaCount; end++ {
		for index := end; index > 0 &&
			bytes.Compare(getBytes(&s.replicas[index-1]), getBytes(&s.replicas[index])) > 0; index-- {
			s.replicas[index-1], s.replicas[index] = s.replicas[index], s.replicas[index-1]
		}
	}
}
