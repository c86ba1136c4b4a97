package outcome

import (
	"fmt"
	"slices"
)

// Status is the state of one neighborhood's total for one interval. The values
// are stored and signed, so they never change.
type Status uint8

// Pending is the absence of an outcome. Withheld is final unless Outcome.IsProvisional.
const (
	Pending Status = iota
	Published
	Withheld
)

var statusNames = []string{Pending: "pending", Published: "published", Withheld: "withheld"}

// String returns the name that the API uses.
func (s Status) String() string {
	if int(s) >= len(statusNames) {
		return fmt.Sprintf("status(%d)", s)
	}
	return statusNames[s]
}

// ParseStatus is the inverse of Status.String.
func ParseStatus(name string) (Status, error) {
	index := slices.Index(statusNames, name)
	if index < 0 {
		return 0, fmt.Errorf("status is %q, expected one of %q", name, statusNames)
	}
	return Status(index), nil
}

// Reason says why a total is withheld or pending. The values of the withheld
// reasons are stored and signed, so new reasons go at the end.
type Reason uint8

// The reasons. Reason.Description explains each.
const (
	ReasonNone Reason = iota

	ReasonTooFewMeters
	ReasonDropout
	ReasonUndecodable
	// ReasonDataLost occurs only in outcomes that ledger format 1 settled.
	ReasonDataLost
	ReasonExpired

	ReasonOpen
	ReasonCollecting
	ReasonRecovering
	ReasonNoLeader
	ReasonNoRoster
	ReasonRestoreHold
	// ReasonBelowFloor describes a provisional total to a client that expects Withheld to be final.
	ReasonBelowFloor
	ReasonNoMajority
	ReasonUntested
)

var reasons = []struct {
	status            Status
	name, description string
}{
	ReasonNone:         {Published, "", ""},
	ReasonTooFewMeters: {Withheld, "too_few_meters", "Fewer meters reported than the privacy floor requires."},
	ReasonDropout: {
		Withheld, "dropout", "More of the enrolled meters were missing than the dropout limit permits.",
	},
	ReasonUndecodable: {
		Withheld, "undecodable", "The aggregate did not decrypt to a valid total, so a report was corrupt.",
	},
	ReasonDataLost:   {Withheld, "data_lost", "Acknowledged reports may have been lost with the fog nodes' disks."},
	ReasonExpired:    {Withheld, "expired", "The total stayed pending for longer than meters keep their records."},
	ReasonOpen:       {Pending, "open", "The interval has not closed."},
	ReasonCollecting: {Pending, "collecting", "The fog nodes have not frozen the set of included meters."},
	ReasonRecovering: {
		Pending, "recovering", "The included set is frozen, and the share holders' responses are outstanding.",
	},
	ReasonNoLeader: {Pending, "no_leader", "No fog replica of the neighborhood is serving."},
	ReasonNoRoster: {Pending, "no_roster", "No unexpired roster covers the interval."},
	ReasonRestoreHold: {
		Pending, "restore_hold", "The center was restored from a backup, and may have settled the interval before.",
	},
	ReasonBelowFloor: {
		Pending, "below_floor", "Too few meters have reported so far. " +
			"The total is published if enough of them return with readings.",
	},
	ReasonNoMajority: {Pending, "no_majority", "Fewer than a majority of the neighborhood's fog replicas are serving."},
	ReasonUntested: {
		Pending, "untested", "Enough meters have reported, but a report has been corrupt, and theirs are being tested.",
	},
}

// String returns the name that the API uses, which is empty for ReasonNone.
func (r Reason) String() string {
	if int(r) >= len(reasons) {
		return fmt.Sprintf("reason(%d)", r)
	}
	return reasons[r].name
}

// Status returns the status that r accompanies, except in a provisional total.
func (r Reason) Status() Status { return reasons[r].status }

// Description returns one sentence that explains r to a user.
func (r Reason) Description() string { return reasons[r].description }

// ListReasons returns every reason except ReasonNone.
func ListReasons() []Reason {
	var list []Reason
	for reason := ReasonNone + 1; int(reason) < len(reasons); reason++ {
		list = append(list, reason)
	}
	return list
}

// formerReasons has the names that only pending rows of earlier releases' exports use.
var formerReasons = map[string]Reason{"no_active_view": ReasonNoLeader, "in_doubt": ReasonCollecting}

// ParseReason is the inverse of Reason.String.
func ParseReason(name string) (Reason, error) {
	if reason, found := formerReasons[name]; found {
		return reason, nil
	}
	for index := range reasons {
		if reasons[index].name == name {
			return Reason(index), nil
		}
	}
	return 0, fmt.Errorf("reason is %q, expected one of %q", name, ListReasons())
}
