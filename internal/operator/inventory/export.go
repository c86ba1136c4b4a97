package inventory

import (
	"cmp"
	"fmt"

	"fogsum.example/fogsum/internal/platform/table"
)

// ReadExport reads a list of every meter in service, as ReadChanges does. A row needs no key, and an invalid one has a
// Problem instead of failing the file. Equal rows count once.
func ReadExport(path, keysPath string) (*ChangeFile, error) {
	keyByMeter, err := readKeys(keysPath)
	if err != nil {
		return nil, err
	}
	file, indexByMeter := &ChangeFile{Path: path}, map[string]int{}
	var headerErr error
	err = readRows(path, changeFormat, func(row table.Row) error {
		if row.Has("action") || row.Has("replaces") {
			headerErr = fmt.Errorf("%s has the column action or replaces, so it lists changes and not every meter; "+
				"pass it to fogsum roster change", path)
		} else if !row.Has("neighborhood") {
			headerErr = fmt.Errorf("%s has no column neighborhood", path)
		}
		change, problem := parseChange(row, keyByMeter)
		if _, isKeyMissing := problem.(missingKeyError); !isKeyMissing { //nolint:errorlint // Nothing wraps it.
			change.Problem = problem
		}
		index, isRepeated := indexByMeter[change.Meter]
		if !isRepeated || change.Meter == "" {
			indexByMeter[change.Meter] = len(file.Changes)
		} else if first := &file.Changes[index]; first.Site == change.Site && first.Key == change.Key {
			first.Labels.mergeRepeated(change.Labels)
			return nil
		} else {
			describe := func(rowNumber int) error {
				return fmt.Errorf("meter %q has other values in row %d", change.Meter, rowNumber)
			}
			first.Problem, change.Problem = cmp.Or(first.Problem, describe(change.RowNumber)), describe(first.RowNumber)
		}
		file.Changes = append(file.Changes, change)
		return nil
	})
	if err = cmp.Or(headerErr, file.checkPrecision(), err, file.normalizeLabels()); err != nil {
		return nil, err
	}
	return file, nil
}

// missingKeyError is the ID of a meter that neither its row nor the keys file has a key for.
type missingKeyError string

func (id missingKeyError) Error() string {
	return fmt.Sprintf("meter %q has no public_key", string(id))
}
