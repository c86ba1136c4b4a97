package total

// A count tells the center which meters have reported. While the latest one is below the floor, the total reads
// withheld, provisionally. It decides nothing. It also has the meters that have stated a loss of supply, and is the
// only reader of their statements.

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

type countStatus uint8

const (
	// countNone means that the center has no count.
	countNone countStatus = iota
	// countUnknown means that the total was opened after its cutoff, so that an earlier leader may have sent one.
	countUnknown
	// countCommitted means that the center has this leader's.
	countCommitted
)

// count is the latest that the center has. The other fields are valid with countCommitted.
type count struct {
	status                     countStatus
	reportCount, noSupplyCount int
	committedAt                time.Duration
	// awaitsTests means that it withholds the total although it meets the floor.
	awaitsTests bool
}

// HandleCount records that the center has committed a count of reportCount reports, with noSupplyCount
// slots from ListNoSupply.
func (t *Total) HandleCount(reportCount, noSupplyCount int) {
	t.count = count{countCommitted, reportCount, noSupplyCount, t.getTime(), false}
	t.markDue()
}

// HandleUntestedCount is HandleCount for a count with Result.AwaitsTests.
func (t *Total) HandleUntestedCount(reportCount, noSupplyCount int) {
	t.HandleCount(reportCount, noSupplyCount)
	t.count.awaitsTests = true
}

// ListNoSupply returns the slots that have stated a loss of supply. A report overrides a statement.
func (t *Total) ListNoSupply() slotset.Set {
	return t.Neighborhood.GetTable(t.Epoch.GetNoSupplyKey(t.Interval)).Slots().Subtract(t.reported)
}

// HandleStatement follows a new statement, from a meter or a merge. A suspended total resumes until it is counted.
func (t *Total) HandleStatement() {
	if t.HasCount() && !t.MeetsFloor() && t.count.noSupplyCount != t.ListNoSupply().Count() {
		t.markDue()
		t.applyEvent(eventStatementAdded)
	}
}

// HasCount reports whether the center has committed a count of this leader.
func (t *Total) HasCount() bool { return t.count.status == countCommitted }

func (t *Total) isCountCurrent() bool {
	return t.HasCount() && t.count.reportCount == t.reportedCount && t.count.noSupplyCount == t.ListNoSupply().Count()
}

func (t *Total) isCountWithholding() bool {
	return t.HasCount() && (t.count.reportCount < t.requiredCount || t.count.awaitsTests)
}

// needsCount reports whether a count is due: because the total is below its floor, or because it no longer is and
// the center may still have a count that is.
func (t *Total) needsCount() bool {
	if t.getTime() < t.getCountTime() {
		return false
	} else if t.MeetsFloor() {
		return t.isCountWithholding() || t.count.status == countUnknown
	}
	return !t.isCountCurrent()
}

// getCountTime returns the earliest time of the next count.
func (t *Total) getCountTime() time.Duration {
	if t.MeetsFloor() { // The freeze usually replaces the count sooner, without another entry in the ledger.
		return max(t.floorMetAt, t.getDeadline()) + t.Timing.Cutoff
	}
	switch withholdAt := t.getWithholdTime(); {
	case !t.HasCount():
		// The first is early, because a total that meets its floor later can no longer be withheld, and may still
		// miss the deadline, as after a failover.
		return min(t.GetCloseTime()+(t.Timing.Cutoff+t.Timing.Deadline)/2, withholdAt)
	case t.count.committedAt < withholdAt:
		return withholdAt
	default:
		return t.count.committedAt + t.Timing.Cutoff
	}
}
