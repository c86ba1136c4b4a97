package authority_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// scheduleLater returns the result of propose, for 30 days from now.
func (f *fixture) scheduleLater(
	propose func(...string) *enrollmentpb.RosterProposal, arguments ...string,
) *enrollmentpb.RosterProposal {
	f.extraLead = 30 * day
	defer func() { f.extraLead = 0 }()
	return propose(arguments...)
}

// proposeMerge merges names[1:] into names[0], or only closes them if that is "".
func (f *fixture) proposeMerge(names ...string) *enrollmentpb.RosterProposal {
	f.Helper()
	return f.getProposal(enrollment.PlanClosure(f.fleet, names[1:], names[0], f.advanceOptions()))
}

func (f *fixture) proposeCancellation(names ...string) *enrollmentpb.RosterProposal {
	f.Helper()
	return f.getProposal(enrollment.PlanCancellation(f.fleet, names, f.advanceOptions()))
}

// requireSchedule compares each neighborhood's EPOCH:METERS of tomorrow and in 31 days.
func (f *fixture) requireSchedule(expected string) {
	f.Helper()
	var parts []string
	for _, status := range f.fleet.Topology.Neighborhoods {
		parts = append(parts, status.Neighborhood.Id)
		for _, delay := range []time.Duration{day, 31 * day} {
			interval := f.fleet.Deployment.Timing.IntervalAt(f.now.Add(delay))
			r := f.findSchedule(status.Neighborhood.Id).FindRoster(interval)
			parts = append(parts, fmt.Sprint(r.Epoch, ":", r.Enrolled(interval).Count()))
		}
	}
	if actual := strings.Join(parts, " "); actual != expected {
		f.Errorf("schedule is %q, expected %q", actual, expected)
	}
}

func TestUrgentChangePrecedesScheduledOne(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rows     []string
		expected string
	}{
		"amendment":  {[]string{"retire,large-1", "add,new,large"}, "large 1:199 1:199"},
		"same meter": {[]string{"retire,large-0"}, "large 1:199 1:199"},
		"epoch":      {repeatRow(40, "add,new-%d,large"), "large 1:199 2:239"},
		"rotation":   {nil, "large 1:199 2:199"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if c.rows == nil {
				f.applyProposal(f.scheduleLater(f.proposeRotation, "large"))
			} else {
				f.applyProposal(f.scheduleLater(f.proposeChanges, c.rows...))
			}
			f.requireText(f.applyChanges("retire,large-0", "swap,other,,large-2"), "amends epoch")
			f.requireSchedule(c.expected + " small 1:12 1:12")
			f.requireRefusal(f.proposeChanges("add,large-0,small"), "retired:small", "move:small")
		})
	}
}

func TestNewEpochDropsScheduledChangeOnlyOnRequest(t *testing.T) {
	f := newFixture(t)
	f.applyProposal(f.scheduleLater(f.proposeChanges, repeatRow(40, "add,new-%d,large")...))
	_, _, err := f.signProposal(f.proposeChanges(repeatRow(11, "retire,large-%d")...))
	f.requireText(err, "--cancel-scheduled")
	_, _, err = f.signProposal(f.proposeRotation("large"))
	f.requireText(err, "--cancel-scheduled")
	_, _, err = f.signProposal(f.proposeMerge("", "large"))
	f.requireText(err, "--cancel-scheduled")
	f.options.CancelsScheduled, f.standingExceptions = true, []string{"holders:large"}
	f.applyChanges(repeatRow(11, "retire,large-%d")...)
	f.requireSchedule("large 3:189 3:189 small 1:12 1:12")
	f.requireRefusal(f.proposeRotation("large"), "draws:large")
}

func TestPrecedingChangeCannotRelyOnLaterJoins(t *testing.T) {
	f := newFixture(t)
	f.applyChanges(repeatRow(50, "add,third-%d,third,,f,s2")...)
	f.applyProposal(f.scheduleLater(f.proposeChanges, repeatRow(10, "add,new-%d,third")...))
	f.requireRefusal(f.proposeChanges("retire,third-0"), "size:third")

	f.standingExceptions = []string{"holders:large"}
	f.applyChanges(repeatRow(199, "add,idle-%d,large")...)
	f.applyProposal(f.scheduleLater(f.proposeChanges, repeatRow(50, "retire,idle-%d")...))
	f.requireRefusal(f.proposeChanges("add,last,large"), "peers:large")
}

func TestMergeCanBePrecededAndCancelled(t *testing.T) {
	f := newFixture(t)
	f.applyChanges(repeatRow(60, "add,third-%d,third,,f,s2")...)
	f.applyExceptionally(f.scheduleLater(f.proposeMerge, "large", "third"), "move:large", "closure:third")
	f.requireSchedule("large 1:200 2:260 small 1:12 1:12 third 1:60 2:0")
	f.applyChanges("retire,large-0")
	_, err := f.planChanges("retire,third-0")
	f.requireText(err, `scheduled to join "large"`)
	f.applyProposal(f.scheduleLater(f.proposeChanges, "retire,third-0"))
	f.applyChanges("retire,third-0")
	f.requireSchedule("large 1:199 2:258 small 1:12 1:12 third 1:59 2:0")
	// The merged roster stays live, so the way back is a move too.
	f.standingExceptions = []string{"holders:large"}
	f.applyExceptionally(f.proposeCancellation("third"), "move:third", "peers:third")
	f.requireSchedule("large 3:199 3:199 small 1:12 1:12 third 3:59 3:59")
}

func TestMeterThatJoinsBeforeAMergeKeepsNoFirstKeyForItsNextNeighborhood(t *testing.T) {
	f := newFixture(t)
	f.applyChanges(repeatRow(60, "add,third-%d,third,,f,s2")...)
	f.applyExceptionally(f.scheduleLater(f.proposeMerge, "large", "third"), "move:large", "closure:third")
	f.applyChanges("add,new,third")
	f.applyExceptionally(f.scheduleLater(f.proposeChanges, "add,new,large"), "retired:large", "move:large")
	if members := f.findRoster("large").Members; members[len(members)-1].ID != "new" ||
		members[len(members)-1].HasEpochKey() {
		t.Errorf("the last member is %+v, expected the meter \"new\" without an epoch key", members[len(members)-1])
	}
}

func TestCancelledNeighborhoodNeverOpens(t *testing.T) {
	f := newFixture(t)
	f.applyProposal(f.scheduleLater(f.proposeChanges, repeatRow(50, "add,third-%d,third,,f,s2")...))
	f.applyExceptionally(f.proposeCancellation("third"), "closure:third")
	f.requireSchedule("large 1:200 1:200 small 1:12 1:12 third 2:0 2:0")
	_, err := enrollment.PlanCancellation(f.fleet, []string{"large"}, f.advanceOptions())
	f.requireText(err, "no change of meters scheduled")
}

func TestClosedNeighborhoodStaysClosed(t *testing.T) {
	f := newFixture(t)
	// Its meters are gone, and its roster has expired.
	f.darkIDs, f.now = repeatRow(12, "small-%d"), f.now.Add(roster.MaxEpochLength)
	f.requireRefusal(f.proposeMerge("", "small"), "closure:small")
	f.now = f.now.Add(7 * day)
	f.requireText(f.applyProposal(f.proposeMerge("", "small")), `Neighborhoods that close: 1 ("small")`)
	_, err := f.planChanges("add,new,small")
	f.requireText(err, "it is closed")
	f.requireRefusal(f.proposeChanges("add,small-0,large"), "retired:large", "move:large")
	renewal := f.getProposal(enrollment.PlanRenewal(f.fleet, nil, 1<<31, f.advanceOptions()))
	for _, proposed := range slices.Concat(renewal.Rosters, f.proposeRotation().Rosters) {
		f.requireText(proposed.NeighborhoodId, "large")
	}
}

func TestClosureThatSupersedesARenewalCanBeCancelled(t *testing.T) {
	t.Parallel()
	for _, isRenewalInstalled := range []bool{false, true} {
		t.Run(fmt.Sprint(isRenewalInstalled), func(t *testing.T) {
			f := newFixture(t)
			numbers := []uint32{f.findRoster("small").Neighborhood}
			uploaded, _ := f.signEpochKeys(numbers)
			if f.applyProposal(f.scheduleLater(f.proposeRotation, "small")); isRenewalInstalled {
				uploaded, _ = f.signEpochKeys(numbers)
			}
			f.fleet.FetchEpochKeys = func([]uint32) (map[keys.Public]identity.EpochKey, error) { return uploaded, nil }
			f.extraLead = 2 * day
			f.applyProposal(f.proposeMerge("", "small"), "closure:small")
			f.extraLead, f.standingExceptions = 0, []string{"size:small", "peers:small"}
			f.applyProposal(f.proposeCancellation("small"))
			f.requireSchedule("large 1:200 1:200 small 4:12 4:12")
		})
	}
}

func TestRotationOfAllNamesANeighborhoodThatItDelays(t *testing.T) {
	f := newFixture(t)
	f.applyProposal(f.scheduleLater(f.proposeChanges, "add,later,large"))
	plan, err := enrollment.PlanRotation(f.fleet, nil, f.advanceOptions())
	f.applyProposal(f.getProposal(plan, err))
	f.requireText(plan.Warnings, `"large" rotates only with its last scheduled change, at 2030-01-31T08:00:00Z`)
	f.requireSchedule("large 1:200 2:201 small 2:12 2:12")
}
