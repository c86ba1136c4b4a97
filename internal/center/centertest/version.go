package centertest

import (
	"context"

	"fogsum.example/fogsum/internal/center/keyvalue/keyvaluetest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// NewUnfinalizedCenter is NewProvisionedCenter at clusterversion.Oldest.
func NewUnfinalizedCenter(specs ...roster.Spec) *Center {
	return NewUnfinalizedFleetCenter(NewFleet(), specs...)
}

// NewUnfinalizedFleetCenter is NewUnfinalizedCenter for another deployment.
func NewUnfinalizedFleetCenter(fleet *Fleet, specs ...roster.Spec) *Center {
	return NewCenterAtVersion(clusterversion.Oldest, fleet, specs...)
}

// NewCenterAtVersion returns a provisioned center of fleet whose cluster version is version.
func NewCenterAtVersion(version clusterversion.Version, fleet *Fleet, specs ...roster.Spec) *Center {
	c := NewFleetCenter(keyvaluetest.NewMemoryStore(), fleet)
	c.CommitEntry([]byte{byte(version)}) // The first entry sets the version, even without a command.
	return c.provision(specs)
}

// FinalizeUpgrade raises the cluster version to clusterversion.Latest.
func (c *Center) FinalizeUpgrade() {
	command := &ledgerpb.Command{Kind: &ledgerpb.Command_Finalize{Finalize: &ledgerpb.Finalize{}}}
	schemetest.Must(c.ProposeCommand(context.Background(), command))
}

// FogVersion is the ExchangeRequest.Version of a fog node that supports every cluster version.
var FogVersion = clusterversion.DescribeProgram("test")
