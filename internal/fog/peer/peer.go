// Package peer is the stream of envelopes between two fog nodes. It detects a failed
// peer and lost messages. It does no I/O, and its times are monotonic.
package peer

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	// maxEnvelopeSize is the size at which an envelope takes no further message.
	maxEnvelopeSize = 1 << 20
	// maxRoundTrip keeps a pause or a slow connection from delaying failure detection for long.
	maxRoundTrip = 2 * time.Second
	// provisionalFlag marks an incarnation that an unregistered node has chosen itself.
	provisionalFlag = 1 << 63
)

// MakeProvisionalIncarnation returns the incarnation of an unregistered node that has started at startTime.
func MakeProvisionalIncarnation(startTime time.Time) uint64 {
	return provisionalFlag | uint64(startTime.UnixNano())
}

// Peer is another fog node with which this node shares a mesh.
type Peer struct {
	Node    uint32
	Address string
	// Heartbeat is the peer's last envelope, without its messages. It is nil before the first.
	Heartbeat *rpc.Envelope

	// tolerance is how late an envelope may be on a fast network.
	tolerance  time.Duration
	roundTrip  time.Duration
	receivedAt time.Duration
	expiresAt  time.Duration
	// promisedAt is the latest time by which the peer has been promised an envelope while it was connected.
	promisedAt time.Duration
	// isConnected means that envelopes flow in both directions.
	isConnected bool
	// registered is the last Heartbeat with an incarnation from the center, or nil.
	registered *rpc.Envelope
	// answeredBatch is the DurableBatch of the last envelope without messages.
	answeredBatch uint64

	// session changes whenever either node may have missed a message. resetCount counts the
	// changes that this node noticed first.
	session, resetCount uint64
	sentCount           uint64
	outbox              []*rpc.GroupMessage
	// SendAt is the time by which the peer expects the next envelope.
	SendAt time.Duration
	// ConfirmedBatch is the DurableBatch of the last envelope to the peer.
	ConfirmedBatch uint64
}

// New returns an unreachable peer whose first envelope is due. Sequence numbers start from
// now, so that they exceed those of an earlier Peer for the same node.
func New(node uint32, now, tolerance time.Duration) *Peer {
	return &Peer{Node: node, tolerance: tolerance, session: 1, sentCount: uint64(now.Microseconds())}
}

// IsConnected reports whether envelopes flow in both directions. It is false for a nil Peer.
func (p *Peer) IsConnected() bool { return p != nil && p.isConnected }

// IsReachable reports whether the peer is connected and registered. An unregistered one only answers a Sync.
func (p *Peer) IsReachable() bool { return p.IsConnected() && p.Heartbeat == p.registered }

// GetRegisteredIncarnation returns the peer's latest incarnation from the center, or 0.
func (p *Peer) GetRegisteredIncarnation() uint64 { return p.registered.GetIncarnation() }

// Reaches reports whether the peer is reachable and reaches node.
func (p *Peer) Reaches(node uint32) bool {
	return p.IsReachable() && slices.Contains(p.Heartbeat.Reachable, node)
}

// HasAnswered reports whether every reply to the messages that were sent before the end of batch has arrived. The
// peer queues a reply before it confirms the batch, so an envelope with that confirmation and no message follows them.
func (p *Peer) HasAnswered(batch uint64) bool { return p.IsReachable() && p.answeredBatch >= batch }

// GetSession returns a number that stays the same for as long as no message is lost.
func (p *Peer) GetSession() uint64 { return p.session }

// GetTimeout returns the time after which an expected envelope counts as missing.
func (p *Peer) GetTimeout() time.Duration { return p.tolerance + 3*p.roundTrip/2 }

// GetRoundTrip returns 0 unless the peer is reachable.
func (p *Peer) GetRoundTrip() time.Duration {
	if !p.IsReachable() {
		return 0
	}
	return p.roundTrip
}

// GetReceiveTime returns the time at which Heartbeat arrived.
func (p *Peer) GetReceiveTime() time.Duration { return p.receivedAt }

// GetExpiry returns the time at which a reachable peer counts as failed.
func (p *Peer) GetExpiry() time.Duration { return p.expiresAt }

// GetRemoteExpiry returns the time by which the peer counts this node as failed, if it gets no further envelope.
func (p *Peer) GetRemoteExpiry() time.Duration { return p.promisedAt + p.GetTimeout() }

// Receive processes an envelope for this node at incarnation, and returns its valid messages.
// ok is false if the envelope is older than the last one.
func (p *Peer) Receive(now time.Duration, incarnation uint64, envelope *rpc.Envelope) (_ []*rpc.GroupMessage, ok bool) {
	switch last := p.Heartbeat; {
	case p.isOutdated(now, envelope):
		return nil, false
	case envelope.Incarnation != last.GetIncarnation():
		p.Disconnect()
	case envelope.Sequence > last.GetSequence()+1:
		p.ResetSession()
	case envelope.ResetCount != last.GetResetCount():
		p.session++
	}
	isConnected := envelope.ReceiverIncarnation == incarnation
	if p.isConnected && !isConnected {
		p.Disconnect()
	}
	if now >= p.expiresAt || isConnected != p.isConnected {
		p.Expedite()
	}
	if isConnected {
		// The estimate falls at once and rises slowly, because a queue or a pause only adds delay.
		sample := min(max(now-time.Duration(envelope.EchoMs)*time.Millisecond, 0), maxRoundTrip)
		if !p.isConnected || sample < p.roundTrip {
			p.roundTrip = sample
		}
		p.roundTrip += (sample - p.roundTrip) / 4
	}
	messages := envelope.Messages
	if len(messages) == 0 {
		p.answeredBatch = envelope.DurableBatch
	}
	envelope.Messages = nil
	p.Heartbeat, p.isConnected, p.receivedAt = envelope, isConnected, now
	if envelope.Incarnation&provisionalFlag == 0 {
		p.registered = envelope
	}
	p.expiresAt = now + time.Duration(envelope.NextWithinMs)*time.Millisecond + p.GetTimeout()
	if !isConnected {
		return nil, true
	}
	return messages, true
}

// isOutdated reports whether envelope may be older than one that has arrived. Provisional incarnations have no order,
// so one replaces a registered incarnation only after that has expired.
func (p *Peer) isOutdated(now time.Duration, envelope *rpc.Envelope) bool {
	last := p.registered
	if envelope.Incarnation&provisionalFlag != 0 {
		if last = p.Heartbeat; envelope.Incarnation != last.GetIncarnation() {
			return last == p.registered && now < p.expiresAt
		}
	}
	return envelope.Incarnation < last.GetIncarnation() ||
		envelope.Incarnation == last.GetIncarnation() && envelope.Sequence <= last.GetSequence()
}

// Disconnect makes the peer unreachable until its next envelope.
func (p *Peer) Disconnect() {
	p.isConnected, p.expiresAt, p.outbox, p.answeredBatch = false, 0, nil, 0
	p.ResetSession()
}

// ResetSession tells both ends that a message may have been lost.
func (p *Peer) ResetSession() {
	p.session++
	p.resetCount++
	p.Expedite()
}

// ExtendExpiry discounts a period in which this node did not run.
func (p *Peer) ExtendExpiry(duration time.Duration) {
	if p.isConnected {
		p.expiresAt += duration
	}
}

// HandleTraffic records that a part of an envelope arrived at receivedAt.
func (p *Peer) HandleTraffic(receivedAt time.Duration) {
	if p.isConnected {
		p.expiresAt = max(p.expiresAt, receivedAt+p.GetTimeout())
	}
}

// Send queues message for the next envelope, if the peer is connected.
func (p *Peer) Send(message *rpc.GroupMessage) {
	if p.IsConnected() {
		p.outbox = append(p.outbox, message)
	}
}

// HasMessages reports whether a message is queued.
func (p *Peer) HasMessages() bool { return len(p.outbox) > 0 }

// Expedite makes the next envelope due.
func (p *Peer) Expedite() { p.SendAt = 0 }

// TakeEnvelope returns the next envelope, which promises another within period. Messages may
// remain.
func (p *Peer) TakeEnvelope(now time.Duration, incarnation uint64, period time.Duration) *rpc.Envelope {
	p.sentCount++
	envelope := &rpc.Envelope{
		Incarnation: incarnation, Sequence: p.sentCount, ResetCount: p.resetCount, AcceptsFrozenSets: true,
		NextWithinMs: uint32(period.Milliseconds()), SentMs: uint64(now.Milliseconds()),
	}
	if now < p.expiresAt {
		p.promisedAt = max(p.promisedAt, now+period)
		envelope.ReceiverIncarnation = p.Heartbeat.Incarnation
		envelope.EchoMs = p.Heartbeat.SentMs + uint64((now - p.receivedAt).Milliseconds())
	}
	count := 0
	for size := 0; count < len(p.outbox) && size < maxEnvelopeSize; count++ {
		size += proto.Size(p.outbox[count])
	}
	envelope.Messages, p.outbox = p.outbox[:count:count], p.outbox[count:]
	p.SendAt = now + period
	return envelope
}
