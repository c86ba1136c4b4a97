package rostersync

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// Epoch is the latest roster of one epoch.
type Epoch struct {
	Roster *roster.Roster
	// Grants holds centerlink.GrantSize bytes for each slot.
	Grants []byte
	// NextKeySlots has the members whose key for the next epoch the center has stored.
	NextKeySlots slotset.Set
}

// Server answers the sync requests of one neighborhood. It is safe for
// concurrent use.
type Server struct {
	// RendezvousNodes is SectionRendezvous. It is not set during a request.
	RendezvousNodes []byte
	// EarlierKeyRoutes has the route under each earlier key of the center, by serial. It is set before any request.
	EarlierKeyRoutes [][]byte

	route        []byte
	routeVersion uint32
	epochs       []servedEpoch
	forwards     sync.Map // keys.Public to [][]byte

	mutex sync.Mutex
	// nextKeySlots is that of the latest epoch, plus the uploads since.
	nextKeySlots slotset.Set
}

// servedEpoch builds its larger sections on demand, because a backup replica
// may never be asked for them.
type servedEpoch struct {
	Epoch
	header       []byte
	getTree      func() *roster.Tree
	getCommittee func() []byte
	getMembers   func() []byte
}

// NewServer returns a server for the encoded, signed route and for epochs, which
// are in ascending order. It retains its arguments.
func NewServer(d *deployment.Deployment, route []byte, epochs []Epoch) (*Server, error) {
	parsedRoute, err := ParseRoute(route)
	if err != nil {
		return nil, err
	}
	signingKeys := d.ListCenterSigningKeys(time.Time{})
	server := &Server{route: route, routeVersion: parsedRoute.Version}
	for _, epoch := range epochs[max(len(epochs)-maxManifestEpochs, 0):] {
		r := epoch.Roster
		// Sections are addressed by version, and a revoked key may have signed any.
		server.epochs = slices.DeleteFunc(server.epochs, func(earlier servedEpoch) bool {
			return earlier.Roster.Version >= r.Version && earlier.Roster.IsRevokedBy(r)
		})
		if r.Neighborhood != parsedRoute.Neighborhood || r.Version <= server.getLatestVersion() {
			return nil, fmt.Errorf("roster has neighborhood %d and version %d, expected neighborhood %d and a "+
				"version above %d",
				r.Neighborhood, r.Version, parsedRoute.Neighborhood, server.getLatestVersion())
		}
		if expected := centerlink.GrantSize * len(r.Members); len(epoch.Grants) != expected {
			return nil, fmt.Errorf("grants of epoch %d have %d bytes, expected %d",
				r.Epoch, len(epoch.Grants), expected)
		}
		header, err := r.GetSignedHeader().MarshalBinary()
		if err != nil {
			return nil, fmt.Errorf("header of epoch %d: %w", r.Epoch, err)
		}
		signingKeys = append(signingKeys, r.Center.Signing[:])
		server.nextKeySlots = slices.Clone(epoch.NextKeySlots)
		server.epochs = append(server.epochs, servedEpoch{
			Epoch:        epoch,
			header:       header,
			getTree:      sync.OnceValue(r.BuildTree),
			getCommittee: sync.OnceValue(func() []byte { return encodeKeys(r.ListCommitteeKeys()) }),
			getMembers:   sync.OnceValue(r.EncodePeers),
		})
	}
	return server, parsedRoute.Verify(d.ID, signingKeys)
}

// ParseRoute decodes SectionRoute or SectionForward, and checks that key agreement
// with every replica, and with the mesh key if there is one, is possible. It
// does not check the signature.
func ParseRoute(section []byte) (*roster.Route, error) {
	route, err := roster.ParseRoute(section)
	if err != nil {
		return nil, err
	}
	for _, replica := range route.Replicas {
		err = errors.Join(err, roster.ValidateKey(replica.Key))
	}
	if route.MeshKey != (keys.Public{}) {
		err = errors.Join(err, roster.ValidateKey(route.MeshKey))
	}
	return route, err
}

func (s *Server) getLatestVersion() uint16 {
	if len(s.epochs) == 0 {
		return 0
	}
	return s.epochs[len(s.epochs)-1].Roster.Version
}

// Generation returns the value for wire.Ack.Generation.
func (s *Server) Generation() uint8 { return uint8(s.getLatestVersion()) + uint8(s.routeVersion) }

// SetForward records SectionForwards for the meter with key. Empty routes remove it.
func (s *Server) SetForward(key keys.Public, routes []byte) {
	s.forwards.Store(key, roster.SplitRoutes(routes))
}

func (s *Server) listForwards(key keys.Public) [][]byte {
	value, _ := s.forwards.Load(key)
	routes, _ := value.([][]byte)
	return routes
}

// Respond returns the reply body for a request that the caller has authenticated
// as coming from the meter with key.
func (s *Server) Respond(key keys.Public, requestBody []byte) (replyBody []byte, err error) {
	if _, err := RequestKey(requestBody); err != nil {
		return nil, err
	}
	address := parseChunkAddress(requestBody[keys.Size:])
	var section []byte
	switch address.section {
	case SectionManifest:
		section = s.makeManifest(key).Append(nil)
	case SectionRoute:
		section = s.route
	case SectionRendezvous:
		section = s.RendezvousNodes
	case SectionForward:
		if routes := s.listForwards(key); len(routes) > 0 {
			section = routes[0]
		}
	case SectionForwards:
		section = slices.Concat(s.listForwards(key)...)
	case SectionLateKeys:
		for index := range s.epochs {
			if r := s.epochs[index].Roster; r.Epoch == address.id {
				section = roster.AppendLateKeys(nil, r.LateKeys)
			}
		}
	case SectionEnrollment, SectionCommittee, SectionMembers:
		for index := range s.epochs {
			if epoch := &s.epochs[index]; epoch.Roster.Version == address.id {
				section = epoch.getSection(address.section, key)
			}
		}
	default:
		return nil, fmt.Errorf("sync request names the unknown section %d", address.section)
	}
	return makeReply(address, section), nil
}

// RespondWithoutExtendedFormat is Respond for firmware that cannot parse roster.ExtendedFormat. Its manifest omits
// such epochs before the last one that it can parse. The meter syncs in order, and would otherwise stop at a past
// epoch for as long as that is served, which is until the epoch after the next.
func (s *Server) RespondWithoutExtendedFormat(key keys.Public, requestBody []byte) (replyBody []byte, err error) {
	if replyBody, err = s.Respond(key, requestBody); err != nil || !IsManifestRequest(requestBody) {
		return replyBody, err
	}
	var omitted, trailing []uint16
	for index := range s.epochs {
		if r := s.epochs[index].Roster; r.Format == roster.ExtendedFormat {
			trailing = append(trailing, r.Epoch)
		} else {
			omitted, trailing = append(omitted, trailing...), nil
		}
	}
	manifest := s.makeManifest(key)
	manifest.Epochs = slices.DeleteFunc(manifest.Epochs, func(entry ManifestEntry) bool {
		return slices.Contains(omitted, entry.Epoch)
	})
	return makeReply(parseChunkAddress(requestBody[keys.Size:]), manifest.Append(nil)), nil
}

func (s *Server) makeManifest(key keys.Public) *Manifest {
	manifest := &Manifest{
		Generation: s.Generation(), RouteVersion: s.routeVersion, ForwardCount: uint8(len(s.listForwards(key))),
		NextKeyEpoch: s.FindNextKeyEpoch(key),
	}
	for index := range s.epochs {
		r, slot := s.epochs[index].Roster, s.epochs[index].findSlot(key)
		if r.Format == roster.LegacyFormat {
			continue // no meter would install it
		}
		manifest.Epochs = append(manifest.Epochs, ManifestEntry{
			Epoch: r.Epoch, Version: r.Version, FirstInterval: r.FirstInterval,
			CertificateRank: r.Certificate.GetRank(),
			IsMember:        slot >= 0, LacksKey: slot >= 0 && !r.CanReport(slot),
		})
	}
	return manifest
}

// findSlot returns the slot of key, or -1. A meter needs two searches per roster
// version, which does not justify the memory of an index.
func (e *servedEpoch) findSlot(key keys.Public) int {
	return slices.IndexFunc(e.Roster.Members, func(member roster.Member) bool { return member.Key == key })
}

func (e *servedEpoch) getSection(section Section, key keys.Public) []byte {
	switch section {
	case SectionCommittee:
		return e.getCommittee()
	case SectionMembers:
		return e.getMembers()
	}
	slot := e.findSlot(key)
	if slot < 0 {
		return e.header
	}
	enrollment := append(e.Roster.GetPeriod(slot).Append(slices.Clone(e.header)), e.Roster.Members[slot].EpochKey[:]...)
	enrollment = appendBool(enrollment, slices.Contains(e.Roster.Committee, slot))
	enrollment = append(enrollment, e.Grants[centerlink.GrantSize*slot:][:centerlink.GrantSize]...)
	return e.getTree().AppendProof(enrollment, slot)
}
