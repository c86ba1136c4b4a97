package service_test

import (
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

var outdatedRegistration = &rpc.ExchangeRequest{Version: "v1.0.0"}

func TestFinalizationNamesEveryNodeWithoutSupport(t *testing.T) {
	c := centertest.NewUnfinalizedCenter(centertest.NewSpec(0, 10))
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{FogNodes: centertest.NewFogNodes(7)})) // Node 6 never starts.
	schemetest.Must(c.Exchange(3, outdatedRegistration))
	members := []service.CenterSupport{
		{Node: 0, Latest: clusterversion.V6}, {Node: 1, Latest: clusterversion.V4}, {Node: 2},
		{Node: 3, Latest: clusterversion.V5},
	}
	logLength := len(c.Log)
	err := c.RaiseVersion(t.Context(), c.ProposeCommand, members)
	const expected = "first:\n  center-1 supports only version 4\n  center-2 does not answer\n" +
		"  center-3 supports only version 5\n  fog-3 supports only version 4"
	if err == nil || !strings.HasSuffix(err.Error(), expected) || len(c.Log) != logLength {
		t.Fatalf("the finalization returned %v and proposed %d entries", err, len(c.Log)-logLength)
	}
	c.RegisterNodes(3)
	schemetest.Must(0, c.RaiseVersion(t.Context(), c.ProposeCommand, members[:1]))
	if version := c.Ledger().GetState().GetVersion(); version != clusterversion.V6 {
		t.Errorf("the cluster version is %d after the finalization", version)
	}
}

func TestFogNodeThatIsRolledBackAroundTheFinalizationIsRefused(t *testing.T) {
	c := centertest.NewUnfinalizedCenter(centertest.NewSpec(0, 10))
	delayed := schemetest.Must(c.Prepare(c.Store, 0, outdatedRegistration, c.ReadClock))
	c.FinalizeUpgrade()
	applied := c.CommitEntry(delayed)
	incarnation := schemetest.Must(c.Respond(t.Context(), c.Store, 0, outdatedRegistration, applied)).Incarnation
	for _, request := range []*rpc.ExchangeRequest{{Incarnation: incarnation}, outdatedRegistration} {
		if _, err := c.Exchange(0, request); err == nil || !strings.Contains(err.Error(), "upgrade this node") {
			t.Errorf("%v returned %v, expected a refusal", request, err)
		}
	}
	c.RegisterNodes(0)
	if version := schemetest.Must(c.Exchange(0, c.NewRequest(0, 0, &rpc.GetState{}))).ClusterVersion; version != 6 {
		t.Errorf("the upgraded node learns version %d, expected 6", version)
	}
}

func TestCapabilitiesAreStoredOnlyAfterTheFinalization(t *testing.T) {
	spec := centertest.NewSpec(0, 10)
	c := centertest.NewUnfinalizedCenter(spec)
	member := c.ReadLatestRoster(0).Members[4]
	checkCode := func(request *rpc.StoreCapabilities, expected rpc.Code) {
		t.Helper()
		if result := c.RunOperation(0, 0, request); result.Code != expected {
			t.Errorf("%v returned %v, expected %v", request, result, expected)
		}
	}
	checkCode(&rpc.StoreCapabilities{MeterKey: member.Key[:], Capabilities: 1}, rpc.Code_CODE_INVALID)
	c.FinalizeUpgrade()
	checkCode(&rpc.StoreCapabilities{MeterKey: member.Key[:], Capabilities: 3}, rpc.Code_CODE_OK)
	checkCode(&rpc.StoreCapabilities{MeterKey: member.Key[:], Capabilities: 1 << 16}, rpc.Code_CODE_INVALID)
	checkCode(&rpc.StoreCapabilities{MeterKey: member.Key[:8], Capabilities: 1}, rpc.Code_CODE_NOT_FOUND)

	slots := c.RunOperation(1, 0, &rpc.GetConfig{}).Config.Epochs[0].Capabilities
	if !slices.Equal(slots, []uint32{0, 0, 0, 0, 3, 0, 0, 0, 0, 0}) {
		t.Errorf("the config has the capabilities %v, expected 3 in slot 4", slots)
	}
	read := c.RunOperation(1, 0, &rpc.GetCapabilities{}).Config.Epochs[0]
	if !slices.Equal(read.Capabilities, slots) || read.Roster != nil {
		t.Errorf("GetCapabilities returned %v, expected only %v", read, slots)
	}
	classes := schemetest.Must(c.ListCapabilities(c.Store, spec.NeighborhoodID))
	if len(classes) != 2 || classes[0].MeterCount != 9 || !slices.Equal(classes[1].MeterIds, []string{member.ID}) {
		t.Errorf("the classes are %v, expected 9 meters without capabilities, and %s", classes, member.ID)
	}
}
