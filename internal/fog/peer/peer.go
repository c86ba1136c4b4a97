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
)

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
	// isReachable means that envelopes flow in both directions.
	isReachable bool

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

// IsReachable reports whether envelopes flow in both directions. It is false for a nil Peer.
func (p *Peer) IsReachable() bool { return p != nil && p.isReachable }

// Reaches reports whether the peer is reachable and reaches node.
func (p *Peer) Reaches(node uint32) bool {
	return p.IsReachable() && slices.Contains(p.Heartbeat.Reachable, node)
}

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

// GetExpiry returns the time at which a reachable peer counts as failed.
func (p *Peer) GetExpiry() time.Duration { return p.expiresAt }

// Receive processes an envelope for this node at incarnation, and returns its valid messages.
// ok is false if the envelope is older than the last one.
func (p *Peer) Receive(now time.Duration, incarnation uint64, envelope *rpc.Envelope) (_ []*rpc.GroupMessage, ok bool) {
	switch last := p.Heartbeat; {
	case envelope.Incarnation > last.GetIncarnation():
		p.Disconnect()
	case envelope.Incarnation < last.GetIncarnation() || envelope.Sequence <= last.GetSequence():
		return nil, false
	case envelope.Sequence > last.GetSequence()+1:
		p.ResetSession()
	case envelope.ResetCount != last.GetResetCount():
		p.session++
	}
	isReachable := envelope.ReceiverIncarnation == incarnation
	if p.isReachable && !isReachable {
		p.Disconnect()
	}
	if now >= p.expiresAt || isReachable != p.isReachable {
		p.Expedite()
	}
	if isReachable {
		// The estimate falls at once and rises slowly, because a queue or a pause only adds delay.
		sample := min(max(now-time.Duration(envelope.EchoMs)*time.Millisecond, 0), maxRoundTrip)
		if !p.isReachable || sample < p.roundTrip {
			p.roundTrip = sample
		}
		p.roundTrip += (sample - p.roundTrip) / 4
	}
	messages := envelope.Messages
	envelope.Messages = nil
	p.Heartbeat, p.isReachable, p.receivedAt = envelope, isReachable, now
	p.expiresAt = now + time.Duration(envelope.NextWithinMs)*time.Millisecond + p.GetTimeout()
	if !isReachable {
		return nil, true
	}
	return messages, true
}

// Disconnect makes the peer unreachable until its next envelope.
func (p *Peer) Disconnect() {
	p.isReachable, p.expiresAt, p.outbox = false, 0, nil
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
	if p.isReachable {
		p.expiresAt += duration
	}
}

// HandleTraffic records that a part of an envelope arrived at receivedAt.
func (p *Peer) HandleTraffic(receivedAt time.Duration) {
	if p.isReachable {
		p.expiresAt = max(p.expiresAt, receivedAt+p.GetTimeout())
	}
}

// Send queues message for the next envelope, unless the peer is unreachable.
func (p *Peer) Send(message *rpc.GroupMessage) {
	if p.IsReachable() {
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
