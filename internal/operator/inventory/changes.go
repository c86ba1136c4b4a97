package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// Action is what a row does with its meter.
type Action string

// The values of the action column. A file without that column adds every meter.
const (
	ActionAdd    Action = "add"
	ActionRetire Action = "retire"
	ActionSwap   Action = "swap"
	ActionMove   Action = "move"
	// ActionLabel changes only the phase or the tariff class.
	ActionLabel Action = "label"
)

// Site says where a meter is. Only a new neighborhood needs all three fields.
type Site struct {
	Neighborhood, Feeder, Substation string
}

// Change is one row of a meters file.
type Change struct {
	RowNumber int
	Action    Action
	Meter     string
	// Key is set for ActionAdd and ActionSwap.
	Key keys.Public
	// Replaces is the meter that ActionSwap retires.
	Replaces string
	Site     Site
	Labels   Labels
	// Problem is why ReadExport sets the row aside, or nil.
	Problem error
}

// ReadChanges reads a meters file. A row without a public key takes it from the
// file at keysPath, which has the columns meter and public_key, and may be "". The labels are as written
// until ChangeFile.NormalizeLabels.
func ReadChanges(path, keysPath string) (*ChangeFile, error) {
	file, remark := &ChangeFile{Path: path}, ""
	err := readParsedRows(path, changeFormat, parseChange, func(row table.Row, change Change) error {
		if file.Append(change); change.Problem != nil && !row.Has("action") && !row.Has("neighborhood") {
			remark = "; without an action column, every row adds a meter"
		}
		return nil
	})
	if err := cmp.Or(file.checkPrecision(), err, file.joinKeys(keysPath)); err != nil {
		return nil, err
	}
	var rowErrors ErrorList
	for _, change := range file.All() {
		if change.Problem == nil && change.Action.needsKey() && change.Key == (keys.Public{}) {
			change.Problem = fmt.Errorf("meter %q has no public_key", change.Meter)
		}
		if change.Problem != nil {
			rowErrors.Add(fmt.Errorf("%s row %d: %w%s", path, change.RowNumber, change.Problem, remark))
		}
	}
	if err := rowErrors.Join(); err != nil {
		return nil, err
	}
	return file, nil
}

func (a Action) needsKey() bool { return a == ActionAdd || a == ActionSwap }

// joinKeys gives the rows their keys from the file at path. A row that has another gets a Problem. The file may list
// a whole fleet, so nothing is kept of the other meters.
func (f *ChangeFile) joinKeys(path string) error {
	if path == "" {
		return nil
	}
	isJoined := make([]bool, f.count)
	return readParsedRows(path, keyFormat, func(row table.Row) (listed Change) {
		listed.Meter = getID(row, "meter")
		if listed.Key, listed.Problem = parseKey(row); listed.Problem == nil && listed.Key == (keys.Public{}) {
			listed.Problem = fmt.Errorf("meter %q has no public_key", listed.Meter)
		}
		listed.Problem = cmp.Or(checkID("meter", listed.Meter), listed.Problem)
		return listed
	}, func(_ table.Row, listed Change) error {
		first, _ := f.FindMeter(listed.Meter)
		if first < 0 || listed.Problem != nil {
			return listed.Problem
		}
		for _, index := range append([]int{first}, f.laterRows[first]...) {
			switch row := f.getRow(index); {
			case !f.shared[row.sharedIndex].action.needsKey() || f.problems[index] != nil:
			case row.key == keys.Public{} || row.key == listed.Key:
				row.key, isJoined[index] = listed.Key, true
			case isJoined[index]:
				return describeKeyConflict(listed.Meter, listed.Key, row.key)
			default:
				f.problems[index] = describeKeyConflict(listed.Meter, row.key, listed.Key)
			}
		}
		return nil
	})
}

func describeKeyConflict(id string, key, listedKey keys.Public) error {
	return fmt.Errorf("meter %q has public_key %s here and %s in the keys file", id, key, listedKey)
}

// parseChange sets Problem if the row is invalid. Key is zero if it has none.
func parseChange(row table.Row) (change Change) {
	site := Site{getID(row, "neighborhood"), getID(row, "feeder"), getID(row, "substation")}
	change = Change{
		RowNumber: row.Number, Action: ActionAdd, Site: site, Meter: getID(row, "meter"),
		Replaces: getID(row, "replaces"), Labels: Labels{getID(row, "phase"), getID(row, "tariff_class")},
	}
	var err error
	if row.Has("action") {
		change.Action = Action(strings.ToLower(row.Text("action")))
	}
	switch change.Action {
	case ActionAdd, ActionMove:
		err = checkID("neighborhood", site.Neighborhood)
	case ActionSwap:
		err = checkID("replaces", change.Replaces)
	case ActionRetire:
	case ActionLabel:
		if change.Labels == (Labels{}) {
			err = errors.New("phase and tariff_class are both missing")
		}
	default:
		err = fmt.Errorf("action is %q, expected add, retire, swap, move or label", row.Text("action"))
	}
	switch change.Problem = cmp.Or(checkID("meter", change.Meter), checkUnaltered("feeder", site.Feeder), err); {
	case change.Problem != nil:
	case change.Replaces != "" && change.Action != ActionSwap:
		change.Problem = fmt.Errorf("replaces is %q, but action is %s instead of swap", change.Replaces, change.Action)
	case change.Action.needsKey():
		change.Key, change.Problem = parseKey(row)
	}
	return change
}

// parseKey returns zero for an empty cell.
func parseKey(row table.Row) (key keys.Public, err error) {
	text := row.Text("public_key")
	if text == "" {
		return key, nil
	}
	// The authority has verified the manufacturer's copy of an enrollment record.
	var record identity.Record
	if len(text) == 2*identity.RecordSize {
		err = record.UnmarshalText([]byte(text))
		key = record.Key
	} else {
		err = key.UnmarshalText([]byte(text))
	}
	if err != nil {
		return key, err
	}
	return key, roster.ValidateKey(key)
}

func getID(row table.Row, column string) string { return table.NormalizeID(row.Text(column)) }

func checkID(column, id string) error {
	if id == "" {
		return errors.New(column + " is missing")
	}
	if err := roster.ValidateID(id); err != nil {
		return fmt.Errorf("%s %w", column, err)
	}
	return checkUnaltered(column, id)
}
