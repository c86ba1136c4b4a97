package relay

// As a parent: acks, and the fog's datagrams on their way down.

import (
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	maxChildCount = 128
	// updateTicks is the least delay of a path update, in which further changes join it.
	updateTicks = 0.1
	// maxUpdateCount bounds the path updates of one interval, which a faulty ancestor could cause without end.
	maxUpdateCount = 16
)

// children holds the neighbors that have sent a wire.PackedHandoff in this interval.
type children struct {
	list []child
	// stated is the last ack to all of them, without its End.
	stated wire.PathAck
	// updateAt is 0 while no path update is scheduled.
	updateAt    time.Duration
	updateCount int
}

type child struct {
	address netip.AddrPort
	// end is that of a wire.PathAck.
	end uint16
}

func (c *children) findIndex(address netip.AddrPort) int {
	return slices.IndexFunc(c.list, func(other child) bool { return other.address == address })
}

// describePath returns a wire.PathAck without End.
func (r *Relay) describePath(host Host) wire.PathAck {
	p := &r.parent
	ack := wire.PathAck{Interval: r.interval, Head: host.MakeHeader(r.interval, wire.TypeHandoffAck)}
	switch {
	case !r.isHead():
		ack.State = p.state
		ack.Path = slices.Concat([]uint16{computeID(p.address.Addr())}, p.path[:min(len(p.path), wire.MaxPathLength-1)])
		if p.headName.Type != 0 {
			ack.Head = p.headName
		}
	case !r.stackParent.IsValid():
		ack.State = wire.PathRooted
	case r.isSettledHead() && !r.head.wasAsked:
		ack.State = wire.PathStranded
	}
	return ack
}

// countDelivered returns the number of entries that the parent or the fog has confirmed.
func (r *Relay) countDelivered() int {
	if r.isHead() {
		return r.head.fetchedCount
	}
	return r.parent.ackedCount
}

// hold adds the entries that are new, and reports whether there was room.
func (r *Relay) hold(entries []wire.Entry, origin uint8) bool {
	if !r.log.makeRoom(entries, r.countDelivered()) {
		return false
	}
	for _, e := range entries {
		r.log.add(e, origin)
	}
	return true
}

// handleOffer answers a wire.ParentQuery, or the first handoff of a child. A child that has restarted has new indexes.
func (r *Relay) handleOffer(host Host, source netip.AddrPort) {
	ack, index := r.describePath(host), r.children.findIndex(source)
	if index >= 0 {
		r.children.list[index].end = 0
	}
	ack.IsFull = index < 0 && len(r.children.list) == maxChildCount || r.log.isFull(r.countDelivered())
	host.SendLinkLocal(source, ack.Encode(), 0)
}

func (r *Relay) handlePackedHandoff(host Host, source netip.AddrPort, handoff wire.PackedHandoff) {
	c, ack := &r.children, r.describePath(host)
	index := c.findIndex(source)
	if index < 0 && len(c.list) < maxChildCount {
		if index, c.list = len(c.list), append(c.list, child{address: source}); index == 0 {
			c.stated = ack
		}
	}
	if ack.IsFull = index < 0; !ack.IsFull {
		sender := &c.list[index]
		hasGap := int(handoff.End)-len(handoff.Entries) > int(sender.end)
		isRefused := !hasGap && !r.hold(handoff.Entries, uint8(index))
		if !hasGap && !isRefused {
			sender.end = max(sender.end, handoff.End)
		}
		ack.End, ack.IsFull = min(sender.end, handoff.End), isRefused || r.log.isFull(r.countDelivered())
	}
	host.SendLinkLocal(source, ack.Encode(), 0)
}

// handleFixedHandoff serves a child that takes no wire.PathAck. It gets no ack if there is no room.
func (r *Relay) handleFixedHandoff(host Host, source netip.AddrPort, handoff wire.Handoff) {
	if r.hold(handoff.Reports.ListEntries(), noChild) {
		handoff.Reports = nil
		host.SendLinkLocal(source, handoff.Append(wire.AppendHeader(nil, r.describePath(host).Head)), 0)
	}
}

// sendPathUpdates tells the children of a new path, so that a searching meter neither adopts its own descendant, nor
// one that is cut off too.
func (r *Relay) sendPathUpdates(host Host) {
	c := &r.children
	if len(c.list) == 0 || c.updateCount == maxUpdateCount {
		return
	}
	ack := r.describePath(host)
	// No meter adopts a path that is not rooted, so the next regular ack is soon enough for that. It also is for a new
	// head, whose updates would flood the subtree, and delay the handoffs to that head beyond their timeout.
	hasNewAncestor := slices.ContainsFunc(ack.Path[:max(len(ack.Path)-1, 0)],
		func(id uint16) bool { return !slices.Contains(c.stated.Path, id) })
	if ack.State == c.stated.State && (ack.State != wire.PathRooted || !hasNewAncestor) {
		c.updateAt = 0
		return
	}
	if c.updateAt == 0 {
		c.updateAt = host.GetTime() + drawTicks(host, updateTicks, 0)
	}
	if expireOrArmTimer(host, c.updateAt) {
		c.stated, c.updateAt, c.updateCount = ack, 0, c.updateCount+1
		for _, receiver := range c.list {
			ack.End, ack.IsFull = receiver.end, r.log.isFull(r.countDelivered())
			host.SendLinkLocal(receiver.address, ack.Encode(), 0)
		}
	}
}

// Distribute passes each entry of forward to the child that leads to its meter, and returns those for this meter.
// Routes outlast the deadline. A lost entry gets no retry here, because the fog or its meter asks again.
func (r *Relay) Distribute(host Host, forward wire.Forward) (own [][]byte) {
	byChild := make([][]wire.Entry, len(r.children.list))
	for _, e := range forward.Entries {
		if host.IsOwnName(e.GetHeader()) {
			own = append(own, e.Datagram)
		} else if origin := r.log.findOrigin(e); origin != noChild && forward.HopLimit > 0 {
			byChild[origin] = append(byChild[origin], e)
		}
	}
	for index, entries := range byChild {
		for len(entries) > 0 { // A part of a bundle can need more literal entries than the whole.
			count := wire.CountPackable(entries)
			datagram := wire.Forward{HopLimit: forward.HopLimit - 1, Entries: entries[:count]}.Encode()
			host.SendLinkLocal(r.children.list[index].address, datagram, 0)
			entries = entries[count:]
		}
	}
	return own
}
