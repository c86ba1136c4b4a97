package relay

import (
	"math"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// never is the due time of a timer that is not running.
const never = time.Duration(math.MaxInt64)

// Topology is meter.Topology.
type Topology interface {
	GetParent() (parent netip.AddrPort, ok bool)
}

// MulticastTopology is meter.MulticastTopology.
type MulticastTopology interface {
	GetLinkLocalAddress() netip.AddrPort
}

// Host is the rest of the meter, at one instant. A Relay never retains it.
type Host interface {
	// GetTime returns the monotonic time.
	GetTime() time.Duration
	GetWallTime() time.Time
	GetTiming() deployment.Timing
	HasNAT() bool
	// HasUpgradedServers reports whether every fog node is known to send a wire.Fetch.
	HasUpgradedServers() bool
	// GetRoundTime returns the time that the link needs for one report of each meter. isMeasured means that it
	// reflects a whole collection.
	GetRoundTime() (roundTime time.Duration, isMeasured bool)
	// DrawJitter returns a uniform duration in [0, limit].
	DrawJitter(limit time.Duration) time.Duration
	// ScheduleWakeup makes the next call of Send no later than due.
	ScheduleWakeup(due time.Duration)

	IsEnrolled(interval uint32) bool
	// CanRelay reports whether the meter is enrolled for interval, with reports that fit a bundle.
	CanRelay(interval uint32) bool
	// MakeHeader returns the meter's header for an interval in which it is enrolled.
	MakeHeader(interval uint32, datagramType wire.Type) wire.Header
	// IsOwnName reports whether header names the meter, in any epoch.
	IsOwnName(header wire.Header) bool
	// MakeOverduePoll returns an entry that asks for the final acks of reports before interval, or nil.
	MakeOverduePoll(interval uint32) []byte
	// GetOwnPayload returns the payload of the meter's report of interval, or nil if none waits for an ack.
	GetOwnPayload(interval uint32) []byte
	// RelayStoredReport calls AddOwnEntry if the report of interval has not been sent since the meter's start.
	RelayStoredReport(interval uint32)

	// SendLinkLocal sends datagram to neighbor. ownInterval is that of the meter's own report in it, or 0.
	SendLinkLocal(neighbor netip.AddrPort, datagram []byte, ownInterval uint32)
	// SendRouted sends answer to the fog, with the meter's own report if it has one. attempt selects the replica.
	SendRouted(answer wire.Answer, attempt int)
}

// getCloseTime returns the monotonic time of the close of interval.
func getCloseTime(host Host, interval uint32) time.Duration {
	return host.GetTime() + host.GetTiming().CloseTime(interval).Sub(host.GetWallTime())
}

func isOverdue(host Host, interval uint32) bool {
	timing := host.GetTiming()
	return host.GetWallTime().Sub(timing.CloseTime(interval)) >= timing.Deadline
}

// expireOrArmTimer reports whether due has passed, and otherwise schedules a wake-up.
func expireOrArmTimer(host Host, due time.Duration) bool {
	if due > host.GetTime() {
		host.ScheduleWakeup(due)
	}
	return due <= host.GetTime()
}
