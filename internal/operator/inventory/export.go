package inventory

import (
	"cmp"
	"fmt"
	"strings"

	"fogsum.example/fogsum/internal/platform/table"
)

// MalformedRow is a row whose cells cannot be assigned to the columns.
type MalformedRow struct {
	// Problem names the file and the row.
	Problem error
	// Cells is nil if they are unknown. The row may then stand for any meters.
	Cells []string
}

// ReadExport reads a list of every meter in service, as ReadChanges does. A row needs no key, and an invalid one has a
// Problem instead of failing the file. Equal rows count once.
func ReadExport(path, keysPath string) (*ChangeFile, error) {
	file := &ChangeFile{Path: path}
	var headerErr error
	format := changeFormat
	format.HandleMalformedRow = func(err error, cells []string) {
		for index, cell := range cells {
			cells[index] = table.NormalizeID(cell)
		}
		file.MalformedRows = append(file.MalformedRows, MalformedRow{err, cells})
	}
	err := readParsedRows(path, format, parseChange, func(row table.Row, change Change) error {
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
	if file.count == 0 && len(file.MalformedRows) > 0 {
		return nil, file.MalformedRows[0].Problem
	} else if err = cmp.Or(headerErr, file.checkPrecision(), err); err != nil {
		return nil, err
	} else if err := file.joinKeys(keysPath); err != nil {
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
		first.Labels.Phase = mergePhases(first.Labels.Phase, change.Labels.Phase)
		first.Labels.TariffClass = f.mergeTariffClasses(index, first, change)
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

// mergeTariffClasses returns the class of the meter of first, which has index, and also has the row later. Two classes
// give none, whatever the order of the rows, so the meter keeps its label.
func (f *ChangeFile) mergeTariffClasses(index int, first, later Change) string {
	class := cmp.Or(first.Labels.TariffClass, later.Labels.TariffClass)
	if other := later.Labels.TariffClass; other != "" && !strings.EqualFold(class, other) {
		f.hasTariffConflict[index] = true
		f.LabelConflicts = append(f.LabelConflicts, fmt.Sprintf("%s rows %d and %d: meter %q has tariff_class "+
			"%.40q and %.40q, so both are ignored", f.Path, first.RowNumber, later.RowNumber, first.Meter,
			class, other))
	}
	if f.hasTariffConflict[index] {
		return ""
	}
	return class
}
