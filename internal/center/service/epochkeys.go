package service

import (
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
		signed.Verify(s.config.Deployment.ID, keys.Public(request.MeterKey)) == nil {
		write.SignedKey = request.SignedKey
	}
}

// ListEpochKeys returns the keys that the meters of a neighborhood have uploaded for its next epoch.
func (s *Service) ListEpochKeys(reader keyvalue.Reader, neighborhood uint32) (list []*rpc.StoreEpochKey, err error) {
	group := s.ledger.GetState().GetGroup(neighborhood)
	if group == nil || group.GetLatestRoster() == nil {
		return nil, nil
	}
	latest := group.GetLatestRoster()
	err = ledger.ScanNextKeys(reader, latest, func(slot int, key identity.EpochKey) {
		list = append(list, &rpc.StoreEpochKey{MeterKey: latest.Members[slot].Key[:], SignedKey: key.Append(nil)})
	})
	return list, err
}
