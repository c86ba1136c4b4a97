package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// convertSolar converts rows, below a header that ends with extraHeaders.
func convertSolar(t *testing.T, extraHeaders string, rows ...string) ([]string, error) {
	source := "Solar home data,,,\nCustomer,Consumption Category,date"
	for interval := range 48 {
		source += "," + dataSets["solar"].getColumnName(interval)
	}
	path := filepath.Join(t.TempDir(), "solar.csv")
	if err := os.WriteFile(path, []byte(source+extraHeaders+"\n"+strings.Join(rows, "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	err := convertFile([]string{"solar", path}, &output)
	return strings.Fields(output.String()), err
}

func TestSolarConversionNetsTheChannelsOfTheFirstDay(t *testing.T) {
	rows, err := convertSolar(t, ",Postcode",
		"7,GC,28/09/2011"+strings.Repeat(",0.25", 47)+",2,2076",
		"7,CL,28/09/2011"+strings.Repeat(",0.001", 48),
		"7,gg,28/09/2011"+strings.Repeat(",1.5", 48),
		"7,GC,29/09/2011"+strings.Repeat(",9", 48))
	if len(rows) != 49 || rows[1] != "7,2000-01-01T00:00:00Z,-1249" || rows[48] != "7,2000-01-01T23:30:00Z,501" {
		t.Errorf("converted rows are %q with the error %v", rows, err)
	}
}

func TestRowWithAnUnknownMeaningIsRefused(t *testing.T) {
	values := ",28/09/2011" + strings.Repeat(",1", 48)
	for expected, rows := range map[string][]string{
		`unknown column "Unit"`:        {"7,GC" + values + ",Wh"},
		`Consumption Category is "PV"`: {"7,PV" + values},
		"repeats an earlier row":       {"7,GC" + values, "7,GC" + values},
		"Customer is empty":            {",GC" + values},
	} {
		if _, err := convertSolar(t, ",Unit", rows...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
