package inventory

import (
	"fmt"
	"strings"
	"testing"
)

func TestLargeExportKeepsEveryRowInOrder(t *testing.T) {
	const rowCount = 2*blockRowCount + 1
	var text strings.Builder
	text.WriteString("meter,neighborhood\n")
	for index := range rowCount {
		fmt.Fprintf(&text, "m%d,n%d\n", index, index%7)
	}
	text.WriteString("m0,n0\nm1,n6\n")
	file, err := ReadExport(writeCSV(t, text.String()), writeCSV(t, "meter,public_key\nm20000,KEY1\nabsent,KEY2\n"))
	if err != nil || file.Count() != rowCount+1 {
		t.Fatalf("the error is %v, expected %d rows", err, rowCount+1)
	}
	for index := range rowCount {
		id := fmt.Sprint("m", index)
		found, isRepeated := file.FindMeter(id)
		if row := file.Get(index); found != index || row.Meter != id || row.RowNumber != index+2 ||
			row.Site.Neighborhood != fmt.Sprint("n", index%7) || (row.Key[0] != 0) != (index == 20000) ||
			isRepeated != (index == 1) || (row.Problem != nil) != isRepeated {
			t.Fatalf("meter %s is at index %d, and the row with index %d is %+v", id, found, index, row)
		}
	}
	if index, _ := file.FindMeter("absent"); index != -1 {
		t.Errorf("a meter without a row has index %d", index)
	}
}
