package views

// Property names a requirement of the protocol.
type Property string

// The properties that Check verifies.
const (
	// DurableAcks: no frozen set lacks an acked report.
	DurableAcks Property = "durable_acks"
	// JustifiedLoss: the center withholds as data_lost by itself only if the disk
	// of every member of the view in doubt was damaged.
	JustifiedLoss Property = "justified_loss"
	// Liveness: once restarts and view changes stop, and the current view has no
	// restarted member, every interval is decided, unless it is in doubt and a
	// member of the view in doubt is absent.
	Liveness Property = "liveness"
)

// findSafetyViolation returns the violated property, or "".
func (m *Model) findSafetyViolation(s *state) Property {
	if s.center.isLossUnjustified {
		return JustifiedLoss
	}
	for view := range s.views {
		for interval := range m.IntervalCount {
			report := s.views[view].acked & s.center.frozenWithoutReport & (1 << interval)
			if report != 0 && m.isFaultAssumptionMet(s, view, report) {
				return DurableAcks
			}
		}
	}
	return ""
}

// isFaultAssumptionMet reports whether a member of the view that acked report
// has never lost it, or else the damage to every member is detectable.
func (m *Model) isFaultAssumptionMet(s *state, view int, report intervalSet) bool {
	for _, r := range s.replicas {
		if m.Weakening == CountDisksOutsideView && !r.isDamaged && r.disk.reports&report != 0 {
			return true
		}
	}
	return !s.holdsForAllMembers(view, func(r *replica) bool { return r.lostReports&report != 0 }) ||
		s.holdsForAllMembers(view, func(r *replica) bool { return !r.rolledBackIn.contains(view) })
}

// isValidFinalState reports whether a fair execution may end in s.
func (m *Model) isValidFinalState(s *state) bool {
	current := int(s.center.currentView)
	if !s.holdsForAllMembers(current, func(r *replica) bool { return r.liveIn.contains(current) }) {
		return true
	}
	pending := m.getAllIntervals() &^ s.center.decided
	for view := range current {
		if s.center.doubts.contains(view) &&
			!s.holdsForAllMembers(view, func(r *replica) bool { return r.memberOf.contains(current) }) {
			pending &^= s.views[view].leased
		}
	}
	return pending == 0
}
