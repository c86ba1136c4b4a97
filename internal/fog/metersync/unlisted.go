package metersync

// A meter that no roster here lists gets only the manifest, the signed headers and the routes. It can then tell
// that it is not enrolled from being unreachable, and learns of a move that it has missed, or that was cancelled.
// A meter of a neighborhood that this node does not serve gets that neighborhood's route.

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Anyone can invent a key, and each request costs a key agreement and a reply's airtime.
// A node therefore handles one per period, after a burst, for each mesh and for all other neighborhoods.
const (
	unlistedRequestPeriod = 500 * time.Millisecond
	unlistedBurstSize     = 32
)

// UnlistedServer answers the sync requests that the gateway of one node could not authenticate.
type UnlistedServer struct {
	host    *replica.Host
	gateway *gateway.Gateway
	limits  map[*replica.Mesh]*meshLimits
	// redirectDueAt limits the rate of redirectMeter and AnswerForged.
	redirectDueAt time.Duration
}

// meshLimits limits the rate of serveUnlisted by requestDueAt, and that of its calls to the center by lookupDueAt.
type meshLimits struct {
	requestDueAt, lookupDueAt time.Duration
}

// NewUnlistedServer returns a server that replies through w.
func NewUnlistedServer(host *replica.Host, w *gateway.Gateway) *UnlistedServer {
	return &UnlistedServer{host: host, gateway: w, limits: map[*replica.Mesh]*meshLimits{}}
}

// RemoveMesh discards the state of a mesh that is no longer assigned.
func (s *UnlistedServer) RemoveMesh(m *replica.Mesh) { delete(s.limits, m) }

// AnswerUnknown handles a datagram for which gateway.Gateway.Authenticate has returned u and gateway.UnknownMeter.
func (s *UnlistedServer) AnswerUnknown(u gateway.Uplink, datagram []byte) {
	switch n := u.Neighborhood; {
	case u.Header.Type != wire.TypeSyncRequest:
	case n == nil:
		s.redirectMeter(u.From.Address, u.Body, datagram)
	case n.Config != nil && n.Mesh.IsLeading(), n.HasCurrentConfig() && !s.host.Center.IsUnreachable():
		s.serveUnlisted(n, u.From.Address, datagram)
	}
}

// AnswerForged sends route notices for a manifest request with an invalid tag. If this node has taken over the address
// of a former replica, the meter may have been dark since then, and lack this node's link key.
func (s *UnlistedServer) AnswerForged(u gateway.Uplink) {
	if u.Header.Type != wire.TypeSyncRequest || !rostersync.IsManifestRequest(u.Body) {
		return
	}
	if u.Neighborhood.Config.SyncServer.MakeRouteNotice() != nil && s.admitRequest(&s.redirectDueAt) {
		AnswerProbe(u, func(header wire.Header, body []byte) { s.gateway.Send(u.Meter, u.From, header, body) })
	}
}

// unlistedRequest is an authenticated sync request from a meter without a slot.
type unlistedRequest struct {
	key     keys.Public
	linkKey keys.Symmetric
	source  netip.AddrPort
	header  wire.Header
	body    []byte
}

// admitRequest reports whether one more request is within the rate that dueAt limits, and then counts it.
func (s *UnlistedServer) admitRequest(dueAt *time.Duration) bool {
	if *dueAt > s.host.Timer.Now+unlistedBurstSize*unlistedRequestPeriod {
		return false
	}
	*dueAt = max(*dueAt, s.host.Timer.Now) + unlistedRequestPeriod
	return true
}

// admitUnlisted returns nil unless datagram is an authentic, public sync request within the rate that dueAt limits.
func (s *UnlistedServer) admitUnlisted(dueAt *time.Duration, source netip.AddrPort, datagram []byte) *unlistedRequest {
	header, body, _ := wire.Split(datagram)
	key, err := rostersync.RequestKey(body)
	if err != nil || !rostersync.IsPublicRequest(body) || !s.admitRequest(dueAt) {
		return nil
	}
	linkKey, err := s.host.Keys.DeriveLinkKey(key)
	if err != nil || !wire.Verify(datagram, &linkKey) {
		return nil
	}
	return &unlistedRequest{key: key, linkKey: linkKey, source: source, header: header, body: slices.Clone(body)}
}

func (s *UnlistedServer) replyToUnlisted(r *unlistedRequest, reply []byte) {
	r.header.Type = wire.TypeSyncReply
	s.gateway.SendWithKey(r.source, &r.linkKey, r.header, reply)
}

// locateUnlisted passes the center's result for r to handle, or nil if the exchange fails.
func (s *UnlistedServer) locateUnlisted(r *unlistedRequest, handle func(*rpc.Result)) {
	s.host.Center.Enqueue(&rpc.Operation{
		Neighborhood: r.header.Neighborhood,
		Kind:         &rpc.Operation_LocateMeter{LocateMeter: &rpc.LocateMeter{MeterKey: r.key[:]}},
	}, handle)
}

func (s *UnlistedServer) serveUnlisted(n *replica.Neighborhood, source netip.AddrPort, datagram []byte) {
	limits := cmp.Or(s.limits[n.Mesh], &meshLimits{})
	s.limits[n.Mesh] = limits
	r := s.admitUnlisted(&limits.requestDueAt, source, datagram)
	if r == nil {
		return
	}
	respond := func() {
		if reply, err := respondToSync(n, r.key, r.header, r.body); err == nil {
			s.replyToUnlisted(r, reply)
		}
	}
	// The center searches stored rosters for such a key. A meter without an enrollment syncs again.
	if !rostersync.IsManifestRequest(r.body) || s.host.Timer.Now < limits.lookupDueAt || s.host.Center.IsUnreachable() {
		respond()
		return
	}
	limits.lookupDueAt = s.host.Timer.Now + n.Mesh.Timing.RadioTimeout()
	s.locateUnlisted(r, func(result *rpc.Result) {
		if result.GetCode() == rpc.Code_CODE_OK && len(result.GetRoute()) > 0 {
			n.Config.SyncServer.SetForward(r.key, result.Route)
		}
		respond()
	})
}

// redirectMeter answers a manifest request or a route probe for a neighborhood that this node does not serve.
func (s *UnlistedServer) redirectMeter(source netip.AddrPort, body, datagram []byte) {
	isRedirected := rostersync.IsManifestRequest(body) || rostersync.IsRouteProbe(body)
	if !isRedirected || !s.host.Center.IsRegistered() || s.host.Center.IsUnreachable() {
		return
	}
	if r := s.admitUnlisted(&s.redirectDueAt, source, datagram); r != nil {
		s.locateUnlisted(r, func(result *rpc.Result) {
			if result.GetCode() == rpc.Code_CODE_NOT_ASSIGNED {
				for _, route := range roster.SplitRoutes(result.Route) {
					s.replyToUnlisted(r, rostersync.MakeRedirect(r.body, route))
				}
			}
		})
	}
}
