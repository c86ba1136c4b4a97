package table

import (
	"strings"
	"testing"
)

func TestCellOfTwoLinesIsNotTakenForJoinedRows(t *testing.T) {
	format := Format{Columns: testColumns, Ignored: AnyHeader}
	for rows, isJoined := range map[string]bool{
		"a,1,\"Flat 2\n12 Elm Street\",CB7 4AA,Ely":       false,
		"a,1,\"Flat 2,B\n12 Elm Street\",CB7 4AA,Ely":     false,
		"a,1,\"Elm,CB7 4AA,Ely\nb,2,rear\",CB7 4AB,Ely":   true,
		"a,1,Elm,CB7 4AA,\"Ely\nb,2,rear\",CB7 4AB,Ely":   true,
		"a,1,\"Elm,CB7 4AA,Ely\nb,2,rear,CB7 4AB,Soham\"": true,
	} {
		text := testColumns[0].Name + "," + testColumns[1].Name + ",address,postcode,city\n" + rows + "\n"
		err := format.Read("input.csv", strings.NewReader(text), func(Row) error { return nil })
		if (err != nil) != isJoined || isJoined && !strings.Contains(err.Error(), "join these rows") {
			t.Errorf("%q gives the error %v, expected joined rows: %t", rows, err, isJoined)
		}
	}
}
