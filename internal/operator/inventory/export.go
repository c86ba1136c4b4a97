package inventory

import (
	"cmp"
	"fmt"

	"fogsum.example/fogsum/internal/platform/table"
)

// ReadExport reads a list of every meter in service, as ReadChanges does. A row needs no key, and an invalid one has a
// Problem instead of failing the file. Equal rows count once.
func ReadExport(path, keysPath string) (*ChangeFile, error) {
	file := &ChangeFile{Path: path}
	var headerErr error
	err := readParsedRows(path, changeFormat, parseChange, func(row table.Row, change Change) error {
		switch {
		case file.count > 0:
		case row.Has("action") || row.Has("replaces"):
			headerErr = fmt.Errorf("%s has the column action or replaces, so it lists changes and not every meter; "+
				"pass it to fogsum roster change", path)
		case !row.Has("neighborhood"):
			headerErr = fmt.Errorf("%s has no column neighborhood", path)
		}
		file.appendExported(change)
		return nil
	})
	if err = cmp.Or(headerErr, file.checkPrecision(), err); err != nil {
		return nil, err
	} else if err := cmp.Or(file.joinKeys(keysPath), file.normalizeLabels()); err != nil {
		return nil, err
	}
	return file, nil
}

// appendExported merges change into an earlier row of its meter if the two agree, and otherwise sets both aside.
func (f *ChangeFile) appendExported(change Change) {
	index, _ := f.FindMeter(change.Meter)
	if index < 0 || change.Meter == "" {
		f.Append(change)
		return
	}
	first := f.Get(index)
	if key := cmp.Or(first.Key, change.Key); first.Site == change.Site && cmp.Or(change.Key, key) == key {
		first.Labels.mergeRepeated(change.Labels)
		row := f.getRow(index)
		row.key, row.sharedIndex = key, f.internValues(sharedValues{first.Action, first.Site, first.Labels})
		if problem := cmp.Or(first.Problem, change.Problem); problem != nil {
			f.problems[index] = problem
		}
		return
	}
	describe := func(rowNumber int) error {
		return fmt.Errorf("meter %q has other values in row %d", change.Meter, rowNumber)
	}
	f.problems[index], change.Problem = cmp.Or(first.Problem, describe(change.RowNumber)), describe(first.RowNumber)
	f.Append(change)
}
