package inventory

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestMeterIDsThatASpreadsheetAlteredAreRefused(t *testing.T) {
	for ids, isAltered := range map[string]bool{
		"8.71687120017124E+017": true, "8,7e+17": true, "1.00E-05": true, "#N/A": true, "#####": true,
		"871687120017124000 871687120024123000": true, "871687120017124000 871687120024123001": false,
		"871687120017124000": false, "1E5 E+1 #7 1E-05 007": false,
	} {
		path := filepath.Join(t.TempDir(), "changes.csv")
		content := "Action;Meter Number\nretire;" + strings.ReplaceAll(ids, " ", "\nretire;")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadChanges(path, ""); (err != nil) != isAltered ||
			isAltered && !strings.Contains(err.Error(), "row 2: meter is") {
			t.Errorf("%s: error is %v, expected a refusal: %t", ids, err, isAltered)
		}
	}
}

func TestUnknownIDIsTracedToItsOriginal(t *testing.T) {
	altered := NewAlteredIDs(slices.Values([]string{"0042", "7.30", "4.5", "12345", "1-2", "MAR3", "12E3", "elm"}))
	for id, original := range map[string]string{
		"42": "0042", "42.0": "0042", "7,3": "7.30", "12,345": "12345", "2-Jan": "1-2", "01/02/2027": "1-2",
		"3-Mar": "MAR3", "12000": "12E3", "042": "", "4.50": "", "2-1": "", "43": "", "oak": "",
	} {
		err := altered.CheckID("neighborhood", id)
		if (err == nil) != (original == "") ||
			err != nil && !strings.Contains(err.Error(), fmt.Sprintf("of %q", original)) {
			t.Errorf("%s: error is %v, expected the original %q", id, err, original)
		}
	}
}
