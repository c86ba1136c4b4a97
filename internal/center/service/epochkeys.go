package service

import (
	"cmp"
	"slices"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// verifyEpochKey copies the signed key of request to write if its meter has signed it.
func (s *Service) verifyEpochKey(request, write *rpc.StoreEpochKey) {
	signed, err := identity.ParseEpochKey(request.SignedKey)
	if err == nil && len(request.MeterKey) == keys.Size &&
		signed.Verify(s.config.Deployment, keys.Public(request.MeterKey)) == nil {
		write.SignedKey = request.SignedKey
	}
}

// ListEpochKeys returns the keys that the meters of a neighborhood have uploaded for its next epoch.
func (s *Service) ListEpochKeys(reader keyvalue.Reader, neighborhood uint32) (list []*rpc.StoreEpochKey, err error) {
	state := s.ledger.GetState()
	group := state.GetGroup(neighborhood)
	if group == nil {
		return nil, nil
	}
	rosters, err := group.ReadNextKeyRosters(reader)
	if err != nil {
		return nil, err
	}
	isListed := map[keys.Public]bool{}
	for _, r := range slices.Backward(rosters) {
		if err := ledger.ScanNextKeys(reader, r, func(slot int, key identity.EpochKey) {
			if meterKey := r.Members[slot].Key; !isListed[meterKey] {
				list = append(list, &rpc.StoreEpochKey{MeterKey: meterKey[:], SignedKey: key.Append(nil)})
				isListed[meterKey] = true
			}
		}); err != nil {
			return nil, err
		}
	}
	// A meter that moves spends its key in its next neighborhood.
	list = slices.DeleteFunc(list, func(upload *rpc.StoreEpochKey) bool {
		periods, listErr := s.moves.listPeriods(reader, state, keys.Public(upload.MeterKey), true)
		err = cmp.Or(err, listErr)
		return findDestination(state, group, periods) != nil
	})
	return list, err
}
