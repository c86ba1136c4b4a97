package scenario

import (
	"fmt"
	"strings"
	"testing"
)

func TestReadingsFileUsesOrNamesEveryColumn(t *testing.T) {
	formatFile := func(columns, values string) string {
		return fmt.Sprintf("meter,interval_start,%s\na,2024-05-01 00:00,%s\nb,2024-05-01 00:00,%[2]s", columns, values)
	}
	s := loadValidText(t, fileYAML, formatFile("import_t1_kwh,import_t2_kwh,export_wh,feeder", "0.1,0.05,900,f1"))
	if wh, _ := s.DrawReading(0, 0); wh != -750 {
		t.Errorf("the reading is %d Wh, expected -750", wh)
	}
	for expected, readings := range map[string]string{
		`"export_kwh"`:            formatFile("kwh,export_kwh", "0.1,0.9"),
		`unknown column "unit"`:   formatFile("wh,unit", "2,kWh"),
		`the unit of column "wh"`: formatFile("wh", "0.412"),
	} {
		if _, err := loadText(t, fileYAML, readings); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error for %q is %v, expected %q", readings, err, expected)
		}
	}
}
