package inventory

import (
	"net/netip"
	"testing"

	"fogsum.example/fogsum/internal/operator/provision"
)

const meshHeader = "substation;ip_address;failure_domain;meter_address;metrics_address;Behind NAT\n"

func TestReadSubstationsSeparatesAddressesAndReadsNAT(t *testing.T) {
	nodes, err := ReadSubstations(writeCSV(t, meshHeader+
		"north;192.0.2.1;a;2001:db8::1\n"+
		"south;192.0.2.2:8000;b;;127.0.0.1;TRUE\n"))
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range []provision.FogNode{
		{
			Name: "north", FailureDomain: "a", MeterAddress: netip.MustParseAddrPort("[2001:db8::1]:7400"),
			RPCAddress: "192.0.2.1:7400", MetricsAddress: "192.0.2.1:7401",
		},
		{
			Node: 1, Name: "south", FailureDomain: "b", MeterAddress: netip.MustParseAddrPort("192.0.2.2:8000"),
			RPCAddress: "192.0.2.2:8000", MetricsAddress: "127.0.0.1:8001", Radio: provision.Radio{HasNAT: true},
		},
	} {
		if nodes[index] != expected {
			t.Errorf("node %d is %+v, expected %+v", index, nodes[index], expected)
		}
	}
}

func TestReadSubstationsRejectsInvalidMeshColumns(t *testing.T) {
	for cells, expected := range map[string]string{
		"fog.example":                `row 2: the meter address is "fog.example"`,
		";192.0.2.1:7400":            "row 2: the metrics address 192.0.2.1:7400 is also",
		";;maybe":                    `row 2: nat is "maybe"`,
		"::1\nsouth;192.0.2.2;b;::1": `row 3: UDP [::1]:7400 is in use by substation "north"`,
	} {
		_, err := ReadSubstations(writeCSV(t, meshHeader+"north;192.0.2.1;a;"+cells+"\n"))
		checkError(t, cells, err, expected)
	}
}
