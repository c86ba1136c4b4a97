package provision_test

import (
	"fmt"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/operator/provision"
)

func TestCenterLayoutMustOutlastTheLossOfAnySite(t *testing.T) {
	for prefixes, expected := range map[string]string{
		",,":                "",
		"a=,a=,a=":          "",
		"a=,b=,c=":          "",
		"a=,a=,b=,b=,c=":    "",
		"a=,a=,b=,b=,c=,c=": "",
		"a=,a=,a=,b=,b=,b=": "site a has 3 of the 6",
		"a=,b=,c=,c=":       "site c has 2 of the 4",
		"a=,A=,b=":          "site a has 2 of the 3",
		"a=,b=,":            "only one of the center nodes host-0:7410 and host-2:7410 has a site",
		"=,b=,c=":           `the site of "=host-0"`,
	} {
		addresses := strings.Split(prefixes, ",")
		for index := range addresses {
			addresses[index] += fmt.Sprint("host-", index)
		}
		_, err := provision.NewCenterNodes(len(addresses), addresses)
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%v gives the error %v, expected %q", addresses, err, expected)
		}
	}
}
