package service

import (
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/keys"
)

// signRoute signs the route of group with the key that the meters of recipient know.
// meshKey is for the replicas of group only.
func (s *Service) signRoute(
	state *ledger.State, group, recipient *ledger.Group,
) (encoded []byte, meshKey *keys.Private, err error) {
	route, meshKey, err := state.BuildRoute(group, s.getSecrets(group.GetCenterKeySerial()).Agreement)
	if err != nil {
		return nil, nil, err
	}
	if serial := recipient.GetCenterKeySerial(); serial != route.KeySerial {
		// The lower version makes the meter fetch the group's own route, even if the group
		// has rotated to serial by then, which changes its mesh key.
		route.KeySerial, route.Version = serial, route.Version-1
	}
	if err := route.Sign(s.config.Deployment.ID, s.getSecrets(route.KeySerial).Signing); err != nil {
		return nil, nil, err
	}
	encoded, err = route.MarshalBinary()
	return encoded, meshKey, err
}
