package ledger

// Invariant: an address backup is advice to the mesh's replicas. It affects no roster, frozen set or outcome.

import (
	"math"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func (u *update) storeAddresses(group *Group, backup *rpc.AddressBackup) *rpc.Result {
	r := group.FindEpoch(backup.GetEpoch())
	if r == nil {
		return Failf(rpc.Code_CODE_NOT_FOUND, "epoch %d has no roster", backup.GetEpoch())
	}
	if backup.FirstSlot%rpc.AddressBackupLength != 0 || backup.FirstSlot >= uint32(r.MemberCount) {
		return Failf(rpc.Code_CODE_INVALID, "first_slot is %d, expected a multiple of %d below %d",
			backup.FirstSlot, rpc.AddressBackupLength, r.MemberCount)
	}
	u.setValue(makeKey(prefixAddresses, group.Number, backup.FirstSlot), appendMessage(nil, backup))
	return nil
}

// ReadAddressBackups returns those of neighborhood, some of which may belong to past epochs.
func ReadAddressBackups(reader keyvalue.Reader, neighborhood uint32) (backups []*rpc.AddressBackup, err error) {
	lower, upper := makeKey(prefixAddresses, neighborhood), makeKey(prefixAddresses, neighborhood, math.MaxUint32)
	err = scanRange(reader, lower, upper, func(_, value []byte) error {
		backups = append(backups, &rpc.AddressBackup{})
		return proto.Unmarshal(value, backups[len(backups)-1])
	})
	return backups, err
}
