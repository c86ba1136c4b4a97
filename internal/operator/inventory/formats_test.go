package inventory

import "testing"

func TestColumnThatCouldChangeARowIsNamed(t *testing.T) {
	readSubstations := func(path string) error { _, err := ReadSubstations(path); return err }
	readChanges := func(path string) error { _, err := ReadChanges(path, ""); return err }
	readKeyFile := func(path string) error { return new(ChangeFile).joinKeys(path) }
	for _, test := range []struct {
		read              func(path string) error
		content, expected string
	}{
		{readSubstations, "substation,ip,rate,behind_nat\na,192.0.2.1,50,TRUE", `unknown column "rate"`},
		{readSubstations, "substation,ip,cutoff_s\na,192.0.2.1,70", "fogsum mesh set"},
		{readSubstations, "substation,ip,port,ring\na,192.0.2.1,9000,1", `unknown column "port", "ring"`},
		{readSubstations, "substation,ip,action\na,192.0.2.1,remove", `action is "remove"`},
		{readChanges, "meter,public_key,neighborhood,Status\nm,KEY1,n,removed", `unknown column "Status"`},
		{readChanges, "operation,meter,public_key,neighborhood\nretire,m,KEY1,n", `unknown column "operation"`},
		{readChanges, "action,meter,effective date\nretire,m,2030-01-01", `unknown column "effective date"`},
		{readKeyFile, "meter,public_key,revoked\nm,KEY1,yes", `unknown column "revoked"`},
		{CheckNoSubstationSettings, "meter,NAT\nm,yes", `column "NAT" has no effect`},
	} {
		checkError(t, test.content, test.read(writeCSV(t, test.content)), test.expected)
	}
}

func TestOneFileServesEveryFormatWithDescriptiveColumns(t *testing.T) {
	path := writeCSV(t, "Meter ID,Serial No.,public_key,neighborhood,feeder,Feeder Name,substation,ip_address,nat,"+
		"Street,Post code,Customer ID,Notes 2,rate_kbps\nm,1,KEY1,n,f,First,s,192.0.2.1,yes,Elm,1234,c,x,\n")
	nodes, err := ReadSubstations(path)
	if err != nil || len(nodes) != 1 || !nodes[0].Radio.HasNAT {
		t.Errorf("nodes are %+v with error %v, expected one behind a NAT", nodes, err)
	}
	file, err := ReadChanges(path, path)
	if err != nil || file.Get(0).Meter != "m" || file.Get(0).Site != (Site{"n", "f", "s"}) {
		t.Errorf("changes are %+v with error %v", file, err)
	}
}
