package inventory

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var keyReplacer = strings.NewReplacer("KEY0", strings.Repeat("00", 32), "KEY1", strings.Repeat("1a", 32), "KEY2",
	strings.Repeat("2B", 32))

func writeCSV(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input.csv")
	if err := os.WriteFile(path, []byte(keyReplacer.Replace(content)), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func checkError(t *testing.T, input string, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("%.60q gives error %v, expected %q", input, err, expected)
	}
}

func TestReadChangesJoinsKeys(t *testing.T) {
	file, err := ReadChanges(
		writeCSV(t, "Work orders\n\nAction;Meter ID;Old meter;Neighbourhood;Public "+
			"Key\nSwap;007;006;;\nADD;008;;Alte\u00a0 Mu\u0308hle;KEY2\n"),
		writeCSV(t, "meter,public_key\n007,KEY1\nmeter,public_key\n008,KEY2\n"))
	if err != nil {
		t.Fatal(err)
	}
	swap, add := file.Get(0), file.Get(1)
	if swap.Action != ActionSwap || swap.Meter != "007" || swap.Replaces != "006" || swap.Key[0] != 0x1a ||
		swap.RowNumber != 4 {
		t.Errorf("the first change is %+v", swap)
	}
	if add.Action != ActionAdd || add.Key[0] != 0x2b || add.Site.Neighborhood != "Alte Mühle" {
		t.Errorf("the second change is %+v", add)
	}
}

func TestReadChangesNamesRowAndCause(t *testing.T) {
	keysPath := writeCSV(t, "meter,public_key\nlisted,KEY1\n")
	for rows, expected := range map[string]string{
		"":                       "has no rows",
		"delete,m":               `row 2: action is "delete"`,
		",m,KEY1,n":              `row 2: action is ""`,
		"add,,KEY1,n":            "row 2: meter is missing",
		"add,m,KEY1":             "row 2: neighborhood is missing",
		"add,m,,n":               `row 2: meter "m" has no public_key`,
		"add,m,1a2b,n":           "expected 64 hexadecimal digits",
		"add,m,KEY0,n":           "low order",
		"add,listed,KEY2,n":      "in the keys file",
		"add,1.23457E+11,KEY1,n": "a spreadsheet has rounded",
		"add,m,KEY1,n,old":       "instead of swap",
		"retire,a\nswap,m,KEY1":  "row 3: replaces is missing",
		"retire,m\x1b[2K":        "not printable",

		strings.Repeat("move,m\n", 25): "and 5 more errors",
	} {
		_, err := ReadChanges(writeCSV(t, "action,meter,public_key,neighborhood,replaces\n"+rows), keysPath)
		checkError(t, rows, err, expected)
	}
}

func TestReadSubstations(t *testing.T) {
	nodes, err := ReadSubstations(writeCSV(t,
		"meter,substation,IP address\n1,a,192.0.2.1\n2,b,[2001:db8::1]:9000\n3,a,192.0.2.1\n"))
	if err != nil || len(nodes) != 2 || nodes[0].RPCAddress != "192.0.2.1:7400" || nodes[1].Node != 1 ||
		nodes[1].FailureDomain != "b" || nodes[1].MetricsAddress != "[2001:db8::1]:9001" {
		t.Errorf("nodes are %+v with error %v", nodes, err)
	}
	for row, expected := range map[string]string{
		"a,192.0.2.2,x":      `row 3: substation "a" has another ip_address or failure_domain in row 2`,
		"b,192.0.2.1:7401,x": `row 3: 192.0.2.1:7401 is in use by substation "a" in row 2`,
		"b,fog.example,x":    `row 3: ip_address is "fog.example"`,
		"b,0.0.0.0,x":        `row 3: ip_address is "0.0.0.0"`,
		"b,192.0.2.2":        "row 3: failure_domain is missing",
	} {
		_, err := ReadSubstations(writeCSV(t, "substation,ip_address,failure_domain\na,192.0.2.1,x\n"+row))
		checkError(t, row, err, expected)
	}
}

func TestReadChangesNamesAbsentActionColumn(t *testing.T) {
	const input = "notes,meter\nretire,m\n"
	_, err := ReadChanges(writeCSV(t, input), "")
	checkError(t, input, err, "without an action column")
}
