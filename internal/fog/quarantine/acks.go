package quarantine

import (
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// MayBeExcluded reports whether the report of m for interval may be left out, and so must get no receipt.
func (q *Set) MayBeExcluded(m served.Meter, interval uint32) bool {
	d := q.findDiagnosis(m.Neighborhood, m.Epoch)
	return d != nil && (d.IsReportExcluded(m.Slot, interval) || d.ListSuspects(interval).Contains(m.Slot))
}

// DeferFinalAck reports whether m must keep its report of a late total for a test, because a meter proves no
// acked report but its newest. Advance queues the ack once the test has ended.
func (q *Set) DeferFinalAck(m served.Meter, interval uint32) bool {
	d := q.findDiagnosis(m.Neighborhood, m.Epoch)
	if d == nil || !q.mesh.Collection.IsOverdue(interval) || !m.Neighborhood.State.IsSettled(interval) ||
		!d.NeedsProof(m.Slot, interval) {
		return false
	}
	d.deferredAcks[m.Slot] = interval
	return true
}

func (d *epochDiagnosis) queueDeferredAcks() {
	var released slotset.Set
	for slot, interval := range d.deferredAcks {
		if !d.NeedsProof(slot, interval) {
			released.Add(slot)
		}
	}
	for slot := range released.All() {
		delete(d.deferredAcks, slot)
		d.epoch.GetMember(slot).GetState().QueueAck()
	}
}
