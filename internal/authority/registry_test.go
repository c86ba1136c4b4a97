package authority_test

import (
	"fmt"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/authority"
)

func TestRegisterRefusesAColumnThatCouldChangeWhatARowMeans(t *testing.T) {
	f := newFixture(t)
	record := makeRecord(deriveKey("add", "new"), f.fleet.Deployment.Root.ComputeID())
	registerFile := func(headers, values string) (newCount int, err error) {
		err = f.useAuthority(func(a *authority.Authority) (err error) {
			newCount, err = a.Register(f.writeFile(fmt.Sprintf("public_key,%s\n%s,%s\n", headers, record, values)), "m")
			return err
		})
		return newCount, err
	}
	for header, value := range map[string]string{"Status": "revoked", "action": "retire", "valid_until": "2020-01-01"} {
		if _, err := registerFile(header, value); err == nil || !strings.Contains(err.Error(), header) {
			t.Errorf("error is %v, expected one that names the column %s", err, header)
		}
	}
	newCount, err := registerFile("Meter ID,Serial Number,Model,Production Date,Batch", "m-1,0042,E360,2027-01-08,7")
	if newCount != 1 || err != nil {
		t.Errorf("registered %d meters with the error %v, expected 1", newCount, err)
	}
}
