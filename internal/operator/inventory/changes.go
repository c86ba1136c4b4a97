package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unique"

	"golang.org/x/text/unicode/norm"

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
	Site     unique.Handle[Site]
	Labels   Labels
	// Problem is why ReadExport sets the row aside, or nil.
	Problem error
}

// ChangeFile is the content of a meters file.
type ChangeFile struct {
	Path    string
	Changes []Change
	// LabelWarning describes the labels that are invalid, and is "" if there are none.
	LabelWarning string
}

// ReadChanges reads a meters file. A row without a public key takes it from the
// file at keysPath, which has the columns meter and public_key, and may be "".
func ReadChanges(path, keysPath string) (*ChangeFile, error) {
	keyByMeter, err := readKeys(keysPath)
	if err != nil {
		return nil, err
	}
	file := &ChangeFile{Path: path}
	err = readRows(path, changeFormat, func(row table.Row) error {
		change, err := parseChange(row, keyByMeter)
		file.Changes = append(file.Changes, change)
		if err != nil && !row.Has("action") && !row.Has("neighborhood") {
			return fmt.Errorf("%w; without an action column, every row adds a meter", err)
		}
		return err
	})
	if err = cmp.Or(file.checkPrecision(), err, file.normalizeLabels()); err != nil {
		return nil, err
	}
	return file, nil
}

func readKeys(path string) (map[string]keys.Public, error) {
	keyByMeter := map[string]keys.Public{}
	if path == "" {
		return keyByMeter, nil
	}
	return keyByMeter, readRows(path, keyFormat, func(row table.Row) error {
		key, err := parseKey(row, keyByMeter)
		if err == nil {
			keyByMeter[strings.Clone(getID(row, "meter"))] = key
		}
		return cmp.Or(checkID("meter", getID(row, "meter")), err)
	})
}

func parseChange(row table.Row, keyByMeter map[string]keys.Public) (change Change, err error) {
	// A field that is not cloned or interned would keep its whole line in memory.
	site := Site{getID(row, "neighborhood"), getID(row, "feeder"), getID(row, "substation")}
	change = Change{
		RowNumber: row.Number, Action: ActionAdd, Site: unique.Make(site), Labels: readLabels(row),
		Meter: strings.Clone(getID(row, "meter")), Replaces: strings.Clone(getID(row, "replaces")),
	}
	if row.Has("action") {
		change.Action = Action(strings.Clone(strings.ToLower(row.Text("action"))))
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
	if err = cmp.Or(checkID("meter", change.Meter), checkUnaltered("feeder", site.Feeder), err); err != nil {
		return change, err
	}
	if change.Replaces != "" && change.Action != ActionSwap {
		return change, fmt.Errorf("replaces is %q, but action is %s instead of swap", change.Replaces, change.Action)
	}
	if change.Action == ActionAdd || change.Action == ActionSwap {
		change.Key, err = parseKey(row, keyByMeter)
	}
	return change, err
}

// parseKey returns the row's key or else its meter's entry in keyByMeter, and
// fails if the two differ.
func parseKey(row table.Row, keyByMeter map[string]keys.Public) (key keys.Public, err error) {
	listedKey, isListed := keyByMeter[getID(row, "meter")]
	text := row.Text("public_key")
	if text == "" && isListed {
		return listedKey, nil
	} else if text == "" {
		return key, missingKeyError(getID(row, "meter"))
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
	if isListed && key != listedKey {
		return key, fmt.Errorf("meter %q has public_key %s here and %s in the keys file",
			getID(row, "meter"), key, listedKey)
	}
	return key, roster.ValidateKey(key)
}

// getID returns the value of column in one form for all that look the same: with
// composed accents and single ordinary spaces.
func getID(row table.Row, column string) string {
	id := norm.NFC.String(row.Text(column))
	isSpace := func(character rune) bool {
		return character == ' ' || character > unicode.MaxASCII && unicode.IsSpace(character)
	}
	if strings.ContainsFunc(id, isSpace) {
		return strings.Join(strings.FieldsFunc(id, isSpace), " ")
	}
	return id
}

func checkID(column, id string) error {
	if id == "" {
		return errors.New(column + " is missing")
	}
	if err := roster.ValidateID(id); err != nil {
		return fmt.Errorf("%s %w", column, err)
	}
	return checkUnaltered(column, id)
}
