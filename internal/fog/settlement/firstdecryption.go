package settlement

// Only a decryption shows a faulty report, and holders answer for one set. Totals that are frozen together are
// therefore lost together. See journal/bugs/meter/faulty-meter-spoils-backlog.md.

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/total"
)

// needsOtherDecryption reports whether t should not be frozen before another total of its neighborhood has been
// decrypted. It waits for none that precedes a settled one, which has shown every fault that still lasts.
func (s *Settler) needsOtherDecryption(t *total.Total) bool {
	n := t.Neighborhood
	if n.State.GetSettledBefore() == t.Interval && t.Interval+1 == s.mesh.OpenInterval {
		return false // It is the only one.
	} else if s.mesh.Collection.IsOverdue(t.Interval) && s.quarantine.IsTestingOtherEpoch(t) {
		return true
	}
	var newestSettled uint32
	if settled := n.State.GetSettled(); len(settled) > 0 {
		newestSettled = settled[len(settled)-1]
	}
	state, _ := t.GetState()
	for _, e := range slices.Backward(s.mesh.Epochs) {
		for _, other := range e.Totals {
			if e.Neighborhood != n || other.Interval < newestSettled {
				break
			}
			// Of two totals that have been proposed to a center that does not answer, the older one yields.
			precedes := other.IsFrozen() || other.Interval > t.Interval || state != total.Freezing
			if other.Total != t && precedes && other.AwaitsDecryption() && s.isWorthWaiting(t, other.Total) {
				return true
			}
		}
	}
	return false
}

// isWorthWaiting reports whether other, which awaits its decryption, will probably have it soon enough for t.
func (s *Settler) isWorthWaiting(t, other *total.Total) bool {
	if c := s.mesh.Collection; !c.IsOverdue(t.Interval) {
		// An earlier recovery is slow, as when holders lack a roster. Only a current one makes their syncs urgent.
		return c.IsOverdue(other.Interval) && !other.WasFrozenBefore(t.GetCloseTime()-s.mesh.Timing.Burst())
	}
	// Silent holders may have returned with the meters of t, or may never answer for other.
	return !other.IsStalled() || t.HasJustSealed() ||
		other.IsFrozen() && !other.WasFrozenBefore(s.mesh.Timer.Now-total.GetLateTimeout(s.mesh.Timing))
}
