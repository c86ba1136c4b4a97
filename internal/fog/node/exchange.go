package node

import "fogsum.example/fogsum/internal/protocol/rpc"

// HandleExchange processes the center's response to the exchange with the given id. A nil response means that the
// exchange failed, and may or may not have been applied.
func (n *Node) HandleExchange(id uint64, encoded *rpc.ExchangeResponse) {
	response := n.center.HandleResponse(id, encoded)
	if response.IsIncarnationStale {
		n.discardAssignment()
	}
	if response.IsRegistration {
		n.peers = nil
	}
	if response.Assignment != nil {
		n.applyAssignment(response.Assignment)
	}
	if n.center.Finish(response); response.IsSuccess {
		n.recordConfigCheck(response.SentAt)
	}
}

// discardAssignment forgets everything but the store.
func (n *Node) discardAssignment() {
	for _, m := range n.meshes {
		m.resign()
	}
	n.meshes, n.groups, n.peers = nil, nil, nil
	clear(n.relayGroups)
	n.redirectDueAt = 0
}
