package node

// A follower without the center may lack a roster. It then fetches the members' identity keys from the next hop
// to its leader, so that it stays a gateway for them. It uses those keys for nothing else.

import (
	"net/netip"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// leaderKeys holds the last MemberKeys of sender. The epochs of config have only their number and their members' keys.
type leaderKeys struct {
	sender *peer.Peer
	config *neighborhoodConfig
}

// getVersion returns 0 if c is nil.
func (c *neighborhoodConfig) getVersion() uint64 {
	if c == nil {
		return 0
	}
	return c.version
}

// getGatewayConfig returns the config of g.leaderKeys if it is newer than g.config, and otherwise that one.
func (g *group) getGatewayConfig() *neighborhoodConfig {
	if k := g.leaderKeys; k.config.getVersion() > g.config.getVersion() && k.sender == g.findUplinkPeer() {
		return k.config
	}
	return g.config
}

// requestMemberKeys follows a datagram from or to an unknown meter.
func (g *group) requestMemberKeys() {
	n, p := g.node, g.findUplinkPeer()
	if !n.center.IsUnreachable() || !p.IsReachable() || p.Heartbeat.CenterUnreachable ||
		n.timer.Now < g.keyRequestDueAt {
		return
	}
	g.keyRequestDueAt = n.timer.Now + g.mesh.timing.MaxBackoff()
	request := &rpc.MemberKeysRequest{ConfigVersion: g.getGatewayConfig().getVersion()}
	g.relay(p, &rpc.GroupMessage{Kind: &rpc.GroupMessage_MemberKeysRequest{MemberKeysRequest: request}})
}

func (g *group) sendMemberKeys(p *peer.Peer, request *rpc.MemberKeysRequest) {
	if g.config == nil || g.config.version <= request.GetConfigVersion() {
		return
	}
	message := &rpc.MemberKeys{ConfigVersion: g.config.version}
	for _, e := range g.config.epochs {
		encoded := &rpc.MemberKeys_Epoch{Epoch: uint32(e.roster.Epoch)}
		for slot := range e.roster.Members {
			encoded.Keys = append(encoded.Keys, e.roster.Members[slot].Key[:]...)
		}
		message.Epochs = append(message.Epochs, encoded)
	}
	g.relay(p, &rpc.GroupMessage{Kind: &rpc.GroupMessage_MemberKeys{MemberKeys: message}})
}

func (g *group) handleMemberKeys(p *peer.Peer, message *rpc.MemberKeys) {
	if p != g.findUplinkPeer() {
		return
	}
	config := &neighborhoodConfig{version: message.GetConfigVersion()}
	for _, encoded := range message.GetEpochs() {
		r := &roster.Roster{Members: make([]roster.Member, len(encoded.Keys)/keys.Size)}
		r.Epoch = uint16(encoded.Epoch)
		for slot := range r.Members {
			r.Members[slot].Key = keys.Public(encoded.Keys[slot*keys.Size:])
		}
		config.epochs = append(config.epochs, &epoch{roster: r, linkKeys: make([]keys.Symmetric, len(r.Members))})
	}
	g.leaderKeys = leaderKeys{p, config}
}

// relayWithLeaderKeys reports whether it has passed on an authentic datagram whose sender only the leader lists.
func (g *group) relayWithLeaderKeys(source netip.AddrPort, datagram []byte) bool {
	header, body, _ := wire.Split(datagram)
	sender, found := g.findSenderIn(g.getGatewayConfig(), header, body)
	if !found {
		g.requestMemberKeys()
		return false
	}
	linkKey, p := g.node.getLinkKey(sender.epoch, sender.slot), g.findUplinkPeer()
	if linkKey == nil || !wire.Verify(datagram, linkKey) || !p.IsReachable() {
		return false
	}
	g.relayUplink(p, source, header, body)
	return true
}
