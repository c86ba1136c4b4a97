package authority_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// listExportRows returns the rows of meter and neighborhood for newMoveFixture, without omittedIDs.
func listExportRows(omittedIDs ...string) []string {
	rows := slices.Concat(repeatRow(200, "large-%d,large"), repeatRow(12, "small-%d,small"),
		repeatRow(60, "third-%d,third"))
	return slices.DeleteFunc(rows, func(row string) bool {
		id, _, _ := strings.Cut(row, ",")
		return slices.Contains(omittedIDs, id)
	})
}

// registerMeter returns the key of a new meter.
func (f *fixture) registerMeter(id string) string {
	key := deriveKey("sync", id)
	f.meterKeys[key.Public()] = key
	f.requireSuccess(f.registerRecords(makeRecord(key, f.fleet.Deployment.Root.ComputeID()).String()))
	return key.Public().String()
}

// planSync takes rows of meter, neighborhood, public_key, feeder and substation. It declines every question.
func (f *fixture) planSync(rows ...string) (*enrollment.Plan, enrollment.SyncResult, error) {
	path := f.writeFile("meter,neighborhood,public_key,feeder,substation\n" + strings.Join(rows, "\n"))
	f.fleet.AskConfirmation = errors.New
	return enrollment.PlanSync(f.fleet, schemetest.Must(inventory.ReadExport(path, "")), nil, 0, f.advanceOptions())
}

func TestSyncProposesTheDifferenceOnce(t *testing.T) {
	f := newMoveFixture(t)
	rows := append(listExportRows("large-1", "large-2", "third-1"), "new,large,"+f.registerMeter("new"),
		"third-1,large", "large-2,large,"+f.registerMeter("large-2"), "large-3,large")
	for _, expected := range []string{"{2 1 2 []}", "{0 0 0 []}"} {
		plan, result, err := f.planSync(rows...)
		f.requireText(result, expected)
		f.getProposal(plan, err)
		f.keepQueue()
	}
	plan, _, err := f.planSync(rows...)
	f.applyProposal(f.getProposal(plan, err))
	f.requireMembers("large", 201, "new", "large-2", "third-1")
	f.requireOneNeighborhood("third-1", "large")
	if plan, _, err = f.planSync(rows...); err != nil || len(plan.Proposal.Rosters)+len(plan.Queue) > 0 {
		t.Errorf("the applied export gives the plan %+v (error: %v), expected nothing", plan, err)
	}
}

func TestSyncUndoesAWaitingRetirement(t *testing.T) {
	f := newMoveFixture(t)
	plan, _, err := f.planSync(listExportRows("large-1")...)
	f.getProposal(plan, err)
	f.keepQueue()
	plan, result, err := f.planSync(listExportRows()...)
	f.requireText(result, "{1 0 0 []}")
	f.applyProposal(f.getProposal(plan, err))
	f.requireMembers("large", 200, "large-1")
}

func TestRowThatIsSetAsideChangesNothing(t *testing.T) {
	f := newMoveFixture(t)
	enrolledKey := f.findRoster("large").Members[1].Key
	for rows, expected := range map[string]string{
		"large-1x,large":                        `meter "large-1x" is new, and has no public_key`,
		",large":                                "meter is missing",
		"1.2E+17,large":                         "a spreadsheet has rounded",
		"renamed,large," + enrolledKey.String(): `has the public_key of meter "large-1"`,
		"large-1,":                              "neighborhood is missing",
		"large-1,large,abc":                     "row 272",
		"large-1,lrage,,f,s0":                   `neighborhood "lrage" does not exist`,
		"large-1,Large,,f,s0":                   "too few rows for a total (1)",
		"large-1,third,,g":                      `is on feeder "f", not "g"`,
		"large-1,third,,f,s1":                   `is at substation "s2", not "s1"`,
		"large-1,third large-1,small":           `meter "large-1" has other values in row 273`,
	} {
		plan, result, err := f.planSync(append(listExportRows("large-1", "small-1"), strings.Fields(rows)...)...)
		f.requireSuccess(err)
		f.requireText(result.Problems, expected)
		if len(plan.Proposal.Rosters) != 1 || fmt.Sprint(plan.Proposal.Rosters[0].LeavingIds) != "[small-1]" {
			t.Errorf("the rows %q give the queue %v, expected only the retirement of small-1", rows, plan.Queue)
		}
	}
}

// The rows stand for large-1 and large-2. retiredIDs has small-1 unless the row may stand for any meter.
func TestMalformedRowFailsNoSyncAndRetiresNoHome(t *testing.T) {
	f := newMoveFixture(t)
	key := f.registerMeter("new")
	for rows, expected := range map[string]struct{ problem, retiredIDs string }{
		"large-1,large,,Elm Street, rear\nlarge-2,large":            {"5 fields, but the header has 4", "[small-1]"},
		"large-1,large,,5\" pipe\nlarge-2,large":                    {`bare "`, "[]"},
		"large-1,large,,\"Elm\nlarge-2,large,,rear\"":               {"join these rows", "[]"},
		"large-1,large,,\"Elm\nlarge-2,large,,\"Oak\"":              {`extraneous or missing "`, "[]"},
		"large-1,large,,\"Elm\n" + strings.Repeat("x\n", 40000):     {"a quote is not closed", "[]"},
		"large-l,\nlarge-2,large":                                   {"neighborhood is missing", "[]"},
		"large-1,NULL,NULL,NULL\nlarge-2,large,\\N":                 {"neighborhood is missing", "[small-1]"},
		"large-1,large,,\"Flat 2\nElm Street, Ely\"\nlarge-2,large": {"[]", "[small-1]"},
		"-------,-----\nlarge-1,large\nlarge-2,large\n(272 rows)":   {"[]", "[small-1]"},
	} {
		listed := strings.Join(listExportRows("large-1", "large-2", "small-1"), "\n")
		path := f.writeFile("meter,neighborhood,public_key,address\nnew,third," + key + "\n" + rows + "\n" + listed)
		plan, result, err := enrollment.PlanSync(f.fleet, schemetest.Must(inventory.ReadExport(path, "")), nil, 0,
			f.advanceOptions())
		f.requireSuccess(err)
		f.requireText(result.Problems, expected.problem)
		var retiredIDs []string
		for _, proposed := range plan.Proposal.Rosters {
			retiredIDs = append(retiredIDs, proposed.LeavingIds...)
		}
		if fmt.Sprint(retiredIDs) != expected.retiredIDs || result.AddedCount != 1 {
			t.Errorf("the rows %.80q add %d and retire %v, expected 1 and %s", rows, result.AddedCount, retiredIDs,
				expected.retiredIDs)
		}
	}
}

func TestMissingValueBecomesNoID(t *testing.T) {
	f := newMoveFixture(t)
	for _, site := range []string{"NULL,,f,s0", `\N,,f,s0`, "None,,f,s0", "n,,NULL,s0", "n,,N/A,s0"} {
		movedIDs := repeatRow(5, "large-%d")
		plan, result, err := f.planSync(append(listExportRows(movedIDs...), repeatRow(5, "large-%d,"+site)...)...)
		if err != nil || len(plan.Queue) > 0 || len(result.Problems) != 5 {
			t.Errorf("%s gives %v (error: %v), expected 5 problems and no change", site, result, err)
		}
	}
}

func TestSyncAsksBeforeImplausibleLosses(t *testing.T) {
	f := newMoveFixture(t)
	_, _, err := f.planSync(listExportRows(repeatRow(4, "large-%d")...)...)
	f.requireSuccess(err)
	_, _, err = f.planSync(listExportRows(repeatRow(5, "large-%d")...)...)
	f.requireText(err, "The export retires 5 of 272 meters. Check")
	_, _, err = f.planSync(append(listExportRows(repeatRow(7, "third-%d")...), repeatRow(7, "third-%d,large")...)...)
	f.requireText(err, `such as "third" with 7 of 60`)
}

func TestUnregisteredMeterDelaysOnlyItsNeighborhood(t *testing.T) {
	f := newMoveFixture(t)
	f.enableCheck(filepath.Join(f.authorityPath, "archive"))
	plan, _, err := f.planSync(append(listExportRows("third-1"), "fake,large,"+deriveKey("fake").Public().String())...)
	f.applyProposal(f.getProposal(plan, err))
	f.requireText(plan.Warnings, "no manufacturer has registered")
	f.requireMembers("third", 59)
}

func TestSyncRefusesAFileOfChanges(t *testing.T) {
	f := newEmptyFixture(t)
	_, err := inventory.ReadExport(f.writeFile("action,meter,neighborhood\nretire,a,n\n"), "")
	f.requireText(err, "pass it to fogsum roster change")
	_, err = inventory.ReadExport(f.writeFile("meter\na\n"), "")
	f.requireText(err, "has no column neighborhood")
}

func TestDoubtfulFeedersNeedConfirmation(t *testing.T) {
	f := newEmptyFixture(t)
	f.fleet.AskConfirmation = errors.New
	_, err := f.planChanges("add,a,elm,,01,s0", "add,b,oak,,01,s1")
	f.requireText(err, `feeder "01" is at substation "s0" in neighborhood "elm", and at "s1" in "oak"`)
	f.applyProposal(f.proposeChanges("add,a,elm,,01,s0", "add,b,oak,,01,s0"), "size:elm", "size:oak")
	_, err = f.planChanges("add,c,ash,,01,s1")
	f.requireText(err, `feeder "01" is at substation "s0"`)
	_, err = f.planChanges("add,c,ash,,02,s1")
	f.requireText(err, `on the feeders ["02"], so this creates them`)
}

func TestRowsMayHaveAFormerFeederName(t *testing.T) {
	f := newEmptyFixture(t)
	f.fleet.AskConfirmation = errors.New
	f.applyProposal(f.proposeChanges("add,a,elm,,east,s0"), "size:elm")
	f.fleet.Feeders = site.IndexFeeders([]*rpc.Feeder{{Names: []string{"01", "east"}}})
	_, err := f.planChanges("add,b,elm,,01,s0", "add,c,oak,,01,s0", "add,d,oak,,east,s0")
	f.requireSuccess(err)
	_, err = f.planChanges("add,c,ash,,01,s1")
	f.requireText(err, `feeder "east" is at substation "s0"`)
}
