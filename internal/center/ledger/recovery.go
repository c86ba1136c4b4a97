package ledger

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// MaxStandbyCount bounds the addresses that every response to a fog node carries.
const MaxStandbyCount = 9

// changeRecovery applies the fields has_archive and standby of change.
func (u *update) changeRecovery(change *rpc.ApplyRequest) error {
	if !u.HasVersion(clusterversion.V5) || change.HasArchive == nil && change.Standby == nil {
		return nil
	}
	next := proto.CloneOf(cmp.Or(u.Metadata.Recovery, &rpc.Recovery{}))
	if change.HasArchive != nil {
		next.HasArchive = *change.HasArchive
	}
	if change.Standby != nil {
		next.StandbyAddresses = change.Standby.Addresses
	}
	if count := len(next.StandbyAddresses); count > MaxStandbyCount {
		return Rejectf("standby has %d addresses, expected at most %d", count, MaxStandbyCount)
	}
	u.Metadata.Recovery = next
	return nil
}
