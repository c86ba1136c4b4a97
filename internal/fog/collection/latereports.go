package collection

// HandleLateReport follows a report for a total that was decided without it. The meter may have recorded a backlog
// since it said that it had no report, so it is asked again for the overdue totals before interval.
func (meter *Meter) HandleLateReport(interval uint32) {
	slot, wasLacking := int(meter.Slot), false
	for _, t := range meter.Epoch.Totals {
		if t.IsOverdue() && t.Interval < interval && t.noReadingSlots.Contains(slot) {
			t.noReadingSlots.Remove(slot)
			wasLacking = true
		}
	}
	if wasLacking {
		meter.schedule(meter.Epoch.mesh.now)
	}
}
