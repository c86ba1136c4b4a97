// Package ack tells meters what has become of their reports, and when and where to send next. It does no I/O.
//
// Invariant: a final ack comes only from an outcome that the center has committed, so it
// depends on no fog disk. A receipt is sent only once a majority has fsynced the report.
package ack

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/address"
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/quarantine"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// maxWaitingReplies bounds each list of replies that wait for the center or for disks.
const maxWaitingReplies = 1 << 15

// Sender holds what a leader has yet to tell meters about their reports.
type Sender struct {
	mesh       *served.Mesh
	router     *address.Router
	quarantine *quarantine.Set
	assignment *replica.Assignment

	outcomes map[totalID]outcome
	// unresolved and lookups wait for an outcome to be read from the center.
	unresolved []*announcement
	lookups    []waitingReply
	// announcements holds the resolved ones of each epoch, in descending order of interval.
	announcements served.EpochMap[[]*announcement]
	// receipts waits for disks, and premature for a sample of the meters' time.
	receipts, premature []waitingReply
	// isHandoverPending means that the previous leader may not have sent its last acks.
	isHandoverPending bool
}

type waitingReply struct {
	meter    served.Meter
	to       gateway.Path
	interval uint32
	// status is that of a reply that waits until a majority has fsynced batch.
	status wire.Status
	batch  uint64
}

// NewSender returns the sender of a new leader.
func NewSender(mesh *served.Mesh, router *address.Router, q *quarantine.Set, assignment *replica.Assignment) *Sender {
	return &Sender{
		mesh: mesh, router: router, quarantine: q, assignment: assignment, outcomes: map[totalID]outcome{},
		isHandoverPending: !mesh.LeaderStatus.GetIdle(),
	}
}

// Advance queues the acks whose outcome is known, and sends the receipts that have become true.
func (a *Sender) Advance() {
	a.announceInherited()
	a.unresolved = slices.DeleteFunc(a.unresolved, a.resolveAnnouncement)
	a.lookups = slices.DeleteFunc(a.lookups, a.tryReplyWithStatus)
	a.sendDurableReplies()
}

// IsIdle reports whether no ack waits for an outcome to be read.
func (a *Sender) IsIdle() bool { return len(a.unresolved) == 0 }

// reply sends an ack to the source of the meter's datagram.
func (a *Sender) reply(m served.Meter, to gateway.Path, interval uint32, status wire.Status) {
	m.GetState().Reply(wire.Overhead+wire.AckSize, func() {
		a.sendAck(m, to, wire.Ack{Interval: interval, Status: status})
	})
}

func (a *Sender) sendAck(m served.Meter, to gateway.Path, ack wire.Ack) {
	var buffer [wire.AckSize]byte
	a.router.SendTo(m, to, m.MakeHeader(wire.TypeAck), a.completeAck(m, to, ack).Append(buffer[:0]))
	a.mesh.Counters.Acks++
}

// completeAck adds to ack when and where the meter should send next.
func (a *Sender) completeAck(m served.Meter, to gateway.Path, ack wire.Ack) wire.Ack {
	config, tick := m.Neighborhood.Config, a.mesh.Timing.Tick()
	if ack.Status == wire.StatusPending || ack.Status == wire.StatusReceipt {
		ack.EarlierCount = uint16(min(m.Neighborhood.State.CountUnsettledBefore(ack.Interval), math.MaxUint16))
	}
	if ack.IsOverloaded = m.GetState().HasOverloadSchedule(); m.GetState().NeedsIncludedCount() {
		ack.IncludedCount = a.countIncludedBefore(m, ack.Interval-uint32(ack.EarlierCount))
	}
	ack.Generation = m.Neighborhood.GetGeneration(ack.Interval)
	gatewayIndex := m.GetState().GetGatewayIndex()
	selected := a.router.FindGateway(gatewayIndex)
	if a.mesh.HasNAT() && gatewayIndex > 0 { // Only the meter's own datagram shows which replica it reaches.
		selected = to.Gateway
	} else if m.GetState().IsLinkFull() { // The link has no time for a second attempt of every meter after a failure.
		selected = a.router.FindGateway(m.Slot % len(config.Route.Replicas))
	}
	ack.Leader = uint8(max(slices.IndexFunc(config.Route.Replicas, func(e roster.Endpoint) bool {
		return e.Node == selected
	}), 0))
	roundTime, sendDelay := m.GetState().GetSchedule()
	if a.mesh.HasNAT() {
		if !ack.IsOverloaded {
			roundTime = max(roundTime, m.GetState().GetMinRoundTime(a.estimateStorageTime()))
		}
		ack.PollDelay = uint8(min((a.getPollDelay(m, ack)+tick-1)/tick, math.MaxUint8))
	} else if !address.IsStored(m, to.Address) {
		ack.PollDelay = uint8(max(a.mesh.Timing.KeepalivePeriod()/tick, 1))
	}
	ack.RoundTime = uint16(min(roundTime/tick, math.MaxUint16))
	ack.SendDelay = uint16(min(sendDelay/tick, math.MaxUint16))
	return ack
}

// getPollDelay returns the time after ack at which a meter behind a NAT should poll, or 0. isEarly means that the
// meter's clock has closed ack.Interval before the leader's.
func (a *Sender) getPollDelay(m served.Meter, ack wire.Ack) (delay time.Duration) {
	isEarly := ack.Interval == a.mesh.OpenInterval
	if !isEarly && a.mesh.Center.IsUnreachable() && a.mesh.Collection.IsOverdue(a.mesh.OpenInterval-1) {
		return 0
	}
	for alias := range m.IterateActiveAliases {
		isHolder := slices.Contains(alias.Epoch.Roster.Committee, alias.Slot)
		testDelay := a.quarantine.GetPollDelay(alias)
		if testDelay == a.mesh.Timing.KeepalivePeriod() || isHolder && isEarly {
			return a.mesh.Timing.KeepalivePeriod()
		}
		delay = selectEarlierDelay(delay, testDelay)
		if delay = selectEarlierDelay(delay, alias.GetState().GetDrainDelay()); isHolder {
			delay = selectEarlierDelay(delay, alias.GetState().GetHolderDelay())
		}
	}
	if delay == 0 && ack.Status == wire.StatusReceipt && ack.EarlierCount == 0 {
		return m.GetState().GetOutcomeDelay(ack.Interval)
	}
	return delay
}

// selectEarlierDelay takes a delay of 0 as none.
func selectEarlierDelay(a, b time.Duration) time.Duration { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// countIncludedBefore returns the Ack.IncludedCount of the intervals before end.
func (a *Sender) countIncludedBefore(m served.Meter, end uint32) (count uint8) {
	for ; count < wire.MaxIncludedCount && uint32(count)+1 < end; count++ {
		if status, _ := a.findStatedStatus(m, end-1-uint32(count)); status != wire.StatusIncluded {
			break
		}
	}
	return count
}
