// Package address decides where a leader sends a meter's datagrams, and through which replica. It does no I/O.
//
// Invariant: only a datagram that cannot be a replay moves a meter's stored address: a new report, the first answer
// to a request, or an announcement that is newer than all before it. See journal/address-changes.md.
package address

import (
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Router holds the paths from one leader to its meters.
type Router struct {
	mesh       *served.Mesh
	gateway    *gateway.Gateway
	keepalives *Keepalives
	// defaultGateway is the replica through which requests are sent first.
	defaultGateway uint32
	// sources holds those of each slot. It is empty without a NAT.
	sources served.EpochMap[map[int]sources]
	backup  backup
}

// NewRouter returns the router of mesh, which sends through w.
func NewRouter(mesh *served.Mesh, w *gateway.Gateway, keepalives *Keepalives) *Router {
	return &Router{
		mesh: mesh, gateway: w, keepalives: keepalives, defaultGateway: mesh.Node,
		backup: backup{mesh: mesh, comparedAt: mesh.Timer.Now},
	}
}

// Send sends a datagram to a reachable meter.
func (r *Router) Send(m served.Meter, datagramType wire.Type, body []byte) {
	r.SendTo(m, r.SelectPath(m), m.MakeHeader(datagramType), body)
}

// SendTo sends a datagram on a given path, such as that of the datagram which it answers.
func (r *Router) SendTo(m served.Meter, to gateway.Path, header wire.Header, body []byte) {
	r.gateway.Send(m.Meter, to, header, body)
}

// SelectPath returns the path for the next datagram to m, whose address is known.
func (r *Router) SelectPath(m served.Meter) gateway.Path {
	if source, found := r.selectNATPath(m); found {
		return source
	}
	return gateway.Path{
		Address: m.GetStoredAddress().AddrPort, Gateway: r.FindGateway(m.GetState().GetNextGatewayIndex()),
	}
}

// IsStored reports whether m is reached at address. That is always so behind a NAT, where a meter is reached at the
// source of its datagrams.
func IsStored(m served.Meter, address netip.AddrPort) bool {
	return m.Served.Mesh.HasNAT() || m.GetStoredAddress().AddrPort == address
}

// RecordSource records the source of u, which may be a replay. Call it before any reply to u.
func (r *Router) RecordSource(u served.Uplink) {
	for active := range u.IterateActiveAliases { // The disks may have lost the address in one epoch only.
		if active.GetState().GetCollector() == nil {
			active.StoreFirstAddress(u.From.Address)
			for alias := range u.IterateAliases {
				alias.GetState().Locate()
			}
		}
	}
	if r.mesh.HasNAT() {
		for alias := range u.IterateActiveAliases {
			known := r.getSources(alias)
			known[alias.Slot] = known[alias.Slot].add(contact{u.From, r.mesh.Timer.Now}, r.mesh.Timing.BindingTime())
		}
	}
}

// ConfirmSource follows a datagram that cannot be a replay. version is the time of an announcement, or 0.
func (r *Router) ConfirmSource(u served.Uplink, version uint32) {
	if r.mesh.HasNAT() {
		for alias := range u.IterateActiveAliases {
			known := r.getSources(alias)
			known[alias.Slot] = known[alias.Slot].confirm(contact{u.From, r.mesh.Timer.Now})
		}
	}
	hasMoved := !IsStored(u.Meter, u.From.Address)
	if hasMoved || version > 0 {
		u.StoreAddress(store.Address{AddrPort: u.From.Address, Version: version})
	}
	if hasMoved {
		r.backup.schedule()
		for alias := range u.IterateAliases {
			alias.GetState().HandleMove()
		}
	}
}

// HandleAnnouncement reports whether the announcement u is new, and then stores sentAt as the version of the address,
// so that every replica can refuse a replay. It refuses a sentAt far in the future, which would block the announcements
// that follow the correction of that meter's clock. The center's time counts beside the mesh's, because an outdated
// sample of the meters' time is replaced only at their new addresses.
func (r *Router) HandleAnnouncement(u served.Uplink, sentAt time.Time) (isFresh bool) {
	origin := sentAt.Add(-r.mesh.Timer.Now)
	isFresh = sentAt.Unix() > int64(u.GetStoredAddress().Version) &&
		min(origin.Sub(r.mesh.Origin), origin.Sub(r.mesh.Center.GetOrigin()).Abs()) < r.mesh.Timing.Deadline
	if isFresh {
		r.ConfirmSource(u, uint32(sentAt.Unix()))
	}
	return isFresh
}

// BackUp sends the center the addresses that are due. Call it in every step.
func (r *Router) BackUp() { r.backup.advance() }
