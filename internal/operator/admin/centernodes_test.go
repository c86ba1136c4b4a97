package admin

import (
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestCheckCenterRemoval(t *testing.T) {
	const ready, notReady, down = centerStateReady, centerStateNotReady, "unreachable"
	for name, test := range map[string]struct {
		// Nodes 0 to 2 are voters, and the others are learners.
		states                    []string
		node                      uint32
		expectsWait, expectsError bool
	}{
		"healthy voter":       {[]string{ready, ready, ready}, 1, false, false},
		"unreachable voter":   {[]string{ready, ready, down}, 2, false, false},
		"voter of the quorum": {[]string{ready, ready, down}, 1, false, true},
		"stale voter remains": {[]string{ready, ready, "stale"}, 1, false, true},
		"voter catches up":    {[]string{ready, ready, notReady}, 1, true, false},
		"unstarted successor": {[]string{ready, ready, ready, down}, 1, true, false},
		"one of two learners": {[]string{ready, ready, ready, down, down}, 3, false, false},
	} {
		var members []*rpc.CenterNode
		for node := range uint32(len(test.states)) {
			members = append(members, &rpc.CenterNode{Node: node, Voter: node < 3})
		}
		condition, err := checkCenterRemoval(members, test.states, test.node)
		if (condition != "") != test.expectsWait || (err != nil) != test.expectsError {
			t.Errorf("%s: the unmet condition is %q, and the error is %v", name, condition, err)
		}
	}
}

func TestFindUninformedFogNodes(t *testing.T) {
	nodes := newRing(4).FogNodes
	nodes[0].LastContactUnixMs, nodes[1].LastContactUnixMs, nodes[2].Silent, nodes[3].Incarnation = 101, 100, true, 0
	if running, down := findUninformedFogNodes(nodes, 100); !slices.Equal(running, []uint32{1}) ||
		!slices.Equal(down, []uint32{2}) {
		t.Errorf("%v run and %v are down, expected [1] and [2]", running, down)
	}
}

func TestOutdatedDirectoryIsRefused(t *testing.T) {
	directory := &provision.Directory{Path: "copy"}
	directory.Centers = []provision.CenterNode{{Node: 0}, {Node: 1}, {Node: 2}}
	if err := checkDirectoryHasMembers(directory, []*rpc.CenterNode{{Node: 0}, {Node: 2}}); err != nil {
		t.Errorf("a directory with every member has the error %v", err)
	}
	err := checkDirectoryHasMembers(directory, []*rpc.CenterNode{{Node: 0}, {Node: 3}})
	if err == nil || !strings.Contains(err.Error(), "center-3, which copy lacks") {
		t.Errorf("the error is %v, expected one that names center-3", err)
	}
}

func TestNewCenterNodeCannotTakeTheAddressOfAVoter(t *testing.T) {
	members := []*rpc.CenterNode{
		{Node: 1, RpcAddress: "192.0.2.1:7500", Voter: true}, {Node: 3, RpcAddress: "192.0.2.3:7500"},
	}
	for address, isRefused := range map[string]bool{
		"192.0.2.1:7500": true, "west=192.0.2.1:7500": true, "192.0.2.3:7500": false, "192.0.2.4:7500": false,
	} {
		if err := checkAddressUnused(members, address); (err != nil) != isRefused {
			t.Errorf("%s has the error %v, expected a refusal: %t", address, err, isRefused)
		}
	}
}

func TestOutdatedDirectoryIsRefusedAlsoIfItsNextFogNumberWasDrained(t *testing.T) {
	topology, directory := newRing(5), &provision.Directory{Path: "copy"}
	topology.FogNodes = slices.Delete(topology.FogNodes, 3, 4)
	if err := topology.checkNumbersUnused(directory, 5); err != nil {
		t.Errorf("the current directory has the error %v", err)
	}
	if err := topology.checkNumbersUnused(directory, 3); err == nil || !strings.Contains(err.Error(), "fog-4") {
		t.Errorf("the error is %v, expected one that names fog-4", err)
	}
}
