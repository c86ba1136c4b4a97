package node

// A meter that no roster here lists gets only the manifest, the signed headers and the
// route. It can then tell that it is not enrolled from being unreachable, and learns that
// a move to this neighborhood was cancelled.

import (
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Anyone can invent a key, and each request costs a key agreement and a reply's airtime.
// The leader therefore handles one per period, after a burst.
const (
	unlistedRequestPeriod = 500 * time.Millisecond
	unlistedBurstSize     = 32
)

func (l *leader) serveUnlisted(g *group, source netip.AddrPort, header wire.Header, body, datagram []byte) {
	n := l.node
	key, err := rostersync.RequestKey(body)
	if err != nil || !rostersync.IsPublicRequest(body) ||
		l.setup.unlistedDueAt > n.now+unlistedBurstSize*unlistedRequestPeriod {
		return
	}
	l.setup.unlistedDueAt = max(l.setup.unlistedDueAt, n.now) + unlistedRequestPeriod
	secret, err := n.Key.Agree(key)
	linkKey := wire.DeriveLinkKey(secret, n.Deployment.ID, key, n.Key.Public())
	if err != nil || !wire.Verify(datagram, &linkKey) {
		return
	}
	if reply, err := g.respondToSync(key, body); err == nil {
		header.Type = wire.TypeSyncReply
		data := wire.AppendTag(append(wire.AppendHeader(nil, header), reply...), &linkKey)
		n.output.Datagrams = append(n.output.Datagrams, Datagram{Address: source, Data: data})
	}
}
