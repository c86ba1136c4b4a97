package collection

import "fogsum.example/fogsum/internal/protocol/slotset"

// Absence is the evidence that a leader passes to its successor. It suffices for a seal
// before the deadline, which leaves out meters that the first leader would have left out.
// Withholding and overdue totals need one request of the successor too.
type Absence struct {
	Slots slotset.Set
	// IsConfirmed means that none of Slots needs another request before a seal.
	IsConfirmed bool
}

// GetAbsence confirms nothing below the floor, where the absent meters are still awaited.
func (c *Collection) GetAbsence(conditions *Conditions) Absence {
	absence := Absence{IsConfirmed: c.MeetsFloor()}
	for index := range c.missing {
		m := &c.missing[index]
		if m.isAbsent() && (c.MeetsFloor() || m.hasIgnoredUnicast) && !c.reported.Contains(int(m.slot)) {
			absence.Slots.Add(int(m.slot))
			absence.IsConfirmed = absence.IsConfirmed && m.checkedAt >= c.getConfirmationTime(conditions)
		}
	}
	return absence
}

// InheritAbsence records the last GetAbsence of the previous leader.
func (c *Collection) InheritAbsence(absence Absence) { c.inherited = absence }

// hasInheritedAbsence reports whether m was absent for the previous leader, and has ignored
// a request of either leader since the confirmation time.
func (c *Collection) hasInheritedAbsence(conditions *Conditions, m *meter) bool {
	checkedAt := m.checkedAt
	if c.inherited.IsConfirmed {
		checkedAt = max(checkedAt, conditions.getLastRequestTime())
	}
	return !conditions.IsOverdue() && c.inherited.Slots.Contains(int(m.slot)) &&
		checkedAt >= c.getConfirmationTime(conditions)
}
