package inventory_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/operator/inventory"
)

func readRatingsText(t *testing.T, content string) (text string, err error) {
	path := filepath.Join(t.TempDir(), "ratings.csv")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	ratings, err := inventory.ReadRatings(path, time.FixedZone("", 3600))
	for _, rating := range ratings {
		text += fmt.Sprintf("%s %d %s;", rating.Feeder, rating.Watts, rating.From.UTC().Format("2006-01-02T15"))
	}
	return text, err
}

func TestRatingsAreReadAsSpreadsheetsSaveThem(t *testing.T) {
	const expected = "f1 1250500 2027-05-13T23;f2 0 2027-02-28T23;"
	for _, content := range []string{
		"feeder,rating_kw,from\nf1,1250.5,2027-05-14\nf2,none,2027-03-01\n",
		"\ufeffRatings 2027\r\n\r\nValid from;FEEDER ID;Rating (kW);Notes\r\n14.05.2027;f1;1.250,5;new\r\n;;;\r\n" +
			"01.03.2027;f2;None;\r\n",
		"Substation\tFeeder No\tCapacity [MW]\tEffective date\nnorth\t f1 \t1.2505\t5/14/2027\n" +
			"north\tf2\tnone\t3/1/2027",
		"feeder,kW,date\nf1,\"1,250.5\",14-May-27\nf2,none,1-Mar-27\n",
	} {
		if actual, err := readRatingsText(t, content); actual != expected || err != nil {
			t.Errorf("%q gave %q and %v, expected %q", content, actual, err, expected)
		}
	}
}

func TestAmbiguousRatingIsRefusedWithItsCause(t *testing.T) {
	for content, expectedError := range map[string]string{
		"feeder,rating\nf1,500\n":                              "it has no unit",
		"feeder,Rating (kVA)\nf1,500\n":                        "compared with active power",
		"feeder,amps\nf1,500\n":                                "compared with active power",
		"feeder,rating_kw,until\nf1,5,2028-01-01\n":            `unknown column "until"`,
		"feeder,rating_kw,rating_mw\nf1,500,1\n":               "exactly one of the columns",
		"feeder,rating_kw\nf1,\n":                              "row 2: expected a value",
		"feeder,rating_kw\nf1,0\n":                             "expected from 1 W to 1 GW",
		"feeder,rating_mw\nf1,5000\n":                          "expected from 1 W to 1 GW",
		"feeder;rating_kw\nf1;1,250\n":                         "can mean 1250 or 1.25",
		"feeder,rating_kw,notes\nf1,1,250\n":                   "one number with a comma",
		"feeder,rating_kw,from\nf1,500,01/02/2027\n":           "the date can mean",
		"feeder,rating_kw,from\nf1,500,24.12.68\n":             "can be in 1968 or 2068",
		"feeder,rating_kw,from\nf1,500,1-Mar-67 10:00 +0100\n": "can be in 1967 or 2067",
		"feeder,rating_kw\n,500\n":                             "feeder is missing",
		"feeder,rating_kw\n":                                   "has no rows",
		"feeder,rating_kw\nf1,high\nf2,5\nf3,-5\n":             "row 4",
	} {
		if _, err := readRatingsText(t, content); !strings.Contains(fmt.Sprint(err), expectedError) {
			t.Errorf("%q gave the error %v, expected %q", content, err, expectedError)
		}
	}
}
