package admin

import (
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestMissingQuorumNamesTheVoterForWhichAColdStartWaits(t *testing.T) {
	for connectedCount, expected := range map[uint32]string{
		1: "start its nodes", 2: "wait for " + newCenterIdentity(2).String() + ", which", 3: "start its nodes",
	} {
		status := &rpc.GetStatusResponse{CenterNodes: []*rpc.CenterNode{{Node: 3}}}
		for node := range uint32(3) {
			status.CenterNodes = append(status.CenterNodes,
				&rpc.CenterNode{Node: node, Voter: true, Connected: node < connectedCount})
		}
		if description := DescribeMissingQuorum(status); !strings.Contains(description, expected) {
			t.Errorf("with %d connected voters, the description is %q, expected %q", connectedCount, description,
				expected)
		}
	}
}
