package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSolarConversionNetsTheChannelsOfTheFirstDay(t *testing.T) {
	source := "Solar home data,,,\nCustomer,Consumption Category,date"
	for interval := range 48 {
		source += "," + dataSets["solar"].getColumnName(interval)
	}
	source += "\n7,GC,28/09/2011" + strings.Repeat(",0.25", 47) + ",2" +
		"\n7,CL,28/09/2011" + strings.Repeat(",0.001", 48) +
		"\n7,GG,28/09/2011" + strings.Repeat(",1.5", 48) +
		"\n7,GC,29/09/2011" + strings.Repeat(",9", 48) + "\n"
	path := filepath.Join(t.TempDir(), "solar.csv")
	if err := os.WriteFile(path, []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	if err := convertFile([]string{"solar", path}, &output); err != nil {
		t.Fatal(err)
	}
	rows := strings.Fields(output.String())
	if len(rows) != 49 || rows[1] != "7,2000-01-01T00:00:00Z,-1249" || rows[48] != "7,2000-01-01T23:30:00Z,501" {
		t.Errorf("converted rows are %q", rows)
	}
}
