package ledger

// Every bootstrap of a deployment has the same Raft cluster ID, and its log soon has any index. So the first command
// gives the ledger a random ID, by which backups, archives and fog nodes tell an empty center from theirs.

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// AwaitsBootstrapID reports whether the next accepted command sets Metadata.BootstrapId.
func (s *State) AwaitsBootstrapID() bool {
	return s.GetVersion() >= clusterversion.V6 && len(s.Metadata.DeploymentId) == 0
}

// Lineage identifies the ledger of a snapshot, and has those of its counters that never fall.
type Lineage struct {
	deploymentID []byte
	BootstrapID  uint64
	OutcomeCount uint64
	changeCount  uint64
}

// AddRecord takes any record of a ledger, and reads it if it is the metadata.
func (l *Lineage) AddRecord(key, value []byte) error {
	if !bytes.Equal(key, metadataKey) {
		return nil
	}
	state := &State{Metadata: &ledgerpb.Metadata{}}
	err := proto.Unmarshal(value, state.Metadata)
	*l = Lineage{
		state.Metadata.DeploymentId, state.Metadata.BootstrapId, state.CountOutcomes(), state.Metadata.ChangeCount,
	}
	return err
}

// Follows reports whether l can be a later state of previous. The counters separate two bootstraps without an ID.
func (l Lineage) Follows(previous Lineage) bool {
	isSameBootstrap := bytes.Equal(l.deploymentID, previous.deploymentID) && l.BootstrapID == previous.BootstrapID
	return (isSameBootstrap || len(previous.deploymentID) == 0) &&
		l.OutcomeCount >= previous.OutcomeCount && l.changeCount >= previous.changeCount
}
