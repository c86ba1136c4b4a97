package service

import (
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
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
	serial := recipient.GetCenterKeySerial()
	if interval := state.Metadata.LatestInterval; group != recipient && recipient.LimitToOpen(interval+1) <= interval {
		// No roster names a later key to the meters of a closed neighborhood. One that returns trusts either the key of
		// the closure or, with a newer deployment file, only later ones. It refuses a section with any other signature,
		// so the keys take turns by interval.
		serial += uint16(interval % uint32(max(s.config.Deployment.GetCenterKeys().Serial, serial)-serial+1))
	}
	if serial != route.KeySerial {
		// The lower version makes the meter fetch the group's own route, even if the group
		// has rotated to serial by then, which changes its mesh key.
		route.KeySerial, route.Version = serial, route.Version-1
	}
	encoded, err = s.encodeSignedRoute(route)
	return encoded, meshKey, err
}

// signRedirects concatenates the route of group under each of the center's first keyCount keys, oldest first.
// A meter that has been out of contact, or has not installed the latest roster, knows none of the later keys.
func (s *Service) signRedirects(state *ledger.State, group *ledger.Group, keyCount uint16) (routes []byte, _ error) {
	if keyCount == 0 {
		return nil, nil
	}
	route, _, err := state.BuildRoute(group, s.getSecrets(group.GetCenterKeySerial()).Agreement)
	if err != nil {
		return nil, err
	}
	for route.KeySerial = range keyCount {
		encoded, err := s.encodeSignedRoute(route)
		if err != nil {
			return nil, err
		}
		routes = append(routes, encoded...)
	}
	return routes, nil
}

func (s *Service) encodeSignedRoute(route *roster.Route) ([]byte, error) {
	if err := route.Sign(s.config.Deployment.ID, s.getSecrets(route.KeySerial).Signing); err != nil {
		return nil, err
	}
	return route.MarshalBinary()
}
