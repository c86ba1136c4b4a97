package replica

// The rendezvous nodes of a mesh change with the fleet and its failures, which raise no config's version. Each replica
// therefore asks for them with its polls. A center node of an earlier release does not answer, and is asked again.

import "fogsum.example/fogsum/internal/protocol/rpc"

// rendezvousReadsPerInterval lets a new fleet's lists settle before its meters have finished their key setup.
const rendezvousReadsPerInterval = 8

// AddRendezvousQuery asks for the mesh's rendezvous nodes in request, if that is a poll and they are outdated.
func (m *Mesh) AddRendezvousQuery(request *rpc.ExchangeRequest) {
	if len(request.Operations) == 0 && m.Timer.Now >= m.rendezvousDueAt {
		request.RendezvousMeshes = append(request.RendezvousMeshes, m.Number)
	}
}

// SetRendezvousNodes makes each neighborhood serve section as its rostersync.SectionRendezvous.
func (m *Mesh) SetRendezvousNodes(section []byte) {
	m.rendezvousDueAt = m.Timer.Now + m.Deployment.Timing.Interval/rendezvousReadsPerInterval
	for _, n := range m.Neighborhoods {
		if n.Config != nil {
			n.Config.SyncServer.RendezvousNodes = section
		}
	}
}
