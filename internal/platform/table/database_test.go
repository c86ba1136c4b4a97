package table

import (
	"strings"
	"testing"
)

func countExportRows(rows string) (rowCount int, err error) {
	format := Format{Columns: testColumns, Ignored: AnyHeader, IsDatabaseExport: true}
	text := testColumns[0].Name + "," + testColumns[1].Name + ",note\n" + rows + "\n"
	err = format.Read("input.csv", strings.NewReader(text), func(Row) error { rowCount++; return nil })
	return rowCount, err
}

func TestFooterOfDatabaseClientIsNoRow(t *testing.T) {
	for line, expected := range map[string]int{
		"Completion time: 2027-01-10T10:00:00.1+00:00": 1, "(220 row(s) affected)": 1, "220 record(s) selected.": 1,
		"Total: 220": 1, "+---+----+": 1, "220 rows in set (0.00 sec)": 1, "(220 Zeilen betroffen)": 1, "(1 row)": 1,
		"Elapsed: 00:00:00.02": 1, "---,---,---": 1, "NULL,NULL,NULL": 1,
		"elm-2": 2, "12 Rowan Street": 2, "SN: 12,2": 2, "SN: 12;2": 2, "b;2;Mill Lane": 2,
	} {
		if rowCount, err := countExportRows("a,1,x\n" + line); err != nil || rowCount != expected {
			t.Errorf("%q gives %d rows and the error %v, expected %d rows", line, rowCount, err, expected)
		}
	}
}

func TestSurplusNullIsNoTrailingSeparator(t *testing.T) {
	if _, err := countExportRows("a,Mill Lane, rear,NULL"); err == nil || !strings.Contains(err.Error(), "4 fields") {
		t.Errorf("the error is %v, expected one about 4 fields", err)
	}
}
