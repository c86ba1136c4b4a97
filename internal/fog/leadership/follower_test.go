package leadership

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const primaryNode, leaderNode, thirdNode = 0, 1, 2

// newReturnedPrimary returns the view of a primary that has caught up with an idle leader. All replicas are connected.
func newReturnedPrimary() *replica.Mesh {
	timer := &wakeup.Timer{}
	m := &replica.Mesh{
		Host: &replica.Host{
			Node: primaryNode, Timer: timer, Center: centerclient.New(centerclient.Config{Timer: timer}),
		},
		Timing: deployment.Timing{Interval: 15 * time.Minute},
		State: &rpc.MeshState{
			Mesh:  &rpc.Mesh{Replicas: []uint32{primaryNode, leaderNode, thirdNode}},
			Fence: 1, Members: []*rpc.Member{{Node: leaderNode, Incarnation: 1}},
		},
		LeaderStatus: &rpc.LeaderStatus{Fence: 1, Idle: true, Members: []*rpc.Member{{Node: primaryNode}}},
	}
	for node, otherNode := range map[uint32]uint32{leaderNode: thirdNode, thirdNode: leaderNode} {
		p := peer.New(node, 0, time.Second)
		p.Receive(0, 0, &rpc.Envelope{Incarnation: 1, Sequence: 1, Reachable: []uint32{primaryNode, otherNode}})
		m.Peers.Add(p)
	}
	m.Replicas = m.Peers.All
	return m
}

func TestOnlyAReadyPrimaryDisplacesAWorkingLeaderAndOnlyAnIdleOne(t *testing.T) {
	for name, c := range map[string]struct {
		change      func(*replica.Mesh)
		isDisplaced bool
	}{
		"idle leader": {func(*replica.Mesh) {}, true},
		"busy leader": {func(m *replica.Mesh) { m.LeaderStatus.Idle = false }, false},
		"other primary": {
			func(m *replica.Mesh) { m.State.Mesh.Replicas = []uint32{thirdNode, primaryNode, leaderNode} }, false,
		},
		"primary has not caught up":   {func(m *replica.Mesh) { m.LeaderStatus.Members = nil }, false},
		"status of an earlier leader": {func(m *replica.Mesh) { m.State.Fence++ }, false},
		"meters may not know the primary": {func(m *replica.Mesh) {
			since := m.Timing.IntervalAt(m.Center.GetTime())
			m.Neighborhoods = []*replica.Neighborhood{{ReplicaSince: []uint32{since}}}
		}, false},
		"leader has yet to regain the center": {
			func(m *replica.Mesh) { m.Peers.Find(leaderNode).Heartbeat.CenterUnreachable = true }, false,
		},
		"only the leader reaches the third": {func(m *replica.Mesh) { m.Peers.Find(thirdNode).Disconnect() }, false},
		"neither reaches the third": {func(m *replica.Mesh) {
			m.Peers.Find(thirdNode).Disconnect()
			m.Peers.Find(leaderNode).Heartbeat.Reachable = []uint32{primaryNode}
		}, true},
	} {
		m := newReturnedPrimary()
		c.change(m)
		if o := NewFollower(m, nil).observeMesh(); o.Self.Exceeds(o.Leader) != c.isDisplaced {
			t.Errorf("%s: the observation is %+v, expected Self.Exceeds(Leader) to be %t", name, o, c.isDisplaced)
		}
	}
}
