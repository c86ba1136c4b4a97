package ledger

import (
	"math"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// enrollment is the immutable set of a roster's slots that are enrolled for
// from <= interval < until. It saves the apply loop a scan of the roster, which
// is never in the processor's cache, for every freeze.
type enrollment struct {
	roster       *roster.Roster
	from, until  uint32
	slots        slotset.Set
	keylessSlots []int
}

func newEnrollment(r *roster.Roster, from uint32) *enrollment {
	e := &enrollment{
		roster: r, from: from, until: math.MaxUint32, slots: r.Enrolled(from), keylessSlots: listKeylessSlots(r),
	}
	for slot := range r.Members {
		for _, boundary := range [...]uint32{r.Members[slot].From, r.Members[slot].Until} {
			if boundary > from {
				e.until = min(e.until, boundary)
			}
		}
	}
	return e
}

func (e *enrollment) coversInterval(r *roster.Roster, interval uint32) bool {
	return e != nil && e.roster == r && e.from <= interval && interval < e.until
}

// FindEnrolled returns r.Enrolled(interval), which the caller must not modify.
func (g *Group) FindEnrolled(r *roster.Roster, interval uint32) slotset.Set {
	if g.enrollment.coversInterval(r, interval) {
		return g.enrollment.slots
	}
	return r.Enrolled(interval)
}

// cacheEnrollment makes the cache cover the oldest unsettled interval.
func (g *Group) cacheEnrollment() {
	interval := g.State.SettledBefore
	if r := g.FindRoster(interval); r != nil && !g.enrollment.coversInterval(r, interval) {
		g.enrollment = newEnrollment(r, interval)
	}
}

func listKeylessSlots(r *roster.Roster) (slots []int) {
	for slot := range r.Members {
		if !r.CanReport(slot) {
			slots = append(slots, slot)
		}
	}
	return slots
}

func (g *Group) findKeylessSlots(r *roster.Roster) []int {
	if g.enrollment != nil && g.enrollment.roster == r {
		return g.enrollment.keylessSlots
	}
	return listKeylessSlots(r)
}
