package node

import "time"

const (
	// readsPerTimeout makes the batching of awaited datagrams add about 1% to a round trip.
	readsPerTimeout = 64
	minReadDelay    = 2 * time.Millisecond
)

// getReadDelay follows the fastest radio of which this node is the leader.
func (n *Node) getReadDelay() time.Duration {
	timeout := never
	for _, m := range n.meshes {
		if m.leader != nil {
			timeout = min(timeout, m.leader.collection.GetTimeout())
		}
	}
	if timeout == never {
		return minReadDelay
	}
	return max(timeout/readsPerTimeout, minReadDelay)
}

func (m *mesh) isCollecting() bool { return m.leader != nil && m.leader.isCollecting() }
