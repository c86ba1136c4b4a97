package collection

import "fogsum.example/fogsum/internal/protocol/slotset"

// Absence is the evidence that a leader passes to its successor. It can only hasten a seal
// before the deadline, which leaves out meters that the first leader would have left out.
// Withholding and overdue totals need the successor's own requests.
type Absence struct {
	Slots slotset.Set
	// IsConfirmed means that none of Slots needs another request before a seal.
	IsConfirmed bool
}

// GetAbsence returns no slots below the floor, where the absent meters are still awaited.
func (c *Collection) GetAbsence(conditions *Conditions) Absence {
	absence := Absence{IsConfirmed: true}
	for index := range c.missing {
		if m := &c.missing[index]; c.MeetsFloor() && m.isAbsent() && !c.reported.Contains(int(m.slot)) {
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
