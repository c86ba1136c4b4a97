package relay

// Most children of the border router join a neighbor that is elected as a head, so that the fog has few heads to poll.

import (
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	// A meter is elected for termIntervals of every cycleIntervals. Its ID shifts that term, so that few heads change
	// at a time, and all children of the border router carry the load in turn.
	termIntervals, cycleIntervals = 16, 128

	// A member with backlogCount entries that its head has refused for leavingRefusalCount times becomes a head too. It
	// stays one while it has largeSubtreeCount entries in an interval.
	backlogCount        = 56
	leavingRefusalCount = 2
	largeSubtreeCount   = 150

	// A head sends its advertisement within advertisementTicks. A member first listens for listenTicks, because the
	// first head that it hears would otherwise get all members in its range.
	advertisementTicks, listenTicks = 2, 3
	maxAdvertiserCount              = 8
)

// election is one interval's advertisements.
type election struct {
	// advertiseAt is 0 before the meter's own is scheduled, and never after it has been sent.
	advertiseAt time.Duration
	// listenUntil is the earliest time at which a member chooses a head.
	listenUntil time.Duration
	// advertisers are in random order. The meter has sent no offer to them yet.
	advertisers []netip.AddrPort
}

func isElected(address netip.Addr, interval uint32) bool {
	return (uint32(computeID(address))+interval)%cycleIntervals < termIntervals
}

func (r *Relay) isElectedHead() bool {
	return r.isClustering && isElected(r.address.Addr(), r.interval)
}

// reviewParent decides at the start of an interval whether the last one's choice of a parent stays.
func (r *Relay) reviewParent(host Host, isLarge bool) {
	if !r.HasAlternateParents() {
		return
	}
	isKept := r.parent.isPacked
	if r.stackParent.IsValid() { // The stack's parent may work again, and its choice is better informed.
		// An alternate beside a repaired route would cause probeStackParent in every interval, and the probes of a
		// storm's orphans collapse a large mesh.
		isKept = isKept && r.stackParent == r.bypassedParent &&
			(uint32(computeID(r.address.Addr()))+r.interval)%termIntervals != 0
	} else {
		// Servers of an earlier release do not poll, and fetch at most wire.MaxHeldCount reports from a head.
		r.isClustering, r.hasLeftHead = host.HasUpgradedServers(), isLarge
		r.isMember = r.isClustering && !isLarge && !r.isElectedHead()
		tick := host.GetTiming().Tick()
		r.election.listenUntil = max(host.GetTime(), getCloseTime(host, r.interval)+startTicks*tick) + listenTicks*tick
		isKept = isKept && r.isMember && isElected(r.parent.address.Addr(), r.interval)
	}
	if !isKept {
		r.setParent(r.stackParent)
	}
}

func (r *Relay) sendAdvertisement(host Host) {
	e := &r.election
	if e.advertiseAt == never || !r.isClustering || r.isMember || r.hasLeftHead {
		return
	}
	if e.advertiseAt == 0 {
		e.advertiseAt = max(host.GetTime(), getCloseTime(host, r.interval)) + 1 +
			host.DrawJitter(advertisementTicks*host.GetTiming().Tick())
	}
	if expireOrArmTimer(host, e.advertiseAt) {
		e.advertiseAt = never
		r.sendMulticast(host, wire.Advertisement{Interval: r.interval}.Encode())
	}
}

func (r *Relay) handleAdvertisement(host Host, source netip.AddrPort) {
	e := &r.election
	isNew := len(e.advertisers) < maxAdvertiserCount && !slices.Contains(e.advertisers, source)
	if r.isMember && isNew && isElected(source.Addr(), r.interval) {
		e.advertisers = slices.Insert(e.advertisers, int(host.DrawJitter(time.Duration(len(e.advertisers)))), source)
	}
}

// leaveFullHead follows a refusal. A few large subtrees can choose one head, and exceed wire.MaxEntryCount there.
// The meter then offers the fog its whole log, because that head may fail before its backlog has been fetched.
func (r *Relay) leaveFullHead() {
	p := &r.parent
	if r.isMember && p.refusalCount >= leavingRefusalCount && r.log.count()-p.ackedCount >= backlogCount {
		r.isMember, r.hasLeftHead = false, true
		r.setParent(netip.AddrPort{})
	}
}
