package gateway

// A follower without the center may lack a roster, or a whole new neighborhood of its mesh. It then fetches the
// members' identity keys from the next hop to the leader, so that it stays a gateway for them. It uses those keys for
// nothing else, and stores no record with them.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// leaderKeys holds the last rpc.MemberKeys of sender for one neighborhood.
type leaderKeys struct {
	sender *peer.Peer
	config *rostercache.Config
	// requestDueAt limits the rate of requestMemberKeys.
	requestDueAt time.Duration
}

// selectConfig returns the config with the leader's keys if it is newer than n.Config, and otherwise n.Config.
func (w *Gateway) selectConfig(n *replica.Neighborhood) *rostercache.Config {
	if k := w.leaderKeys[n]; k.config.GetVersion() > n.Config.GetVersion() && k.sender == n.FindUplinkPeer() {
		return k.config
	}
	return n.Config
}

// requestMemberKeys follows a datagram from or to an unknown meter.
func (w *Gateway) requestMemberKeys(n *replica.Neighborhood) {
	p, k, now := n.FindUplinkPeer(), w.leaderKeys[n], w.host.Timer.Now
	isUseful := w.host.Center.IsUnreachable() && p.IsReachable() && !p.Heartbeat.CenterUnreachable
	if !isUseful || now < k.requestDueAt {
		return
	}
	k.requestDueAt = now + n.Mesh.Timing.MaxBackoff()
	w.leaderKeys[n] = k
	request := &rpc.MemberKeysRequest{ConfigVersion: w.selectConfig(n).GetVersion()}
	sendMessage(n, p, &rpc.GroupMessage{Kind: &rpc.GroupMessage_MemberKeysRequest{MemberKeysRequest: request}})
}

func sendMemberKeys(n *replica.Neighborhood, p *peer.Peer, request *rpc.MemberKeysRequest) {
	if n.Config.GetVersion() > request.GetConfigVersion() {
		sendMessage(n, p,
			&rpc.GroupMessage{Kind: &rpc.GroupMessage_MemberKeys{MemberKeys: n.Config.EncodeMemberKeys()}})
	}
}

func (w *Gateway) handleMemberKeys(n *replica.Neighborhood, p *peer.Peer, message *rpc.MemberKeys) {
	if p == n.FindUplinkPeer() {
		w.leaderKeys[n] = leaderKeys{p, rostercache.ParseMemberKeys(message), w.leaderKeys[n].requestDueAt}
	}
}

// relayWithLeaderKeys reports whether it has passed on an authentic datagram whose sender only the leader lists.
func (w *Gateway) relayWithLeaderKeys(n *replica.Neighborhood, message Message, datagram []byte) bool {
	sender, found := n.FindSenderIn(w.selectConfig(n), message.Header, message.Body)
	if !found {
		w.requestMemberKeys(n)
		return false
	}
	return w.verifyTag(sender, datagram) && RelayUplink(Uplink{sender, message})
}

// findRelayNeighborhood returns nil while the center is reachable, because the assignment is then complete.
func (w *Gateway) findRelayNeighborhood(neighborhood uint32) *replica.Neighborhood {
	if !w.host.Center.IsUnreachable() {
		return nil
	}
	return w.relayNeighborhoods[neighborhood]
}

// HandleUnassigned reports whether it has accepted message, whose neighborhood the assignment lacks. It learns of that
// neighborhood from the leader's certified Sync, which the caller must still refuse.
func (w *Gateway) HandleUnassigned(p *peer.Peer, message *rpc.GroupMessage) (isAccepted bool) {
	switch n := w.findRelayNeighborhood(message.Neighborhood); {
	case message.GetSync() != nil:
		w.updateRelayNeighborhood(p, message)
	case n == nil:
	case message.GetUplink() != nil && n.Mesh.HasReplica(p.Node):
		ForwardUplink(n, p, message.GetUplink())
		return true
	case p == n.FindLeader() && message.GetMemberKeysRequest() == nil:
		return w.HandleMessage(n, p, message)
	}
	return false
}

// updateRelayNeighborhood takes p as the leader if the Sync in message has the newest certificate.
func (w *Gateway) updateRelayNeighborhood(p *peer.Peer, message *rpc.GroupMessage) {
	certificate, known := message.GetSync().GetCertificate(), w.relayNeighborhoods[message.Neighborhood]
	if known != nil && !known.IsOlderThan(certificate) || !w.assignment.IsSyncCertified(p, message) {
		return
	}
	n := w.assignment.NewRelayNeighborhood(p, certificate)
	w.relayNeighborhoods[n.Number] = n
	w.leaderKeys[n] = leaderKeys{sender: w.leaderKeys[known].sender, config: w.leaderKeys[known].config}
	delete(w.leaderKeys, known)
	w.requestMemberKeys(n)
}
