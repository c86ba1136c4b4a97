package node

// A meter that no roster here lists gets only the manifest, the signed headers and the routes. It can then tell
// that it is not enrolled from being unreachable, and learns of a move that it has missed, or that was cancelled.
// A meter of a neighborhood that this node does not serve gets that neighborhood's route.

import (
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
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

// unlistedRequest is an authenticated sync request from a meter without a slot.
type unlistedRequest struct {
	key     keys.Public
	linkKey keys.Symmetric
	source  netip.AddrPort
	header  wire.Header
	body    []byte
}

// admitRequest reports whether one more request is within the rate that dueAt limits, and then counts it.
func (n *Node) admitRequest(dueAt *time.Duration) bool {
	if *dueAt > n.timer.Now+unlistedBurstSize*unlistedRequestPeriod {
		return false
	}
	*dueAt = max(*dueAt, n.timer.Now) + unlistedRequestPeriod
	return true
}

// admitUnlisted returns nil unless datagram is an authentic, public sync request within the rate that dueAt limits.
func (n *Node) admitUnlisted(dueAt *time.Duration, source netip.AddrPort, datagram []byte) *unlistedRequest {
	header, body, _ := wire.Split(datagram)
	key, err := rostersync.RequestKey(body)
	if err != nil || !rostersync.IsPublicRequest(body) || !n.admitRequest(dueAt) {
		return nil
	}
	secret, err := n.Key.Agree(key)
	linkKey := wire.DeriveLinkKey(secret, n.Deployment.ID, key, n.Key.Public())
	if err != nil || !wire.Verify(datagram, &linkKey) {
		return nil
	}
	return &unlistedRequest{key: key, linkKey: linkKey, source: source, header: header, body: slices.Clone(body)}
}

func (n *Node) replyToUnlisted(r *unlistedRequest, reply []byte) {
	r.header.Type = wire.TypeSyncReply
	data := wire.AppendTag(append(wire.AppendHeader(nil, r.header), reply...), &r.linkKey)
	n.output.Datagrams = append(n.output.Datagrams, Datagram{Address: r.source, Data: data})
}

// locateUnlisted passes the center's result for r to handle, or nil if the exchange fails.
func (n *Node) locateUnlisted(r *unlistedRequest, handle func(*rpc.Result)) {
	n.center.Enqueue(&rpc.Operation{
		Neighborhood: r.header.Neighborhood,
		Kind:         &rpc.Operation_LocateMeter{LocateMeter: &rpc.LocateMeter{MeterKey: r.key[:]}},
	}, handle)
}

func (g *group) serveUnlisted(source netip.AddrPort, datagram []byte) {
	n, m := g.node, g.mesh
	r := n.admitUnlisted(&m.unlistedDueAt, source, datagram)
	if r == nil {
		return
	}
	respond := func() {
		if reply, err := g.respondToSync(r.key, r.body); err == nil {
			n.replyToUnlisted(r, reply)
		}
	}
	// The center searches stored rosters for such a key. A meter without an enrollment syncs again.
	if !rostersync.IsManifestRequest(r.body) || n.timer.Now < m.lookupDueAt || n.center.IsUnreachable() {
		respond()
		return
	}
	m.lookupDueAt = n.timer.Now + m.timing.RadioTimeout()
	n.locateUnlisted(r, func(result *rpc.Result) {
		if result.GetCode() == rpc.Code_CODE_OK && len(result.GetRoute()) > 0 {
			g.config.syncServer.SetForward(r.key, result.Route)
		}
		respond()
	})
}

// redirectMeter answers a manifest request for a neighborhood that this node does not serve.
func (n *Node) redirectMeter(source netip.AddrPort, body, datagram []byte) {
	if !rostersync.IsManifestRequest(body) || !n.center.IsRegistered() || n.center.IsUnreachable() {
		return
	}
	if r := n.admitUnlisted(&n.redirectDueAt, source, datagram); r != nil {
		n.locateUnlisted(r, func(result *rpc.Result) {
			if result.GetCode() == rpc.Code_CODE_NOT_ASSIGNED {
				for _, route := range roster.SplitRoutes(result.Route) {
					n.replyToUnlisted(r, rostersync.MakeRedirect(r.body, route))
				}
			}
		})
	}
}
