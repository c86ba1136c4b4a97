package replica

import (
	"time"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Envelope is a message to another fog node. It may be lost.
type Envelope struct {
	Node    uint32
	Address string
	Message *rpc.Envelope
	// MayCompress means that every fog node reads the encoding of package compression.
	MayCompress bool
}

// UpdateHeartbeatPeriod sets what m needs of this node's envelopes. isCollecting means that this node leads and has a
// current total. That total would wait for the detection of a failed leader, and hardly ever for that of a follower.
func (m *Mesh) UpdateHeartbeatPeriod(openInterval uint32, isCollecting bool) {
	switch {
	case isCollecting:
		m.heartbeatPeriod = m.Delays.Heartbeat
		m.ScheduleFlush(m.Delays.Heartbeat)
	case !m.IsLeading() && !m.LeaderStatus.GetIdle():
		m.heartbeatPeriod = 2 * m.Delays.StallTimeout
	default: // An idle period ends at the next close.
		untilClose := max(m.Timing.CloseTime(openInterval).Sub(m.Center.GetTime()), 0)
		m.heartbeatPeriod = min(untilClose, m.Center.AlignDelay(m.Delays.IdlePeriod)) + m.Delays.Heartbeat
	}
}

// getHeartbeatPeriod returns the time within which p is promised the next envelope.
func (a *Assignment) getHeartbeatPeriod(p *peer.Peer) time.Duration {
	period := a.host.Delays.IdlePeriod
	for _, m := range a.Meshes {
		if m.HasReplica(p.Node) || m.seeksFormerReplica(p) {
			period = min(period, m.heartbeatPeriod)
		}
	}
	return period
}

// TakeEnvelopes returns the due heartbeats and, if isFlushed, the queued messages. addLeaderStatus completes each.
func (a *Assignment) TakeEnvelopes(
	isFlushed bool, addLeaderStatus func(*peer.Peer, *rpc.Envelope),
) (envelopes []Envelope) {
	h, health := a.host, &a.host.Peers.Announced
	if h.Peers.AnnounceHealth(h.Center.IsUnreachable()) {
		h.Logger.Info("reachability changed", "peers", health.Reachable, "center", !health.IsCenterUnreachable)
	}
	for _, p := range h.Peers.All {
		period, durableBatch := a.getHeartbeatPeriod(p), h.Log.GetDurableBatch(p.Node)
		for isDue := h.isEnvelopeDue(p, period, isFlushed); isDue; isDue = p.HasMessages() {
			envelope := p.TakeEnvelope(h.Timer.Now, a.GetPeerIncarnation(), period)
			envelope.CenterUnreachable, envelope.Reachable = health.IsCenterUnreachable, health.Reachable
			envelope.HasStalledDisk = h.HasStalledDisk()
			envelope.DurableBatch, p.ConfirmedBatch = durableBatch, durableBatch
			if addLeaderStatus(p, envelope); envelope.ReceiverIncarnation == 0 {
				envelope.Certificates = a.listCertificates(p)
			}
			envelopes = append(envelopes, Envelope{
				Node: p.Node, Address: p.Address, Message: envelope,
				MayCompress: h.Center.GetClusterVersion() >= clusterversion.V5,
			})
		}
		h.Timer.WakeBy(p.SendAt)
	}
	return envelopes
}

func (h *Host) isEnvelopeDue(p *peer.Peer, period time.Duration, isFlushed bool) bool {
	switch {
	case p.SendAt <= h.Timer.Now:
		return true
	case p.SendAt > h.Timer.Now+period+h.Delays.Heartbeat: // p has been promised a longer period than now applies.
		return true
	case p.Heartbeat.GetAwaitsDisk() && h.Log.GetDurableBatch(p.Node) != p.ConfirmedBatch:
		return true
	}
	// A heartbeat that is due before the next flush shares the wake-up of this one.
	return isFlushed && (p.HasMessages() || h.FlushAt != wakeup.Never && p.SendAt < h.FlushAt)
}
