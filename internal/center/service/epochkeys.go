package service

import (
	"math"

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
	// The cancellation of a removal or closure needs the keys of the meters that would leave.
	r := group.FindRoster(group.LimitToOpen(math.MaxUint32) - 1)
	if r == nil {
		return nil, nil
	}
	err = ledger.ScanNextKeys(reader, r, func(slot int, key identity.EpochKey) {
		// A meter that moves spends this key in its next neighborhood.
		if meterKey := r.Members[slot].Key[:]; s.moves.findDestination(state, neighborhood, meterKey) == nil {
			list = append(list, &rpc.StoreEpochKey{MeterKey: meterKey, SignedKey: key.Append(nil)})
		}
	})
	return list, err
}
